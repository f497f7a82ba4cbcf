#!/usr/bin/env python3
"""Runs one scenario unpaced, checks it, and shows which kinds of query and which windows miss."""

import argparse
import sys
import tomllib
from pathlib import Path
from typing import Any

from harness.lab import Lab, Options, Run
from harness.process import find_program
from harness.scenario import FOLDER, ROOT
from harness.table import Table, percent, whole
from suites import targets

SHARES = ["exact: all", "not empty", "attack rows named"]


def fraction(share: dict[str, Any]) -> str:
    return f"{percent(share['share'])} of {share['of']:,}" if share["of"] else ""


def shares(score: dict[str, Any]) -> list[str]:
    exact = score["exact"]
    return list(map(fraction, (exact["all"], exact["not_empty"], score["attack_rows_named"])))


def by_kind(run: Run) -> Table:
    rows = [
        [kind, *shares(score), ", ".join(f"{n} {why}" for why, n in score["reasons"].items())]
        for kind, score in run.score["by_kind"].items()
        if score["reasons"]
    ]
    return Table("Kinds", "Those with degraded results.", ["", *SHARES, "reasons"], rows)


def by_window(run: Run) -> Table:
    tuples = {each["window"]: each["tuples"] for each in run.stats["first_windows"]}
    rows = [
        [
            str(score["window"]),
            *shares(score),
            whole(score["entries_covering_all"]),
            whole(tuples.get(run.stats["first_window"] + score["window"])),
        ]
        for score in run.score["by_window"]
    ]
    return Table("Windows", "", ["", *SHARES, "entries covering all", "tuples"], rows)


def parse_setting(text: str) -> tuple[str, Any]:
    key, _, value = text.partition("=")
    return key, tomllib.loads(f"value = {value}")["value"]


def make_parser(description: str | None) -> argparse.ArgumentParser:
    names = sorted(path.stem for size in ("small", "kestrel") for path in FOLDER.glob(f"{size}-*"))
    parser = argparse.ArgumentParser(description=description, allow_abbrev=False)
    add = parser.add_argument
    add("scenario", choices=names)
    add("--seed", type=int, default=101)
    add("--windows", type=int, metavar="N")
    add("--packets-per-second", type=float, metavar="N")
    add("--set", type=parse_setting, action="append", default=[], metavar="KEY=VALUE")
    add("--sample", type=float, default=100, metavar="PERCENT", help="of unattacked queries")
    add("--threads", type=int, metavar="N", help="for the reference; also gives each switch one")
    add("--keep-truth", action="store_true", help="even if the code that makes it has changed")
    add("--cache", type=Path, default=ROOT / "build" / "bench-cache", metavar="DIR")
    return parser


def make_options(given: argparse.Namespace) -> Options:
    return Options(
        program=find_program(),
        out=given.cache,
        cache=given.cache.resolve(),
        full=False,
        seeds=[given.seed],
        sample_percent=float(given.sample),
        floor_windows=0,
        timeout=4 * 3_600,
        scenarios=[],
        windows=given.windows,
        packets_per_second=given.packets_per_second,
        threads=given.threads,
        keep_truth=given.keep_truth,
    )


def main() -> int:
    given = make_parser(__doc__).parse_args()
    lab = Lab(make_options(given))
    scenario = lab.scenario(given.scenario) | dict(given.set)
    shape = given.scenario.partition("-")[2]
    tables = list(targets.target_tables(lab, given.scenario, scenario, shape))
    run = lab.runs[0]
    if run.failure:
        return 1
    for table in (*tables, by_kind(run), by_window(run)):
        print(table.markdown())
    print(*run.score["faults"], sep="\n")
    return 1 if run.faults else 0


if __name__ == "__main__":
    sys.exit(main())
