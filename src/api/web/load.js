// The stream nodes' load against their budget.

import { html, svg } from "./dom.js";
import { short, whole, windowStart } from "./format.js";
import { badge, bar, note, toneOfUse } from "./widgets.js";

const PLOT = { left: 40, width: 690, top: 16, height: 104, below: 18 };

// Tuples a second of the whole cluster, by window.
export function loadByWindow(status) {
  const totals = new Map();
  for (const entry of status.stream_nodes.flatMap((node) => node.history)) {
    totals.set(entry.window, (totals.get(entry.window) ?? 0) + entry.tuples_per_second);
  }
  return totals;
}

const stateOf = (node, { nodes }) =>
  nodes.find(({ role, id }) => role === "stream" && id === `${node.id}`)?.state ?? "up";

// The nodes have equal shares of the budget, and only those that are up can spend theirs.
export function usableBudget({ budget_tuples_per_second: full, stream_nodes: nodes, health }) {
  const down = nodes.filter((node) => stateOf(node, health) !== "up").length;
  return { budget: down > 0 ? full * (1 - down / nodes.length) : full, down };
}

// The scale is logarithmic, as a calm load is orders of magnitude below the budget.
function chart(status, timeline) {
  const full = status.budget_tuples_per_second; // Earlier windows may have had all of it.
  const { budget, down } = usableBudget(status);
  const loads = [...loadByWindow(status)].filter(
    ([window]) => window >= timeline.first && window <= timeline.last);
  const top = Math.max(10, full, ...loads.map(([, load]) => load));
  const floor = PLOT.top + PLOT.height;
  const right = PLOT.left + PLOT.width;
  const step = PLOT.width / timeline.length;
  const y = (load) => floor - (PLOT.height * Math.log(Math.max(load, 1))) / Math.log(top);
  const rule = (load, kind) =>
    svg("line", { class: kind, x1: PLOT.left, x2: right, y1: y(load), y2: y(load) });
  const label = (text, x, level, attributes) => svg("text", { x, y: level, ...attributes }, text);
  const end = { "text-anchor": "end" };
  const powers = Array.from({ length: Math.floor(Math.log10(top)) + 1 }, (_, i) => 10 ** i);
  const column = ([window, load]) =>
    svg("rect", {
      class: `fill ${toneOfUse(load, full)}`,
      x: PLOT.left + (window - timeline.first + 0.1) * step, width: 0.8 * step,
      y: y(load), height: floor - y(load),
    }, svg("title", {}, `${windowStart(window, status)}: ${whole(load)} tuples a second`));
  return svg("svg", { class: "chart", viewBox: `0 0 ${right} ${floor + PLOT.below}` },
    powers.map((load) => [rule(load, "grid"), label(short(load), PLOT.left - 6, y(load) + 4, end)]),
    rule(budget, "limit"),
    label(`budget ${down > 0 ? "now " : ""}${short(budget)}`, right, y(budget) - 4,
      { ...end, class: "limit-label" }),
    timeline.last > 0 && [
      label(windowStart(timeline.first, status), PLOT.left, floor + 14),
      label(windowStart(timeline.last, status), right, floor + 14, end),
    ],
    loads.map(column));
}

function nodeBar(node, health) {
  const state = stateOf(node, health);
  if (state !== "up") return html("div", {}, badge("alarm", `node ${node.id} ${state}`));
  const [peak, share] = [node.peak_tuples_per_second, node.budget_tuples_per_second];
  const title = `${node.queries} queries; peak ${whole(peak)} of ${whole(share)} tuples a second`;
  return html("div", { title }, html("small", {}, `node ${node.id}`), bar(peak, share));
}

export const loadView = (status, timeline) => [
  chart(status, timeline),
  html("div", { class: "nodes" }, status.stream_nodes.map((node) => nodeBar(node, status.health))),
  status.planner.started_window > timeline.first &&
    note(`Load is known from ${windowStart(status.planner.started_window, status)}, when this planner started.`),
];
