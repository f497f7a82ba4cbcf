"""What should have come out, from the seed's packets and the changes that were acknowledged."""

from collections import defaultdict
from collections.abc import Iterable
from typing import NamedTuple

from . import traffic
from .questions import Query, Rows, Seen
from .record import Record


class Version(NamedTuple):
    number: int
    first_window: int
    query: Query | None  # None if it was removed.


class Truth:
    def __init__(self, record: Record) -> None:
        run = record["run"][0]
        self.seed, self.first, self.last = run["seed"], run["first"], run["last"]
        self.versions: dict[str, list[Version]] = defaultdict(list)
        self._drains: list[tuple[int, str, bool]] = []
        self._rows: dict[tuple[str, int], Rows] = {}
        for change in [change for change in record["change"] if change["status"] == 200]:
            if "add_nodes" in change["request"]:
                self.router_joins = change["answer"]["from"]
            for verb in "drain", "undrain":
                for switch in change["request"].get(verb, []):
                    self._drains.append((change["answer"]["from"], switch, verb == "drain"))
            for verdict in change["answer"]["verdicts"] if change["name"] else []:
                if verdict["kind"] in ("admitted", "coarse", "removed"):
                    query = change["query"] and Query(*change["query"])
                    version = Version(verdict["version"], verdict["first_window"], query)
                    self.versions[change["name"]].append(version)

    def version(self, name: str, window: int) -> Version:
        begun = [version for version in self.versions[name] if version.first_window <= window]
        return begun[-1] if begun else Version(0, 0, None)

    def due(self, name: str, low: int = 0, high: int | None = None) -> list[int]:
        """The windows for which the query owes a result."""
        windows = range(max(low, self.first - 20), (high or self.last) + 1)
        return [w for w in windows if (q := self.version(name, w).query) and (w + 1) % q.every == 0]

    def drained(self, window: int) -> set[str]:
        state = {switch: out for start, switch, out in self._drains if start <= window}
        return {switch for switch, out in state.items() if out}

    def strangers(self, window: int) -> set[str]:
        return {traffic.ROUTER} if window < self.router_joins else set()

    def seen(self, every: int, window: int, without: Iterable[str] = (), live: bool = True) -> Seen:
        """A recording, which is not `live`, has the packets of drained switches too."""

        def packets(ago: int) -> list[traffic.Flow]:
            found, last = [], window - ago * every
            for part in range(last - every + 1, last + 1):
                out = {*without, *self.strangers(part), *(self.drained(part) if live else ())}
                flows = traffic.flows(self.seed, part - self.first)
                found += [flow for flow in flows if flow.switch not in out]
            return found

        return packets

    def rows(self, name: str, window: int) -> Rows:
        if (name, window) not in self._rows:
            query = self.version(name, window).query
            self._rows[name, window] = query.rows(self.seen(query.every, window)) if query else {}
        return self._rows[name, window]
