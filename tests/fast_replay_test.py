"""A long replay whose windows take almost no time, on nodes with little budget, runs to its end."""

import json
import tempfile
import unittest
from collections import defaultdict
from pathlib import Path

from local_cluster import needlepoint
from schedule import needs

BASE = Path(__file__).resolve().parent.parent / "scenarios" / "small-surge.toml"
WINDOWS = 300
QUERIES = 40

SCENARIO = f"""
base = "{BASE}"
seed = 712
windows = {WINDOWS}

[network]
switches = 4
sites = 2
packets_per_second = 2_000
rare_packets_per_second = 20

[queries]
count = {QUERIES}
network_wide = 8

[stream]
nodes = 8
budget = 4_000
"""


@needs(cores=4, seconds=60)
class FastReplayTest(unittest.TestCase):
    def test_every_query_is_committed_without_a_gap(self) -> None:
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        scenario, out = folder / "scenario.toml", folder / "results.jsonl"
        scenario.write_text(SCENARIO)
        command = ["run", "--scenario", scenario, "--out", out, "--dir", folder / "cluster"]
        for words in (command, ["check", out, "--scenario", scenario]):
            done = needlepoint(*words)
            self.assertEqual(done.returncode, 0, done.stdout + done.stderr)

        windows = defaultdict(list)
        for result in map(json.loads, out.read_text().splitlines()):
            windows[result["query"]].append(result["window"])
        for name, seen in windows.items():
            self.assertEqual(seen, list(range(seen[0], seen[0] + len(seen))), name)
        # The scenario removes a query in every third window, and adds one in the next.
        self.assertEqual(sum(map(len, windows.values())), WINDOWS * QUERIES - WINDOWS // 3)
