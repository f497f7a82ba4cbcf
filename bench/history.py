#!/usr/bin/env python3
"""Measures the archive's size and read times, on days of results that a run has given.

A local cluster is stopped, and `archive_bench` fills planner 0's archive. The other two start
with empty disks. Every line that `history` prints is compared with the run's.
"""

import argparse
import json
import shutil
import subprocess
import tempfile
import time
import urllib.parse
import urllib.request
from collections import Counter, defaultdict
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parent.parent
DAY_WINDOWS = 28_800
Result = dict[str, Any]


class Cluster:
    def __init__(self, build: Path, folder: Path) -> None:
        self.build, self.folder = build, folder

    def run(self, *arguments: object) -> bytes:
        words = [self.build / "needlepoint", *arguments, "--dir", self.folder]
        return subprocess.run(list(map(str, words)), stdout=subprocess.PIPE, check=True).stdout

    def segments(self, planner: int) -> list[Path]:
        return sorted(self.folder.glob(f"history-{planner}/*.segment"))

    def fill(self, results: Path, days: int) -> Any:
        config = self.folder / "brief.toml"
        config.write_text('[store]\nretention = "3s"\nnodes = 1\n[planner]\nnodes = 3\n')
        self.run("up", "--scenario", ROOT / "scenarios/demo.toml", "--config", config)
        while len(self.segments(0)) < 8:  # The first must have left the store.
            time.sleep(0.1)
        self.run("down")
        for planner in 1, 2:
            shutil.rmtree(self.folder / f"history-{planner}")
        words = [self.build / "archive_bench", results, days, self.segments(0)[0]]
        return json.loads(subprocess.check_output(list(map(str, words))))

    def api(self) -> str:
        processes = json.loads(self.run("status", "--json"))["processes"]
        return str(next(one["api"] for one in processes if one["role"] == "planner"))


def read_pages(address: str, query: dict[str, object]) -> bytes:
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    pages = []
    while True:
        url = f"http://{address}/v1/history/results?{urllib.parse.urlencode(query)}"
        with direct.open(url) as response:
            head, items = response.readline(), response.read()
        pages.append(items.removesuffix(b"]}\n"))
        query = {**query, "after": json.loads(head + b"]}")["next"]}
        if not query["after"]:
            return b"".join(pages)


def timed(title: str, read: Callable[[], bytes]) -> list[bytes]:
    seconds = []
    for _ in range(3):
        began = time.monotonic()
        output = read()
        seconds.append(f"{time.monotonic() - began:.2f}")
    lines = output.splitlines()
    print(f"{title}: {len(lines):,} lines, {len(output) / 1e6:.1f} MB, {', '.join(seconds)} s")
    return lines


def check(lines: list[bytes], windows: range, sample: list[Result]) -> None:
    if len(lines) != len(windows):
        raise SystemExit(f"{len(lines)} results for {len(windows)} windows")
    for i, line in enumerate(lines):
        result = json.loads(line)
        if result != sample[i % len(sample)] | {"window": windows[i], "start": result["start"]}:
            raise SystemExit(f"a wrong result: {result}")


def measure(cluster: Cluster, results: Path, windows: range) -> None:
    by_query: dict[str, list[Result]] = defaultdict(list)
    for result in map(json.loads, results.read_text().splitlines()):
        by_query[result["query"]].append(result)
    sampled = max(map(len, by_query.values()))
    names = [name for name, own in by_query.items() if len(own) == sampled]
    names.sort(key=lambda name: len(json.dumps(by_query[name])))
    history = partial(cluster.run, "history", "--from", windows[0], "--to", windows[-1])
    for title, name in ("the median query", names[len(names) // 2]), ("the largest", names[-1]):
        check(timed(f"{title}, by command", partial(history, name)), windows, by_query[name])
        query = {"query": name, "from": windows[0], "to": windows[-1]}
        timed(f"{title}, by API", partial(read_pages, cluster.api(), query))
    keys = Counter(
        (name, ",".join(str(row[column]) for column in result["keys"]))
        for name in names
        for result in by_query[name]
        for row in result["rows"]
    )
    name, key = max(keys, key=lambda one: (names.index(one[0]), keys[one]))
    timed("one key of the largest with rows", partial(history, name, "--key", key))
    events = timed("all alert events", partial(history, "--events"))
    key = ",".join(map(str, json.loads(events[-1])["key"].values()))
    timed("one key's alert events", partial(history, "--events", "--key", key))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("results", type=Path, help="of a run of 100, 200 or more windows")
    parser.add_argument("--days", type=int, default=1)
    parser.add_argument("--build", type=Path, default=ROOT / "build")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        cluster = Cluster(options.build, Path(folder))
        try:
            made = cluster.fill(options.results, options.days)
            print(
                f"{made['results']:,} results: {made['bytes'] / 1e6:.1f} MB, "
                f"{made['bytes'] / options.days * 90 / 1e9:.1f} GB in 90 days, "
                f"{made['seconds'] / made['segments']:.3f} s to write a segment"
            )
            began = time.monotonic()
            cluster.run("up")
            last = cluster.segments(0)[0].name  # The oldest is copied last.
            while not all((cluster.folder / f"history-{i}" / last).exists() for i in (1, 2)):
                time.sleep(0.2)
            print(f"`up`, and two empty disks catching up: {time.monotonic() - began:.1f} s")
            first = made["end"] - options.days * DAY_WINDOWS
            for days in sorted({1, options.days}):
                print(f"\nreading {days} of {options.days} days")
                measure(cluster, options.results, range(first, first + days * DAY_WINDOWS))
            timed("\nbackup", partial(cluster.run, "backup", Path(folder) / "all.backup"))
        finally:
            cluster.run("down")


if __name__ == "__main__":
    main()
