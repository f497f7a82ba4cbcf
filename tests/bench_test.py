"""The benchmark driver, at a tiny size."""

import json
import os
import shutil
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

DRIVER = Path(__file__).parent.parent / "bench" / "run.py"
TINY = ["--windows", "2", "--packets-per-second", "5000", "--seeds", "1"]


class BenchTest(unittest.TestCase):
    def setUp(self):
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))

    def bench(self, suite, **environment):
        folders = ["--out", self.folder, "--cache", self.folder / "cache"]
        return subprocess.run(
            [sys.executable, DRIVER, suite, *TINY, *folders],
            capture_output=True,
            text=True,
            check=False,
            env=os.environ | environment,
        )

    def test_targets_are_scored_saved_and_not_run_twice(self):
        first = self.bench("targets")
        self.assertEqual(first.returncode, 0, first.stderr)
        saved = json.loads((self.folder / "targets.json").read_text())
        tables = [table for table in saved["tables"] if not table["title"].endswith("misses")]
        titles = [table["title"] for table in tables]
        self.assertEqual(titles, ["calm", "storm", "surge", "ops", "hostile"])
        for table, run in zip(tables, saved["runs"], strict=True):
            rows = {row[0]: row[1:] for row in table["rows"]}
            self.assertEqual(rows["queries refused"], ["≤ 0", "0", "met"])
            faults = rows["wrong, missing, doubled, out-of-order or late results"]
            self.assertEqual(faults, ["≤ 0", "0", "met"])
            compared = int(rows["results compared"][1].replace(",", ""))
            self.assertEqual(compared, run["stats"]["results"])
            self.assertNotIn("window close to delivery, p99", rows)  # The run is unpaced.
            self.assertEqual(run["score"]["results"], run["stats"]["results"])

        second = self.bench("targets")
        self.assertEqual(second.stdout, first.stdout)
        self.assertIn("Running", first.stderr)
        self.assertNotIn("Running", second.stderr)

    def test_a_failed_run_meets_no_target(self):
        done = self.bench("targets", NEEDLEPOINT=shutil.which("false"))
        self.assertEqual(done.returncode, 1)
        self.assertIn("exited with 1", done.stdout)
        self.assertNotIn("| met", done.stdout)
