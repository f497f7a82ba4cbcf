"""Judges one result against the true one, by the rules of docs/reference/results.md."""

import functools
import ipaddress
import math
from collections import Counter, defaultdict
from typing import NamedTuple

REASONS = {"refining", "overflow", "throttled", "coarse", "switch_missing", "deadline"}


class Span(NamedTuple):
    """The values that a key stands for: a closed range in some space."""

    space: object
    low: float
    high: float

    def holds(self, other):
        return self.space == other.space and self.low <= other.low and other.high <= self.high


ADDRESS_SPACES = (4, 6)


@functools.cache
def _text_span(text):
    try:
        network = ipaddress.ip_network(text)
    except ValueError:
        return Span(("text", text), 0, 0)
    low = int(network.network_address)
    return Span(network.version, low, low + network.num_addresses - 1)


def _span(value):
    if isinstance(value, str):
        return _text_span(value)
    if value is None:
        return Span("absent", 0, 0)
    low, high = value if isinstance(value, list) else (value, value)
    return Span("number", -math.inf if low is None else low, math.inf if high is None else high)


class Entry:
    def __init__(self, entry):
        self.keys = {column: _span(value) for column, value in entry["keys"].items()}
        self.bounds = {column: _span(ends) for column, ends in entry.get("bounds", {}).items()}

    def covers(self, keys):
        return all(c in keys and span.holds(keys[c]) for c, span in self.keys.items())

    def allows(self, row):
        return all(
            row[column] is None or span.holds(_span(row[column]))
            for column, span in self.bounds.items()
        )


class Cover:
    """The `affected` entries, indexed by one address prefix each, as there may be thousands."""

    def __init__(self, affected, key_columns):
        self._key_columns = key_columns
        self._unindexed = []
        self._by_prefix = defaultdict(lambda: defaultdict(list))
        for entry in map(Entry, affected):
            for column, span in entry.keys.items():
                if span.space in ADDRESS_SPACES:
                    self._by_prefix[column, span.high - span.low][span.low].append(entry)
                    break
            else:
                self._unindexed.append(entry)

    def narrowest(self, row):
        keys = {column: _span(row[column]) for column in self._key_columns}
        near = list(self._unindexed)
        for (column, host_mask), entries in self._by_prefix.items():
            near += entries.get(keys[column].low & ~host_mask, [])
        covering = [entry for entry in near if entry.covers(keys)]
        return [
            entry
            for entry in covering
            if not any(entry.covers(o.keys) and not o.covers(entry.keys) for o in covering)
        ]


def find_fault(result, truth):
    """Says what is wrong with the result, or gives None."""
    try:
        return _find_fault_in_form(result, truth) or _find_fault_in_rows(result, truth)
    except (KeyError, TypeError, ValueError) as error:
        return f"malformed: {error!r}"


def _find_fault_in_form(result, truth):
    if result["status"] != ("degraded" if result["affected"] else "exact"):
        return f"{result['status']} with {len(result['affected'])} affected entries"
    if result["start"] != truth["start"]:
        return f"starts at {result['start']}, not {truth['start']}"
    for field in "labels", "keys":
        if result[field] != truth[field]:
            return f"has the {field} {result[field]}, not {truth[field]}"
    for entry in result["affected"]:
        named = entry["reason"] != "switch_missing" or entry["switches"]
        if entry["reason"] not in REASONS or not named or entry["keys"].keys() - set(truth["keys"]):
            return f"malformed entry {entry}"
    return None


def _find_fault_in_rows(result, truth):
    cover = Cover(result["affected"], truth["keys"])
    surplus = Counter()  # Of the rows that no entry covers.
    covered = defaultdict(list)

    def key_of(row):
        return tuple(row[column] for column in truth["keys"])

    for row in truth["rows"]:
        entries = cover.narrowest(row)
        if not entries:
            surplus[frozenset(row.items())] -= 1
        elif any(entry.allows(row) for entry in entries):
            covered[key_of(row)].append(row)
        else:
            return f"the true row {row} is outside its bounds {entries[0].bounds}"
    for row in result["rows"]:
        if not cover.narrowest(row):
            surplus[frozenset(row.items())] += 1
            continue
        above = [true for true in covered[key_of(row)] if _is_lower_bound(row, true)]
        if not above:
            return f"{row} is no lower bound of a true row; its key has {covered[key_of(row)]}"
        covered[key_of(row)].remove(above[0])
    for row, count in surplus.items():
        if count:
            return f"{dict(sorted(row))} is {'not true' if count > 0 else 'left out'}"
    return None


def _is_lower_bound(row, true):
    return row.keys() == true.keys() and all(
        value is None or value == true[column] or isinstance(value, int) and value < true[column]
        for column, value in row.items()
    )
