// Where the latest windows' time went, and who was last in one of them.

import { get } from "./api.js";
import { byId, html, render, svg } from "./dom.js";
import { duration, timeOfDay, whole } from "./format.js";
import { linkTo } from "./place.js";
import { badge, note, queryLink, table, warning } from "./widgets.js";

const NOT_FOUND = 404;
const ROWS = 10;
const MIN_BARS = 20;
const PLOT = { left: 52, width: 640, top: 8, height: 110, below: 18 };

const CAUSES = {
  switches: "switches", budget: "the budget", computing: "computing",
  other_runs: "other runs", takeover: "a takeover", store: "the store",
};
const PHASES = {
  sealed: "Switches have sealed", first_answers: "Results have their first answers",
  computed: "Results are computed", committed: "Results are committed",
  nodes_committed: "Stream nodes have committed theirs",
};
const WAITS = {
  start: "A node to begin it", first_half: "Half of the first answers",
  later_halves: "Half of later rounds' answers", other_halves: "The rest of each round's answers",
  slow_switches: "Switches that rounds went on without", budget: "The budget",
  turn: "Other runs' rounds", computing: "Computing", parts: "Its parts to be placed or merged",
  earlier_result: "The query's earlier result", commit: "The store",
};

const figure = (value) => (value === null ? "–" : whole(Math.round(value) || 0));
const figures = (titles, of = (item) => item) =>
  Object.entries(titles).map(([name, title]) => ({ title, number: true, cell: (item) => figure(of(item)[name]) }));

function chart(windows, group, chosen) {
  if (windows.length === 0) return null;
  const top = Math.max(1, ...windows.map((one) => one[group]?.committed_ms ?? 0));
  const floor = PLOT.top + PLOT.height;
  const step = PLOT.width / Math.max(MIN_BARS, windows.length);
  const height = (ms) => (PLOT.height * ms) / top;
  const label = (text, x, y, anchor) => svg("text", { x, y, "text-anchor": anchor }, text);
  const rule = (ms) => [
    svg("line", { class: "grid", x1: PLOT.left, x2: PLOT.left + PLOT.width, y1: floor - height(ms), y2: floor - height(ms) }),
    label(duration(ms / 1000), PLOT.left - 6, floor - height(ms) + 4, "end"),
  ];
  const column = (one, i) => {
    const slot = { x: PLOT.left + i * step, width: step, y: PLOT.top, height: PLOT.height };
    let y = floor;
    const piece = ([cause, ms]) =>
      svg("rect", { class: `fill cause-${cause}`, x: slot.x + 0.1 * step, width: 0.8 * step, y: (y -= height(ms)), height: height(ms) });
    return svg("a", { href: linkTo({ view: "timeline", window: one.window }) },
      svg("title", {}, `${timeOfDay(one.close)}: ${one.verdict}`),
      svg("rect", { class: "target", ...slot }),
      Object.entries(one[group]?.causes_ms ?? {}).map(piece),
      one.window === chosen && svg("rect", { class: "cursor", ...slot }));
  };
  return svg("svg", { class: "chart", viewBox: `0 0 ${PLOT.left + PLOT.width} ${floor + PLOT.below}` },
    [0, top / 2, top].map(rule),
    label(timeOfDay(windows[0].close), PLOT.left, floor + 14, "start"),
    windows.length >= MIN_BARS && label(timeOfDay(windows.at(-1).close), PLOT.left + PLOT.width, floor + 14, "end"),
    windows.map(column));
}

const phaseTable = ({ phases }) =>
  table([
    { title: "When", cell: (name) => PHASES[name] },
    ...figures({ half_ms: "Half", ninety_ms: "90%", last_ms: "Last", count: "Of" }, (name) => phases[name]),
  ], Object.keys(PHASES));

function waitTable({ typical, slowest }) {
  const rows = Object.keys(typical?.waits_ms ?? {})
    .map((name) => ({ name, typical: typical.waits_ms[name], slowest: slowest.waits_ms[name] }))
    .filter((row) => row.typical >= 0.5 || row.slowest >= 0.5);
  return table([
    { title: "Waiting for", cell: (row) => WAITS[row.name] ?? row.name },
    ...figures({ typical: "Typical", slowest: "Slowest 1%" }),
  ], rows);
}

const switchTable = ({ switches }) =>
  table([
    { title: "Switch", cell: (one) => [one.name, " ", one.sealed_ms === null && badge("alarm", "no seal"), one.skipped && badge("alarm", "skipped packets")] },
    ...figures({ sealed_ms: "Sealed", behind_ms: "Behind", results_held: "Held up", held_ms: "For", packets: "Packets", cpu_ms: "CPU" }),
  ], switches);

const nodeTable = ({ nodes }) =>
  table(figures({
    node: "Stream node", committed_ms: "Committed", behind_ms: "Behind", results: "Results", taken_over: "Taken over", cpu_ms: "CPU",
  }), nodes);

function longestWait({ waits_ms }) {
  const [name, ms] = Object.entries(waits_ms).reduce((most, wait) => (wait[1] > most[1] ? wait : most));
  return `${WAITS[name] ?? name}, ${figure(ms)}`;
}

const resultTable = ({ window, results }) =>
  table([
    { title: "Query", cell: (result) => [queryLink(result.query, { window }), " ", !result.exact && badge("degraded", "degraded")] },
    ...figures({ committed_ms: "Committed", node: "Node", rounds: "Rounds" }),
    { title: "Longest wait", cell: longestWait },
    { title: "Last switch", cell: (result) => result.last_switch ?? "–" },
  ], results);

export class TimelineView {
  async load(status, place) {
    const [{ windows }, detail] = await Promise.all([
      get("windows"),
      get(`windows/${place.window ?? "latest"}?limit=${ROWS}`).catch((error) => {
        if (error.status !== NOT_FOUND) throw error;
        return { missing: error.message };
      }),
    ]);
    return { windows, detail, isPinned: place.window !== null };
  }

  show({ windows, detail, isPinned }) {
    render(byId("times-typical"), chart(windows, "typical", detail.window));
    render(byId("times-slowest"), chart(windows, "slowest", detail.window));
    render(byId("times-key"),
      Object.entries(CAUSES).map(([cause, text]) => html("span", { class: `key cause-${cause}` }, text)),
      html("span", {}, "Click a bar for its window."));
    const latest = isPinned && html("small", {}, html("a", { href: linkTo({ view: "timeline" }) }, "Follow the latest"));
    render(byId("times-verdict"), detail.missing
      ? [warning(detail.missing), latest]
      : [
        html("h2", {}, `Window ${detail.window}`,
          html("small", {}, `closed at ${timeOfDay(detail.close)}, ${detail.exact_count} of ${detail.result_count} results exact`),
          latest),
        html("p", {}, detail.verdict),
        note("Times below are in milliseconds after the close."),
      ]);
    byId("times-tables").hidden = Boolean(detail.missing);
    if (detail.missing) return;
    const tables = { phases: phaseTable, waits: waitTable, switches: switchTable, nodes: nodeTable, results: resultTable };
    for (const [name, make] of Object.entries(tables)) render(byId(`times-${name}`), make(detail));
  }
}
