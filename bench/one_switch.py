#!/usr/bin/env python3
"""Times one switch of a scenario's mean load, with all its queries and stream nodes.

The switch gets cores of its own, and the rest of the cluster runs on the others that this process
may use. It runs on the wall clock, and does not check the answers.
"""

import argparse
import contextlib
import json
import multiprocessing
import os
import random
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from harness.process import children, cpu_seconds, find_program
from harness.scenario import WINDOW_SECONDS, Scenario
from score import parse_setting

WARM_UP_WINDOWS = 3
THEFT_SECONDS = 0.1


def family(pid: int) -> list[int]:
    return [pid, *(each for child in children(pid) for each in family(child))]


def steal(core: int, share: float, seed: int) -> None:
    """Takes that share of the core, in turns that nothing else can interrupt."""
    os.sched_setaffinity(0, {core})
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    draws = random.Random(f"{seed} {core}")
    while True:
        time.sleep(draws.expovariate(share / (1 - share) / THEFT_SECONDS))
        until = time.monotonic() + THEFT_SECONDS
        while time.monotonic() < until:
            pass


@contextlib.contextmanager
def thieves(given: argparse.Namespace) -> Iterator[None]:
    robbed = given.cores if given.steal else []
    started = [
        multiprocessing.Process(target=steal, args=(core, given.steal, given.seed), daemon=True)
        for core in robbed
    ]
    for thief in started:
        thief.start()
    try:
        yield
    finally:
        for thief in started:
            thief.kill()


def await_switch(run: subprocess.Popen[bytes]) -> int:
    while run.poll() is None:
        for pid in children(run.pid):
            with contextlib.suppress(OSError):
                if Path(f"/proc/{pid}/cmdline").read_text().split("\0")[1:2] == ["switch"]:
                    return pid
        time.sleep(0.01)
    raise SystemExit("the cluster did not start")


def megabytes(pid: int, field: str) -> float:
    lines = Path(f"/proc/{pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith(field)) / 1024


def show(name: str, values: list[float]) -> None:
    values.sort()
    marks = (values[min(int(len(values) * at), len(values) - 1)] for at in (0.5, 0.9, 0.99, 1))
    print(name, "ms: p50 {:,.1f}, p90 {:,.1f}, p99 {:,.1f}, worst {:,.1f}".format(*marks))


def show_timeline(windows: list[dict[str, Any]]) -> None:
    seals = [one for window in windows for one in window["switches"]]
    whole = [one for one in seals if one["sealed_ms"] is not None and not one["skipped"]]
    print(f"whole windows: {len(whole)} of {len(windows)}")
    for field in ("counted_ms", "sealed_ms", "preparing_ms"):
        show(field.removesuffix("_ms"), [one[field] for one in seals if one[field] is not None])
    for mark in ("half_ms", "ninety_ms", "last_ms"):
        times = [window["phases"]["first_answers"][mark] for window in windows]
        show(f"first answers, {mark.removesuffix('_ms')}", [at for at in times if at is not None])


def measure(given: argparse.Namespace, scenario: Scenario, folder: Path) -> int:
    file, timeline = folder / "scenario.toml", folder / "timeline.jsonl"
    file.write_text(scenario.text())
    command = [str(find_program()), "run", f"--scenario={file}", "--speed=1"]
    command += [f"--threads={given.threads or len(given.cores)}", f"--dir={folder / 'state'}"]
    command += [f"--timeline={timeline}"] if given.timeline else []
    os.sched_setaffinity(0, os.sched_getaffinity(0) - set(given.cores))
    samples = []
    with subprocess.Popen(command, stdout=subprocess.PIPE) as run, contextlib.ExitStack() as stack:
        switch = await_switch(run)
        for pid in family(switch):
            for thread in Path(f"/proc/{pid}/task").iterdir():
                os.sched_setaffinity(int(thread.name), given.cores)
        windows: set[int] = set()
        for line in run.stdout or ():
            known = len(windows)
            windows.add(json.loads(line)["window"])
            if known == 0:
                stack.enter_context(thieves(given))
            if known < len(windows) in (WARM_UP_WINDOWS, scenario["windows"] - 1):
                samples.append((time.monotonic(), cpu_seconds(switch)))
                memory = [megabytes(family(switch)[-1], field) for field in ("VmHWM", "RssAnon")]
    if run.returncode != 0:
        return run.returncode
    (began, before), (ended, after) = samples
    print(scenario.describe())
    print(f"CPU a window: {(after - before) / (ended - began) * WINDOW_SECONDS * 1e3:,.0f} ms")
    print("memory: {:,.0f} MB at the peak; {:,.0f} MB of its own at the end".format(*memory))
    if given.timeline:
        show_timeline(list(map(json.loads, timeline.read_text().splitlines()))[WARM_UP_WINDOWS:])
    return 0


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("scenario", help="a name in scenarios/, such as kestrel-storm")
    add("--cores", type=int, nargs="+", required=True, metavar="N", help="the switch's")
    add("--threads", type=int, metavar="N", help="one for each core by default")
    add("--steal", type=float, default=0, metavar="SHARE", help="of each core; it needs root")
    add("--packets-per-second", type=float, metavar="N")
    add("--windows", type=int, default=20, metavar="N")
    add("--seed", type=int, default=101)
    add("--set", type=parse_setting, action="append", default=[], metavar="KEY=VALUE")
    add("--no-timeline", dest="timeline", action="store_false", help="for release 0.7.0")
    add("--keep", type=Path, metavar="DIR", help="a new folder for the timeline and the logs")
    given = parser.parse_args()
    if given.windows < WARM_UP_WINDOWS + 2:
        parser.error(f"it takes {WARM_UP_WINDOWS + 2} windows or more")
    scenario = Scenario(given.scenario, {"seed": given.seed, "windows": given.windows})
    mean = scenario["network.packets_per_second"] / scenario["network.switches"]
    scenario = scenario.at_rate(given.packets_per_second or mean)
    scenario |= {"network.switches": 1, "network.sites": 1} | dict(given.set)
    if given.keep:
        given.keep.mkdir(parents=True)
    with tempfile.TemporaryDirectory() as folder:
        return measure(given, scenario, given.keep or Path(folder))


if __name__ == "__main__":
    sys.exit(main())
