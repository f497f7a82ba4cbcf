// What is on show lives in the URL's fragment, so that it can be shared and gone back to.

const VIEWS = ["live", "switches", "editor"];

export function currentPlace() {
  const parts = new URLSearchParams(location.hash.slice(1));
  return {
    view: VIEWS.includes(parts.get("view")) ? parts.get("view") : VIEWS[0],
    query: parts.get("query"),
    window: /^\d+$/.test(parts.get("window")) ? Number(parts.get("window")) : null,
  };
}

export const linkTo = (parts) => `#${new URLSearchParams(parts)}`;
export const queryPath = (name) => `queries/${encodeURIComponent(name)}`;
