"""A stream node with its budget lifted against Apache Flink, on a keyed sum and a join."""

import ipaddress
import json
import struct
import sys
import sysconfig
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from harness.process import Failure, execute
from harness.scenario import Scenario
from harness.table import NOTHING, Table, times, whole
from suites.baselines import LIFTED

JARS = Path(sysconfig.get_path("purelib")) / "pyflink" / "lib"
JAVA_TOOLS = Path(sys.executable).parent  # The conda environment's, as the jars are.
JAVA_FLAGS = ["-Xms4g", "-Xmx4g", "-XX:+UseSerialGC", "-XX:ActiveProcessorCount=2"]
WARM_UP_RUNS = 2
TIMEOUT_SECONDS = 90
REFERENCE_THREADS = 4
THRESHOLD_SCALE = 0.3  # Bytes a window, for each packet a second.

Triples = list[tuple[int, ...]]  # Window, key and value.


@dataclass(frozen=True)
class Feed:
    """What the switches send."""

    strategy: str
    packets_per_second: int
    tuples: str  # The step that gives the same tuples, for Flink.


FEEDS = {
    "packets": Feed("filter-only", 400_000, "map ip.dst, bytes = ip.len"),
    "each switch's sums": Feed(
        "no-refinement", 4_000_000, "reduce bytes = sum(ip.len) by switch, ip.dst"
    ),
}
# The packets that each side sums.
JOBS = {
    "keyed sum": ["ip.len > 0"],
    "join": ["ip.proto == 6", "ip.proto == 17"],
}


def query_text(sides: list[str], threshold: int) -> str:
    lets = "".join(
        f"let side{i} = packets | filter {test} | reduce bytes{i} = sum(ip.len) by ip.dst; "
        for i, test in enumerate(sides)
    )
    total = " + ".join(f"bytes{i}" for i in range(len(sides)))
    source = "side0 | join side1 on ip.dst" if len(sides) == 2 else "side0"
    output = f"{source} | map ip.dst, bytes = {total} | filter bytes > {threshold}"
    return f"query job {{ {lets}{output} }}"


def triples(output: str) -> Triples:
    return [
        (result["window"], int(ipaddress.IPv4Address(row["ip.dst"])), row["bytes"])
        for result in map(json.loads, output.splitlines())
        for row in result["rows"]
    ]


class Contest:
    def __init__(self, program: Path, folder: Path, repeats: int) -> None:
        self._program = program
        self._folder = folder
        self._repeats = repeats
        source = Path(__file__).with_name("FlinkJob.java")
        execute([JAVA_TOOLS / "javac", "-proc:none", "-cp", JARS / "*", "-d", folder, source])

    def row(self, feed: Feed, sides: list[str]) -> list[str]:
        network = {"queries.count": 0, "windows": 4, "stream.nodes": 1, "strategy": feed.strategy}
        scenario = Scenario("small-calm", network | LIFTED)
        (self._folder / "scenario.toml").write_text(
            scenario.at_rate(feed.packets_per_second).text()
        )
        threshold = round(THRESHOLD_SCALE * feed.packets_per_second)
        query = query_text(sides, threshold)
        truth = sorted(self._reference(query))
        inputs = [
            self._reference(f"query job {{ packets | filter {test} | {feed.tuples} }}")
            for test in sides
        ]
        theirs = self._flink(inputs, threshold, truth)
        try:
            ours = max((self._needlepoint(query, truth) for _ in range(self._repeats)), key=rate)
        except Failure as failure:
            flink = f"{rate(theirs) / 1e6:.2f}"
            return [str(failure), flink, NOTHING, NOTHING, whole(theirs[0]), whole(len(truth))]
        return [
            *(f"{rate(each) / 1e6:.2f}" for each in (ours, theirs)),
            times(rate(ours), rate(theirs)),
            *(whole(tuples) for tuples, _ in (ours, theirs)),
            whole(len(truth)),
        ]

    def _call(self, command: str, query: str, *options: object) -> Triples:
        (self._folder / "job.npq").write_text(query)
        inputs = [
            "--scenario",
            self._folder / "scenario.toml",
            "--queries",
            self._folder / "job.npq",
        ]
        return triples(execute([self._program, command, *inputs, *options], TIMEOUT_SECONDS).output)

    def _reference(self, query: str) -> Triples:
        return self._call("reference", query, "--threads", REFERENCE_THREADS)

    def _needlepoint(self, query: str, truth: Triples) -> tuple[int, float]:
        file = self._folder / "stats.json"
        rows = self._call("run", query, "--threads", 1, "--stats", file)
        stats: dict[str, Any] = json.loads(file.read_text())
        if sorted(rows) != truth or stats["exact"] != stats["results"]:
            raise Failure("Needlepoint's answers are not the reference's")
        return stats["tuples"], stats["roles"]["stream"]["cpu_seconds"]

    def _flink(self, inputs: list[Triples], threshold: int, truth: Triples) -> tuple[int, float]:
        files = [self._folder / f"side{i}" for i in range(len(inputs))]
        for file, tuples in zip(files, inputs, strict=True):
            file.write_bytes(b"".join(struct.pack(">3q", *each) for each in tuples))
        java = [JAVA_TOOLS / "java", *JAVA_FLAGS, "-cp", f"{JARS / '*'}:{self._folder}"]
        output = execute(
            [*java, "FlinkJob", threshold, WARM_UP_RUNS + self._repeats, *files]
        ).output
        runs = [json.loads(line) for line in output.splitlines() if line.startswith("[")]
        seconds, overheads, answers = zip(*runs, strict=True)
        if any(sorted(map(tuple, rows)) != truth for rows in answers):
            raise Failure("Flink's answers are not the reference's")
        return sum(map(len, inputs)), min(seconds) - min(overheads)


def rate(tuples_and_seconds: tuple[int, float]) -> float:
    return tuples_and_seconds[0] / tuples_and_seconds[1]


def compare(program: Path, folder: Path, repeats: int) -> Table:
    contest = Contest(program, folder, repeats)
    version = next(JARS.glob("flink-dist-*.jar")).stem.rpartition("-")[2]
    note = (
        f"Millions of tuples a CPU-second, from 20 switches; the best of {repeats}. Needlepoint's "
        "time is a real stream process's, with its start, sockets, decoding and commits. Flink "
        f"{version} reads from memory, at parallelism 1, with object reuse, heap state, no shuffle "
        "before the sums and no checkpoints, in a warm JVM, less the time of an empty job. "
        "Each figure is for answers that equal the reference's."
    )
    header = [
        "job",
        "tuples are",
        "Needlepoint",
        "Flink",
        "against Flink",
        "Needlepoint's tuples",
        "Flink's tuples",
        "true rows",
    ]
    rows = [
        [job, name, *contest.row(feed, sides)]
        for job, sides in JOBS.items()
        for name, feed in FEEDS.items()
    ]
    return Table("A stream node against Apache Flink", note, header, rows)
