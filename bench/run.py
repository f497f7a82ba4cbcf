"""Measures Needlepoint on real local clusters, with answers checked against the reference.

Each suite's tables are printed, and saved in the output folder as SUITE.md and SUITE.json. Runs
are kept until the program changes, and true results until the code that makes them does, so a
repeated or interrupted command does only what is missing.
"""

import argparse
import sys
from collections.abc import Callable, Iterator
from dataclasses import asdict
from pathlib import Path

from harness.lab import Lab, Options
from harness.process import Failure, find_program
from harness.scenario import ROOT
from harness.table import Table, machine, save
from suites import baselines, captures, commands, live, sampling, scaling, targets, variants

SUITES: dict[str, Callable[[Lab], Iterator[Table]]] = {
    "targets": targets.targets,
    "kestrel-1000": targets.thousand,
    "tofino": targets.tofino,
    "baselines": baselines.baselines,
    "sonata": baselines.sonata,
    "older": baselines.older,
    "sampling": sampling.sampling,
    "levers": variants.levers,
    "shapes": variants.shapes,
    "scaling": scaling.scaling,
    "commands": commands.commands,
    "captures": captures.captures,
    "live": live.live,
}
SEEDS = [101, 102, 103]
FULL_SAMPLE_PERCENT = 5
FLOOR_WINDOWS = {"small": 20, "full": 1}


def parse_arguments() -> tuple[list[str], Options]:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("suites", nargs="*", metavar="SUITE", help=f"of {', '.join(SUITES)}; all by default")
    add("--size", choices=["small", "full"], default="small", help="20 switches, or Kestrel's 200")
    add(
        "--seeds",
        type=int,
        nargs="+",
        default=SEEDS,
        metavar="N",
        help="tables with targets, and sampling, use them all; the others use the first",
    )
    add(
        "--scenarios",
        nargs="+",
        choices=targets.SCENARIOS,
        default=targets.SCENARIOS,
        metavar="NAME",
        help=f"limits the tables with targets to some of {', '.join(targets.SCENARIOS)}",
    )
    add("--older", type=Path, metavar="PROGRAM", help="what the suite `older` compares with")
    add("--windows", type=int, metavar="N", help="replaces each scenario's")
    add("--packets-per-second", type=float, metavar="N", help="replaces each scenario's")
    add("--speed", type=float, default=0, help="0 is unpaced; only 1 times delivery")
    add(
        "--sample",
        type=float,
        metavar="PERCENT",
        help=f"of unattacked queries to check; {FULL_SAMPLE_PERCENT} at full size, otherwise 100",
    )
    add(
        "--floor-windows",
        type=int,
        metavar="N",
        help="take the floor from the first N windows; 1 at full size, and 0 skips it",
    )
    add("--threads", type=int, metavar="N", help="for the reference; also gives each switch one")
    add("--timeout", type=float, default=4 * 3_600, metavar="SECONDS", help="for each command")
    add("--out", type=Path, metavar="DIR", help="build/bench-results/SIZE by default")
    add("--cache", type=Path, default=ROOT / "build" / "bench-cache", metavar="DIR")
    given = parser.parse_args()
    if unknown := set(given.suites) - set(SUITES):
        parser.error(f"unknown suite {', '.join(unknown)}; there are {', '.join(SUITES)}")
    if "older" in given.suites and not given.older:
        parser.error("the suite `older` needs --older PROGRAM")
    if given.older and not given.older.is_file():
        parser.error(f"{given.older} is not there")
    full = given.size == "full"
    sample = FULL_SAMPLE_PERCENT if full else 100
    floor_windows = FLOOR_WINDOWS[given.size]
    return given.suites or list(SUITES), Options(
        program=find_program(),
        out=given.out or ROOT / "build" / "bench-results" / given.size,
        cache=given.cache.resolve(),
        full=full,
        seeds=given.seeds,
        sample_percent=float(sample if given.sample is None else given.sample),
        floor_windows=floor_windows if given.floor_windows is None else given.floor_windows,
        timeout=given.timeout,
        scenarios=list(given.scenarios),
        speed=float(given.speed),
        windows=given.windows,
        packets_per_second=given.packets_per_second,
        threads=given.threads,
        older=given.older and given.older.resolve(),
    )


def run_suite(name: str, options: Options) -> bool:
    """Whether every run finished without a fault. A missed target is only reported."""
    lab = Lab(options)
    clock = f"at {options.speed:g}× real time" if options.speed else "unpaced"
    conditions = f"{machine()} Scenarios ran {clock}."
    tables: list[Table] = []
    try:
        for table in SUITES[name](lab):
            print(table.markdown(), flush=True)
            tables.append(table)
            save(options.out / name, conditions, tables, runs=[asdict(run) for run in lab.runs])
    except Failure as failure:
        print(f"{name}: {failure}", file=sys.stderr)
        return False
    return not any(run.failure or run.faults for run in lab.runs)


def main() -> int:
    suites, options = parse_arguments()
    options.out.mkdir(parents=True, exist_ok=True)
    failed = [name for name in suites if not run_suite(name, options)]
    print(f"The tables are in {options.out}.", file=sys.stderr)
    if failed:
        print(f"Failed runs or faulty results in: {', '.join(failed)}.", file=sys.stderr)
    return 1 if failed else 0


if __name__ == "__main__":
    sys.exit(main())
