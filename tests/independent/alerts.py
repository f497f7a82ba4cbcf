"""The promises of docs/operations/alerts.md. Each yields the cases that break it."""

import json
from collections import Counter, defaultdict
from collections.abc import Iterator
from typing import Any

from . import bounds
from .promises import Broken, items, judged
from .questions import REPORTS, STANDING, Query
from .record import Entry, Record
from .truth import Truth

END_HOLD = 2  # Windows.


def _keyed(record: Record, truth: Truth) -> Iterator[tuple[Entry, Query, tuple[Any, ...], str]]:
    for event in items(record, "event"):
        name, window = event["query"], event["last_window"]
        query = truth.version(name, window).query
        if event["key"] and window <= truth.last:
            where = f"{event['event']} of {name} {event['key']} in {event['window'] - truth.first}"
            query = query or Query("syn")  # Without a query, no key is a true row.
            yield event, query, tuple(event["key"][column] for column in query.keys), where


def _alerts(record: Record) -> list[list[Entry]]:
    events = defaultdict(list)
    for event in items(record, "event"):
        events[event["id"]].append(event)
    return list(events.values())


def each_event_reaches_each_client_once(record: Record, truth: Truth) -> Broken:
    got = {
        client: Counter(
            json.dumps(event, sort_keys=True)
            for event in items(record, "event", client)
            if event["window"] <= truth.last
        )
        for client in ("watch", "hopper", "history", "webhook")
    }
    for client, events in got.items():
        yield from (
            f"{client} and watch differ in {e}" for e in events.keys() ^ got["watch"].keys()
        )
        if client != "webhook":
            yield from (f"{client} got twice {event}" for event, n in events.items() if n > 1)


def an_alert_starts_once_and_goes_forward(record: Record, truth: Truth) -> Broken:
    for events in _alerts(record):
        kinds, windows = [e["event"] for e in events], [e["window"] - truth.first for e in events]
        ordered = kinds[0] == "start" and "start" not in kinds[1:] and "end" not in kinds[:-1]
        if not ordered or windows != sorted(set(windows)):
            yield f"{events[0]['query']} {events[0]['key']} has {kinds} in {windows}"
    firing: dict[str, str] = {}
    for event, _, key, where in _keyed(record, truth):
        subject = f"{event['query']} {key}"
        if firing.setdefault(subject, event["id"]) != event["id"]:
            yield f"{where}: that key has an alert already"
        if event["event"] == "end":
            del firing[subject]


def a_certain_alert_is_a_true_row(record: Record, truth: Truth) -> Broken:
    for event, _, key, where in _keyed(record, truth):
        if event["certainty"] == "certain" and event["event"] != "end":
            true, said = truth.rows(event["query"], event["last_window"]).get(key), event["values"]
            if true is None or (event["exact"] and said != true):
                yield f"{where} has {said}, and the truth is {true}"
            elif any((value or 0) > true[column] for column, value in said.items()):
                yield f"{where} has {said}, which is over {true}"


def a_suspected_key_has_passed_a_threshold(record: Record, truth: Truth) -> Broken:
    for event, query, key, where in _keyed(record, truth):
        if event["certainty"] == "suspected" and event["event"] == "start":
            if key not in query.over_threshold(truth.seen(query.every, event["last_window"])):
                yield where


def each_row_has_a_certain_alert(record: Record, truth: Truth) -> Broken:
    spans = defaultdict(list)
    for events in _alerts(record):
        certain = [e for e in events if e["certainty"] == "certain" and e["event"] != "end"]
        if certain and events[0]["key"]:
            begin = certain[0].get("awaited_window", certain[0]["window"])
            end = events[-1]["window"] if events[-1]["event"] == "end" else truth.last + 1
            spans[events[0]["query"], *events[0]["key"].values()].append(range(begin, end))
    for result, query, where in judged(record, truth):
        if query.shape not in REPORTS and "back_from_drain" not in result:
            for key in bounds.keyed(result):
                if not any(result["window"] in span for span in spans[result["query"], *key]):
                    yield f"{where}: {key}"


def a_cleared_key_is_absent_and_an_absent_one_ends(record: Record, truth: Truth) -> Broken:
    ended = {event["id"] for event in items(record, "event") if event["event"] == "end"}
    for event, _, key, where in _keyed(record, truth):
        name, window = event["query"], event["window"]
        if event.get("reason") == "cleared":
            hold = truth.due(name, window - END_HOLD + 1, window)
            if any(key in truth.rows(name, part) for part in hold):
                yield f"{where}: it is a row"
        if event["id"] not in ended and name in STANDING and STANDING[name].reach == 1:
            if not any(key in truth.rows(name, truth.last - ago) for ago in range(END_HOLD + 1)):
                yield f"{where}: it never ends"


def a_peak_is_exact_or_a_lower_bound(record: Record, truth: Truth) -> Broken:
    for event, query, key, where in _keyed(record, truth):
        if event["certainty"] == "certain" and event["query"] in STANDING:
            windows = truth.due(event["query"], event["since_window"], event["last_window"])
            rows = [row for w in windows if (row := truth.rows(event["query"], w).get(key))]
            for column, peak in event["peak"].items():
                true = max((row[column] for row in rows), default=0)
                if (peak or 0) > true or (event["peak_exact"] and peak != true):
                    yield f"{where}: {column} of {query.shape} peaked at {true}, not {peak}"


PROMISES = [
    each_event_reaches_each_client_once,
    an_alert_starts_once_and_goes_forward,
    a_certain_alert_is_a_true_row,
    a_suspected_key_has_passed_a_threshold,
    each_row_has_a_certain_alert,
    a_cleared_key_is_absent_and_an_absent_one_ends,
    a_peak_is_exact_or_a_lower_bound,
]
