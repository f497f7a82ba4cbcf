// One query: a result, its zoom tree, its plan and its source.

import { graphLink } from "./alerts.js";
import { change, get } from "./api.js";
import { byId, html, render } from "./dom.js";
import { doubtOf, isOneValue, REASONS, testOfEntry, widestFirst } from "./doubt.js";
import {
  atLeastText, boundsText, counted, dateAndTime, duration, isNumber, keyText, pairsText, valueText,
} from "./format.js";
import { linkTo, queryPath } from "./place.js";
import { badge, code, MAX_TABLE_ROWS, note, table } from "./widgets.js";
import { zoomTree } from "./zoom_tree.js";

const NOT_THERE = [404, 410];
const GRAPH_WINDOWS = 140; // On each side of the result whose key was clicked.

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

// Largest first, by the column of the query's `top`, or else by the first value.
function rowsTable(rows, { query, keys, status, window }, rankedBy, isInDoubt = () => false, boundsOf = null) {
  const names = Object.keys(rows[0] ?? {});
  const first = rankedBy ?? names.find((name) => !keys.includes(name));
  const times = { from: Math.max(0, window - GRAPH_WINDOWS), to: window + GRAPH_WINDOWS };
  const keyCell = (row, name) => {
    const key = Object.fromEntries(keys.map((column) => [column, row[column]]));
    const text = code(keyText(row[name]));
    return query === null ? text : graphLink({ query, key }, text, times);
  };
  const doubts = new Map();
  const doubted = (row) => doubts.get(row) ?? doubts.set(row, isInDoubt(row)).get(row);
  const value = (row, name) => {
    const bounds = boundsOf?.(row)?.[name];
    const text = (doubted(row) ? atLeastText : valueText)(row[name]);
    return bounds ? [text, " ", html("small", {}, `(${boundsText(bounds)})`)] : text;
  };
  const columns = names.map((name) => ({
    title: name === first ? `${name} ↓` : name,
    number: !keys.includes(name) && rows.some((row) => isNumber(row[name])),
    cell: (row) => (keys.includes(name) ? keyCell(row, name) : value(row, name)),
  }));
  const sorted = rows.toSorted((a, b) => Number(b[first]) - Number(a[first]));
  return html("div", { class: "scroll" }, table(columns, sorted, {
    empty: status === "exact" ? "No rows." : "No row is certain. Some may be among the keys below.",
    rowClass: (row) => (doubted(row) ? "in-doubt" : undefined),
  }));
}

const reasonsView = (entries) =>
  [...Map.groupBy(entries, (entry) => entry.reason)].map(([reason, some]) =>
    html("p", { class: "quiet" },
      badge("degraded", reason), `${counted(some.length, "entry", "entries")}. `, REASONS[reason]));

// The widest entries, and all that hold the bounds of a row on show.
function affectedTable(entries, needed, keys) {
  const isOneKey = (entry) => keys.every((name) => name in entry.keys && isOneValue(entry.keys[name]));
  const named = entries.filter(isOneKey);
  // A key's own entry goes before a wider one.
  const keysCell = (entry) => {
    const text = pairsText(entry.keys, keyText);
    const hasOthers = !isOneKey(entry) && named.some(testOfEntry(entry));
    return hasOthers ? [text ? "any other key in " : "any other key", text && code(text)] : code(text || "all keys");
  };
  const reason = (entry) => [badge("degraded", entry.reason), entry.switches?.join(", ")];
  const columns = [
    { title: "Keys", cell: keysCell },
    { title: "Reason", cell: reason },
    { title: "Bounds", cell: (entry) => pairsText(entry.bounds, boundsText) },
  ];
  const shown = widestFirst(entries).filter((entry, i) => i < MAX_TABLE_ROWS || needed.has(entry));
  const more = entries.length - shown.length;
  return html("div", { class: "scroll" },
    table(columns, shown, { limit: Infinity }), more > 0 && note(`and ${counted(more, "more row")}`));
}

export function resultView(result, query) {
  const rankedBy = result.version === query?.version ? query.ranked_by : null;
  const heading = (text, remark) => html("h3", {}, text, " ", html("small", {}, remark));
  const covering = doubtOf(result);
  const needed = new Set();
  const isInDoubt = (row) => covering(row).filter((entry) => needed.add(entry)).length > 0;
  return [
    rowsTable(result.rows, result, rankedBy, isInDoubt),
    result.sampled?.estimate.length > 0 && [
      heading("Estimate", `from samples of up to one packet in ${valueText(result.sampled.one_in)}`),
      rowsTable(result.sampled.estimate, result, rankedBy, undefined,
        (row) => widestFirst(covering(row)).at(-1)?.bounds),
    ],
    result.affected.length > 0 && [
      heading("Affected keys", "widest first; rows may be missing here, and ≥ marks a lower bound"),
      reasonsView(result.affected),
      affectedTable(result.affected, needed, result.keys),
      result.affected.some((entry) => entry.bounds) &&
        note("Bounds hold for a key only if it is a row. They do not say that any key is."),
    ],
    result.suspects?.length > 0 && [
      heading("Suspects", "the answer on the switches that reported"),
      rowsTable(result.suspects, result, rankedBy),
    ],
    result.drained?.length > 0 && note(`Drained: ${result.drained.join(", ")}`),
  ];
}

function windowControls({ name, window, result }, windowSeconds) {
  const step = Math.round(result?.seconds / windowSeconds) || 1;
  const shown = result?.window ?? window;
  const link = (text, more) => html("a", { href: linkTo({ query: name, ...more }) }, text);
  return html("div", { class: "controls" },
    html("span", { class: "grow" }, result && [
      badge(result.status, result.status),
      ` ${dateAndTime(result.start)} `,
      result.seconds && `for ${duration(result.seconds)} `,
      html("small", {}, `window ${result.window} · version ${result.version}`),
    ]),
    shown !== null && link("‹ Earlier", { window: shown - step }),
    window !== null && [link("Later ›", { window: shown + step }), link("Follow live")]);
}

function titleView({ name, query, result }) {
  const labels = Object.entries((result ?? query)?.labels ?? {});
  return html("div", { class: "controls" },
    html("h2", { class: "grow" }, name, " ",
      labels.map((label) => badge("plain", label.join(": "))),
      query?.failure && badge("alarm", "failed"),
      !query && badge("alarm", "not running")),
    query && [
      html("a", { class: "change", href: linkTo({ view: "editor", query: name }) }, "Edit"),
      html("button", { class: "change", type: "button", "data-remove": name, "data-version": query.version },
        "Remove"),
    ]);
}

const folded = (title, text) =>
  html("details", {}, html("summary", {}, title), html("pre", {}, text));

// Only the running version's plan and source are kept.
function planView(query, result) {
  if (query.failure) {
    return [html("pre", { class: "alarm" }, query.failure), folded("Source", query.text)];
  }
  if (result && result.version !== query.version) {
    return note(`This result is of version ${result.version}, whose plan and source are not kept. `
      + `The query is now at version ${query.version}.`);
  }
  return [
    query.leaves?.length > 0 && [
      html("h3", {}, "Zoom tree"),
      html("div", { class: "scroll tall" }, zoomTree(query.leaves, result)),
    ],
    folded("Plan", query.explanation),
    folded("Source", query.text),
  ];
}

export function showDetail(detail, timeline, windowSeconds) {
  byId("detail").hidden = !detail;
  if (!detail) return;
  const { name, window, query, result, absent } = detail;
  render(byId("detail"),
    titleView(detail),
    timeline.strip(name, window),
    windowControls(detail, windowSeconds),
    html("div", { id: "result" }, result ? resultView(result, query) : note(absent)),
    query && planView(query, result));
}

// Leaves the page where it is if the query's heading is well in sight.
export function revealDetail() {
  const { top } = byId("detail").getBoundingClientRect();
  if (top < 0 || top > 0.6 * innerHeight) byId("detail").scrollIntoView();
}

export function showLoading(name) {
  byId("detail").hidden = false;
  render(byId("detail"), html("h2", {}, name), note("Loading…"));
}

export function followRemoveClick(event) {
  const { remove: name, version } = event.target.dataset;
  if (!name || !confirm(`Remove ${name}? Its alerts will end.`)) return;
  change({ remove: [name], replaces: { [name]: Number(version) } })
    .catch((error) => alert(error.message));
}
