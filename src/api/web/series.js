// One key's values over time, or a group's sums, in as many steps as a graph has room for.

import { testOfKey } from "./doubt.js";
import { isNumber, keyText, middleOf } from "./format.js";

const MAX_STEPS = 300;

const numberOr = (value, fallback) => (isNumber(value) ? Number(value) : fallback);
const largest = (numbers) => numbers.reduce((a, b) => Math.max(a, b), -Infinity);
const sum = (numbers) => numbers.reduce((a, b) => a + b, 0);

// A step counts its `results`, and those in which the key was `present` or `inDoubt`. For each
// column, it has the bounds of the key's peak, and the window to look at. An open end is infinite.
export class Series {
  steps = [];
  columns = new Set();
  drained = new Set(); // The switches that any of its results left out.
  longWindows = new Set(); // Their lengths in seconds.

  constructor({ key, isGroup }, range, windowSeconds) {
    Object.assign(this, { key, isGroup, range, windowSeconds });
    this.stepWindows = Math.ceil((range.last - range.first + 1) / MAX_STEPS);
    this.length = this.stepOf(range.last) + 1;
    const isKey = (row) => Object.entries(key).every(([name, text]) => keyText(row[name]) === text);
    this.mayCover = testOfKey(key);
    this.holds = isGroup ? this.mayCover : isKey;
  }

  // The planner can narrow results to a whole key, but not to a group.
  get parameters() {
    const pairs = Object.entries(this.key).map(([name, text]) => `${name}=${text.replaceAll(",", "\\x2c")}`);
    return this.isGroup || pairs.length === 0 ? {} : { key: pairs.join(",") };
  }

  get endTime() {
    return middleOf(this.range.last, this.windowSeconds);
  }

  stepOf(window) {
    return Math.floor((window - this.range.first) / this.stepWindows);
  }

  boundsIn(result, rows, entries) {
    const names = new Set([rows[0] ?? {}, entries[0]?.bounds ?? {}].flatMap(Object.keys));
    const isValue = (name) => !result.keys.includes(name) && typeof rows[0]?.[name] !== "string";
    return [...names].filter(isValue).map((name) => {
      const values = rows.map((row) => numberOr(row[name], -Infinity));
      const low = this.isGroup && rows.length > 0 ? sum(values) : largest(values);
      if (entries.length === 0) return { name, low, high: low };
      // An entry bounds each of its keys, so it does not bound their sum.
      const highs = entries.map((entry) => numberOr(entry.bounds?.[name]?.[1], Infinity));
      const high = this.isGroup ? Infinity : largest(highs);
      if (rows.length > 0 || !result.suspects?.some(this.holds)) return { name, low, high };
      const lowOf = (some) => Math.min(...some.map((entry) => numberOr(entry.bounds?.[name]?.[0], -Infinity)));
      if (!this.isGroup) return { name, low: lowOf(entries), high };
      const lows = result.suspects.filter(this.holds).map((suspect) => {
        const own = entries.filter((entry) => result.keys.every((key) => entry.keys[key] === suspect[key]));
        return lowOf(own.length > 0 ? own : entries);
      });
      return { name, low: sum(lows), high };
    });
  }

  add(result) {
    if (!Object.keys(this.key).every((name) => result.keys.includes(name))) return;
    const { window, drained = [] } = result;
    for (const name of drained) this.drained.add(name);
    const rows = result.rows.filter(this.holds);
    const covering = result.affected.filter((entry) => this.mayCover(entry.keys));
    // A key's own entry is the narrowest, and so has its bounds.
    const own = this.isGroup ? [] : covering.filter((entry) => this.holds(entry.keys));
    const entries = own.length > 0 ? own : covering;
    const bounds = this.boundsIn(result, rows, entries);
    const windows = Math.round((result.seconds ?? this.windowSeconds) / this.windowSeconds);
    if (windows > 1) this.longWindows.add(result.seconds);
    const lastStep = this.stepOf(Math.min(window, this.range.last));
    for (let i = Math.max(0, this.stepOf(window - windows + 1)); i <= lastStep; ++i) {
      const step = (this.steps[i] ??= { results: 0, present: 0, inDoubt: 0, window, peaks: new Map() });
      ++step.results;
      if (rows.length > 0 && step.present++ === 0) step.window = window;
      if (entries.length > 0) ++step.inDoubt;
      step.isDrained ||= drained.length > 0;
      for (const { name, low, high } of bounds) {
        this.columns.add(name);
        const peak = step.peaks.get(name) ?? { low, high, window };
        if (low > peak.low) Object.assign(peak, { low, window });
        step.peaks.set(name, Object.assign(peak, { high: Math.max(high, peak.high) }));
      }
    }
  }
}
