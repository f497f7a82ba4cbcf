"""The scripts that give each test its cores do so, and lose no test."""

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
from schedule import needs

@needs(cores=8)
class Wide(unittest.TestCase):
    def test_plain(self): ...
    @needs(cores=16, seconds=5)
    def test_widest(self): ...

class Shared(unittest.TestCase):
    @classmethod
    def setUpClass(cls): ...
    def test_one(self): ...
    def test_two(self): ...
"""
SHOW_CORES = "import os; print(*os.sched_getaffinity(0), flush=True); input()"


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
        expected = {"m.Wide.test_plain": (8, 0), "m.Wide.test_widest": (16, 5), "m.Shared": (4, 0)}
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
