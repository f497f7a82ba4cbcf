"""Errors that are planted in a copy of each record, to show that the checks can fail."""

import copy
from collections.abc import Callable, Iterator
from typing import Any

from . import alerts, promises
from .promises import items, judged
from .record import Entry, Record
from .truth import Truth


def _result(record: Record, truth: Truth, wanted: Callable[[Entry], Any]) -> Entry:
    return next(result for result, _, _ in judged(record, truth) if wanted(result))


def wrong_row(record: Record, truth: Truth) -> None:
    result = _result(record, truth, lambda r: r["query"] == "total" and r["status"] == "exact")
    result["rows"][0]["pkts"] -= 1


def silent_undercount(record: Record, truth: Truth) -> None:
    _result(record, truth, lambda r: r["query"] == "usage" and "sampled" in r)["affected"] = []


def lost_result(record: Record, truth: Truth) -> None:
    lost = _result(record, truth, lambda result: result["query"] == "long_syn")
    record["result"] = [entry for entry in record["result"] if entry["item"] != lost]


def late_result(record: Record, truth: Truth) -> None:
    late = _result(record, truth, bool)
    next(entry for entry in record["result"] if entry["item"] is late)["time"] += 6


def false_early_alert(record: Record, truth: Truth) -> None:
    early = (e for e in items(record, "event") if e.get("early") and e["certainty"] == "certain")
    next(early)["key"]["ip.dst"] = "198.18.255.1"


def lost_alert(record: Record, truth: Truth) -> None:
    lost = next(e for e in items(record, "event") if e["query"] == "syn" and e["key"])
    record["event"] = [entry for entry in record["event"] if entry["item"]["id"] != lost["id"]]


def wrong_past(record: Record, truth: Truth) -> None:
    results = (result for asked in record["past"] for result in asked["items"])
    row = next(result for result in results if result["rows"])["rows"][0]
    row[list(row)[-1]] += 10**9


CAUGHT_BY = {
    wrong_row: promises.exact_or_within_bounds,
    silent_undercount: promises.exact_or_within_bounds,
    lost_result: promises.one_result_for_each_window_in_order,
    late_result: promises.within_two_windows,
    false_early_alert: alerts.a_certain_alert_is_a_true_row,
    lost_alert: alerts.each_row_has_a_certain_alert,
    wrong_past: promises.the_past_is_exact_or_within_bounds,
}


def planted_errors_are_caught(record: Record, truth: Truth) -> Iterator[str]:
    for plant, promise in CAUGHT_BY.items():
        spoilt = copy.copy(record)
        spoilt["past"] = copy.deepcopy(record["past"])
        for kind in "result", "event":
            spoilt[kind] = copy.deepcopy([e for e in record[kind] if e["client"] == "watch"])
        before = set(promise(spoilt, truth))
        plant(spoilt, truth)
        if not set(promise(spoilt, truth)) - before:
            yield f"{plant.__name__} went unnoticed"
