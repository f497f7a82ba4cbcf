"""A scenario's outages in a real cluster, with and without a clock."""

import json
import tempfile
import unittest
from pathlib import Path

from check_test import needlepoint

# A switch is down in windows 2 and 3, and a site is cut off in windows 8 and 9.
SCENARIO = """
windows = 13
window = "1s"
network = {packets_per_second = 5_000}
stream.nodes = 2

[queries]
text = '''
query now { packets | reduce n = count() by switch }
query before { let all = packets | reduce n = count() by switch; previous(all) }
'''

[[query]]
kind = "new_tcp_connections"
threshold = 100

[[attack]]
query = "new_tcp_connections"
spread = true
start_second = 1

[[outage]]
name = "switch-1"
start_window = 2
windows = 2

[[outage]]
of = "site"
name = "site-2"
start_window = 8
windows = 2
keeps_counting = true
"""
DOWN, CUT_OFF = {"switch-1"}, {"switch-3", "switch-4"}


class OutageTest(unittest.TestCase):
    def setUp(self):
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        (self.folder / "outage.toml").write_text(SCENARIO)

    def missing(self, query, window):
        result = self.results[query, self.first + window]
        return {name for entry in result["affected"] for name in entry.get("switches", [])}

    def run_and_check(self, *options):
        out, stats = self.folder / "out.jsonl", self.folder / "stats.json"
        scenario = ["--scenario", self.folder / "outage.toml"]
        ran = needlepoint("run", *scenario, "--out", out, "--stats", stats, *options)
        self.assertEqual(ran.returncode, 0, ran.stderr)
        self.first = json.loads(stats.read_text())["first_window"]
        lines = map(json.loads, out.read_text().splitlines())
        self.results = {(each["query"], each["window"]): each for each in lines}
        start = ["--first-window", self.first]
        checked = needlepoint("check", out, *scenario, *start, "--stats", stats, "--json")
        self.assertEqual(checked.returncode, 0, checked.stdout + checked.stderr)
        score = json.loads(checked.stdout)

        self.assertEqual([self.missing("now", window) for window in (2, 3)], [DOWN, DOWN])
        self.assertEqual(self.missing("now", 8), CUT_OFF)
        # The one has lost the windows that it missed, and the others have kept them.
        self.assertEqual((self.missing("now", 4), self.missing("before", 4)), (set(), DOWN))
        self.assertEqual(self.results["before", self.first + 10]["status"], "exact")
        self.assertEqual(score["healthy_switches_named"], {})
        self.assertEqual(score["exact"]["share"], 1)
        self.assertEqual(score["alerts"]["victims_at_twice_in_time"]["count"], 1)
        self.assertLess(score["alerts"]["seconds_to_alert"]["worst"], 2)

    def test_unpaced(self):
        self.run_and_check()

    def test_on_the_clock(self):
        self.run_and_check("--speed", 1)
