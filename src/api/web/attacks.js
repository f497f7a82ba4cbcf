// Past attacks: one line for each alert, made from its events.

import { graphLink, isSuspected, keyView, moreLink, reasonView, suspectedMark, valuesText } from "./alerts.js";
import { counted, dateAndTime, duration, keyText, middleOf, pairsText } from "./format.js";
import { hasWord, withLabels } from "./labels.js";
import { bitsOf, overlap } from "./prefix.js";
import { badge, fewOfEach, queryLink, table } from "./widgets.js";

const MAX_ATTACKS = 50_000;

const newestFirst = (a, b) => Date.parse(b.since) - Date.parse(a.since);
const urgency = (one) => 2 * Boolean(one.isFiring) + !isSuspected(one);

export class Attacks {
  latest = new Map(); // Each alert's latest event, by id.
  certain = new Map(); // And its latest certain one.

  // Events are read up to the window `lastRead`.
  constructor(range, windowSeconds, lastRead = range.last) {
    Object.assign(this, { range, windowSeconds });
    this.endTime = middleOf(lastRead, windowSeconds);
  }

  add(event) {
    for (const events of isSuspected(event) ? [this.latest] : [this.latest, this.certain]) {
      const known = events.get(event.id);
      if (!known || event.window >= known.window) events.set(event.id, event);
    }
  }

  // An attack that was once certain did happen, whatever has fallen into doubt since.
  withProof(attack) {
    const proof = isSuspected(attack) && this.certain.get(attack.id);
    return proof ? { ...attack, certainty: proof.certainty, peak: proof.peak ?? proof.values, peak_exact: false } : attack;
  }

  isFull() {
    return this.latest.size >= MAX_ATTACKS;
  }

  // Those that were under way in the range, newest first. The alerts now `firing` are more up to
  // date than their events.
  list(firing) {
    const all = new Map(this.latest);
    for (const alert of firing) {
      if (all.get(alert.id)?.event !== "end") all.set(alert.id, { ...alert, isFiring: true });
    }
    const { first, last } = this.range;
    // A long window has the number of its end, so the time says when an alert began.
    const end = 1000 * (last + 1) * this.windowSeconds;
    return [...all.values()]
      .filter((one) => Date.parse(one.since) < end && (one.event !== "end" || one.window >= first))
      .map((one) => this.withProof(one))
      .sort(newestFirst);
  }
}

// An address or a prefix matches the keys that overlap it. Any other word is looked for in the text.
function testOf(word) {
  const bits = /^(\d+(\.\d+){3}|.*:.*:[^/]*)(\/\d+)?$/.test(word) && bitsOf(word);
  return ({ query, labels, key, reason, certainty, isFiring, shared_by: shared = [] }) => {
    const meets = (cells) => Object.values(cells).some((value) => overlap(bits, bitsOf(value)));
    if (bits) return meets(key ?? {}) || shared.some((cells) => meets(cells) || Object.keys(cells).length === 0);
    return hasWord(word, labels, query, pairsText(key, keyText), reason, certainty, isFiring ? "firing" : "");
  };
}

// Events from before alerts had peaks, and alerts with no room for one, give a lower bound. So
// does one that went on after the events that were read.
function peakText(one) {
  const isWhole = Boolean(one.peak && one.peak_exact && (one.isFiring || one.event === "end"));
  return valuesText({ ...one, values: one.peak ?? one.values, exact: isWhole });
}

function stateView(attack) {
  if (attack.isFiring) return badge("alarm", "firing");
  return attack.event === "end" ? reasonView(attack) : badge("plain", "went on");
}

function lastedText({ duration_seconds: seconds, reason, seconds: ownWindow, peak_exact: wasSure }) {
  if (seconds === undefined) return "unknown";
  const length = ownWindow ? `${counted(Math.round(seconds / ownWindow), "window")} of ${duration(ownWindow)}` : duration(seconds);
  return `${reason === "cleared" && wasSure !== false ? "" : "≥ "}${length}`;
}

export function filterAttacks(attacks, filter) {
  const tests = filter.toLowerCase().split(/\s+/).filter(Boolean).map(testOf);
  return attacks.filter((attack) => tests.every((test) => test(attack)));
}

// `parts` are those of the URL that the links keep.
export function attacksTable(attacks, parts, status, options) {
  const graph = (one) => graphLink(one, keyView(one), { ...parts, ...timesAround(one, status) });
  const columns = [
    { title: "Began", cell: (one) => dateAndTime(one.since) },
    { title: "Lasted", cell: lastedText },
    { title: "Query", cell: (one) => withLabels(queryLink(one.query, { window: one.since_window }), one.labels) },
    { title: "Key", cell: (one) => [graph(one), moreLink(one, parts)] },
    { title: "Peak", cell: peakText },
    { title: "End", cell: (one) => [stateView(one), suspectedMark(one)] },
  ];
  const isOneQuery = attacks.every(({ query }) => query === attacks[0].query);
  const lines = isOneQuery ? attacks : fewOfEach(attacks.toSorted((a, b) => urgency(b) - urgency(a))).sort(newestFirst);
  return { view: table(columns, lines, options), hasMore: lines.length > options.limit };
}

// The graph of an attack shows as much again before and after it.
function timesAround({ since_window: since, last_window: last = since, seconds, event }, status) {
  // A long window has the number of its end.
  const first = seconds ? since + 1 - Math.round(seconds / status.window_seconds) : since;
  const margin = Math.max(20, last - first);
  const end = event === "end" || !event ? last + margin : status.window;
  return { graph_from: Math.max(0, first - margin), graph_to: end };
}
