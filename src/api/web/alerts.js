// The alerts now firing, and the latest alert events.

import { stream } from "./api.js";
import { html } from "./dom.js";
import {
  atLeastText, keyText, pairsText, timeOfDay, valueText, whole, windowStart,
} from "./format.js";
import { badge, code, note, queryLink, table } from "./widgets.js";

const MAX_EVENTS = 100;
const MAX_ALERTS_OF_QUERY = 3;
const WINDOWS_BACK = 100;
const RESTORED = 400;
const GONE = 410;
const EVENT_TONES = { start: "alarm", update: "degraded", end: "exact" };

const KEY = {
  title: "Key",
  cell: (alert) => (alert.key ? code(pairsText(alert.key, keyText)) : "too many keys to list"),
};
export const isSuspected = ({ certainty }) => certainty === "suspected";
const suspectedMark = (alert) => isSuspected(alert) && [" ", badge("degraded", "suspected")];

// A suspected key's values are those of the switches that reported, so they bound nothing.
function valuesText(known) {
  const isLowerBound = known.exact === false && !isSuspected(known) && !known.suspected;
  return pairsText(known.values, isLowerBound ? atLeastText : valueText);
}
const VALUES = { title: "Values", cell: valuesText };

// An event has the values of its own window, but a firing alert should show the latest.
function latestValues(alert, status) {
  const { latest } = alert;
  const isCurrent = latest?.answer === "present" || (latest?.suspected && isSuspected(alert));
  if (isCurrent && !status.health.results_stopped) return valuesText(latest);
  const [known, window] = latest?.values ? [latest, latest.window] : [alert, alert.values_window];
  const now = { absent: badge("plain", "ending"), unknown: badge("degraded", "in doubt") };
  const before = Object.keys(known.values ?? {}).length > 0;
  return [
    now[isSuspected(alert) && latest && !isCurrent ? "absent" : latest?.answer],
    before && html("small", {}, `${valuesText(known)} at ${windowStart(window, status)}`),
  ];
}

// A query with many alerts must not bury another's.
function fewOfEach(alerts) {
  return [...Map.groupBy(alerts, (alert) => alert.query).values()].flatMap((ofQuery) => {
    const more = ofQuery.length - MAX_ALERTS_OF_QUERY;
    const shown = ofQuery.slice(0, MAX_ALERTS_OF_QUERY);
    return more > 1 ? [...shown, { query: ofQuery[0].query, more }] : ofQuery;
  });
}

export function alertsView(alerts, status) {
  const since = (alert) => badge(isSuspected(alert) ? "degraded" : "alarm", timeOfDay(alert.since));
  const columns = [
    { title: "Since", cell: (alert) => alert.since && [since(alert), suspectedMark(alert)] },
    { title: "Query", cell: (alert) => queryLink(alert.query) },
    { ...KEY, cell: (alert) => (alert.more ? `and ${whole(alert.more)} more` : KEY.cell(alert)) },
    { title: "Latest values", cell: (alert) => !alert.more && latestValues(alert, status) },
  ];
  const newestFirst = alerts.toSorted((a, b) => b.since_window - a.since_window);
  const { results_stopped, overdue_queries } = status.health;
  const isBlind = results_stopped || overdue_queries > 0 || !status.planner.store_reachable;
  return [
    isBlind && note("Results are missing, so alerts may neither start nor end."),
    table(columns, fewOfEach(newestFirst), { empty: !isBlind && "No alert is firing." }),
    alerts.some(isSuspected) &&
      note("A switch is missing, so a suspected alert and its values rest on the others."),
  ];
}

export class EventLog {
  events = [];
  following = false;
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
      for await (const { id, event, data } of stream(path, hiding.signal)) {
        if (id) this.start = { after: id };
        if (event === "alert") this.events = [data, ...this.events].slice(0, MAX_EVENTS);
      }
    } catch (error) {
      // The status poll reports any other failure.
      if (error.status === GONE) this.start = { from: "oldest" };
      if (error.status === RESTORED) [this.start, this.events] = [null, []];
    } finally {
      hiding.abort();
      this.following = false;
    }
  }

  view() {
    const columns = [
      { title: "Window", cell: (event) => timeOfDay(event.start) },
      { title: "Event", cell: (one) => [badge(EVENT_TONES[one.event], one.event), suspectedMark(one)] },
      { title: "Query", cell: ({ query, window }) => queryLink(query, { window }) },
      KEY,
      VALUES,
    ];
    return table(columns, this.events, { empty: "No recent events." });
  }
}
