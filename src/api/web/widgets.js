// Small parts that several views use. A tone is "exact", "degraded", "alarm" or "plain".

import { html, svg } from "./dom.js";
import { counted } from "./format.js";
import { linkTo } from "./place.js";

export const MAX_TABLE_ROWS = 200;
export const MAX_ALERTS_OF_QUERY = 3;
export const DRAIN_ALERTS = "switch-drained"; // What they give as their query.
const NEARLY_FULL = 0.85;

export const badge = (tone, text) => html("span", { class: `badge ${tone}` }, text);
export const note = (text) => html("p", { class: "quiet" }, text);
export const warning = (text) => html("p", { class: "warning" }, text);
export const code = (text) => html("code", {}, text);
export const queryLink = (query, more = {}) =>
  html("a", { href: linkTo(query === DRAIN_ALERTS ? { view: "switches" } : { query, ...more }) }, query);

export const tile = (title, figure, detail, tone = "") =>
  html("div", { class: `tile ${tone}` },
    html("small", {}, title), html("strong", {}, figure), html("small", {}, detail));

export function toneOfUse(used, limit) {
  if (used > limit) return "alarm";
  return used > NEARLY_FULL * limit ? "degraded" : "exact";
}

export const bar = (used, limit) =>
  svg("svg", { class: `bar ${toneOfUse(used, limit)}`, "aria-hidden": true },
    svg("rect", { class: "track", width: "100%", height: "100%" }),
    svg("rect", { class: "fill", width: `${(100 * used) / (limit || 1)}%`, height: "100%" }));

// The last item gets the count of those left out, as `more`.
export const withMore = (items, more) => items.with(-1, { ...items.at(-1), more });

// A query with many alerts shows only `few`, so that it cannot bury another's.
export const fewOfEach = (alerts, few = MAX_ALERTS_OF_QUERY) =>
  [...Map.groupBy(alerts, (alert) => alert.query).values()].flatMap((all) =>
    (all.length > MAX_ALERTS_OF_QUERY ? withMore(all.slice(0, few), all.length - few) : all));

// A column is {title, cell(item), number}.
export function table(columns, items, { empty, limit = MAX_TABLE_ROWS, rowClass } = {}) {
  if (items.length === 0) return empty && note(empty);
  const cells = (tag, content) =>
    columns.map((column) => html(tag, column.number ? { class: "number" } : {}, content(column)));
  const row = (item) =>
    html("tr", { class: rowClass?.(item) }, cells("td", (column) => column.cell(item)));
  return [
    html("table", {},
      html("thead", {}, html("tr", {}, cells("th", (column) => column.title))),
      html("tbody", {}, items.slice(0, limit).map(row))),
    items.length > limit && note(`and ${counted(items.length - limit, "more row")}`),
  ];
}
