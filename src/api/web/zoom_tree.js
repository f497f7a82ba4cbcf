// How finely the switches count a query: each aggregate, its regions of the address space, and
// within them the zoomed or crowded prefixes and the keys of one result.

import { html } from "./dom.js";
import { counted, whole } from "./format.js";
import { bitsOf } from "./prefix.js";
import { badge, code } from "./widgets.js";

const MAX_MARKS = 40; // Of each kind.
const MAX_PREFIXES_NAMED = 3;

const item = (label, children = []) =>
  html("li", {}, label, children.length > 0 && html("ul", {}, children));
const remark = (...parts) => html("small", {}, parts.filter(Boolean).join(" · "));

// The leaf's address among a result's keys. A query may have renamed its only key.
function addressOf(keys, leaf) {
  const values = Object.values(keys);
  const renamed = values.length === 1 && leaf.keys.includes(leaf.address_field);
  return keys[leaf.address_field] ?? (renamed ? values[0] : null);
}

// Sorted so that each comes right before those inside it.
function marksOf(leaf, result) {
  const keysOf = (row) => Object.fromEntries(result.keys.map((name) => [name, row[name]]));
  const kinds = [
    [leaf.first_zooms, (prefix) => [prefix, "plain", "zoomed from the start"]],
    [leaf.live?.crowded_prefixes, (prefix) => [prefix, "degraded", "crowded"]],
    [result?.rows, (row) => [addressOf(keysOf(row), leaf), "exact", "named"]],
    [result?.affected, (entry) => [addressOf(entry.keys, leaf), "degraded", entry.reason]],
  ];
  const marks = new Map();
  for (const [list = [], describe] of kinds) {
    for (const [text, tone, word] of list.slice(0, MAX_MARKS).map(describe)) {
      const bits = bitsOf(text);
      if (bits === null) continue;
      if (!marks.has(bits)) marks.set(bits, { bits, text, tones: new Map() });
      marks.get(bits).tones.set(word, tone);
    }
  }
  return [...marks.keys()].sort().map((bits) => marks.get(bits));
}

// Takes from the front of `marks` all that lie inside `outer`.
function nest(marks, outer = "") {
  const items = [];
  while (marks[0]?.bits.startsWith(outer)) {
    const { bits, text, tones } = marks.shift();
    const badges = [...tones].map(([word, tone]) => badge(tone, word));
    items.push(item([code(text), badges], nest(marks, bits)));
  }
  return items;
}

function regionItem(region, marks) {
  const unnamed = region.prefixes.length - MAX_PREFIXES_NAMED;
  return item([
    code(region.prefixes.slice(0, MAX_PREFIXES_NAMED).join(" ") || "all keys"),
    remark(
      unnamed > 0 && `and ${whole(unnamed)} more`,
      counted(region.cells, "cell"),
      region.pins > 0 && counted(region.pins, "pin"),
      region.sample_shift > 0 && `samples 1 in ${whole(2 ** region.sample_shift)}`),
  ], nest(marks));
}

function regionItems(leaf, marks) {
  // As in the switch, the longest route wins.
  const routes = leaf.regions
    .flatMap((region) => region.prefixes.map((prefix) => ({ bits: bitsOf(prefix), region })))
    .sort((a, b) => b.bits.length - a.bits.length);
  const regionOf = ({ bits }) =>
    leaf.region_count === 1
      ? leaf.regions[0]
      : routes.find((route) => bits.startsWith(route.bits))?.region;
  const inside = Map.groupBy(marks, regionOf);
  const isOpen = (region) => inside.has(region) || leaf.region_count === 1;
  const open = leaf.regions.filter(isOpen);
  const quiet = leaf.regions.filter((region) => !isOpen(region));
  const others = html("details", {},
    html("summary", {}, counted(leaf.region_count - open.length, "quiet region")),
    html("ul", {}, quiet.map((region) => regionItem(region, []))));
  return [
    ...open.map((region) => regionItem(region, inside.get(region) ?? [])),
    ...nest(inside.get(undefined) ?? []),
    ...(quiet.length > 0 ? [item(others)] : []),
  ];
}

function leafItem(leaf, result) {
  if (!leaf.regions) return item(code(leaf.kind));
  return item([
    code(leaf.keys.length > 0 ? `${leaf.kind} by ${leaf.keys.join(", ")}` : leaf.kind),
    remark(
      leaf.threshold !== null && `quiet up to ${whole(leaf.threshold)}`,
      leaf.lag > 0 && `${counted(leaf.lag, "window")} back`,
      leaf.zoom_levels.length > 0 && `levels /${leaf.zoom_levels.join(" /")}`,
      leaf.host_counters > 0 && `zooms to ${counted(leaf.host_counters, "host")}`,
      `stages ${leaf.stages.join(", ")}`,
      leaf.live?.keys_in_doubt > 0 && `${counted(leaf.live.keys_in_doubt, "key")} in doubt`),
  ], regionItems(leaf, marksOf(leaf, result)));
}

export const zoomTree = (leaves, result) =>
  html("ul", { class: "tree" }, leaves.map((leaf) => leafItem(leaf, result)));
