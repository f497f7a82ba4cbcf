// Calls the planner that served the page.

const TIMEOUT_MS = 20_000;
const SILENCE_MS = 8_000; // Even a quiet stream gets an id four times a second.
const CHANGE_TRIES = 3;
const RETRY_MS = 1_000;
const IN_DOUBT = [0, 502, 503, 504]; // No answer, or none from the store.
const TOKEN_KEY = "token"; // In sessionStorage, so it goes when the tab closes.

export class ApiError extends Error {
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

export const hasToken = () => sessionStorage.getItem(TOKEN_KEY) !== null;
export const setToken = (token) => sessionStorage.setItem(TOKEN_KEY, token);

// Results hold 64-bit integers, which a Number would round.
function parse(text) {
  return JSON.parse(text, (_name, value, context) =>
    typeof value === "number" && !Number.isSafeInteger(value) && /^-?\d+$/.test(context?.source)
      ? BigInt(context.source)
      : value,
  );
}

async function send(path, options) {
  const headers = { "Content-Type": "application/json" };
  if (hasToken()) headers.Authorization = `Bearer ${encodeURI(sessionStorage.getItem(TOKEN_KEY))}`;
  const response = await fetch(`v1/${path}`, { ...options, headers }).catch(() => {
    throw new ApiError(0, "the planner does not answer; every planner serves this page");
  });
  if (response.ok) return response;
  const { error } = await response.json().catch(() => ({}));
  if (error) throw new ApiError(response.status, error);
  throw new ApiError(0, `a proxy answers with HTTP ${response.status} in place of the planner`);
}

async function call(path, options, timeout = TIMEOUT_MS) {
  const response = await send(path, { ...options, signal: AbortSignal.timeout(timeout) });
  return parse(await response.text());
}

export const get = (path, timeout) => call(path, {}, timeout);
export const post = (path, body) => call(path, { method: "POST", body: JSON.stringify(body) });

export const isInDoubt = (error) => !(error instanceof ApiError) || IN_DOUBT.includes(error.status);

// Every try has the same id, so the change is made once.
export async function change(request) {
  const id = crypto.getRandomValues(new Uint32Array(4)).join("-");
  for (let tries = 1; ; ++tries) {
    try {
      return await post("changes", { ...request, id });
    } catch (error) {
      if (!isInDoubt(error)) throw error;
      if (tries === CHANGE_TRIES) {
        throw new ApiError(0, `The change may or may not have been made: ${error.message}`);
      }
    }
    await new Promise((resume) => setTimeout(resume, RETRY_MS));
  }
}

// Yields server-sent events as {id, event, data}. EventSource cannot send a token.
// Throws if the connection falls silent, as nothing else may ever close it.
export async function* stream(path, signal) {
  const silence = new AbortController();
  const inTime = (promise) => {
    const timer = setTimeout(() => silence.abort(), SILENCE_MS);
    return promise.finally(() => clearTimeout(timer));
  };
  const response = await inTime(send(path, { signal: AbortSignal.any([signal, silence.signal]) }));
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  let rest = "";
  for (;;) {
    const piece = await inTime(reader.read());
    if (piece.done) return;
    const blocks = (rest + piece.value).split("\n\n");
    rest = blocks.pop();
    for (const block of blocks) {
      const fields = Object.fromEntries(block.split("\n").map((line) => line.split(/: (.*)/s)));
      yield { ...fields, data: fields.data && parse(fields.data) };
    }
  }
}
