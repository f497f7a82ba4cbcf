"""Judges a query's alert events against its results, by the rules of docs/alerts.md."""

import functools
from collections import Counter, defaultdict

from .rules import Cover

END_HOLD_WINDOWS = 2  # The default. By default there is no start hold.


class _Rows:
    """What one result says about a key."""

    def __init__(self, result):
        self.raises_alerts = result["labels"].get("alerts") != "off"
        self._columns = result["keys"]
        self._affected = result["affected"]
        self.keys = {frozenset((c, row[c]) for c in self._columns) for row in result["rows"]}

    @functools.cached_property
    def _cover(self):
        return Cover(self._affected, self._columns)

    def may_hold(self, key):
        if key.keys() != set(self._columns):
            return False  # It is from an earlier version.
        return frozenset(key.items()) in self.keys or bool(self._cover.narrowest(key))


def find_faults(events, results):
    """`events` are in the order of delivery, and `results` are by window."""
    rows = {window: _Rows(result) for window, result in results.items()}
    by_window = defaultdict(list)
    for event in events:
        by_window[event["window"]].append(event)
    if events != [event for window in sorted(by_window) for event in by_window[window]]:
        yield "its events are out of window order"
    firing = {}  # Ids, by key. Rows past the limit share the key None.
    for window in sorted(by_window.keys() | rows.keys()):
        for (_, kind), count in Counter((e["id"], e["event"]) for e in by_window[window]).items():
            if count > 1:
                yield f"one {kind} in {window} comes {count} times"
        for event in by_window[window]:
            if why := _advance(firing, event) or _lacks_cause(event, rows):
                yield f"the {event['event']} of {event['key']} in {window} {why}"
        if window in rows and rows[window].raises_alerts and None not in firing:
            for key in rows[window].keys - firing.keys():
                yield f"{dict(key)} is in the rows of {window}, and has no alert"


def _advance(firing, event):
    key = _key_of(event)
    if event["event"] == "start":
        if key in firing:
            return "follows no end"
        firing[key] = event["id"]
    elif firing.get(key) != event["id"]:
        return "follows no start"
    elif event["event"] == "end":
        del firing[key]
    return None


def _lacks_cause(event, rows):
    key, window = _key_of(event), event["window"]
    if key is None or window not in rows:
        return None
    if event["event"] == "start" and key not in rows[window].keys:
        return "has no row"
    held = rows.keys() & range(window - END_HOLD_WINDOWS + 1, window + 1)
    if event.get("reason") == "cleared" and any(rows[w].may_hold(event["key"]) for w in held):
        return "comes while the key may be in the answer"
    return None


def _key_of(event):
    return None if event["key"] is None else frozenset(event["key"].items())
