// Writes queries: a dry run shows errors and the plan as the text changes.

import { change, get, isInDoubt, post } from "./api.js";
import { byId, html, render } from "./dom.js";
import { linkTo, queryPath } from "./place.js";
import { badge, note, queryLink } from "./widgets.js";

const PATH = "editor";
const DRAFT_KEY = "draft";
const KEPT_KEY = "kept"; // The text as it was last loaded from the cluster, or added to it.
const BASES_KEY = "bases"; // The name and version of each query that the draft was made from.
const PAUSE_MS = 500;
const BAD_INPUT = 400;
const CONFLICT = 409;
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
  if (error.status === CONFLICT) return "Refused";
  return isMade && isInDoubt(error) ? "Not confirmed" : "Failed";
}

const versionsOf = (queries) => new Map(queries.map(({ name, version }) => [name, version]));
const getBases = () => new Map(JSON.parse(sessionStorage.getItem(BASES_KEY)));
const setBases = (versions) => sessionStorage.setItem(BASES_KEY, JSON.stringify([...versions]));

// What the user may not know of a query that is to be replaced. Version 0 stands for no query.
function surprise(name, version, base) {
  if (version === base) return null;
  if (base === 0) return `A query named ${name} exists already.`;
  if (version === 0) return `${name} has been removed since you began with version ${base}.`;
  return `${name} has changed: you began with version ${base}, and it is now at ${version}.`;
}

// The versions that the change must still find, or null if the user calls it off. It asks first if
// they are not those that the text was made from.
async function versionsToReplace(sources) {
  const [{ verdicts }, { queries, failed }] =
    await Promise.all([post("plans", { sources }), get("queries")]);
  const listed = versionsOf([...queries, ...failed]);
  const bases = getBases();
  // The two answers may be of different moments, and the dry run compared the text with its own.
  const present = verdicts.map(({ name, kind, version }) =>
    ({ name, kind, version: kind === "unchanged" ? version : listed.get(name) ?? 0 }));
  const surprises = present
    .filter(({ kind }) => kind !== "unchanged")
    .map(({ name, version }) => surprise(name, version, bases.get(name) ?? 0))
    .filter(Boolean);
  const question = "Add your text all the same? A source that it replaces is not kept.";
  if (surprises.length > 0 && !confirm([...surprises, question].join("\n"))) return null;
  return Object.fromEntries(versionsOf(present));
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
        setBases(versionsOf([query]));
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
    const asked = versionsToReplace(sources);
    const replaces = await asked.catch(() => this.showOutcome(asked, false));
    if (replaces) {
      const made = change({ sources, replaces }).then((answer) => {
        const running = answer.verdicts.filter(({ kind }) => kind !== "refused");
        const isKept = running.length === answer.verdicts.length;
        if (isKept) sessionStorage.setItem(KEPT_KEY, sources[0].text);
        setBases(new Map([...getBases(), ...versionsOf(running)]));
        return answer;
      });
      await this.showOutcome(made, true);
    }
    if (replaces === null) this.check();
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
