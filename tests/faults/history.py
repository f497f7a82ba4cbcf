"""Replays the acknowledged changes of a record, to learn which results are owed."""

from collections import defaultdict
from dataclasses import dataclass

from . import queries
from .assumptions import LOOKBACK_WINDOWS
from .record import of_role


@dataclass(frozen=True)
class Version:
    first_window: int  # That it counts.
    number: int
    text: str | None  # None from a removal on.
    coarse: bool
    period: int = 1  # The windows that one result covers.


@dataclass
class Request:
    sent: float
    changes: dict
    member: dict | None = None  # The `verb` and `node` of a change of members.
    drained: list | None = None  # For a drain or its end: all that are drained then.
    answer: dict | None = None
    answered: float | None = None
    attempts: int = 0


class History:
    """Calls `fail(kind, why)` for each answer that does not follow from those before it."""

    def __init__(self, events, fail=lambda kind, why: None):
        self._fail = fail
        marks = {event["event"]: event for event in events if event["event"] in ("begin", "end")}
        if len(marks) != 2:
            raise ValueError("the record is unfinished")
        self.begin = marks["begin"]
        self.windows = range(self.begin["first_window"], marks["end"]["last_window"] + 1)
        self.versions = defaultdict(list)
        for name, query in self.begin["queries"].items():
            first = Version(self.windows.start, query["version"], query["text"], query["coarse"])
            self.versions[name].append(first)
        self._stored_texts = {
            (event["name"], event["version"]): event["text"]
            for event in events
            if event["event"] == "stored_text"
        }
        self.requests = {}
        self.member_changes = []  # Each has a first window, a verb and a node.
        self._drains = []  # Each has a first window, and the switches that are drained from it on.
        for event in events:
            if event["event"] == "request":
                request = Request(
                    event["time"], event["changes"], event.get("member"), event.get("drained")
                )
                self.requests[event["id"]] = request
            elif event["event"] == "answer":
                self._take_answer(self.requests[event["id"]], event)
        for name, request in self.requests.items():
            if request.answer is None:
                fail("unanswered", f"request {name}, after {request.attempts} attempts")
        self._compare_listing(marks["end"]["queries"])

    def opening(self, window):
        return window * self.begin["window_seconds"]

    def owed(self, name, window):
        """The version that must answer for the window, or None."""
        begun = [v for v in self.versions.get(name, []) if v.first_window <= window]
        closes = begun and (window + 1) % begun[-1].period == 0
        return begun[-1] if closes and begun[-1].text else None

    def drained(self, window):
        return next((names for first, names in reversed(self._drains) if first <= window), [])

    def absent_switches(self, window):
        verbs = {node: verb for first, verb, node in self.member_changes if first <= window}
        removed = [node for node, verb in verbs.items() if verb == "remove"]
        return of_role(removed + [f"switch/{name}" for name in self.drained(window)], "switch")

    def answered(self):
        return [request for request in self.requests.values() if request.answer]

    def texts(self):
        return {v.text for versions in self.versions.values() for v in versions if v.text}

    def untouched(self):
        return [name for name in self.begin["queries"] if len(self.versions[name]) == 1]

    def _take_answer(self, request, event):
        request.attempts += 1
        if event["status"] != 200:
            return
        answer = event["body"]
        if request.answer is not None:
            if answer != request.answer:
                self._fail("repeated_change", f"{event['id']}: {request.answer}, then {answer}")
            return
        request.answer, request.answered = answer, event["time"]
        if request.drained is not None:
            self._drains.append((answer["from"], request.drained))
        if request.member:
            self._take_member(answer, **request.member)
            return
        if sorted(verdict["name"] for verdict in answer["verdicts"]) != sorted(request.changes):
            self._fail("wrong_verdict", f"{event['id']} lacks one verdict for each name")
            return
        for verdict in answer["verdicts"]:
            self._take_verdict(request, verdict)

    def _take_member(self, answer, verb, node):
        due = node.partition("/")[2], "admitted" if verb == "add" else "removed", answer["from"]
        if [(v["name"], v["kind"], v.get("first_window")) for v in answer["verdicts"]] == [due]:
            self.member_changes.append((answer["from"], verb, node))
        else:
            self._fail("wrong_verdict", f"{answer}, to {verb} {node}")

    def _text_of(self, verdict, sent):
        """In an upgrade, a stock template's meaning depends on the planner that read the text."""
        if sent is None or verdict["kind"] not in ("admitted", "coarse"):
            return sent
        stored = self._stored_texts.get((verdict["name"], verdict["version"]), sent)
        if queries.as_sent(stored) != queries.as_sent(sent):
            self._fail("lost_query", f"{verdict} is logged with another text: {stored}")
        return stored

    def _take_verdict(self, request, verdict):
        name, kind = verdict["name"], verdict["kind"]
        text = self._text_of(verdict, request.changes[name])
        versions = self.versions[name]
        running = versions[-1].text if versions else None
        same = queries.as_sent if kind == "unchanged" else queries.definition
        if text is None:
            expected = ["removed" if running else "not_found"]
        elif running and same(running) == same(text):
            expected = ["unchanged"]
        else:
            expected = ["admitted", "coarse", "refused"]
        if kind not in expected:
            self._fail("wrong_verdict", f"{verdict}, where {' or '.join(expected)} was due")
        if kind in ("coarse", "refused") and not verdict["why"]:
            self._fail("wrong_verdict", f"{verdict} names no limit")
        if kind not in ("admitted", "coarse", "removed"):
            return
        if text and versions and verdict["version"] != versions[-1].number + 1:
            self._fail("repeated_change", f"{verdict} follows version {versions[-1].number}")
        boundary = request.answer["from"]
        if self.opening(boundary) < request.sent or verdict["first_window"] < boundary:
            self._fail("off_boundary", f"{verdict} reaches back before its request")
        period = queries.period(text or "", self.begin["window_seconds"])
        first = verdict["first_window"] - period + 1
        lookback = LOOKBACK_WINDOWS + queries.looks_back_further(text or "")
        if first >= boundary + (1 + lookback) * period:
            self._fail("off_boundary", f"{verdict} starts after its request's boundary, {boundary}")
        versions.append(Version(first, verdict["version"], text, kind == "coarse", period))

    def _compare_listing(self, listed):
        found = {name: (q["version"], queries.definition(q["text"])) for name, q in listed.items()}
        for name, versions in self.versions.items():
            if versions and (last := versions[-1]).text:
                if found.pop(name, None) != (last.number, queries.definition(last.text)):
                    self._fail("lost_query", f"version {last.number} of {name} is not listed")
        for name in found:
            self._fail("lost_query", f"{name} runs, though it was removed or never acknowledged")
