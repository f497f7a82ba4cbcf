#!/usr/bin/env python3
"""Runs all of a scenario's processes on the wall clock, with few packets, on this machine.

What is left is the control path: plans, questions, answers and commits. It prints each role's CPU
time for one steady window, and how soon results arrive. It does not check the answers.
"""

import argparse
import json
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

from harness.process import children, cpu_seconds, find_program
from harness.scenario import WINDOW_SECONDS, Scenario

ROLES = ("switch", "stream", "planner", "etcd")
WARM_UP_WINDOWS = 2
# Each switch process holds the generator's tables, so a thousand need smaller ones.
FEWER_KEYS = {"network.destinations": 2_000_000, "network.sources": 10_000_000}


def cpu_by_role(roles: dict[int, str]) -> tuple[float, dict[str, float]]:
    totals = dict.fromkeys(ROLES, 0.0)
    for pid, role in roles.items():
        totals[role] += cpu_seconds(pid)
    return time.monotonic(), totals


def measure(scenario: Scenario, speed: float, folder: Path) -> int:
    file, stats_file = folder / "scenario.toml", folder / "stats.json"
    file.write_text(scenario.text())
    command = [str(find_program()), "run", f"--scenario={file}", f"--stats={stats_file}"]
    roles: dict[int, str] = {}
    samples = []
    with subprocess.Popen([*command, f"--speed={speed}"], stdout=subprocess.PIPE) as run:
        windows: set[int] = set()
        for line in run.stdout or ():
            window = json.loads(line)["window"]
            if window in windows:
                continue
            windows.add(window)
            roles = roles or {
                pid: Path(f"/proc/{pid}/cmdline").read_text().split("\0")[1]
                for pid in children(run.pid)
            }
            if len(windows) in (WARM_UP_WINDOWS, scenario["windows"] - 1):
                samples.append(cpu_by_role(roles))
    if run.returncode != 0:
        return run.returncode
    (began, before), (ended, after) = samples
    steady_windows = (ended - began) * speed / WINDOW_SECONDS
    print(scenario.describe())
    for role, count in Counter(roles.values()).items():
        each = (after[role] - before[role]) / steady_windows / count
        print(f"{role}: {count:,} of them, {each * 1e3:,.0f} ms of CPU a window each")
    stats = json.loads(stats_file.read_text())
    print(f"results: {stats['results']:,}, {stats['exact']:,} exact, {stats['late']:,} late")
    delays = (f"{at} {stats[f'delivery_seconds_{at}']:.2f} s" for at in ("p50", "p99", "worst"))
    print(f"delivery: {', '.join(delays)}")
    return 0


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", help="a name in scenarios/, such as kestrel-1000")
    parser.add_argument("--packets-per-second", type=float, default=2e6, metavar="N")
    parser.add_argument("--windows", type=int, default=10, metavar="N")
    parser.add_argument("--speed", type=float, default=1, metavar="X")
    given = parser.parse_args()
    if given.windows < WARM_UP_WINDOWS + 2:
        parser.error(f"it takes {WARM_UP_WINDOWS + 2} windows or more")
    scenario = Scenario(given.scenario, FEWER_KEYS | {"windows": given.windows})
    with tempfile.TemporaryDirectory() as folder:
        return measure(scenario.at_rate(given.packets_per_second), given.speed, Path(folder))


if __name__ == "__main__":
    sys.exit(main())
