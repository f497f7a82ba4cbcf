// What is on show lives in the URL's fragment, so that it can be shared and gone back to.

const VIEWS = ["live", "history", "recording", "timeline", "switches", "editor"];

export const currentParts = () => Object.fromEntries(new URLSearchParams(location.hash.slice(1)));
export const wholeNumberIn = (text) => (/^\d+$/.test(text) ? Number(text) : null);

export function currentPlace() {
  const { view, query = null, window, ...others } = currentParts();
  return { ...others, view: VIEWS.includes(view) ? view : VIEWS[0], query, window: wholeNumberIn(window) };
}

// Parts that are null or undefined are left out.
export const linkTo = (parts) =>
  `#${new URLSearchParams(Object.entries(parts).filter(([, value]) => (value ?? null) !== null))}`;
export const queryPath = (name) => `queries/${encodeURIComponent(name)}`;
