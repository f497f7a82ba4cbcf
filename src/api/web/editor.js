// Writes queries: a dry run shows errors and the plan as the text changes.

import { get, post } from "./api.js";
import { byId, html, render } from "./dom.js";
import { linkTo, queryPath } from "./place.js";
import { badge, note, queryLink } from "./widgets.js";

const PATH = "editor";
const DRAFT_KEY = "draft";
const PAUSE_MS = 500;
const BAD_INPUT = 400;
const VERDICT_TONES = { admitted: "exact", coarse: "degraded", refused: "alarm" };

function verdictView({ name, kind, version, first_window, why, explanation }, isMade) {
  const runs = kind !== "refused";
  return [
    html("h3", {}, badge(VERDICT_TONES[kind] ?? "plain", kind), " ",
      isMade && runs ? queryLink(name) : name, " ",
      runs && html("small", {}, `version ${version}, from window ${first_window}`)),
    why && html("p", {}, why),
    explanation && html("pre", {}, explanation),
  ];
}

function errorView({ message }) {
  const [, line, column] = new RegExp(`^${PATH}:(\\d+):(\\d+)`).exec(message) ?? [];
  const attributes = { type: "button", "data-line": line, "data-column": column };
  return [
    html("pre", { class: "alarm" }, message),
    line && html("button", attributes, `Go to line ${line}`),
  ];
}

export class EditorView {
  source = byId("source");
  pause = null;
  turn = 0; // Only the latest request may show its outcome.
  isChecked = false;

  constructor() {
    this.source.value = sessionStorage.getItem(DRAFT_KEY) ?? this.source.value;
    this.source.addEventListener("input", () => {
      sessionStorage.setItem(DRAFT_KEY, this.source.value);
      clearTimeout(this.pause);
      this.pause = setTimeout(() => this.check(), PAUSE_MS);
    });
    byId("add").addEventListener("click", () => this.add());
    byId("outcome").addEventListener("click", ({ target: { dataset } }) => {
      if (dataset.line) this.moveCaret(Number(dataset.line), Number(dataset.column));
    });
  }

  async load(_status, place) {
    return place.query && (await get(queryPath(place.query)));
  }

  show(query) {
    if (query) {
      this.source.value = query.text;
      sessionStorage.setItem(DRAFT_KEY, query.text);
      history.replaceState(null, "", linkTo({ view: "editor" }));
    }
    if (query || !this.isChecked) this.check();
  }

  check() {
    this.isChecked = true;
    return this.send("plans");
  }

  async add() {
    byId("add").disabled = true;
    await this.send("changes");
    byId("add").disabled = false;
  }

  async send(route) {
    clearTimeout(this.pause);
    const turn = ++this.turn;
    const isMade = route === "changes";
    const sources = [{ path: PATH, text: this.source.value }];
    const [title, outcome] = await post(route, { sources }).then(
      ({ verdicts }) => [
        isMade ? "Submitted" : "Plan, if you add this",
        verdicts.length > 0
          ? verdicts.map((verdict) => verdictView(verdict, isMade))
          : note("The text holds no query."),
      ],
      (error) => [error.status === BAD_INPUT ? "Error" : "Failed", errorView(error)],
    );
    if (turn !== this.turn) return;
    render(byId("outcome-title"), title);
    render(byId("outcome"), outcome);
  }

  // Both count from 1, and a column is a character.
  moveCaret(line, column) {
    const lines = this.source.value.split("\n").slice(0, line);
    const before = [...lines.pop()].slice(0, column - 1).join("");
    const offset = [...lines, before].join("\n").length;
    this.source.focus();
    this.source.setSelectionRange(offset, offset);
  }
}
