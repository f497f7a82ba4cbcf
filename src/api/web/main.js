// Polls the planner, and shows the view that the URL names. A view has `load(status, place)`,
// which fetches, and `show(loaded)`, which draws.

import { get, hasToken, setToken } from "./api.js";
import { byId, render } from "./dom.js";
import { EditorView } from "./editor.js";
import { windowStart } from "./format.js";
import { LiveView } from "./live.js";
import { currentPlace } from "./place.js";
import { SwitchesView } from "./switches.js";

const POLL_MS = 1_000;
const NO_TOKEN = 401;

const views = { live: new LiveView(), switches: new SwitchesView(), editor: new EditorView() };
let turn = 0; // A refresh that a later one has overtaken shows nothing.
let nextPoll = null;

function showTrouble(text) {
  byId("trouble").hidden = !text;
  render(byId("trouble"), text);
}

function showStatus(status) {
  const { id, leading, store_reachable } = status.planner;
  render(byId("clock"),
    `${windowStart(status.window, status)} UTC · window ${status.window} · `,
    `planner ${id}${leading ? ", leading" : ""}`);
  showTrouble(!store_reachable && "This planner cannot reach the store, so the page is stale.");
}

function showFailure(error) {
  if (error.status !== NO_TOKEN) return showTrouble(`Not up to date: ${error.message}`);
  byId("token-form").hidden = false;
  showTrouble(hasToken() ? "The token is not valid." : "Enter the cluster's read or write token.");
}

async function refresh() {
  clearTimeout(nextPoll);
  const mine = ++turn;
  const place = currentPlace();
  try {
    const status = await get("status");
    const loaded = await views[place.view].load(status, place);
    if (mine !== turn) return;
    showStatus(status);
    views[place.view].show(loaded);
  } catch (error) {
    if (mine !== turn) return;
    showFailure(error);
  }
  if (!document.hidden) nextPoll = setTimeout(refresh, POLL_MS);
}

function navigate() {
  const { view } = currentPlace();
  for (const link of document.querySelectorAll("nav a")) {
    link.ariaCurrent = link.dataset.view === view ? "page" : null;
    byId(link.dataset.view).hidden = link.dataset.view !== view;
  }
  refresh();
}

byId("token-form").hidden = !hasToken();
byId("token-form").addEventListener("submit", (event) => {
  event.preventDefault();
  setToken(byId("token").value.trim());
  byId("token").value = "";
  refresh();
});
addEventListener("hashchange", navigate);
document.addEventListener("visibilitychange", refresh);
navigate();
