"""What it costs to replay a capture, beside nfdump and beside reading the file."""

import json
import tempfile
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from harness.lab import Lab
from harness.process import Failure, execute
from harness.scenario import stock_queries
from harness.table import NOTHING, Table, seconds, times

TOTAL = "query total { packets | reduce n = count() }\n"
SCENARIO = """
seed = {seed}
windows = 10
training_windows = 1
query = [{{ kind = "syn_flood", threshold = 30_000 }}, {{ kind = "port_scan", threshold = 300 }}]
attack = [
  {{ query = "syn_flood", multiple = 4, start_second = 1, seconds = 15 }},
  {{ query = "port_scan", multiple = 4, start_second = 1, seconds = 15 }},
]
[network]
switches = 1
sites = 1
packets_per_second = 500_000
destinations = 2_000_000
sources = 10_000_000
customers = 20
"""


@dataclass(frozen=True)
class Trial:
    packets: int
    frames: str
    form: str = "pcap"
    order: str = "sorted"


TRIALS = [
    Trial(1_000, "whole"),
    Trial(2_000_000, "whole"),
    Trial(2_000_000, "whole", "pcapng"),
    Trial(15_000_000, "whole"),
    Trial(15_000_000, "headers"),
    Trial(15_000_000, "headers", order="joined"),
    Trial(4_000_000, "headers", "pcap.gz"),
]


def make_capture(lab: Lab, trial: Trial, generated: Path, folder: Path) -> Path:
    plain, capture = folder / "link.pcap", folder / f"link.{trial.form}"
    two_way = lab.options.program.with_name("two_way")
    execute([two_way, generated, plain, trial.packets, trial.frames, trial.order])
    if trial.form == "pcapng":
        execute(["editcap", "-F", "pcapng", plain, capture])
        plain.unlink()
    elif trial.form == "pcap.gz":
        execute(["gzip", "--fast", plain])
    return capture


def nfdump_seconds(capture: Path, folder: Path) -> float:
    flows = folder / "flows"
    flows.mkdir()
    commands = ["nfpcapd", "-r", capture, "-w", flows], ["nfdump", "-R", flows, "-s", "dstip/bytes"]
    return sum(execute(command).cpu_seconds for command in commands)


def measure(lab: Lab, trial: Trial, capture: Path, queries: Path) -> list[str]:
    folder = capture.parent
    out, stats = folder / "results.jsonl", folder / "stats.json"
    inputs = ["--queries", queries, "--traces", capture]
    packed = trial.form == "pcap.gz"
    read = ["gzip", "--test"] if packed else ["dd", "of=/dev/null", "bs=128k"]
    # The first reading fills the cache.
    roofline = [execute([*read, capture if packed else f"if={capture}"]) for _ in range(2)][-1]
    run = lab.call("run", *inputs, "--out", out, "--stats", stats)
    # A killed etcd is no child that `time` sees, and the statistics end before the processes do.
    cpu = max(run.cpu_seconds, json.loads(stats.read_text())["cpu_seconds"])
    reference = lab.call("reference", *inputs)
    lab.call("check", out, *inputs)
    results = map(json.loads, out.read_text().splitlines())
    counted = sum(result["rows"][0]["n"] for result in results if result["query"] == "total")
    if counted != trial.packets:
        raise Failure(f"{counted:,} packets were counted, of {trial.packets:,}")
    peer = None if packed or trial.order == "joined" else nfdump_seconds(capture, folder)
    figures = roofline.cpu_seconds, reference.cpu_seconds, cpu, run.wall_seconds, peer
    return [*map(seconds, figures), times(cpu, peer) if peer else NOTHING]


def rows(lab: Lab, folder: Path) -> Iterator[list[str]]:
    scenario, queries = folder / "scenario.toml", folder / "queries.npq"
    scenario.write_text(SCENARIO.format(seed=lab.options.seeds[0]))
    queries.write_text(stock_queries() + TOTAL)
    lab.call("gen", "--scenario", scenario, "--out", folder / "generated")
    (generated,) = (folder / "generated" / "traces").iterdir()
    for trial in TRIALS:
        with tempfile.TemporaryDirectory(dir=folder) as own:
            capture = make_capture(lab, trial, generated, Path(own))
            name = f"{trial.frames}, {trial.order}, {trial.form}"
            size = f"{capture.stat().st_size / 1e6:,.0f}"
            yield [name, f"{trial.packets:,}", size, *measure(lab, trial, capture, queries)]


def captures(lab: Lab) -> Iterator[Table]:
    note = (
        "CPU time of all processes, for the stock queries and a packet total. Every result is "
        "checked. Reading or unpacking the file once is the roofline. nfpcapd builds flows, which "
        "nfdump sums by destination; it needs a plain file in time order."
    )
    costs = ["reading", "`reference`", "`run`", "its wall time", "nfdump", "`run` against nfdump"]
    with tempfile.TemporaryDirectory(dir=lab.options.cache) as folder:
        found = list(rows(lab, Path(folder)))
    yield Table("A two-way capture", note, ["capture", "packets", "MB", *costs], found)
