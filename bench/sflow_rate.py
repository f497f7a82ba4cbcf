#!/usr/bin/env python3
"""Sends the same sFlow to a switch, to sfcapd and to sfacctd in turn, and prints how many samples
each takes in a second of CPU time. It needs root, for a network namespace of its own."""

import argparse
import ctypes
import json
import os
import re
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

from harness.process import Failure, cpu_seconds, execute, find_program
from harness.scenario import stock_queries

CLONE_NEWNET = 0x40000000
PORT = 6343
ONE_IN = 1_000
SETTLE_SECONDS = 5
# Each keeps the packets and bytes of each destination, or in sfcapd's case stores the samples.
BY_HOST = """query hosts { packets | reduce n = count(), bytes = sum(frame.len) by ip.dst
  | filter n > 100000000 }
query total { packets | reduce n = count() }
"""
SFACCTD = f"""sfacctd_port: {PORT}
sfacctd_pipe_size: 33554432
plugins: print
aggregate: dst_host
plugin_buffer_size: 102400
plugin_pipe_size: 102400000
print_cache_entries: 999991
print_refresh_time: 3600
print_output: csv
print_output_file: sums.csv
"""

# The process that reads, and a call that gives the samples that it took, which may end it.
Reader = tuple[int, Callable[[], int]]


def count_in_switch() -> int:
    lines = execute(
        [find_program(), "history", "total", "--from=10m", "--json"]
    ).output.splitlines()
    estimates = [json.loads(line).get("sampled", {}).get("estimate", []) for line in lines]
    return sum(int(row["n"]) for rows in estimates for row in rows) // ONE_IN


@contextmanager
def switch(queries: str) -> Iterator[Reader]:
    program = find_program()
    Path("q.npq").write_text(queries)
    Path("c.toml").write_text("[stream]\nnodes = 1\n[planner]\nnodes = 1\n[store]\nnodes = 1\n")

    def process() -> dict[str, int]:
        status = execute([program, "status", "--json"], statuses=(0, 1))
        return next(
            one for one in json.loads(status.output)["processes"] if one["role"] == "switch"
        )

    execute([program, "up", f"--sflow=127.0.0.1:{PORT}", "--queries=q.npq", "--config=c.toml"])
    try:
        yield process()["pid"], count_in_switch
    finally:
        execute([program, "down", "--purge"])


@contextmanager
def collector(command: list[str], count: Callable[[], int]) -> Iterator[Reader]:
    with open("log", "w") as log, subprocess.Popen(command, stdout=log, stderr=log) as process:

        def stop() -> int:
            process.send_signal(signal.SIGINT)
            process.wait()
            return count()

        try:
            time.sleep(SETTLE_SECONDS)
            yield process.pid, stop
        finally:
            process.send_signal(signal.SIGINT)


def count_in_sfcapd() -> int:
    return sum(
        map(
            int, re.findall(r"^Flows: (\d+)", execute(["nfdump", "-R", "flows", "-I"]).output, re.M)
        )
    )


def count_in_sfacctd() -> int:
    return sum(int(line.split(",")[1]) for line in Path("sums.csv").read_text().splitlines()[1:])


def measure(name: str, rate: float, seconds: float) -> dict[str, object]:
    Path("flows").mkdir()
    Path("sfacctd.conf").write_text(SFACCTD)
    sfcapd = ["sfcapd", "-p", str(PORT), "-w", "flows", "-B", "33554432"]
    readers = {
        "switch": lambda: switch(BY_HOST),
        "switch, stock queries": lambda: switch(BY_HOST + stock_queries()),
        "sfcapd": lambda: collector(sfcapd, count_in_sfcapd),
        "sfacctd": lambda: collector(["sfacctd", "-f", "sfacctd.conf"], count_in_sfacctd),
    }
    with readers[name]() as (pid, count):
        time.sleep(SETTLE_SECONDS)
        before = cpu_seconds(pid)
        sent = int(
            execute([find_program().with_name("sflow_link"), "send", PORT, rate, seconds]).output
        )
        time.sleep(SETTLE_SECONDS)
        spent = cpu_seconds(pid) - before
        taken = count()
    return {"reader": name, "sent": sent, "taken": taken, "per_cpu_second": round(taken / spent)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rate", type=float, default=300_000, help="samples a second")
    parser.add_argument("--seconds", type=float, default=10)
    parser.add_argument("--repeats", type=int, default=3)
    given = parser.parse_args()
    if ctypes.CDLL(None).unshare(CLONE_NEWNET) != 0:
        raise Failure("a network namespace needs root")
    execute(["ip", "link", "set", "lo", "up"])
    for name in ["switch", "switch, stock queries", "sfcapd", "sfacctd"] * given.repeats:
        with tempfile.TemporaryDirectory() as folder:
            os.chdir(folder)
            print(json.dumps(measure(name, given.rate, given.seconds)), flush=True)


if __name__ == "__main__":
    main()
