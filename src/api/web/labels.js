// A query's labels, in lists and in their filters.

import { html } from "./dom.js";

const pairsOf = (labels = {}) => Object.entries(labels).map((label) => label.join("="));

// The style sheet draws them, so that a selection of the name leaves them out.
export const withLabels = (name, labels) => html("span", { "data-labels": pairsOf(labels).join(" ") }, name);

// A word such as `customer=acme` must be a whole label, so that it finds no other customer. Any
// other is looked for in the labels and the texts. It is in small letters.
export function hasWord(word, labels, ...texts) {
  const pairs = pairsOf(labels).map((pair) => pair.toLowerCase());
  const isLabel = Object.keys(labels).some((name) => word.startsWith(`${name.toLowerCase()}=`));
  if (isLabel && !word.endsWith("=")) return pairs.some((pair) => `${pair} `.startsWith(`${word} `));
  return [...texts, ...pairs].join(" ").toLowerCase().includes(word);
}
