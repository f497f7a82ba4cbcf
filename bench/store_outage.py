#!/usr/bin/env python3
"""Kills all of etcd under many light queries, and times the return of live results.

Each member of etcd has two cores to itself. It checks that every query gets one exact result for
each window, in order, and exits with 1 otherwise.
"""

import argparse
import json
import os
import signal
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path

from control_path import children, cpu_by_role
from harness.process import find_program
from harness.scenario import WINDOW_SECONDS

CORES_PER_MEMBER = 2
MEMBERS = 3
STEADY_WINDOWS = 10
PATIENCE_SECONDS = 300


class Arrivals:
    """When each window's results reached a client."""

    def __init__(self, queries: int) -> None:
        self.queries = queries
        self.delays: dict[int, list[float]] = defaultdict(list)
        self.on_time_at = 0.0  # When a whole window last came in time.
        self.faults = 0
        self.degraded = 0

    def read(self, lines: Iterable[bytes]) -> None:
        last: dict[str, int] = {}
        for line in lines:
            result, now = json.loads(line), time.time()
            window = result["window"]
            self.faults += window != last.get(result["query"], window - 1) + 1
            self.degraded += result["status"] != "exact"
            last[result["query"]] = window
            delay = now - (window + 1) * WINDOW_SECONDS
            self.delays[window].append(delay)
            if len(self.delays[window]) == self.queries and delay <= 2 * WINDOW_SECONDS:
                self.on_time_at = now

    def await_live(self, since: float) -> float:
        while self.on_time_at < since:
            if time.time() - since > PATIENCE_SECONDS:
                raise SystemExit(f"no window came on time within {PATIENCE_SECONDS} s")
            time.sleep(0.05)
        return self.on_time_at - since


def scenario_text(queries: int, nodes: int) -> str:
    sources = (
        f"query q{i} = new_tcp_connections(10.{i // 256}.{i % 256}.0/24, n = 1000);"
        for i in range(queries)
    )
    settings = f"windows = 10_000\nnetwork.packets_per_second = 5_000\nstream.nodes = {nodes}\n"
    return settings + "queries.text = '''\n" + "\n".join(sources) + "\n'''\n"


class Cluster:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.cores = sorted(os.sched_getaffinity(0))
        if len(self.cores) <= MEMBERS * CORES_PER_MEMBER:
            raise SystemExit(f"it takes over {MEMBERS * CORES_PER_MEMBER} cores")
        os.sched_setaffinity(0, self.cores[MEMBERS * CORES_PER_MEMBER :])

    def command(self, *words: object) -> list[str]:
        return [str(word) for word in (find_program(), *words, "--dir", self.folder / "cluster")]

    def call(self, *words: object) -> bytes:
        return subprocess.run(self.command(*words), stdout=subprocess.PIPE, check=False).stdout

    def is_healthy(self) -> bool:
        status = subprocess.run(self.command("status"), capture_output=True, check=False)
        return status.returncode == 0

    def roles(self) -> dict[int, str]:
        processes = json.loads(self.call("status", "--json"))["processes"]
        return {process["pid"]: process["role"] for process in processes}

    def members(self) -> list[int]:
        return [pid for pid, role in self.roles().items() if role == "etcd"]

    def restart_members(self) -> None:
        others = os.sched_getaffinity(0)
        os.sched_setaffinity(0, set(self.cores) - others)
        self.call("up")
        os.sched_setaffinity(0, others)
        self.pin_members()

    def pin_members(self) -> None:
        for index, guard in enumerate(self.members()):
            cores = self.cores[index * CORES_PER_MEMBER :][:CORES_PER_MEMBER]
            for pid in (guard, *children(guard)):
                for task in Path(f"/proc/{pid}/task").iterdir():
                    os.sched_setaffinity(int(task.name), cores)


def report_steady(cluster: Cluster, arrivals: Arrivals) -> None:
    roles = cluster.roles()
    first = int(time.time() // WINDOW_SECONDS)
    began, before = cpu_by_role(roles)
    time.sleep(STEADY_WINDOWS * WINDOW_SECONDS)
    ended, after = cpu_by_role(roles)
    for role in after:
        each = (after[role] - before[role]) / (ended - began) / list(roles.values()).count(role)
        print(f"{role}: {each:.3f} cores each")
    windows = range(first, first + STEADY_WINDOWS)
    delays = [delay for window in windows for delay in arrivals.delays[window]]
    cuts = statistics.quantiles(delays, n=100)
    print(f"delivery: p50 {cuts[49]:.2f} s, p99 {cuts[98]:.2f} s, worst {max(delays):.2f} s")


def report_outage(cluster: Cluster, arrivals: Arrivals, seconds: float) -> None:
    for guard in cluster.members():
        for pid in (*children(guard), guard):
            os.kill(pid, signal.SIGKILL)
    time.sleep(seconds)
    ended = time.time()
    cluster.restart_members()
    live = arrivals.await_live(ended)
    while not cluster.is_healthy():
        if time.time() - ended > PATIENCE_SECONDS:
            raise SystemExit(f"`status` still fails after {PATIENCE_SECONDS} s")
        time.sleep(0.5)
    print(f"`status` was healthy, so alerts had caught up, after {time.time() - ended:.1f} s")
    print(f"{arrivals.faults} results out of order, and {arrivals.degraded} degraded")
    print(f"after an outage of {seconds:g} s, live in {live:.1f} s")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--queries", type=int, default=2_000, metavar="N")
    parser.add_argument("--nodes", type=int, default=64, metavar="N", help="stream nodes")
    parser.add_argument("--outage", type=float, default=300, metavar="SECONDS", help="0 for none")
    given = parser.parse_args()
    arrivals = Arrivals(given.queries)
    with tempfile.TemporaryDirectory() as folder:
        cluster, file = Cluster(Path(folder)), Path(folder, "scenario.toml")
        file.write_text(scenario_text(given.queries, given.nodes))
        try:
            cluster.call("up", "--scenario", file)
            cluster.pin_members()
            watch = subprocess.Popen(cluster.command("watch", "--json"), stdout=subprocess.PIPE)
            try:
                threading.Thread(target=arrivals.read, args=[watch.stdout], daemon=True).start()
                arrivals.await_live(time.time())
                report_steady(cluster, arrivals)
                if given.outage > 0:
                    report_outage(cluster, arrivals, given.outage)
            finally:
                watch.kill()
        finally:
            cluster.call("down")
    return 1 if arrivals.faults or arrivals.degraded else 0


if __name__ == "__main__":
    sys.exit(main())
