// What a result's `affected` entries mean: which rows they cover, and why they are there.

import { bitsOf, overlap } from "./prefix.js";

export const REASONS = {
  refining: "The switches did not yet count these keys on their own. That takes about two windows.",
  overflow: "The switches ran out of room for these keys, or the result was too large.",
  throttled: "The stream nodes had no budget left to ask about these keys.",
  coarse: "The query was admitted in a cheaper form, which names only the larger keys.",
  switch_missing: "A switch did not report all of this window, so its traffic is unknown.",
  sampled: "Some switches see only a sample of their packets, so these are the bounds of an estimate.",
  deadline: "Time ran out before the switches had answered.",
};

// A pattern is a value, a prefix or a range. This gives a test for a row's value.
function testOf(pattern) {
  if (Array.isArray(pattern)) {
    const [low, high] = pattern;
    return ({ value }) => (low === null || value >= low) && (high === null || value <= high);
  }
  const outer = bitsOf(pattern);
  return ({ value, bits }) => (outer && bits ? overlap(outer, bits) : `${value}` === `${pattern}`);
}

// Gives a test of whether a row, or an entry's keys, meets a key that may have prefixes and lack columns.
export function testOfKey(key) {
  const cells = Object.entries(key).map(([name, value]) => ({ name, value, bits: bitsOf(value) }));
  return (patterns) =>
    cells.every((cell) => !Object.hasOwn(patterns, cell.name) || testOf(patterns[cell.name])(cell));
}

// Gives a function that lists the entries that cover a row.
export function doubtOf({ affected, keys }) {
  const entries = affected.map((entry) =>
    Object.entries(entry.keys).map(([name, pattern]) => [name, testOf(pattern)]));
  return (row) => {
    const cells = new Map(keys.map((name) => [name, { value: row[name], bits: bitsOf(row[name]) }]));
    return affected.filter((_, i) => entries[i].every(([name, test]) => test(cells.get(name) ?? {})));
  };
}

// The bits of a key that a pattern leaves open.
function openBits(pattern) {
  if (Array.isArray(pattern)) {
    return pattern.includes(null) ? 64 : Math.log2(Number(pattern[1]) - Number(pattern[0]) + 1);
  }
  const bits = bitsOf(pattern);
  return bits ? (bits[0] === "6" ? 128 : 32) - (bits.length - 1) : 0;
}

export const isOneValue = (pattern) => openBits(pattern) === 0;

// Gives a test of whether the entry covers another, which is of one key.
export function testOfEntry({ keys }) {
  const tests = Object.entries(keys).map(([name, pattern]) => [name, testOf(pattern)]);
  return (other) => tests.every(([name, test]) => test({ value: other.keys[name], bits: bitsOf(other.keys[name]) }));
}

export function widestFirst(entries) {
  const ranked = entries.map((entry) => {
    const patterns = Object.values(entry.keys);
    const open = patterns.reduce((sum, pattern) => sum + openBits(pattern), 0);
    return { entry, columns: patterns.length, open };
  });
  return ranked.sort((a, b) => a.columns - b.columns || b.open - a.open).map(({ entry }) => entry);
}
