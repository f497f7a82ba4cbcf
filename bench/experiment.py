#!/usr/bin/env python3
"""Runs one scenario on the rig, checks it, and reports. Other options go to `rig run`."""

import argparse
import sys
from collections.abc import Callable, Iterator
from dataclasses import replace
from pathlib import Path
from typing import Any

from harness.lab import Run
from harness.rig import RigLab, RigOptions
from harness.scenario import Scenario
from harness.table import NOTHING, Table, machine, percent, seconds, whole
from score import by_kind, by_window, make_options, make_parser
from suites import targets
from suites.targets import Figure

LONGEST_TRUTH_SECONDS = 48 * 3_600


def mode(run: Run) -> str:
    """What was real in the run; docs/internals/rig.md explains each part."""
    rig = run.stats.get("rig")
    if rig is None:
        return "wall clock, recorded plans, cached windows"
    counted = sum(window["counted"] for window in rig["windows"])
    parts = ["virtual time", f"{rig['plans']} plans", f"{counted} of {len(rig['windows'])} counted"]
    if rig["charges_cpu"]:
        parts.append("CPU charged")
    if rig["link_bits_per_second"]:
        parts.append(f"{rig['link_bits_per_second'] / 1e6:,g} Mbit/s")
    if rig["faults"]:
        parts.append(f"faults: {rig['faults']}")
    return ", ".join(parts)


def each_window(*keys: str, unit: float = 1) -> Callable[[Run], float | None]:
    def read(run: Run) -> float | None:
        value: Any = run.stats
        for key in keys:
            if key not in value:
                return None
            value = value[key]
        return float(value / unit / run.stats["windows"])

    return read


def own_figures(first: Run) -> Iterator[Figure]:
    yield Figure(
        "exact, of those with rows", lambda run: run.score["exact"]["not_empty"]["share"], percent
    )
    yield targets.delivery("worst", None)
    for kind, tuples in first.stats["tuples_by_kind"].items():
        if tuples:
            yield Figure(f"tuples a window: {kind}", each_window("tuples_by_kind", kind))
    for name in first.stats["messages"]:
        yield Figure(f"`{name}` a window: messages", each_window("messages", name, "count"))
        yield Figure("the same, in kB", each_window("messages", name, "bytes", unit=1e3))
    for role in first.stats["roles"]:
        yield Figure(
            f"CPU a window, {role} nodes", each_window("roles", role, "cpu_seconds"), seconds
        )
        if first.stats["rig"]["link_bits_per_second"]:
            yield Figure(f"longest wait on a link, {role} nodes", longest_queue(role), seconds)
    yield Figure("the run took", lambda run: run.stats["wall_seconds"], seconds)


def longest_queue(role: str) -> Callable[[Run], float | None]:
    return lambda run: run.stats["roles"][role].get("longest_queue_seconds")


def sources(run: Run) -> Table:
    keys = ("entries_shared", "entries_lacking", "entries_unasked")
    rows = [
        [
            str(window["window"]),
            "counted" if window["counted"] else "cached",
            *(whole(window[key]) if key in window else NOTHING for key in keys),
        ]
        for window in run.stats["rig"]["windows"]
    ]
    note = "A cached window has the pins and skips of its recording, not those that were asked for."
    return Table("Sources", note, ["", "", "pins as asked", "lacking", "not asked for"], rows)


def report(lab: RigLab, scenario: Scenario) -> Iterator[Table]:
    runs, first = lab.runs, lab.runs[0]
    figures = [
        *targets.figures(lab, scenario, scenario.name.partition("-")[2]),
        *own_figures(first),
    ]
    note = f"{scenario.describe()}, seed {scenario['seed']}. {machine()}"
    header = ["", "target", *map(mode, runs), ""]
    yield Table(scenario.name, note, header, [figure.row(runs) for figure in figures])
    for run in runs:
        for table in (by_kind(run), by_window(run)):
            yield Table(f"{table.title} ({mode(run)})", table.note, table.header, table.rows)
    yield sources(first)


def parse_arguments() -> tuple[argparse.Namespace, list[str]]:
    parser = make_parser(__doc__)
    add = parser.add_argument
    add("--truth", type=Path, metavar="FILE", help="what `needlepoint reference` wrote")
    add("--recording", type=Path, metavar="DIR", help="in place of the one in the cache")
    add("--wall-clock", action="store_true", help="then play the recording to real processes")
    add("--base-port", type=int, default=RigOptions.base_port, help="of those processes")
    add("--lead", type=int, default=RigOptions.lead_seconds, help="seconds for them to start")
    return parser.parse_known_args()


def main() -> int:
    given, others = parse_arguments()
    options = replace(make_options(given), speed=1, timeout=LONGEST_TRUTH_SECONDS)
    rig = RigOptions(others, given.recording, given.truth, given.base_port, given.lead)
    lab = RigLab(options, rig)
    scenario = lab.scenario(given.scenario) | dict(given.set)
    for on_wall_clock in (False, True) if given.wall_clock else (False,):
        lab.on_wall_clock = on_wall_clock
        if lab.run(scenario).failure:
            return 1
    for table in report(lab, scenario):
        print(table.markdown())
    print(*(fault for run in lab.runs for fault in run.score["faults"]), sep="\n")
    return 1 if any(run.faults for run in lab.runs) else 0


if __name__ == "__main__":
    sys.exit(main())
