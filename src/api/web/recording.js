// Asks the switches' recordings. A question stops at its planner once this view no longer reads it.

import { get, post } from "./api.js";
import { byId, html, render } from "./dom.js";
import { counted, dateAndTime, duration, whole } from "./format.js";
import { bitsOf } from "./prefix.js";
import { resultView } from "./query_detail.js";
import { badge, note, warning } from "./widgets.js";

const MAX_RESULTS = 100;

const VICTIM_QUESTIONS = {
  "Where it entered": "by switch, in_port",
  "Its protocols": "by net.proto",
  "Its TCP ports and flags": "by tcp.dstport, tcp.flags",
  "Its UDP source ports": "by udp.srcport",
  "Who sent it": "by net = prefix(net.src, 24, 48)",
};

const victimQuery = (victim, keys) => `query inspection { packets | filter net.dst in ${victim}
  | reduce pkts = count(), bytes = sum(frame.len) ${keys} | top 10 by pkts }`;

// It may be as the page shows times.
const timeIn = (field) => byId(field).value.trim().replace(/^(\d{4}-\d\d-\d\d) (\d\d:\d\d:\d\d)$/, "$1T$2Z");

const oneResult = (result, isAlone) =>
  html("details", { open: isAlone ? "" : undefined },
    html("summary", {}, badge(result.status, result.status), ` ${dateAndTime(result.start)} `,
      result.seconds && `for ${duration(result.seconds)} `, html("small", {}, counted(result.rows.length, "row"))),
    resultView({ ...result, query: null }));

function answerView({ title, results, page, error, begins }) {
  const progress = page && `Read ${whole(page.windows_done)} of ${counted(page.windows, "window")}`;
  return [
    title && html("h3", {}, title),
    error && html("pre", { class: "alarm" }, error.message),
    begins && warning(`The cluster began later, so this covers only the time from ${dateAndTime(begins)}.`),
    progress && note(page.awaits_budget ? `${progress}; waiting for spare budget.` : `${progress}.`),
    results.some((result) => result.affected.some((entry) => entry.reason === "switch_missing")) &&
      note("A missing switch may be healthy: its recording has a gap in that time, or does not reach so far back."),
    results.map((result) => oneResult(result, results.length === 1)),
  ];
}

export class RecordingView {
  turn = 0; // Only the latest asking goes on.

  constructor() {
    byId("recording-ask").addEventListener("click", () =>
      this.ask([{ text: byId("recording-source").value, total: byId("recording-total").checked }]));
    byId("recording-inspect").addEventListener("click", () => {
      const victim = byId("recording-victim").value.trim().toLowerCase();
      if (!bitsOf(victim)) return render(byId("recording-answers"), note("Give an address or a prefix."));
      this.ask(Object.entries(VICTIM_QUESTIONS).map(([title, keys]) =>
        ({ title, text: victimQuery(victim, keys), total: true })));
    });
  }

  async load() {}
  show() {}
  leave() {
    ++this.turn;
  }

  async ask(questions) {
    const turn = ++this.turn;
    const answers = [];
    const draw = () => turn === this.turn && render(byId("recording-answers"), answers.map(answerView));
    let times = { from: timeIn("recording-from") };
    if (timeIn("recording-to")) times.to = timeIn("recording-to");
    for (const { title, text, total } of questions) {
      const answer = { title, results: [] };
      answers.push(answer);
      try {
        const parameters = total ? { ...times, total } : { to: "0s", ...times, windows: MAX_RESULTS };
        const { id, first_window, last_window, begins } = await post(`past?${new URLSearchParams(parameters)}`,
          { sources: [{ path: "question", text }] });
        answer.begins = begins;
        times = { from: first_window, to: last_window };
        for (let after = 0; after !== null && turn === this.turn; after = answer.page.next) {
          answer.page = await get(`past/${id}?after=${after}`);
          answer.results.push(...answer.page.items);
          draw();
        }
      } catch (error) {
        answer.error = error;
        return draw();
      }
      if (turn !== this.turn) return;
    }
  }
}
