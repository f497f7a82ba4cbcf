// Writes queries: a dry run shows errors and the plan as the text changes.

import { change, get, isInDoubt, post } from "./api.js";
import { byId, html, render } from "./dom.js";
import { linkTo, queryPath } from "./place.js";
import { badge, note, queryLink } from "./widgets.js";

const PATH = "editor";
const DRAFT_KEY = "draft";
const KEPT_KEY = "kept"; // The text as it was last loaded from the cluster, or added to it.
const EDITED_KEY = "edited"; // The query that the draft was loaded from.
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

function titleOf(error, isMade) {
  if (error.status === BAD_INPUT) return "Error";
  return isMade && isInDoubt(error) ? "Not confirmed" : "Failed";
}

// Asks first if the text would replace a query that it was not loaded from.
async function mayAdd(sources) {
  const [{ verdicts }, { queries, failed }] =
    await Promise.all([post("plans", { sources }), get("queries")]);
  const others = new Set([...queries, ...failed].map(({ name }) => name));
  others.delete(sessionStorage.getItem(EDITED_KEY));
  const replaced = verdicts
    .filter(({ name, kind }) => others.has(name) && ["admitted", "coarse"].includes(kind))
    .map(({ name }) => name);
  return replaced.length === 0
    || confirm(`Replace ${replaced.join(", ")}? The source that runs now is not kept.`);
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
      history.replaceState(null, "", linkTo({ view: "editor" }));
      const draft = sessionStorage.getItem(DRAFT_KEY);
      const isSafe = [null, "", query.text, sessionStorage.getItem(KEPT_KEY)].includes(draft);
      if (isSafe || confirm(`Discard your draft, and edit ${query.name}?`)) {
        this.source.value = query.text;
        for (const key of [DRAFT_KEY, KEPT_KEY]) sessionStorage.setItem(key, query.text);
        sessionStorage.setItem(EDITED_KEY, query.name);
      }
    }
    if (query || !this.isChecked) this.check();
  }

  sources() {
    return [{ path: PATH, text: this.source.value }];
  }

  check() {
    this.isChecked = true;
    return this.showOutcome(post("plans", { sources: this.sources() }), false);
  }

  async add() {
    byId("add").disabled = true;
    clearTimeout(this.pause);
    const sources = this.sources();
    const asked = mayAdd(sources);
    const agreed = await asked.catch(() => this.showOutcome(asked, false));
    if (agreed) {
      const made = change({ sources }).then((answer) => {
        const isKept = answer.verdicts.every(({ kind }) => kind !== "refused");
        if (isKept) sessionStorage.setItem(KEPT_KEY, sources[0].text);
        return answer;
      });
      await this.showOutcome(made, true);
    }
    if (agreed === false) this.check();
    byId("add").disabled = false;
  }

  async showOutcome(answer, isMade) {
    clearTimeout(this.pause);
    const turn = ++this.turn;
    const [title, outcome] = await answer.then(
      ({ verdicts }) => [
        isMade ? "Submitted" : "Plan, if you add this",
        verdicts.length > 0
          ? verdicts.map((verdict) => verdictView(verdict, isMade))
          : note("The text holds no query."),
      ],
      (error) => [titleOf(error, isMade), errorView(error)],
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
