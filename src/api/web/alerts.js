// The alerts now firing, and the latest alert events.

import { stream } from "./api.js";
import { keyText, pairsText, timeOfDay } from "./format.js";
import { badge, code, queryLink, table } from "./widgets.js";

const MAX_EVENTS = 100;
const WINDOWS_BACK = 100;
const GONE = 410;
const EVENT_TONES = { start: "alarm", update: "degraded", end: "exact" };

const KEY = {
  title: "Key",
  cell: (alert) => (alert.key ? code(pairsText(alert.key, keyText)) : "too many keys to list"),
};
const VALUES = { title: "Values", cell: (alert) => pairsText(alert.values) };

export function alertsView(alerts) {
  const columns = [
    { title: "Since", cell: (alert) => badge("alarm", timeOfDay(alert.since)) },
    { title: "Query", cell: (alert) => queryLink(alert.query) },
    KEY,
    VALUES,
  ];
  const newestFirst = alerts.toSorted((a, b) => b.since_window - a.since_window);
  return table(columns, newestFirst, { empty: "No alert is firing." });
}

export class EventLog {
  events = [];
  following = false;
  start = null; // Where the next stream begins, as its parameter.

  // Does nothing while a stream is open; after a break, resumes where it was.
  async follow(window) {
    if (this.following) return;
    this.following = true;
    this.start ??= { from: Math.max(0, window - WINDOWS_BACK) };
    try {
      for await (const { id, event, data } of stream(`events?${new URLSearchParams(this.start)}`)) {
        if (id) this.start = { after: id };
        if (event === "alert") this.events = [data, ...this.events].slice(0, MAX_EVENTS);
      }
    } catch (error) {
      // The status poll reports any other failure.
      if (error.status === GONE) this.start = { from: "oldest" };
    } finally {
      this.following = false;
    }
  }

  view() {
    const columns = [
      { title: "Window", cell: (event) => timeOfDay(event.start) },
      { title: "Event", cell: ({ event }) => badge(EVENT_TONES[event], event) },
      { title: "Query", cell: ({ query, window }) => queryLink(query, { window }) },
      KEY,
      VALUES,
    ];
    return table(columns, this.events, { empty: "No recent events." });
  }
}
