// The alerts now firing, and the latest alert events.

import { stream } from "./api.js";
import { html } from "./dom.js";
import {
  atLeastText, counted, isNumber, keyText, pairsText, timeOfDay, valueText, whole, windowStart,
} from "./format.js";
import { linkTo } from "./place.js";
import {
  badge, code, DRAIN_ALERTS, fewOfEach, MAX_ALERTS_OF_QUERY, MAX_TABLE_ROWS, note, queryLink, table,
  withMore,
} from "./widgets.js";

const MAX_EVENTS_OF_QUERY = 10;
const WINDOWS_BACK = 100;
const RESTORED = 400;
const GONE = 410;
const EVENT_TONES = { start: "alarm", update: "degraded", end: "plain" };
const END_REASONS = {
  cleared: "The key was certainly absent.",
  no_longer_seen: "The switches that report no longer see it. Nothing is known of the missing one.",
  no_longer_suspected: "It was never certain, and is no longer suspected.",
  displaced: "It gave way to a newer alert, and may still be going on.",
  query_removed: "The query was removed, so it may still be going on.",
  query_failed: "The query failed, so it may still be going on.",
  query_changed: "The query's new version never had the key, so it may still be going on.",
  switch_drained: "It may still be going on at a switch that was drained or removed.",
  regrouped: "The query's keys or groups changed, so it may go on as another alert.",
  relabelled: "The query's labels changed, so it may go on as another alert.",
  restored: "The store was restored from before this alert, so it may still be going on.",
  turned_off: "The query's alerts were turned off.",
};

// Only `cleared` says that an attack is over.
export const reasonView = ({ reason }) =>
  html("span", { title: END_REASONS[reason] }, badge(reason === "cleared" ? "exact" : "degraded", reason));

export function graphLink({ query, key, labels = {} }, content, more = {}) {
  if (!key || query === DRAIN_ALERTS) return content;
  const columns = Object.entries(key).map(([name, value]) => [`key.${name}`, keyText(value)]);
  const group = "group_alerts_by" in labels ? "" : null;
  const parts = { view: "history", ...more, graph: query, ...Object.fromEntries(columns), group };
  return html("a", { href: linkTo(parts), title: "Show its graph" }, content);
}

const unseenText = (unseen) => unseen.map((keys) => pairsText(keys, keyText) || "any key").join("; ");
export function keyView({ key, unseen, shared_by: shared }) {
  if (key) return code(pairsText(key, keyText) || "the whole query");
  if (shared) return html("span", {}, "many keys in ", code(unseenText(shared)), unseen && [", and ", keyView({ unseen })]);
  return unseen ? html("span", {}, "cannot see ", code(unseenText(unseen))) : "too many keys to list";
}
export const moreLink = ({ query, more }, parts = { view: "history" }, count = (n) => `${whole(n)} more`) =>
  more > 0 && [" ", html("a", { class: "more", href: linkTo({ ...parts, query }) }, `and ${count(more)}`)];

const keyColumn = (count) => ({
  title: "Key",
  cell: (alert) => [graphLink(alert, keyView(alert)), moreLink(alert, undefined, count)],
});
export const isSuspected = ({ certainty }) => certainty === "suspected";
export const suspectedMark = (alert) => isSuspected(alert) && [" ", badge("degraded", "suspected")];

// A suspected key's values are those of the switches that reported, so they bound nothing.
export function valuesText(known) {
  if (isSuspected(known) || known.suspected) return pairsText(known.values, (value) => `${valueText(value)} seen`);
  return pairsText(known.values, known.exact === false ? atLeastText : valueText);
}
const VALUES = { title: "Values", cell: valuesText };

// An early suspicion names the window before its own.
const causeOf = ({ window, early, certainty }) => window + (early && certainty === "suspected" ? 1 : 0);

const earlyMark = () => [" ", html("span", { title: "Its window's result is still to come." }, badge("plain", "early"))];
const isEarly = (alert, status) => Boolean(alert.key) && !alert.latest && alert.since_window >= status.window - 1;

// By alert: the last result that had its values, which may be much later than its last event.
let lastKnown = new Map();

// An event has the values of its own window, but a firing alert should show the latest.
function latestValues(alert, status) {
  const { latest } = alert;
  const isCurrent = latest?.answer === "present" || (latest?.suspected && isSuspected(alert));
  if (isCurrent && !status.health.results_stopped) return valuesText(latest);
  const last = lastKnown.get(alert.id);
  const [known, window] = latest?.values || last?.window >= alert.values_window
    ? [last, last.window] : [alert, alert.values_window];
  const windows = Math.round(alert.seconds / status.window_seconds) || 1;
  const now = { absent: badge("plain", "ending"), unknown: badge("degraded", "in doubt") };
  const before = Object.keys(known.values ?? {}).length > 0;
  return [
    now[isSuspected(alert) && latest && !isCurrent ? "absent" : latest?.answer],
    before && html("small", {}, `${valuesText(known)} at ${windowStart(window - windows + 1, status)}`),
  ];
}

export function alertsView(alerts, status) {
  lastKnown = new Map(alerts.map(({ id, latest }) => [id, latest?.values ? latest : lastKnown.get(id)]));
  const since = (alert) => badge(isSuspected(alert) ? "degraded" : "alarm", timeOfDay(alert.since));
  const columns = [
    { title: "Since", cell: (alert) => [since(alert), suspectedMark(alert), isEarly(alert, status) && earlyMark()] },
    { title: "Query", cell: (alert) => queryLink(alert.query) },
    keyColumn(),
    { title: "Latest values", cell: (alert) => latestValues(alert, status) },
  ];
  const isEnding = (alert) => alert.latest?.answer === "absent";
  const byUrgency = (a, b) => isEnding(a) - isEnding(b) || isSuspected(a) - isSuspected(b);
  const size = (alert) => Number(Object.values(alert.latest?.values ?? alert.values ?? {}).find(isNumber) ?? 0);
  const lines = fewOfEach(alerts.toSorted((a, b) => byUrgency(a, b) || size(b) - size(a)), 1)
    .sort((a, b) => byUrgency(a, b) || b.since_window - a.since_window);
  const { results_stopped, overdue_queries } = status.health;
  const isBlind = results_stopped || overdue_queries > 0 || !status.planner.store_reachable;
  return [
    isBlind && note("Results are missing, so alerts may neither start nor end."),
    status.switches?.drained.length > 0 &&
      note(`No alert covers the drained switches: ${status.switches.drained.join(", ")}.`),
    table(columns, lines, { limit: Infinity, empty: !isBlind && "No alert is firing." }),
    alerts.some((alert) => isEarly(alert, status)) &&
      note("An early alert rests on the packets that have been counted so far in its window."),
    alerts.some((alert) => alert.key && isSuspected(alert) && !isEarly(alert, status)) &&
      note("Some switches are missing or sampled, so a suspected alert and its values rest on what was seen."),
  ];
}

export class EventLog {
  byQuery = new Map(); // Each one's `count` and `latest` events. The query with the newest is last.
  following = false;
  closing = new AbortController();
  start = null; // Where the next stream begins, as its parameter.

  // Does nothing while a stream is open; after a break, resumes where it was. A browser has only six
  // connections to a planner, so a hidden tab holds none.
  async follow(window) {
    if (this.following || document.hidden) return;
    this.following = true;
    const hiding = new AbortController();
    document.addEventListener("visibilitychange", () => hiding.abort(), { signal: hiding.signal });
    this.start ??= { from: Math.max(0, window - WINDOWS_BACK) };
    try {
      const path = `events?${new URLSearchParams(this.start)}`;
      const signal = AbortSignal.any([hiding.signal, this.closing.signal]);
      for await (const { id, event, data } of stream(path, signal)) {
        if (id) this.start = { after: id };
        if (event === "alert") this.add(data);
      }
    } catch (error) {
      // The status poll reports any other failure.
      if (error.status === GONE) this.start = { from: "oldest" };
      if (error.status === RESTORED) [this.start, this.byQuery] = [null, new Map()];
    } finally {
      hiding.abort();
      this.following = false;
    }
  }

  add(event) {
    const { count, latest } = this.byQuery.get(event.query) ?? { count: 0, latest: [] };
    this.byQuery.delete(event.query);
    this.byQuery.set(event.query,
      { count: count + 1, latest: [event, ...latest].slice(0, MAX_EVENTS_OF_QUERY) });
    if (this.byQuery.size > MAX_TABLE_ROWS) this.byQuery.delete(this.byQuery.keys().next().value);
  }

  // A query shows the events of only its latest few alerts, so that it cannot bury another's.
  lines() {
    return [...this.byQuery].reverse().flatMap(([query, { count, latest }]) => {
      const ids = [...new Set(latest.map(({ id }) => id))].slice(0, MAX_ALERTS_OF_QUERY);
      const shown = latest.filter(({ id }) => ids.includes(id));
      return withMore(shown, count - shown.length);
    });
  }

  view() {
    const kind = (one) =>
      [badge(EVENT_TONES[one.event], one.event), one.reason && reasonView(one), suspectedMark(one),
        one.early && earlyMark()];
    const columns = [
      { title: "Window", cell: (event) => timeOfDay(causeOf(event) > event.window ? event.since : event.start) },
      { title: "Event", cell: kind },
      { title: "Query", cell: (event) => queryLink(event.query, { window: causeOf(event) }) },
      keyColumn((more) => counted(more, "more event")),
      VALUES,
    ];
    return table(columns, this.lines(), { limit: Infinity, empty: "No recent events." });
  }
}
