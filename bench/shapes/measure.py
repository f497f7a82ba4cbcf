#!/usr/bin/env python3
"""Runs workloads unlike the Kestrel scenarios, and scores them against the reference."""

import argparse
import json
import re
import subprocess
import sys
import tempfile
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any

from prepare import Preparation
from workloads import WORKLOADS

BUILT = Path(__file__).resolve().parents[2] / "build" / "needlepoint"
FAULTS = ("wrong", "missing", "doubled", "out_of_order")
RUN_TIMEOUT_SECONDS = 900


def call(command: list[str], folder: Path, log: str, allowed: tuple[int, ...]) -> str:
    with (folder / log).open("w") as errors:
        done = subprocess.run(
            command, cwd=folder, stdout=subprocess.PIPE, stderr=errors, text=True,
            timeout=RUN_TIMEOUT_SECONDS, check=False,
        )  # fmt: skip
    if done.returncode not in allowed:
        sys.exit(f"{command[1]} exited with {done.returncode}:\n{(folder / log).read_text()}")
    return done.stdout


def share(figure: dict[str, Any]) -> str:
    percent = f"{figure['count'] / figure['of']:.1%}" if figure["of"] else "-"
    return f"{percent:>6} of {figure['of']:<5}"


def admissions(log: Path) -> dict[str, Counter[str]]:
    """By kind, how many queries were refused or made coarser, and for lack of what."""
    kinds: dict[str, Counter[str]] = defaultdict(Counter)
    pattern = r"^(refused|admitted coarser) (?:c\d+_)?(\w+): (.*)"
    for verdict, kind, why in re.findall(pattern, log.read_text(), re.MULTILINE):
        kinds[kind][f"{verdict} ({'budget' if 'budget' in why else 'switch'})"] += 1
    return kinds


def listed(counts: dict[str, int]) -> str:
    return ", ".join(f"{name} {count}" for name, count in sorted(counts.items()))


def report(folder: Path, score: dict[str, Any]) -> None:
    stats = json.loads((folder / "stats.json").read_text())
    admitted = admissions(folder / "run.log")
    print("Results:", listed({key: score[key] for key in FAULTS}))
    print("Queries:", listed(sum(admitted.values(), Counter[str]())) or "none refused or coarse")
    for fault in score["faults"]:
        print(" ", fault)
    print(f"Exact where there are rows: {share(score['exact']['not_empty'])}")
    print(f"Exact among all results:    {share(score['exact']['all'])}")
    if results := score["results_naming_healthy_switch"]:
        print(f"{results} results name a healthy switch as missing")
    print(
        f"Tuples a second: {stats['tuples_per_second_mean']:,.0f} mean, "
        f"{stats['tuples_per_second_peak']:,.0f} peak. CPU: {stats['cpu_seconds']:.0f} s"
    )
    if floor := score["floor_tuples_per_second"]:
        print(f"Floor: {floor:,.0f} tuples a second")
    print(f"  {'kind':24} exact with rows  results with each reason; queries")
    for kind, figures in sorted(score["by_kind"].items()):
        reasons = "; ".join(filter(None, (listed(figures["reasons"]), listed(admitted[kind]))))
        print(f"  {kind:24} {share(figures['exact']['not_empty'])}  {reasons}")


def run(name: str, options: argparse.Namespace, folder: Path) -> bool:
    """Returns whether every result was right."""
    folder.mkdir(parents=True, exist_ok=True)
    preparation = Preparation(WORKLOADS[name], options.seed, folder, BUILT)
    print(f"\n== {name}, seed {options.seed}\n{preparation.write()}", flush=True)
    inputs = preparation.inputs("queries")
    replay = [str(options.program.resolve()), "run", *inputs, "--threads=1"]
    call([*replay, "--out=results.jsonl", "--stats=stats.json"], folder, "run.log", (0, 3))
    check = [str(BUILT), "check", "results.jsonl", *inputs, "--threads=2", "--json"]
    text = call(check + ["--floor"] * options.floor, folder, "check.log", (0, 1, 3))
    (folder / "score.json").write_text(text)
    score = json.loads(text)
    report(folder, score)
    return not any(score[key] for key in FAULTS)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workloads", nargs="+", choices=WORKLOADS)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument(
        "--program", type=Path, default=BUILT, help="the build to run; this tree's does the scoring"
    )
    parser.add_argument(
        "--keep", type=Path, help="keep the inputs, results and logs in this folder"
    )
    parser.add_argument("--floor", action="store_true", help="also find the fewest tuples needed")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        folder = options.keep or Path(scratch)
        right = [run(name, options, folder / name) for name in options.workloads]
    return 0 if all(right) else 1


if __name__ == "__main__":
    sys.exit(main())
