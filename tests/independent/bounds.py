"""Judges one result against the true rows, by docs/reference/results.md."""

from collections import defaultdict
from collections.abc import Iterator
from functools import cache
from ipaddress import ip_network
from typing import Any

from .questions import Rows
from .record import Entry

EVERYTHING = (0, float("inf"))


@cache
def _addresses(text: str) -> tuple[int, int] | None:
    try:
        net = ip_network(text)
    except ValueError:
        return None
    return int(net.network_address), int(net.broadcast_address)


def _span(cell: Any) -> Any:
    """The range of numbers that a cell of a key stands for, or else its text."""
    if isinstance(cell, str):
        return _addresses(cell) or cell
    low, high = cell if isinstance(cell, list) else (cell, cell)
    return low or 0, EVERYTHING[1] if high is None else high


def _holds(wide: list[Any], narrow: list[Any]) -> bool:
    return all(
        a in (b, EVERYTHING)
        or (isinstance(a, tuple) and isinstance(b, tuple) and a[0] <= b[0] and b[1] <= a[1])
        for a, b in zip(wide, narrow, strict=True)
    )


def _within(values: dict[str, int], bounds: dict[str, list[Any]]) -> bool:
    return all(
        (low is None or low <= values[name]) and (high is None or values[name] <= high)
        for name, (low, high) in bounds.items()
    )


class Doubts:
    """A result's `affected` entries, indexed by the first key column if they name one value."""

    def __init__(self, result: Entry) -> None:
        self._entries = defaultdict(list)
        for entry in result["affected"]:
            spans = [_span(entry["keys"].get(column)) for column in result["keys"]]
            single = isinstance(spans[0], str) or spans[0][0] == spans[0][1]
            self._entries[spans[0] if single else None].append((spans, entry))

    def narrowest(self, key: tuple[Any, ...]) -> list[Entry]:
        cells = [_span(cell) for cell in key]
        near = self._entries[cells[0]] + self._entries[None]
        cover = [(spans, entry) for spans, entry in near if _holds(spans, cells)]
        return [e for s, e in cover if not any(o != s and _holds(s, o) for o, _ in cover)]


def keyed(result: Entry, field: str = "rows") -> Rows:
    keys = result["keys"]
    return {
        tuple(row[column] for column in keys): {c: v for c, v in row.items() if c not in keys}
        for row in result.get(field, [])
    }


def errors(result: Entry, truth: Rows) -> Iterator[str]:
    rows, doubts = keyed(result), Doubts(result)
    if len(rows) != len(result["rows"]):
        yield "a key has two rows"
    if (result["status"] == "exact") == bool(result["affected"] or "sampled" in result):
        yield f"it says {result['status']}, with {len(result['affected'])} keys in doubt"
    for key in rows.keys() - truth.keys():
        yield f"{key} is no row, but has {rows[key]}"
    for key, values in truth.items():
        entries, row = doubts.narrowest(key), rows.get(key)
        if not entries:
            if row != values:
                yield f"{key} should be {values}, is {row}, and is not in doubt"
        elif not any(_within(values, entry["bounds"]) for entry in entries):
            yield f"{key} is {values}, outside {entries[0]}"
        elif row and not _within(values, {name: [low, None] for name, low in row.items()}):
            yield f"{key} is {values}, below its row {row}"
