#!/usr/bin/env python3
"""Runs a scenario on many hosts and the wall clock, and shows where its time goes.

See docs/internals/benchmarks.md.
"""

import argparse
import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path

from harness.bundle import ROLES
from harness.process import Failure, find_program
from harness.scenario import FOLDER, Scenario
from many_hosts import folder, tables
from many_hosts.records import Records
from score import parse_setting

LOOPBACK = {
    "switch": "127.0.0.2,127.0.0.3",
    "stream": "127.0.0.4",
    "planner": "127.0.0.5,127.0.0.6,127.0.0.7",
    "etcd": "127.0.0.5,127.0.0.6,127.0.0.7",
    "client": "127.0.0.8",
    "truth": "127.0.0.9",
}


def prepare(given: argparse.Namespace) -> int:
    if given.out.exists():
        raise Failure(f"{given.out} is there already")
    scenario = Scenario(given.scenario, {"seed": given.seed})
    if given.packets_per_second:
        scenario = scenario.at_rate(given.packets_per_second)
    scenario |= dict(given.set) | {"windows": given.windows or scenario["windows"]}
    count = min(given.truth_windows, scenario["windows"])
    truth_hosts = given.truth_hosts.split(",")
    checked = [(2 * i + 1) * scenario["windows"] // (2 * count) for i in range(count)]
    run = folder.Run(
        description=f"{scenario.describe()}, seed {given.seed}, on the wall clock.",
        windows=scenario["windows"],
        hosts={role: getattr(given, f"{role}_hosts").split(",") for role in ROLES},
        client=given.client_hosts,
        truth={host: checked[i :: len(truth_hosts)] for i, host in enumerate(truth_hosts)},
        sample_percent=given.sample,
        round_trip_ms=given.round_trip_ms,
    )
    options = [f"--base-port={given.base_port}", f"--pack={given.pack}"]
    print(
        folder.write(given.out.resolve(), find_program(), scenario, run, options), file=sys.stderr
    )
    return 0


def report(given: argparse.Namespace) -> int:
    with tempfile.TemporaryDirectory() as unpacked:
        for path in given.records.rglob("*.tar.xz"):
            with tarfile.open(path) as archive:
                archive.extractall(unpacked)
        records = Records(given.out.resolve(), Path(unpacked))
    print(*(table.markdown() for table in tables.make_tables(records)), sep="\n")
    print(*records.score["faults"], sep="\n")
    return 1 if tables.count_faults(records) else 0


def rehearse(given: argparse.Namespace) -> int:
    prepare(given)
    run = folder.Run.read(given.out)
    given.records = given.out / "records"

    def tell(step: str, names: set[str], *more: Path) -> None:
        host = [sys.executable, given.out / "host", step]
        steps = [subprocess.Popen([*host, n, given.out / "state" / n, *more]) for n in names]
        if any([each.wait() for each in steps]):
            raise Failure(f"`host {step}` failed")

    started: set[str] = set()
    try:
        # All share this machine's cores, so the true answers come after the run.
        for names in (run.all_hosts() - run.truth.keys(), set(run.truth)):
            started |= names
            tell("start", names)
            tell("wait", names)
    finally:
        tell("stop", started, given.records)
    return report(given)


def add_run_options(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("scenario", choices=sorted(path.stem for path in FOLDER.glob("*-*.toml")), metavar="NAME")
    add("--out", type=Path, metavar="DIR", required=True, help="a new folder")
    add("--seed", type=int, default=101)
    add("--windows", type=int, metavar="N")
    add("--packets-per-second", type=float, metavar="N")
    add("--set", type=parse_setting, action="append", default=[], metavar="KEY=VALUE")
    add("--pack", type=float, default=4e6, metavar="N", help="packets a second for each thread")
    add("--truth-windows", type=int, default=3, metavar="N", help="how many are checked")
    add("--sample", type=float, default=5, metavar="PERCENT", help="of unattacked queries")
    add("--base-port", type=int, default=7400)


def make_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    steps = parser.add_subparsers(required=True)

    step = steps.add_parser("prepare", help="write the folder that each host gets")
    add_run_options(step)
    for role in (*ROLES, "truth"):
        step.add_argument(f"--{role}-hosts", metavar="HOST,...", required=True)
    step.add_argument("--client-host", dest="client_hosts", metavar="HOST", required=True)
    step.add_argument("--round-trip-ms", type=float, default=80, help="to the switches")
    step.set_defaults(step=prepare)

    step = steps.add_parser("report", help="check the results, and print the tables")
    step.add_argument("out", type=Path, metavar="DIR", help="what `prepare` wrote")
    step.add_argument("records", type=Path, help="a folder with what `host stop` packed")
    step.set_defaults(step=report)

    step = steps.add_parser("rehearse", help="take every step, with all hosts on loopback")
    add_run_options(step)
    hosts = {f"{role}_hosts": names for role, names in LOOPBACK.items()}
    step.set_defaults(step=rehearse, round_trip_ms=0, **hosts)
    return parser


if __name__ == "__main__":
    arguments = make_parser().parse_args()
    try:
        sys.exit(arguments.step(arguments))
    except Failure as failure:
        sys.exit(str(failure))
