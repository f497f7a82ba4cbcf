"""The queries of a run: each one's text, and its true answer as the manual defines it."""

import random
from collections import Counter, defaultdict
from collections.abc import Callable
from functools import cache
from typing import Any, NamedTuple

from .traffic import ACK, HOSTS, SECONDS, SYN, TCP, UDP, Flow, dotted

Rows = dict[tuple[Any, ...], dict[str, int]]  # The values, by the key.
Seen = Callable[[int], list[Flow]]  # The packets of so many of the query's windows ago.

SYNS = "packets | filter tcp.flags & 0x12 == 0x02 | reduce syns = count() by ip.dst"
BUSY = "let busy = packets | reduce pkts = count() by ip.dst | filter pkts > {n};"
TEXTS = {
    "total": "packets | reduce pkts = count(), bytes = sum(ip.len) by switch",
    "syn": SYNS + " | filter syns > {n}",
    "volume": "packets | filter ip.proto == 17 | reduce bytes = sum(ip.len) by ip.dst"
    " | filter bytes > {n} * 1000",
    "crowd": "packets | distinct ip.dst, ip.src | reduce sources = count() by ip.dst"
    " | filter sources > {n} / 3",
    "top": "packets | reduce bytes = sum(ip.len) by ip.dst | top 5 by bytes",
    "half_open": "let closes = packets | filter tcp.flags & 0x05 != 0"
    " | reduce ends = count() by ip.dst; " + SYNS + " | left join closes on ip.dst"
    " | filter syns - ends > {n}",
    "limits": SYNS + " | lookup customers on ip.dst | filter syns > most",
    "usage": "packets | lookup customers on ip.dst | reduce bytes = sum(ip.len) by customer",
    "hosts": "packets | reduce pkts = count() by ip.dst",
    "newcomers": BUSY + " busy | anti join previous(busy) on ip.dst",
    "unusual": BUSY + " let usual = earlier(busy, 12s, 6s) | reduce peak = max(pkts) by ip.dst;"
    " busy | left join usual on ip.dst | filter pkts > 2 * peak",
}
KEYS = {
    "total": ["switch"],
    "limits": ["ip.dst", "customer", "most"],
    "usage": ["customer"],
}
LOOKS_BACK = {"newcomers": 1, "unusual": 4}
REPORTS = ("total", "usage", "hosts")  # They raise no alerts.


class Customer(NamedTuple):
    written: str
    addresses: range
    name: str
    most: int


@cache
def customers(n: int) -> list[Customer]:
    """Nested prefixes and ragged ranges, the narrowest first."""
    draw, found = random.Random(n), []
    for block in range(HOSTS, HOSTS + (1 << 14), 1024):
        if draw.random() < 0.3:
            low, high = block + draw.randrange(1, 200), block + draw.randrange(800, 1023)
            found.append((f"{dotted(low)}-{dotted(high)}", range(low, high + 1)))
        else:
            found.append((f"{dotted(block)}/22", range(block, block + 1024)))
            found.append((f"{dotted(block + 256)}/24", range(block + 256, block + 512)))
    table = [Customer(*net, f"c{draw.randrange(8)}", draw.randint(n // 2, 2 * n)) for net in found]
    return sorted(table, key=lambda customer: len(customer.addresses))


@cache
def _owner(n: int, address: int) -> Customer | None:
    return next((c for c in customers(n) if address in c.addresses), None)


def _packets(flows: list[Flow], wanted: Callable[[Flow], object] = bool) -> Counter[int]:
    counts: Counter[int] = Counter()
    for flow in filter(wanted, flows):
        counts[flow.dst] += flow.packets
    return counts


def _bytes(flows: list[Flow], key: Callable[[Flow], Any]) -> Counter[Any]:
    sums: Counter[Any] = Counter()
    for flow in flows:
        sums[key(flow)] += flow.packets * flow.length
    return sums


def _over(counts: dict[int, int], n: int) -> dict[int, int]:
    return {host: count for host, count in counts.items() if count > n}


def _by_host(name: str, counts: dict[int, int], **others: Counter[int]) -> Rows:
    return {
        (dotted(host),): {name: count} | {column: of[host] for column, of in others.items()}
        for host, count in counts.items()
    }


class Query(NamedTuple):
    shape: str
    n: int = 1000  # Its threshold, or the seed of its table.
    every: int = 1  # Windows.

    @property
    def keys(self) -> list[str]:
        return KEYS.get(self.shape, ["ip.dst"])

    @property
    def reach(self) -> int:
        """How many of the cluster's windows one result reads."""
        return self.every * (1 + LOOKS_BACK.get(self.shape, 0))

    def request(self, name: str) -> dict[str, Any]:
        text = f"query {name}" + (f" every {self.every * SECONDS}s" if self.every > 1 else "")
        text += ' [alerts = "off"]' if self.shape in REPORTS else ""
        if self.shape == "flood":
            return {"sources": [{"text": f"{text} = syn_flood(n = {self.n});"}]}
        text += " { " + TEXTS[self.shape].format(n=self.n) + " }"
        if "customers" not in text:
            return {"sources": [{"text": text}]}
        rows = "".join(f"{c.written},{c.name},{c.most}\n" for c in customers(self.n)[::-1])
        return {
            "sources": [{"text": 'table customers from "c.csv" by prefix;\n' + text}],
            "tables": [{"paths": ["c.csv"], "text": "prefix,customer,most\n" + rows}],
        }

    def rows(self, seen: Seen) -> Rows:
        now, n = seen(0), self.n
        syns = _packets(now, lambda flow: flow.flags & 0x12 == SYN)
        match self.shape:
            case "total":
                rows: Rows = defaultdict(lambda: {"pkts": 0, "bytes": 0})
                for flow in now:
                    rows[flow.switch,]["pkts"] += flow.packets
                    rows[flow.switch,]["bytes"] += flow.packets * flow.length
                return dict(rows)
            case "syn":
                return _by_host("syns", _over(syns, n))
            case "flood":
                data = _packets(now, lambda f: f.proto == TCP and f.flags & ACK and f.length > 40)
                floods = {h: c for h, c in _over(syns, n).items() if c > 2 * data[h]}
                return _by_host("syns", floods, segments=data)
            case "half_open":
                ends = _packets(now, lambda flow: flow.flags & 0x05)
                return _by_host(
                    "syns", {h: c for h, c in syns.items() if c - ends[h] > n}, ends=ends
                )
            case "volume":
                sums = _bytes([flow for flow in now if flow.proto == UDP], lambda flow: flow.dst)
                return _by_host("bytes", _over(sums, n * 1000))
            case "crowd":
                sources = Counter(dst for dst, _ in {(flow.dst, flow.src) for flow in now})
                return _by_host("sources", _over(sources, n // 3))
            case "top":
                sums = _bytes(now, lambda flow: flow.dst)
                return _by_host(
                    "bytes", dict(sorted(sums.items(), key=lambda s: (-s[1], s[0]))[:5])
                )
            case "limits":
                return {
                    (dotted(host), owner.name, owner.most): {"syns": count}
                    for host, count in syns.items()
                    if (owner := _owner(n, host)) and count > owner.most
                }
            case "usage":
                sums = _bytes(now, lambda flow: (owner := _owner(n, flow.dst)) and owner.name)
                return {(name,): {"bytes": size} for name, size in sums.items() if name}
            case "hosts":
                return _by_host("pkts", _packets(now))
        busy = [_over(_packets(seen(ago)), n) for ago in range(LOOKS_BACK[self.shape] + 1)]
        if self.shape == "newcomers":
            return _by_host("pkts", {h: c for h, c in busy[0].items() if h not in busy[1]})
        peak = Counter({host: max(past.get(host, 0) for past in busy[2:]) for host in busy[0]})
        return _by_host("pkts", {h: c for h, c in busy[0].items() if c > 2 * peak[h]}, peak=peak)

    def over_threshold(self, seen: Seen) -> Rows:
        """The keys that may be suspected."""
        if self.shape in ("flood", "half_open"):
            return self._replace(shape="syn").rows(seen)
        if self.shape in LOOKS_BACK:
            return _by_host("pkts", _over(_packets(seen(0)), self.n))
        return self.rows(seen)


STANDING = {shape: Query(shape) for shape in (*TEXTS, "flood")} | {
    "long_syn": Query("syn", 2500, every=3),
    "long_usage": Query("usage", every=4),
    "long_total": Query("total", every=2),
    "long_newcomers": Query("newcomers", 2000, every=2),
}


def draw_query(draw: random.Random, shape: str, every: int) -> Query:
    return Query(shape, draw.randint(600, 1600) * every, every)
