"""`reference` and `check` as a user runs them, on a small scenario with attacks."""

import json
import os
import subprocess
import tempfile
import unittest
from pathlib import Path

from schedule import without_deadlines

SCENARIO = Path(__file__).parent.parent / "scenarios" / "demo.toml"
INPUTS = ["--scenario", SCENARIO, "--windows", "6"]


def needlepoint(*arguments):
    command = [os.environ["NEEDLEPOINT"], *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, check=False)


@without_deadlines
class CheckTest(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.folder = Path(cls.enterClassContext(tempfile.TemporaryDirectory()))
        cls.truth = cls.folder / "truth.jsonl"
        needlepoint("reference", *INPUTS, "--out", cls.truth).check_returncode()

    def setUp(self):
        self.results = [json.loads(line) for line in self.truth.read_text().splitlines()]

    def check(self, *options):
        path = self.folder / "results.jsonl"
        path.write_text("\ufeff" + "\r\n".join(map(json.dumps, self.results)))
        done = needlepoint("check", path, *INPUTS, "--json", *options)
        return done.returncode, json.loads(done.stdout)

    def test_the_truth_passes_and_names_the_attacks(self):
        status, score = self.check("--floor")
        self.assertEqual(status, 0)
        self.assertEqual(score["exact"]["share"], 1)
        self.assertEqual(score["results_checked"]["count"], len(self.results))
        self.assertEqual(score["detection"]["found"]["share"], 1)
        self.assertGreater(score["floor_tuples_per_second"], 0)

    def test_a_dropped_row_fails(self):
        next(result for result in self.results if result["rows"])["rows"].pop()
        status, score = self.check("--truth", self.truth)
        self.assertEqual((status, score["wrong"]), (1, 1))

    def test_a_query_without_results_counts_as_refused(self):
        name = self.results[0]["query"]
        self.results = [result for result in self.results if result["query"] != name]
        status, score = self.check("--truth", self.truth)
        self.assertEqual((status, score["refused"], score["worst_query"]), (3, 1, name))

    def test_a_switch_is_healthy_unless_it_is_said_to_be_down(self):
        result = self.results[0]
        entry = {"keys": {}, "reason": "switch_missing", "bounds": {}, "switches": ["switch-1"]}
        result.update(status="degraded", affected=[entry])
        keys = ("results_naming_healthy_switch", "windows_with_switch_missing")
        down = ["--down", f"switch-1:{result['window']}:{result['window']}"]
        for options, expected in (([], [1, 0]), (down, [0, 1])):
            status, score = self.check("--truth", self.truth, "--baseline", self.truth, *options)
            self.assertEqual((status, [score[key] for key in keys]), (0, expected))

    def test_one_truth_serves_a_run_that_started_at_any_window(self):
        start = ["--first-window", self.results[0]["window"] + 1000]
        shifted = needlepoint("reference", *INPUTS, *start).stdout
        self.results = [json.loads(line) for line in shifted.splitlines()]
        status, score = self.check("--truth", self.truth, *start)
        self.assertEqual((status, score["results_checked"]["share"]), (0, 1))

    def test_a_window_has_the_same_truth_in_a_shorter_run(self):
        shorter = needlepoint("reference", "--scenario", SCENARIO, "--windows", 4).stdout
        self.assertTrue(shorter and self.truth.read_text().startswith(shorter))

    def test_shards_add_up_to_the_whole(self):
        parts = [needlepoint("reference", *INPUTS, "--shard", f"{i}/4").stdout for i in range(4)]
        self.assertEqual("".join(parts), self.truth.read_text())

    def test_only_and_skip_split_the_queries(self):
        pattern = self.results[0]["query"][:3] + "*"
        only, skip = (
            needlepoint("reference", *INPUTS, option, pattern).stdout.splitlines()
            for option in ("--only", "--skip")
        )
        self.assertTrue(only and skip)
        self.assertCountEqual(only + skip, self.truth.read_text().splitlines())

    def test_bad_input_is_named(self):
        for arguments, message in (
            (["reference", *INPUTS, "--shard", "4/4"], "--shard"),
            (["check", self.folder / "absent", *INPUTS], "absent"),
            (["check", self.truth, *INPUTS, "--truth", os.devnull], "no result could be checked"),
            (["check", self.truth, *INPUTS, "--down", "switch-1:5"], "SWITCH:FIRST:LAST"),
            (["check", self.truth, *INPUTS, "--down", "other:1:2"], "no switch named `other`"),
            (["check", self.truth, *INPUTS, "--stats", self.truth], "no delivery times"),
            (["check", self.truth, *INPUTS, "--baseline", SCENARIO], "not a whole run"),
        ):
            done = needlepoint(*arguments)
            self.assertEqual(done.returncode, 2)
            self.assertIn(message, done.stderr)
