"""Each command's time and memory on a small input, and on one ten times as large."""

import json
import tempfile
from collections.abc import Iterator
from pathlib import Path

from harness.lab import REFUSED_STATUS, Lab
from harness.process import Finished, execute
from harness.scenario import Scenario
from harness.table import Table, seconds, times, whole

GROWTH = 10
PACKETS_PER_SECOND = 20_000
WINDOWS = 5
QUERIES = 50
ROUTES = (
    "",
    "v1/status",
    "v1/queries",
    "v1/queries/syn_flood",
    "v1/queries/syn_flood/result",
    "v1/timeline",
    "v1/switches",
    "v1/alerts",
    "metrics",
)
Timings = Iterator[tuple[str, Finished]]


def file_commands(lab: Lab, scale: int, folder: Path) -> Timings:
    changes = {"windows": WINDOWS, "queries.count": 16, "queries.network_wide": 16}
    scenario = Scenario("demo", changes).at_rate(scale * PACKETS_PER_SECOND)
    files, results = folder / "files", folder / "results.jsonl"
    yield "gen", lab.call("gen", "--scenario", lab.file_of(scenario), "--out", files)
    inputs = ["--queries", files / "queries.npq", "--traces", files / "traces"]
    yield "run", lab.call("run", *inputs, "--train", files / "train", "--out", results)
    yield "reference", lab.call("reference", *inputs, "--out", folder / "truth.jsonl")
    yield "check", lab.call("check", results, *inputs)


def cluster_commands(lab: Lab, scale: int, folder: Path) -> Timings:
    def call(*arguments: object) -> Finished:
        return lab.call(*arguments, "--dir", folder / "cluster", statuses=(0, REFUSED_STATUS))

    count = scale * QUERIES
    scenario = Scenario("demo", {"queries.count": count, "network.customers": count * 2 // 5})
    queries = lab.queries_of(scenario)
    one = folder / "one.npq"
    one.write_text("query one = syn_flood(198.51.100.0/24, n = 5_000);")
    yield "query check", lab.call("query", "check", queries)
    try:
        yield "up", call("up", "--scenario", lab.file_of(scenario))
        call("watch", "syn_flood", "--from", "oldest", "--count", WINDOWS)
        yield "status", (status := call("status", "--json"))
        yield "watch", call("watch", "--from", "oldest", "--count", count * (WINDOWS - 1))
        yield "query ls", call("query", "ls")
        yield "query show", call("query", "show", "syn_flood")
        yield "query explain", call("query", "explain", "syn_flood")
        yield "query why", call("query", "why", "syn_flood", "198.51.100.7")
        api = next(each["api"] for each in json.loads(status.output)["processes"] if "api" in each)
        for route in ROUTES:
            yield f"GET /{route}", execute(["curl", "-fsS", "--noproxy", "*", f"{api}/{route}"])
        yield "query add", call("query", "add", one)
        yield "query apply", call("query", "apply", queries, "--prune")
        yield "query rm", call("query", "rm", "syn_flood")
        yield "drain", call("drain", "switch-1")
        yield "down", call("down")
    finally:
        lab.call("down", "--dir", folder / "cluster", statuses=range(256))


def row(name: str, small: Finished, large: Finished) -> list[str]:
    return [
        f"`{name}`",
        *(seconds(each.wall_seconds) for each in (small, large)),
        times(large.wall_seconds, small.wall_seconds),
        *(f"{whole(each.peak_memory_bytes / 1e6)} MB" for each in (small, large)),
        times(large.peak_memory_bytes, small.peak_memory_bytes),
    ]


def commands(lab: Lab) -> Iterator[Table]:
    header = ["", "time", f"at {GROWTH}×", "growth", "peak memory", f"at {GROWTH}×", "growth"]
    on_files = (
        f"4 switches, 19 queries and {WINDOWS} windows at {PACKETS_PER_SECOND:,} packets a second, "
        f"and at {GROWTH} times that. Memory is the largest process's."
    )
    on_cluster = (
        f"4 switches with {QUERIES} queries, and with {GROWTH} times as many. "
        "Memory is the client's."
    )
    for title, note, measure in (
        ("Commands on files", on_files, file_commands),
        ("Commands on a running cluster", on_cluster, cluster_commands),
    ):
        timings = []
        for scale in (1, GROWTH):
            with tempfile.TemporaryDirectory() as folder:
                timings.append(dict(measure(lab, scale, Path(folder))))
        small, large = timings
        yield Table(title, note, header, [row(name, small[name], large[name]) for name in small])
