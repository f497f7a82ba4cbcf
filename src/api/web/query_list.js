// The running queries, each with its timeline, filtered and sorted.

import { byId, html, render } from "./dom.js";
import { percent, short, whole } from "./format.js";
import { hasWord, withLabels } from "./labels.js";
import { badge, queryLink, table } from "./widgets.js";

const PAGE_ROWS = 100;

const rowsOf = (query) => query.latest?.rows ?? 0;
const FILTERS = {
  all: () => true,
  rows: (query) => rowsOf(query) > 0,
  degraded: (query) => query.exact < query.all,
  coarse: (query) => query.coarse,
};
// Lowest first. Ties keep the API's order, which is by name.
const RANKS = {
  name: () => 0,
  exact: (query) => (query.all ? query.exact / query.all : 1),
  rows: (query) => -rowsOf(query),
  tuples: (query) => -query.tuples,
};

export class QueryList {
  limit = PAGE_ROWS;
  shown = null;

  constructor() {
    const limitTo = (limit) => {
      this.limit = limit;
      if (this.shown) this.show(this.shown);
    };
    byId("query-controls").addEventListener("input", () => limitTo(PAGE_ROWS));
    byId("query-controls").addEventListener("change", () => limitTo(this.limit));
    byId("query-controls").addEventListener("submit", (event) => event.preventDefault());
    byId("query-more").addEventListener("click", () => limitTo(this.limit + PAGE_ROWS));
  }

  show(shown) {
    this.shown = shown;
    const { queries, failed, timeline, chosen } = shown;
    const words = byId("query-filter").value.toLowerCase().split(/\s+/);
    const rank = RANKS[byId("query-order").value];
    const listed = queries
      .filter((query) => words.every((word) => hasWord(word, query.labels, query.name)))
      .map((query) => ({ ...query, ...timeline.tally(query.name) }))
      .filter(FILTERS[byId("query-show").value])
      .sort((a, b) => rank(a) - rank(b));
    const name = (query) =>
      withLabels([queryLink(query.name), query.coarse && [" ", badge("degraded", "coarse")]], query.labels);
    const columns = [
      { title: "Query", cell: name },
      { title: `Last ${timeline.length} windows`, cell: (query) => timeline.strip(query.name) },
      { title: "Exact", number: true, cell: (query) => percent(query.exact, query.all) },
      { title: "Rows", number: true, cell: (query) => whole(rowsOf(query)) },
      { title: "Tuples", number: true, cell: (query) => short(query.tuples ?? 0) },
    ];
    const failure = (query) => html("p", {}, badge("alarm", "failed"), queryLink(query.name));
    render(byId("queries"), failed.map(failure), table(columns, listed, {
      empty: queries.length ? "No query matches." : "No query is running. Add one in the editor.",
      limit: this.limit,
      rowClass: (query) => (query.name === chosen ? "chosen" : undefined),
    }));
    render(byId("query-count"), `${whole(listed.length)} of ${whole(queries.length)}`);
    byId("query-more").hidden = listed.length <= this.limit;
  }
}
