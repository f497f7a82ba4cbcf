"""The promises hold on real processes, through a minute of surge, churn and faults."""

import shutil
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path


class FaultsTest(unittest.TestCase):
    def test_promises_hold(self):
        folder = tempfile.mkdtemp(prefix="needlepoint-faults-")
        # In a process of its own, since it moves to a new network namespace.
        command = [sys.executable, "-m", "faults", "run", "short", "--out", folder]
        run = subprocess.run(command, cwd=Path(__file__).parent, check=False)
        self.assertEqual(run.returncode, 0, f"the record and the logs are in {folder}")
        shutil.rmtree(folder)
