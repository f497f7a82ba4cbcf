#!/usr/bin/env python3
"""Times one large change, and the small ones made meanwhile, on a cluster under churn.

The cluster is kestrel-storm with few switches and packets: 500 queries, and 20 changes a minute.
Small changes go to each planner in turn, one a second.
"""

import argparse
import itertools
import re
import statistics
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from harness.process import execute, find_program
from harness.scenario import WINDOW_SECONDS, Scenario
from harness.standing import Cluster, standing

SMALL_CLUSTER = {
    "network.switches": 10,
    "network.sites": 5,
    "network.destinations": 2_000_000,
    "network.sources": 10_000_000,
    "stream.nodes": 4,
}
SETTLE_SECONDS = 9
MAX_SMALL_CHANGES = 120
SMALL_NAMES = 6  # Later adds replace the first ones, so that the load stays level.


@dataclass(frozen=True)
class Outcome:
    status: int
    seconds: float
    windows_to_live: float  # From the request to the start of the window where it takes effect.
    verdicts: Counter[str]


def change(cluster: Cluster, planner: int, text: str, clock_offset: float) -> Outcome:
    began = time.time()
    try:
        status, answer = cluster.call(planner, "/v1/changes", {"sources": [{"text": text}]})
    except TimeoutError:
        status, answer = 0, {}
    wait = answer.get("from", float("nan")) - (began + clock_offset) / WINDOW_SECONDS
    kinds = Counter(verdict["kind"] for verdict in answer.get("verdicts", ()))
    return Outcome(status, time.time() - began, wait, kinds)


def draw_queries(scenario: Scenario, count: int, folder: Path) -> str:
    """More queries of the scenario's own mix, under other names."""
    file = folder / "more.toml"
    file.write_text((scenario | {"queries.count": count, "queries.network_wide": 0}).text())
    execute([find_program(), "gen", "--scenario", file, "--out", folder / "more", "--queries-only"])
    text = (folder / "more" / "queries.npq").read_text()
    return re.sub(r"^query ", "query more_", text, flags=re.MULTILINE)


def measure(cluster: Cluster, large_text: str, planner: int) -> None:
    offset = cluster.clock_offset()
    with ThreadPoolExecutor(128) as pool:
        large = pool.submit(change, cluster, planner, large_text, offset)
        small = []
        until = float("inf")
        for i in itertools.count():
            time.sleep(1)
            if large.done():
                until = min(until, time.monotonic() + SETTLE_SECONDS)
            if time.monotonic() > until or i == MAX_SMALL_CHANGES:
                break
            text = f"query small_{i % SMALL_NAMES} = syn_flood(100.{i % 256}.0.0/16, n = 5_000);"
            small.append(pool.submit(change, cluster, i % len(cluster.planners), text, offset))
    big, outcomes = large.result(), [future.result() for future in small]
    print(
        f"large: HTTP {big.status} in {big.seconds:.2f} s, live after "
        f"{big.windows_to_live:.1f} windows; {dict(big.verdicts)}"
    )
    seconds = [each.seconds for each in outcomes]
    waits = [each.windows_to_live for each in outcomes if each.status == 200]
    print(
        f"small: {len(waits)} of {len(outcomes)} acknowledged, in {statistics.median(seconds):.2f} "
        f"s at the median and {max(seconds):.2f} s at worst; live after {max(waits):.1f} windows "
        f"at worst; {dict(sum((each.verdicts for each in outcomes), Counter()))}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--queries", type=int, default=1_000, metavar="N")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=N", help="a setting")
    parser.add_argument("--follower", action="store_true", help="send the large change to one")
    parser.add_argument("--dir", type=Path, help="keep the cluster's logs there")
    given = parser.parse_args()
    settings = {key: int(value) for key, value in (each.split("=") for each in given.set)}
    scenario = Scenario("kestrel-storm", SMALL_CLUSTER | settings).at_rate(1e6)
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        large_text = draw_queries(scenario, given.queries, folder)
        (folder / "scenario.toml").write_text(scenario.text())
        with standing(given.dir or folder / "state", "--scenario", folder / "scenario.toml") as up:
            time.sleep(SETTLE_SECONDS)
            measure(up, large_text, (up.leader() + given.follower) % len(up.planners))


if __name__ == "__main__":
    main()
