"""Queries with tables, `every`, `previous` and `earlier`, whose answers are worked out here.

The reference supplies only plain counts, so it cannot share a mistake in those features.
"""

import ipaddress
from collections import Counter, defaultdict
from dataclasses import dataclass

_BY_NET = "by net = prefix(ip.dst, 12)"
COUNTS_QUERY = f"query counts {{ packets | reduce pkts = count() {_BY_NET}, switch, ip.proto }}\n"
UDP = 17
EARLIER_WINDOWS = 3

# For each shape: how many of its own windows it looks back, and the steps after `let all`.
_BUSY = "let busy = all | filter pkts > {limit}; "
SHAPES = {
    "table": (0, "all | lookup {name}_limits on net | filter pkts > most"),
    "usage": (
        0,
        "packets | lookup {name}_limits on ip.dst | reduce pkts = count() by net"
        " | filter pkts > {limit}",
    ),
    "gap": (
        0,
        f"let some = packets | filter ip.proto == {UDP} | reduce udps = count() {_BY_NET};"
        " all | left join some on net | filter pkts - udps > {limit}",
    ),
    "previous": (1, _BUSY + "busy | anti join previous(busy) on net"),
    "earlier": (
        EARLIER_WINDOWS,
        _BUSY + "let usual = earlier(busy, {far}s, {near}s) | reduce most = max(pkts) by net;"
        " busy | left join usual on net | filter pkts > most",
    ),
}
# The table's prefixes, longest first, with their multiples of the limit. A quarter has no row.
_TABLE = {"64.0.0.0/3": 2, "0.0.0.0/1": 1, "128.0.0.0/2": 3}


def _multiple_of(net):
    inside = ipaddress.ip_network(net).subnet_of
    return next((n for p, n in _TABLE.items() if inside(ipaddress.ip_network(p))), None)


def is_probe(text):
    return "query probe_" in text


class Counts:
    """The reference's results for COUNTS_QUERY."""

    def __init__(self, results):
        self.starts = {result["window"]: result["start"] for result in results}
        self._rows = {result["window"]: result["rows"] for result in results}

    def by_net(self, windows, left_out, protocol=None):
        totals = Counter()
        for window in windows:
            out = left_out(window)
            for row in self._rows[window]:
                if row["switch"] not in out and protocol in (None, row["ip.proto"]):
                    totals[row["net"]] += row["pkts"]
        return totals


@dataclass(frozen=True)
class Probe:
    """One version of a query."""

    shape: str
    period: int  # In the cluster's windows.
    window_seconds: int
    limit: int
    edit: int  # A label, which makes each version's text its own.

    @property
    def name(self):
        return f"probe_{self.shape}_{self.period}"

    @property
    def text(self):
        seconds = self.period * self.window_seconds
        table = f'table {self.name}_limits from "{self.name}.csv" by prefix;\n'
        table = table if self.table else ""
        every = f"every {seconds}s " if self.period > 1 else ""
        steps = SHAPES[self.shape][1]
        steps = steps.format(
            name=self.name, limit=self.limit, near=seconds, far=EARLIER_WINDOWS * seconds
        )
        by_net = f"let all = packets | reduce pkts = count() {_BY_NET}; "
        body = steps if self.shape == "usage" else by_net + steps
        return f'{table}query {self.name} {every}[edit = "{self.edit}"] {{ {body} }}\n'

    @property
    def table(self):
        """Its file, or None. For `usage`, each row is a customer, whose name has the limit."""
        if self.shape == "usage":
            return "prefix,net\n" + "".join(f"{p},{self._name_of(n)}\n" for p, n in _TABLE.items())
        if self.shape != "table":
            return None
        return "prefix,most\n" + "".join(f"{p},{n * self.limit}\n" for p, n in _TABLE.items())

    def _name_of(self, multiple):
        return f"customer_{multiple}_of_{self.limit}"

    @property
    def looks_back(self):
        return SHAPES[self.shape][0]

    def span(self, window):
        return range(window - self.period + 1, window + 1)

    def reach(self, window):
        return range(window - (1 + self.looks_back) * self.period + 1, window + 1)

    def limit_of(self, net):
        if self.shape != "table":
            return self.limit
        return (_multiple_of(net) or float("inf")) * self.limit

    def busy(self, counts, window, left_out):
        """`left_out` gives the switches that do not count in one of the cluster's windows."""
        totals = counts.by_net(self.span(window), left_out)
        if self.shape == "usage":
            by_net, totals = totals, Counter()
            for net, n in by_net.items():
                if multiple := _multiple_of(net):
                    totals[self._name_of(multiple)] += n
        return {net: n for net, n in totals.items() if n > self.limit and n > self.limit_of(net)}

    def answer(self, counts, window, left_out, since):
        """The true result. `since` is the first result in the past that `earlier` reads."""
        rows = [{"net": net, "pkts": n} for net, n in self.busy(counts, window, left_out).items()]
        past = defaultdict(list)
        for back in range(1, self.looks_back + 1):
            then = window - back * self.period
            if self.shape == "previous" or then >= since:
                for net, n in self.busy(counts, then, left_out).items():
                    past[net].append(n)
        if self.shape == "table":
            rows = [row | {"most": self.limit_of(row["net"])} for row in rows]
        elif self.shape == "gap":
            udps = counts.by_net(self.span(window), left_out, UDP)
            rows = [row | {"udps": udps[row["net"]]} for row in rows]
            rows = [row for row in rows if row["pkts"] - row["udps"] > self.limit]
        elif self.shape == "previous":
            rows = [row for row in rows if not past[row["net"]]]
        elif self.shape == "earlier":
            rows = [row | {"most": max(past[row["net"]], default=0)} for row in rows]
            rows = [row for row in rows if row["pkts"] > row["most"]]
        return {
            "start": counts.starts[self.span(window).start],
            "labels": {"edit": str(self.edit)},
            "keys": ["net", "most"] if self.shape == "table" else ["net"],
            "rows": rows,
        }
