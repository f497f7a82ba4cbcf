"""The switch emulator against DuckDB: one core each, on the same queries and packets."""

import ipaddress
import json
import time
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import duckdb
from harness.process import Failure, execute
from harness.table import Table, times

from rivals.sql import Translation, quoted

SCENARIO = Path(__file__).with_name("switch.toml")
TOGETHER = "all"  # What rival_bench calls the drawn queries.
LOADING_THREADS = 4
COLUMN_TYPES = {
    "UINTEGER": ("ip.src", "ip.dst"),
    "UHUGEINT": ("ipv6.src", "ipv6.dst"),
    "UTINYINT": (
        "ip.proto",
        "ip.flags.mf",
        "net.proto",
        "net.fragment",
        "dns.flags.response",
        "icmp.type",
        "icmpv6.type",
    ),
    "VARCHAR": ("dns.qry.name", "payload"),
}
OTHER_COLUMNS = "USMALLINT"
Rows = list[tuple[int, ...]]


def as_numbers(rows: Iterable[dict[str, Any]]) -> Rows:
    def number(value: int | str) -> int:
        return value if isinstance(value, int) else int(ipaddress.ip_network(value)[0])

    return sorted(tuple(map(number, row.values())) for row in rows)


class Duck:
    def __init__(self, folder: Path, truth: dict[str, Rows]) -> None:
        self._truth = truth
        self._database = duckdb.connect(config={"threads": LOADING_THREADS})
        self._load("before", folder / "0.csv")
        self.packets = self._load("arrived", folder / "1.csv")
        self._database.execute("SET threads = 1")

    def _load(self, table: str, file: Path) -> int:
        types = {name: kind for kind, names in COLUMN_TYPES.items() for name in names}
        with file.open() as lines:
            names = next(lines).strip().split(",")
        columns = ", ".join(f"{quoted(name)} {types.get(name, OTHER_COLUMNS)}" for name in names)
        self._database.execute(f"CREATE TABLE {table} ({columns})")
        copy = f"COPY {table} FROM ? (HEADER, QUOTE '', AUTO_DETECT false)"
        return int(self._database.execute(copy, [str(file)]).fetchall()[0][0])

    def prepare(self, queries: dict[str, Any]) -> None:
        """Untimed: the window before, for the queries that use `previous`."""
        for name, steps in queries.items():
            for statement in Translation(name, steps).keep_previous("before"):
                self._database.execute(statement)

    def seconds(self, queries: dict[str, Any], sort_first: bool) -> float:
        """CPU time to answer the queries, which must come out right."""
        selects = {
            name: Translation(name, steps, sort_first).select() for name, steps in queries.items()
        }
        kind, order = ("TABLE", 'ORDER BY "ip.dst", "ipv6.dst"') if sort_first else ("VIEW", "")
        start = time.process_time()
        self._database.execute(f"CREATE {kind} packets AS SELECT * FROM arrived {order}")
        answers = {name: self._database.execute(sql).fetchall() for name, sql in selects.items()}
        spent = time.process_time() - start
        self._database.execute(f"DROP {kind} packets")
        if wrong := [name for name, rows in answers.items() if sorted(rows) != self._truth[name]]:
            raise Failure(f"DuckDB's answers differ from the reference's in {wrong}")
        return spent


def count_exact(results: dict[str, str], truth: dict[str, Rows]) -> int:
    parsed = {name: json.loads(line) for name, line in results.items()}
    exact = {name: each["rows"] for name, each in parsed.items() if each["status"] == "exact"}
    if wrong := [name for name, rows in exact.items() if as_numbers(rows) != truth[name]]:
        raise Failure(f"Needlepoint's answers differ from the reference's in {wrong}")
    return len(exact)


@dataclass(frozen=True)
class Timing:
    """CPU seconds for one window."""

    switch: float
    answered: float  # The switch's, and those to read the answers out of it.
    cached: float  # The switch's, if each batch is in the CPU's cache.
    rival: float
    exact: int
    queries: int
    true_rows: int

    def cells(self, packets: int) -> list[str]:
        return [
            *(
                f"{packets / spent / 1e6:,.2f}"
                for spent in (self.switch, self.answered, self.rival)
            ),
            times(self.rival, self.switch),
            times(self.rival, self.answered),
            times(self.rival, self.cached),
            f"{self.exact} of {self.queries}",
            str(self.true_rows),
        ]


def measure(duck: Duck, group: dict[str, Any], truth: dict[str, Rows]) -> Timing:
    queries, runs = group["queries"], group["runs"]
    duck.prepare(queries)
    return Timing(
        switch=min(run["switch_seconds"] for run in runs),
        answered=min(run["switch_seconds"] + run["answer_seconds"] for run in runs),
        cached=min(run["cached_seconds"] for run in runs),
        # Sorting costs more than one query's scan, and far less than hundreds of them.
        rival=min(duck.seconds(queries, sort_first=len(queries) > 1) for _ in runs),
        exact=min(count_exact(run["results"], truth) for run in runs),
        queries=len(queries),
        true_rows=sum(len(truth[name]) for name in queries),
    )


def compare(program: Path, folder: Path, repeats: int) -> Table:
    bench = program.with_name("rival_bench")
    groups = json.loads(execute([bench, SCENARIO, folder, "--repeats", repeats]).output)
    reference = [program, "reference", "--scenario", SCENARIO, "--threads", LOADING_THREADS]
    # Each query's second window replaces its first.
    results = map(json.loads, execute(reference).output.splitlines())
    truth = {result["query"]: as_numbers(result["rows"]) for result in results}
    duck = Duck(folder, truth)
    timings = {name: measure(duck, group, truth) for name, group in groups.items()}
    in_turn = sum(timing.rival for name, timing in timings.items() if name != TOGETHER)
    note = (
        f"Millions of packets a CPU-second, on one window of {duck.packets:,} packets at one "
        f"switch; the best of {repeats}. Needlepoint reads parsed packets from memory, and DuckDB "
        f"{duckdb.__version__} reads typed columns from memory, on one thread. Neither is timed "
        "on the window before, nor Needlepoint on planning. DuckDB runs one statement for each "
        "query, and for many queries sorts the packets by destination first, which is timed. "
        "A parsed packet takes 64 bytes, and reading those bounds a selective query. For the "
        "column 'from the cache', each batch is first copied, untimed, to where a source would "
        "have just written it. DuckDB's answers, and Needlepoint's exact ones, equal the "
        "reference's. SQL written by hand to "
        "share one network-wide aggregate among all queries of a kind would cost about as much as "
        f"the stock queries in turn, or more: {duck.packets / in_turn / 1e6:.2f} million packets a "
        f"CPU-second, against which the switch with all queries is "
        f"{times(in_turn, timings[TOGETHER].switch)}."
    )
    header = [
        "queries",
        "switch",
        "switch and answers",
        "DuckDB",
        "switch against DuckDB",
        "with answers",
        "from the cache",
        "exact in Needlepoint",
        "true rows",
    ]
    rows = [[name, *timing.cells(duck.packets)] for name, timing in timings.items()]
    return Table("The switch emulator against DuckDB", note, header, rows)
