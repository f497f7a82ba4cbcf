// Polls the planner, and shows the view that the URL names. A view has `load(status, place)`,
// which fetches, and `show(loaded)`, which draws. Its `showStatus(status)` is called at each poll,
// and its `enter(place)` or `leave()` as soon as the URL changes.

import { get, hasToken, setToken } from "./api.js";
import { byId, html, render } from "./dom.js";
import { EditorView } from "./editor.js";
import { windowStart } from "./format.js";
import { HistoryView } from "./history.js";
import { LiveView } from "./live.js";
import { currentPlace } from "./place.js";
import { RecordingView } from "./recording.js";
import { SwitchesView } from "./switches.js";
import { TimelineView } from "./window_times.js";

const POLL_MS = 1_000;
const STATUS_TIMEOUT_MS = 3_000;
const NO_TOKEN = 401;

const views = {
  live: new LiveView(), history: new HistoryView(), timeline: new TimelineView(),
  switches: new SwitchesView(), editor: new EditorView(), recording: new RecordingView(),
};
let turn = 0; // A refresh that a later one has overtaken shows nothing.
let nextPoll = null;
let loading = null; // The view's load that is under way.
let viewFailure = null;

// While the page is stale, its figures are greyed out.
function showTrouble(sentences, isStale) {
  byId("trouble").hidden = sentences.length === 0;
  render(byId("trouble"), sentences.map((text) => html("p", {}, text)));
  document.body.classList.toggle("stale", isStale);
}

function troubleOf({ planner, health }) {
  const cutOff = "This planner cannot reach the store, so the page is stale.";
  const risks = (health.zones ?? []).filter((zone) => !zone.survives_loss).map(({ name, why_not }) =>
    `The cluster would not survive the loss of zone ${name}: ${why_not.join(", and ")}.`);
  return [...new Set([...health.problems, ...risks]), ...(planner.store_reachable ? [] : [cutOff])];
}

function showStatus(status) {
  const { id, leading, store_reachable } = status.planner;
  render(byId("clock"),
    `${windowStart(status.window, status)} UTC · window ${status.window} · `,
    `planner ${id}${leading ? ", leading" : ""}`);
  const { writes = true, limited = false } = status.token ?? {};
  document.body.classList.toggle("reads-only", !writes);
  document.querySelector("nav [data-view=timeline]").hidden = limited;
  document.querySelector("nav [data-view=switches]").hidden = limited;
  document.querySelector("nav [data-view=editor]").hidden = limited && !writes;
  document.querySelector("nav [data-view=recording]").hidden = !writes;
  const trouble = troubleOf(status);
  if (viewFailure && store_reachable) trouble.push(`Not up to date: ${viewFailure.message}`);
  showTrouble(trouble, status.health.results_stopped || !store_reachable || viewFailure !== null);
}

function showFailure(error) {
  if (error.status !== NO_TOKEN) return showTrouble([`Not up to date: ${error.message}`], true);
  byId("token-form").hidden = false;
  const ask = hasToken() ? "The token is not valid." : "Enter the cluster's read or write token.";
  showTrouble([ask], true);
}

// A view's calls can hang while the store is away, so the status does not wait for them.
async function loadView(status, place) {
  const load = { place: JSON.stringify(place) };
  if (loading?.place === load.place) return;
  loading = load;
  try {
    const loaded = await views[place.view].load(status, place);
    if (loading !== load) return;
    viewFailure = null;
    views[place.view].show(loaded);
  } catch (error) {
    if (loading === load) viewFailure = error;
  }
  if (loading === load) loading = null;
}

async function refresh() {
  clearTimeout(nextPoll);
  const mine = ++turn;
  const place = currentPlace();
  try {
    const status = await get("status", STATUS_TIMEOUT_MS);
    if (mine !== turn) return;
    if (status.plan) {
      showStatus(status);
      if (document.querySelector(`nav [data-view=${place.view}]`).hidden) return location.replace("#view=live");
      views[place.view].showStatus?.(status);
      loadView(status, place);
    } else {
      // The planner started without the store, and knows only the nodes' health.
      showTrouble(troubleOf(status), true);
    }
  } catch (error) {
    if (mine !== turn) return;
    showFailure(error);
  }
  if (!document.hidden) nextPoll = setTimeout(refresh, POLL_MS);
}

function navigate() {
  const { view } = currentPlace();
  views[view].enter?.(currentPlace());
  for (const link of document.querySelectorAll("nav a")) {
    link.ariaCurrent = link.dataset.view === view ? "page" : null;
    byId(link.dataset.view).hidden = link.dataset.view !== view;
    if (link.dataset.view !== view) views[link.dataset.view].leave?.();
  }
  refresh();
}

byId("token-form").hidden = !hasToken();
byId("token-form").addEventListener("submit", (event) => {
  event.preventDefault();
  setToken(byId("token").value.trim());
  byId("token").value = "";
  // Another token may see other queries.
  views.live.forget();
  views.history.leave();
  loading = null;
  refresh();
});
addEventListener("hashchange", navigate);
document.addEventListener("visibilitychange", refresh);
navigate();
