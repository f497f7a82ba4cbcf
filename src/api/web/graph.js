// Draws a Series: a chart for each column.

import { html, svg } from "./dom.js";
import { boundsText, duration, short, whole, windowDate } from "./format.js";
import { linkTo } from "./place.js";
import { note } from "./widgets.js";

const PLOT = { left: 52, width: 1300, top: 10, height: 110, strip: 6, below: 28 };
const HEADROOM = 1.15;
const MOST_ROOM_FOR_BOUNDS = 3; // Times the largest value, which a loose bound must not flatten.

const finiteOrNull = (number) => (Number.isFinite(number) ? number : null);
const peakText = ({ low, high }) =>
  (low === high ? whole(low) : boundsText([low, high].map(finiteOrNull)));

function stepText(step, name) {
  const peak = step.peaks.get(name);
  if (!step.present && !step.inDoubt) return "not a row";
  if (!peak || peak.high === -Infinity) return step.present ? "a row" : "may be a row";
  return `${step.present ? "" : "may be a row, with "}${name} ${peakText(peak)}`;
}

function scaleOf(peaks) {
  const [lows, highs] = ["low", "high"].map((end) => peaks.map((peak) => peak[end]).filter(Number.isFinite));
  const most = Math.max(0, ...lows);
  const bottom = Math.min(0, ...lows);
  const top = HEADROOM * Math.max(1, Math.min(Math.max(most, ...highs), MOST_ROOM_FOR_BOUNDS * most || Infinity));
  const power = 10 ** Math.floor(Math.log10((top - bottom) / 2));
  const gap = Math.max(1, [5, 2, 1].map((n) => n * power).find((n) => 2 * n <= top - bottom) ?? power);
  const ticks = [];
  for (let tick = Math.ceil(bottom / gap) * gap; tick <= top; tick += gap) ticks.push(tick + 0);
  const share = (value) => Math.min(1, Math.max(0, (top - value) / (top - bottom)));
  return { ticks, y: (value) => PLOT.top + PLOT.height * share(value) };
}

// Without a column, only the strip that says when the key was a row.
function chart(series, name, query, status) {
  const { ticks, y } = scaleOf(series.steps.flatMap((step) => step.peaks.get(name) ?? []));
  const [floor, right] = [PLOT.top + PLOT.height, PLOT.left + PLOT.width];
  const width = PLOT.width / series.length;
  const timeOf = (i) => windowDate(series.range.first + i * series.stepWindows, status);
  const column = (step, i) => {
    const box = (classes, a, b) => svg("rect", {
      class: classes, x: PLOT.left + i * width, width: 0.9 * width, y: Math.min(a, b), height: Math.abs(a - b),
    });
    const peak = step.peaks.get(name);
    const tone = step.inDoubt ? "degraded" : "exact";
    return svg("a", { href: linkTo({ query, window: (peak ?? step).window }), tabindex: -1 },
      svg("title", {}, `${timeOf(i)}: ${stepText(step, name)}${step.isDrained ? ", with a switch drained" : ""}`),
      box("target", PLOT.top, floor),
      peak?.high > peak?.low && box("fill degraded bound", y(peak.low), y(peak.high)),
      Number.isFinite(peak?.low) && box(`fill value ${tone}`, y(0), y(peak.low)),
      box(`fill ${step.present || step.inDoubt ? tone : "plain faint"}`, floor + 3, floor + 3 + PLOT.strip));
  };
  const label = (text, x, level, anchor) => svg("text", { x, y: level, "text-anchor": anchor }, text);
  const time = (i, anchor) => label(timeOf(i), PLOT.left + i * width, floor + PLOT.below - 4, anchor);
  const top = name ? 0 : floor;
  return svg("svg", { class: "chart", viewBox: `0 ${top} ${right} ${floor + PLOT.below - top}` },
    name && ticks.map((tick) => [
      svg("line", { class: "grid", x1: PLOT.left, x2: right, y1: y(tick), y2: y(tick) }),
      label(short(tick), PLOT.left - 6, y(tick) + 4, "end"),
    ]),
    series.steps.map(column),
    time(0, "start"), time(series.length, "end"),
    series.length > 3 && time(Math.floor(series.length / 2), "middle"));
}

function heading(series, name) {
  const peaks = series.steps.flatMap((step) => step.peaks.get(name) ?? []);
  const [low, high] = ["low", "high"].map((end) => Math.max(...peaks.map((peak) => peak[end])));
  return html("h3", {}, name, " ", high > -Infinity && html("small", {}, `peak ${peakText({ low, high })}`));
}

export function graphView(series, query, status) {
  if (series.steps.length === 0) return null;
  const names = series.columns.size > 0 ? [...series.columns].sort() : [null];
  return [
    names.map((name) =>
      [name && heading(series, name), html("div", { class: "chart-frame" }, chart(series, name, query, status))]),
    series.drained.size > 0 &&
      note(`Some of these results leave out drained switches: ${[...series.drained].join(", ")}.`),
    [...series.longWindows].map((seconds) =>
      note(`A value is that of a whole window of ${duration(seconds)}, and stands in each of its bars.`)),
    series.stepWindows > 1 &&
      note(`Each bar is the largest value in ${duration(series.stepWindows * status.window_seconds)}.`),
  ];
}
