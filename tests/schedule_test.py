"""The scripts that give each test its cores and files do so, and lose no test and no failure."""

import os
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path
from unittest import mock

import schedule

MODULE = """
import unittest
from schedule import needs, without_deadlines

@needs(cores=8, disk=True)
class Wide(unittest.TestCase):
    def test_plain(self): ...
    @needs(cores=16, seconds=5)
    def test_widest(self): ...

class Shared(unittest.TestCase):
    @classmethod
    def setUpClass(cls): ...
    def test_one(self): ...
    def test_two(self): ...

@without_deadlines
class Pure(unittest.TestCase):
    def test_it(self): ...
"""
OUTCOMES = """
import tempfile, unittest
from pathlib import Path
from local_cluster import eventually, needlepoint

class Outcomes(unittest.TestCase):
    def test_passes(self): ...
    def test_skips(self): self.skipTest("why")
    def test_fails_in_part(self):
        with self.subTest(): self.fail()
    def test_waits(self):
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        (folder / "planner-0.log").write_text("[info] idle\\n[error] the disk is full\\n")
        seen = ["first"]
        eventually(lambda: needlepoint("misspelt").returncode == 0 and seen, seconds=0)
"""
SHOW_CORES = "import os; print(*os.sched_getaffinity(0), flush=True); input()"


@schedule.without_deadlines
class ScheduleTest(unittest.TestCase):
    def setUp(self):
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))

    def entries(self, name, text):
        (self.folder / f"{name}.py").write_text(text)
        with mock.patch.object(sys, "path", [str(self.folder), *sys.path]):
            return schedule.entries(name)

    def start_pinned(self, count):
        pinned = [schedule.HERE / "pinned", self.folder, str(count)]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        process = subprocess.Popen([*pinned, sys.executable, "-c", SHOW_CORES], **pipes)
        self.addCleanup(process.communicate, b"\n")
        return set(map(int, process.stdout.readline().split()))

    def test_each_test_is_listed_with_its_needs(self):
        expected = {
            "m.Wide.test_plain": (8, 0, True, "end_to_end"),
            "m.Wide.test_widest": (16, 5, True, "end_to_end"),
            "m.Shared": (2, 0, False, "end_to_end"),
            "m.Pure.test_it": (1, 0, False, "unit"),
        }
        self.assertEqual(self.entries("m", MODULE), expected)

    def test_a_file_that_cannot_be_imported_is_still_run(self):
        self.assertEqual(list(self.entries("broken", "import absent")), ["broken"])

    @unittest.skipIf(len(os.sched_getaffinity(0)) < 2, "needs 2 cores")
    def test_two_tests_get_different_cores(self):
        half = len(os.sched_getaffinity(0)) // 2
        first, second = self.start_pinned(half), self.start_pinned(half)
        self.assertEqual((len(first), len(second), first & second), (half, half, set()))

    def test_a_test_that_needs_more_cores_than_there_are_gets_all(self):
        self.assertEqual(self.start_pinned(10_000), os.sched_getaffinity(0))

    def run_apart(self, *command, files="memory"):
        """As CTest runs a test on the wall clock."""
        pinned = [schedule.HERE / "pinned", self.folder / "locks", "1"]
        alone = [schedule.HERE / "alone", self.folder / "ports", files]
        places = {"TMPDIR": self.folder, "PYTHONPATH": self.folder}
        return subprocess.run(
            [*pinned, *alone, *command], env=os.environ | places, capture_output=True, text=True
        )

    def run_one(self, name):
        (self.folder / "outcomes.py").write_text(OUTCOMES)
        return self.run_apart(sys.executable, schedule.HERE / "run_one.py", f"outcomes.{name}")

    def test_each_outcome_reaches_ctest(self):
        expected = {"passes": 0, "skips": 77, "fails_in_part": 1, "is_absent": 1}
        found = {name: self.run_one(f"Outcomes.test_{name}").returncode for name in expected}
        self.assertEqual(found, expected)
        self.assertEqual(self.run_one("Outcomes").returncode, 1)

    def test_a_failed_wait_says_what_it_saw(self):
        done = self.run_one("Outcomes.test_waits")
        self.assertEqual(done.returncode, 1)
        for words in (
            "last gave False",
            "seen = ['first']",
            "needlepoint misspelt: exit status 2",
            "GB were free",
            "planner-0.log: [error] the disk is full",
        ):
            self.assertIn(words, done.stderr)

    def test_only_a_failed_test_leaves_files(self):
        for status in 0, 3:
            script = f'touch "$TMPDIR/left"; exit {status}'
            self.assertEqual(self.run_apart("sh", "-c", script, files="disk").returncode, status)
            self.assertEqual(len(list(self.folder.glob("*/left"))), 1 if status else 0)
