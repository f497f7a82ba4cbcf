// One query: a result, its zoom tree, its plan and its source.

import { get, post } from "./api.js";
import { byId, html, render } from "./dom.js";
import { boundsText, isNumber, keyText, pairsText, timeOfDay, valueText } from "./format.js";
import { linkTo, queryPath } from "./place.js";
import { badge, code, note, table } from "./widgets.js";
import { zoomTree } from "./zoom_tree.js";

const NOT_THERE = [404, 410];

// Gives {found}, or {absent} with the planner's reason.
async function lookUp(path) {
  try {
    return { found: await get(path) };
  } catch (error) {
    if (!NOT_THERE.includes(error.status)) throw error;
    return { absent: error.message };
  }
}

export async function loadDetail(name, window) {
  const [query, result] = await Promise.all([
    lookUp(queryPath(name)),
    lookUp(`${queryPath(name)}/result${window === null ? "" : `?window=${window}`}`),
  ]);
  return { name, window, query: query.found, result: result.found, absent: result.absent };
}

// Largest first, by the first value.
function rowsTable(rows, keys) {
  const names = Object.keys(rows[0] ?? {});
  const first = names.find((name) => !keys.includes(name));
  const columns = names.map((name) => ({
    title: name,
    number: !keys.includes(name) && rows.some((row) => isNumber(row[name])),
    cell: (row) => (keys.includes(name) ? code(keyText(row[name])) : valueText(row[name])),
  }));
  const sorted = rows.toSorted((a, b) => Number(b[first]) - Number(a[first]));
  return html("div", { class: "scroll" }, table(columns, sorted, { empty: "No rows." }));
}

function affectedTable(entries) {
  const reason = (entry) => [badge("degraded", entry.reason), entry.switches?.join(", ")];
  const columns = [
    { title: "Keys", cell: (entry) => code(pairsText(entry.keys, keyText) || "all keys") },
    { title: "Reason", cell: reason },
    { title: "Bounds", cell: (entry) => pairsText(entry.bounds, boundsText) },
  ];
  return html("div", { class: "scroll" }, table(columns, entries));
}

function resultView(result) {
  const heading = (text, remark) => html("h3", {}, text, " ", html("small", {}, remark));
  return [
    rowsTable(result.rows, result.keys),
    result.affected.length > 0 && [
      heading("Affected keys", "their values above are lower bounds"),
      affectedTable(result.affected),
    ],
    result.suspects?.length > 0 && [
      heading("Suspects", "the answer on the data seen"),
      rowsTable(result.suspects, result.keys),
    ],
    result.drained?.length > 0 && note(`Drained: ${result.drained.join(", ")}`),
  ];
}

function windowControls({ name, window, result }) {
  const shown = result?.window ?? window;
  const link = (text, more) => html("a", { href: linkTo({ query: name, ...more }) }, text);
  return html("div", { class: "controls" },
    html("span", { class: "grow" }, result && [
      badge(result.status, result.status),
      ` ${timeOfDay(result.start)} `,
      html("small", {}, `window ${result.window} · version ${result.version}`),
    ]),
    shown !== null && link("‹ Earlier", { window: shown - 1 }),
    window !== null && [link("Later ›", { window: window + 1 }), link("Follow live")]);
}

function titleView({ name, query }) {
  const labels = Object.entries(query?.labels ?? {});
  return html("div", { class: "controls" },
    html("h2", { class: "grow" }, name, " ",
      labels.map((label) => badge("plain", label.join(": "))),
      !query && badge("alarm", "not running")),
    query && [
      html("a", { href: linkTo({ view: "editor", query: name }) }, "Edit"),
      html("button", { type: "button", "data-remove": name }, "Remove"),
    ]);
}

export function showDetail(detail, timeline) {
  byId("detail").hidden = !detail;
  if (!detail) return;
  const { name, window, query, result, absent } = detail;
  const folded = (title, text) =>
    html("details", {}, html("summary", {}, title), html("pre", {}, text));
  render(byId("detail"),
    titleView(detail),
    timeline.strip(name, window),
    windowControls(detail),
    html("div", { id: "result" }, result ? resultView(result) : note(absent)),
    query && [
      html("h3", {}, "Zoom tree"),
      html("div", { class: "scroll tall" }, zoomTree(query.leaves, result)),
      folded("Plan", query.explanation),
      folded("Source", query.text),
    ]);
}

export function followRemoveClick(event) {
  const name = event.target.dataset.remove;
  if (!name || !confirm(`Remove ${name}? Its alerts will end.`)) return;
  post("changes", { remove: [name] }).catch((error) => alert(error.message));
}
