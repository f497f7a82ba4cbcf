// The main view: health, load, alerts, the queries, and one query in detail.

import { alertsView, EventLog, isSuspected } from "./alerts.js";
import { get } from "./api.js";
import { byId, render } from "./dom.js";
import { counted, duration, percent, short, whole, windowStart } from "./format.js";
import { loadByWindow, loadView, usableBudget } from "./load.js";
import { followRemoveClick, loadDetail, revealDetail, showDetail, showLoading } from "./query_detail.js";
import { QueryList } from "./query_list.js";
import { switchTile } from "./switches.js";
import { followStripClick, Timeline } from "./timeline.js";
import { DRAIN_ALERTS, tile, toneOfUse } from "./widgets.js";

function tiles(status, { timeline, alerts, queries: running }) {
  const { exact, all } = timeline.tally(...running.map(({ name }) => name));
  const { queries, results } = status;
  const { budget, down } = usableBudget(status);
  const loads = loadByWindow(status);
  // Nodes may still be reporting on the latest window.
  const load = queries.running && (loads.get(timeline.last - 1) ?? loads.get(timeline.last) ?? 0);
  const firing = new Set(alerts.map((alert) => alert.query)).size;
  const suspected = alerts.filter(isSuspected).length;
  if (status.health.results_stopped) {
    const latest = results.window > 0 ? `the latest is of ${windowStart(results.window, status)}` : "";
    return [
      tile("Results", "Stopped", latest, "alarm"),
      tile("Alerts firing", "Unknown", `${whole(alerts.length)} when results stopped`, "alarm"),
    ];
  }
  return [
    tile("Alerts firing", whole(alerts.length),
      `in ${whole(firing)} of ${counted(queries.running, "query", "queries")}` +
        (suspected > 0 ? `; ${whole(suspected)} suspected` : ""),
      alerts.length > 0 ? "alarm" : ""),
    tile("Exact results", percent(exact, all), `${whole(exact)} of the last ${whole(all)}`,
      exact < all ? "degraded" : "exact"),
    tile("Tuples a second", short(load),
      `of a budget of ${short(budget)}${down > 0 ? `, with ${counted(down, "node")} out` : ""}`,
      toneOfUse(load, budget)),
    tile("Close to commit, p99", duration(results.delay_seconds_p99),
      counted(results.late, "late result"), results.late > 0 ? "alarm" : ""),
    switchTile(status),
  ];
}

export class LiveView {
  list = new QueryList();
  events = new EventLog();
  chosen = null;
  status = null;
  shown = null;
  toReveal = null; // The query that a link led to, until it is drawn.

  constructor() {
    byId("live").addEventListener("click", followStripClick);
    byId("detail").addEventListener("click", followRemoveClick);
    // A link to what is on show changes no URL.
    byId("live").addEventListener("click", ({ target }) => {
      if (target.closest("a")?.hash === location.hash) revealDetail();
    });
  }

  forget() {
    this.events.closing.abort();
    this.events = new EventLog();
    this.chosen = null;
  }

  enter({ query }) {
    if (query && query !== this.shown?.detail?.name) showLoading(query);
    if (query) revealDetail();
    this.toReveal = query;
  }

  async load(status, place) {
    this.events.follow(status.window);
    const [{ queries, failed }, marks, { alerts }] = await Promise.all(
      ["queries", "timeline", "alerts"].map((path) => get(path)));
    const firing = alerts.find(({ query }) => query !== DRAIN_ALERTS);
    const name = place.query ?? this.chosen ?? firing?.query ?? queries[0]?.name;
    const detail = name && (await loadDetail(name, place.window));
    return { queries, failed, timeline: new Timeline(marks), alerts, detail };
  }

  showStatus(status) {
    this.status = status;
    if (!this.shown) return;
    const { timeline, alerts } = this.shown;
    render(byId("tiles"), tiles(status, this.shown));
    render(byId("load"), loadView(status, timeline));
    render(byId("alerts"), alertsView(alerts, status));
  }

  show(shown) {
    this.shown = shown;
    const { queries, failed, timeline, detail } = shown;
    this.chosen = detail?.name;
    this.showStatus(this.status);
    render(byId("events"), this.events.view());
    this.list.show({ queries, failed, timeline, chosen: detail?.name });
    showDetail(detail, timeline, this.status.window_seconds);
    if (detail && detail.name === this.toReveal) {
      revealDetail();
      this.toReveal = null;
    }
  }
}
