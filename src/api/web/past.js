// Reads a stretch of the history.

import { get } from "./api.js";
import { dateAndTime } from "./format.js";
import { note, warning } from "./widgets.js";

const MIN_SLICE_WINDOWS = 1_200;
const MAX_SLICES = 100;
const DRAWING_GAP_MS = 500;

// The API gives the oldest first, so this asks for slices of the time, the newest first.
// `sink` has `add(item)`, and may have `isFull()`. If it has an `endTime`, it also gets a long window
// that was still open then. `changed` is called as it fills, and at the end.
export class Reading {
  isDone = false;
  isCancelled = false;
  failure = null;
  keptFrom = null;
  lost = [];
  nextDrawing = 0;
  stoppedAt = null; // The earliest window that was read, if the sink became full.

  constructor(kind, parameters, range, sink, changed) {
    Object.assign(this, { kind, parameters, sink, changed });
    this.read(range)
      .catch((error) => (this.failure = error))
      .then(() => {
        this.isDone = true;
        if (!this.isCancelled) changed();
      });
  }

  cancel() {
    this.isCancelled = true;
  }

  async read({ first, last }) {
    const length = Math.max(MIN_SLICE_WINDOWS, Math.ceil((last - first + 1) / MAX_SLICES));
    for (let to = last; to >= first && !this.keptFrom && !this.isCancelled; to -= length) {
      if (this.sink.isFull?.()) {
        this.stoppedAt = to + 1;
        return;
      }
      const from = Math.max(first, to - length + 1);
      await this.readSlice({ from, to: (to === last && this.sink.endTime) || to });
    }
  }

  async readSlice(start) {
    for (let at = start; at; ) {
      const page = await get(`history/${this.kind}?${new URLSearchParams({ ...this.parameters, ...at })}`);
      if (this.isCancelled) return;
      for (const item of page.items) this.sink.add(item);
      this.keptFrom ??= page.kept_from;
      this.lost.push(...page.lost);
      if (performance.now() >= this.nextDrawing) {
        this.changed();
        this.nextDrawing = performance.now() + DRAWING_GAP_MS;
      }
      at = page.next && { after: page.next };
    }
  }

  // Whether an empty list means that there was nothing in what is kept.
  get isWhole() {
    return this.isDone && !this.failure && this.lost.length === 0 && this.stoppedAt === null;
  }

  notes() {
    return [
      !this.isDone && note("Reading…"),
      this.failure && warning(`The history could not all be read: ${this.failure.message}`),
      this.lost.map(({ from, until }) =>
        warning(`The history from ${dateAndTime(from)} until ${dateAndTime(until)} is lost.`)),
      this.keptFrom && note(`The history starts at ${dateAndTime(this.keptFrom)}.`),
    ];
  }
}
