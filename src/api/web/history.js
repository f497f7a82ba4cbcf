// The History view: a time picker, the attacks of that time, and the graph of one key.

import { get } from "./api.js";
import { Attacks, attacksTable, filterAttacks } from "./attacks.js";
import { byId, html, render } from "./dom.js";
import { pairsText, whole, windowAt, windowDate, windowStart } from "./format.js";
import { graphView } from "./graph.js";
import { Reading } from "./past.js";
import { currentParts, linkTo, wholeNumberIn } from "./place.js";
import { Series } from "./series.js";
import { DRAIN_ALERTS, MAX_TABLE_ROWS, note, queryLink, warning } from "./widgets.js";

const DEFAULT_SECONDS = 3_600;
const UPDATE_SECONDS = 300; // An alert that goes on has an event this often.
const NO_TIMES = { last: null, from: null, to: null, graph_from: null, graph_to: null };

// In windows. A URL has `from` and `to`, or the `last` so many seconds.
function rangeOf({ from, to, last: seconds }, status) {
  const last = Math.min(wholeNumberIn(to) ?? Infinity, status.window);
  const length = Math.ceil((wholeNumberIn(seconds) ?? DEFAULT_SECONDS) / status.window_seconds);
  return { first: Math.min(last, wholeNumberIn(from) ?? Math.max(0, last - length)), last };
}

function subjectOf(parts) {
  const columns = Object.entries(parts).filter(([name]) => name.startsWith("key."));
  const key = Object.fromEntries(columns.map(([name, text]) => [name.slice("key.".length), text]));
  return { query: parts.graph, key, isGroup: "group" in parts };
}

const listParts = ({ view, last, from, to, query, filter }) => ({ view, last, from, to, query, filter });

export class HistoryView {
  status = null;
  list = null; // Each of these two has the `id` of what it shows, and a `reading`.
  graph = null;
  limit = MAX_TABLE_ROWS;
  filter; // That the list was drawn with.

  constructor() {
    byId("times").addEventListener("click", ({ target }) => {
      if (target.dataset.last) this.go({ ...NO_TIMES, last: target.dataset.last });
    });
    byId("times").addEventListener("input", () => byId("time-to").setCustomValidity(""));
    byId("times").addEventListener("submit", (event) => {
      event.preventDefault();
      if (!this.status) return;
      const [from, to] = ["time-from", "time-to"].map((id) => windowAt(byId(id).value, this.status));
      byId("time-to").setCustomValidity(from > to ? "The end is before the start." : "");
      if (byId("times").reportValidity()) this.go({ ...NO_TIMES, from, to });
    });
    byId("attack-query").addEventListener("change", ({ target }) => this.go({ query: target.value.trim() || null }));
    byId("attack-filter").addEventListener("input", ({ target }) => {
      history.replaceState(null, "", linkTo({ ...currentParts(), filter: target.value || null }));
      this.showList(MAX_TABLE_ROWS);
      this.showGraph();
    });
    byId("attack-more").addEventListener("click", () => this.showList(this.limit + MAX_TABLE_ROWS));
  }

  // Asking for what is on show reads it again.
  go(changes) {
    const link = linkTo({ ...currentParts(), ...changes });
    if (link !== location.hash) return location.assign(link);
    this.leave();
    dispatchEvent(new Event("hashchange"));
  }

  leave() {
    this.list?.reading.cancel();
    this.graph?.reading?.cancel();
    this.list = this.graph = null;
    byId("graph-section").hidden = true;
    render(byId("graph"));
    render(byId("attacks"), note("Reading…"));
    render(byId("attack-count"));
  }

  enter() {
    const { query = "", filter = "" } = currentParts();
    byId("attack-query").value = query;
    byId("attack-filter").value = filter;
  }

  async load(status) {
    this.status = status;
    const parts = currentParts();
    const id = linkTo({ ...listParts(parts), filter: null });
    if (id === this.list?.id) return { parts };
    const [{ alerts }, { queries }] = await Promise.all([get("alerts"), get("queries")]);
    return { parts, id, alerts, queries };
  }

  show(loaded) {
    if (loaded.id) this.readList(loaded);
    else if (loaded.parts.filter !== this.filter) this.showList(MAX_TABLE_ROWS);
    const id = linkTo({ ...loaded.parts, query: null, filter: null });
    if (id !== this.graph?.id) this.readGraph(loaded.parts, id);
  }

  readList({ parts, id, alerts, queries }) {
    this.list?.reading.cancel();
    const { query } = parts;
    const range = rangeOf(parts, this.status);
    const margin = Math.ceil(UPDATE_SECONDS / this.status.window_seconds);
    const wider = { first: range.first, last: Math.min(range.last + margin, this.status.window) };
    const attacks = new Attacks(range, this.status.window_seconds, wider.last);
    const reading = new Reading("events", query ? { query } : {}, wider, attacks, () => this.showList());
    const firing = alerts.filter((one) => !query || one.query === query);
    const isUnknown = query && query !== DRAIN_ALERTS && !queries.some(({ name }) => name === query);
    const none = isUnknown
      ? `No query named "${query}" is running: is that its whole name? No alert fired in this time under that name.`
      : "No alert fired in this time.";
    this.list = { id, reading, attacks, firing, none, asOf: windowStart(this.status.window, this.status) };
    byId("time-from").value = windowDate(range.first, this.status);
    byId("time-to").value = windowDate(range.last, this.status);
    const last = parts.from ? null : (parts.last ?? `${DEFAULT_SECONDS}`);
    for (const button of document.querySelectorAll("[data-last]")) button.ariaPressed = button.dataset.last === last;
    render(byId("query-names"), queries.map(({ name }) => html("option", { value: name })));
    this.showList(MAX_TABLE_ROWS);
  }

  showList(limit = this.limit) {
    this.limit = limit;
    if (!this.list) return;
    const { reading, attacks, firing, none, asOf } = this.list;
    const parts = listParts(currentParts());
    this.filter = parts.filter;
    const all = attacks.list(firing);
    const listed = filterAttacks(all, parts.filter ?? "");
    const isAhead = wholeNumberIn(parts.from) > attacks.range.last;
    const empty = reading.isWhole && (all.length > 0 ? "No attack matches." : none);
    const { view, hasMore } = attacksTable(listed, parts, this.status, { limit, empty });
    const earlier = linkTo({ ...parts, ...NO_TIMES, from: attacks.range.first, to: reading.stoppedAt - 1 });
    render(byId("attacks"),
      reading.notes(),
      isAhead && warning("That time has not come yet, so this is the present."),
      reading.stoppedAt !== null && warning([
        `There are so many that those before ${windowDate(reading.stoppedAt, this.status)} were not read. `,
        html("a", { href: earlier }, "Show those"), ", or choose one query.",
      ]),
      view,
      parts.filter && all.some(({ key }) => !key) &&
        note("Some queries had too many keys to list, and those may match too."));
    render(byId("attack-count"), `${whole(listed.length)} of ${whole(all.length)}, as of ${asOf}`);
    byId("attack-more").hidden = !hasMore;
  }

  readGraph(parts, id) {
    this.graph?.reading?.cancel();
    this.graph = { id };
    byId("graph-section").hidden = !parts.graph;
    if (!parts.graph) return;
    const subject = subjectOf(parts);
    const times = parts.graph_from ? { from: parts.graph_from, to: parts.graph_to } : parts;
    const series = new Series(subject, rangeOf(times, this.status), this.status.window_seconds);
    const parameters = { query: subject.query, ...series.parameters };
    const reading = new Reading("results", parameters, series.range, series, () => this.showGraph());
    this.graph = { id, reading, subject, series };
    this.showGraph();
    scrollTo(0, 0);
  }

  showGraph() {
    if (!this.graph?.reading) return;
    const { reading, subject, series } = this.graph;
    const parts = currentParts();
    const link = (text, to) => html("a", { href: linkTo(to) }, text);
    render(byId("graph"),
      html("div", { class: "controls" },
        html("h2", { class: "grow" }, queryLink(subject.query), " ", pairsText(subject.key),
          subject.isGroup && html("small", {}, "the sums over the group's rows")),
        parts.graph_from && link("Show all the chosen time", { ...parts, graph_from: null, graph_to: null }),
        link("Close", listParts(parts))),
      graphView(series, subject.query, this.status) ??
        (reading.isWhole && note("The query has no results in this time.")),
      reading.notes());
  }
}
