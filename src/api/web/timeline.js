// A query's recent windows as a strip. Marks are the letters of /v1/timeline.

import { svg } from "./dom.js";
import { linkTo } from "./place.js";

const MIN_WINDOWS = 10;
const LOOKS = {
  ".": { classes: "track", height: 2 },
  e: { classes: "fill exact faint", height: 4 },
  E: { classes: "fill exact", height: 10 },
  d: { classes: "fill degraded", height: 4 },
  D: { classes: "fill degraded", height: 10 },
};

export class Timeline {
  constructor({ last_window, queries }) {
    this.last = last_window;
    this.marks = new Map(queries.map(({ name, marks }) => [name, marks]));
    const lengths = queries.map(({ marks }) => marks.replace(/^\.*/, "").length);
    this.length = Math.max(MIN_WINDOWS, ...lengths);
    this.first = this.last - this.length + 1;
  }

  marksOf(query) {
    return (this.marks.get(query) ?? "").slice(-this.length).padStart(this.length, ".");
  }

  tally(...queries) {
    const marks = queries.map((query) => this.marksOf(query)).join("");
    const exact = marks.replace(/[^eE]/g, "").length;
    return { exact, all: marks.replaceAll(".", "").length };
  }

  strip(query, chosenWindow = null) {
    const outlines = Object.fromEntries(Object.keys(LOOKS).map((mark) => [mark, ""]));
    [...this.marksOf(query)].forEach((mark, x) => {
      outlines[mark] += `M${x + 0.1} 10.5h.8v-${LOOKS[mark].height}h-.8z`;
    });
    const { exact, all } = this.tally(query);
    const attributes = {
      class: "strip", viewBox: `0 0 ${this.length} 11`, preserveAspectRatio: "none",
      role: "img", "aria-label": `${exact} of ${all} windows exact`,
      "data-query": query, "data-first": this.first,
    };
    return svg("svg", attributes,
      Object.entries(outlines).map(([mark, d]) => svg("path", { class: LOOKS[mark].classes, d })),
      chosenWindow !== null &&
        svg("rect", { class: "cursor", x: chosenWindow - this.first, width: 1, height: 11 }));
  }
}

export function followStripClick(event) {
  const strip = event.target.closest(".strip");
  if (!strip) return;
  const box = strip.getBoundingClientRect();
  const x = Math.floor(((event.clientX - box.left) / box.width) * strip.viewBox.baseVal.width);
  location.hash = linkTo({ query: strip.dataset.query, window: Number(strip.dataset.first) + x });
}
