"""The rig's one command, at a tiny size, with every answer checked."""

import shutil
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

from schedule import needs

DRIVER = Path(__file__).parent.parent / "bench" / "experiment.py"
TINY = ["small-storm", "--windows", "4", "--packets-per-second", "20000", "--seed", "1"]
FAULTS = "wrong, missing, doubled, out-of-order or late results"


class RigTest(unittest.TestCase):
    def setUp(self):
        self.folder = self.enterContext(tempfile.TemporaryDirectory())

    def figures(self, *options):
        """The first table's cells for each run, by the name of their row."""
        command = [sys.executable, DRIVER, *TINY, "--cache", self.folder, *options]
        done = subprocess.run(command, capture_output=True, text=True, check=False)
        self.assertEqual(done.returncode, 0, done.stdout + done.stderr)
        table = done.stdout.split("\n\n")[2].splitlines()
        rows = [[cell.strip() for cell in line.split("|")] for line in table]
        figures = {row[1]: row[3:-2] for row in rows}
        self.assertEqual(set(figures[FAULTS]), {"0"})
        self.assertEqual(figures["results compared"], figures["results in all"])
        return figures

    def test_a_recording_serves_a_run_with_faults(self):
        first = self.figures()
        self.assertEqual(first[""], ["virtual time, live plans, 4 of 4 counted"])
        faults = "--fault kill stream-1 5.9 3 --fault cut site-02 8 4 --link-mbit 100"
        second = self.figures(*faults.split())
        mode = "virtual time, recorded plans, 0 of 4 counted, 100 Mbit/s, faults: 2"
        self.assertEqual(second[""], [mode])
        down = "windows with a switch down, scored apart"
        self.assertEqual(first[down], ["0"])
        self.assertNotEqual(second[down], ["0"])

    def test_each_host_makes_its_own_part_of_a_recording_from_a_bundle(self):
        self.figures()
        folder = Path(self.folder)
        hosts = ["--switch-hosts=127.0.0.2,127.0.0.3"]
        hosts += [f"--{role}-hosts=127.0.0.1" for role in ("stream", "planner", "etcd")]
        pack = [sys.executable, DRIVER.with_name("pack.py"), *TINY, "--cache", folder, *hosts]
        subprocess.run([*pack, "--out", folder / "packed"], check=True)
        bundle = Path(shutil.move(folder / "packed", folder / "elsewhere"))

        def windows(recording):
            files = recording.glob("*/[0-9]*")
            return {file.relative_to(recording): file.read_bytes() for file in files}

        self.assertFalse(windows(bundle / "recording"))
        parts = []
        for host in ("127.0.0.2", "127.0.0.3"):
            subprocess.run([bundle / "play", "count", folder / host, host], check=True)
            parts.append(windows(folder / host / "recording"))
        (recording,) = folder.glob("rig-*")
        self.assertTrue(all(parts) and parts[0].keys().isdisjoint(parts[1]))
        self.assertTrue(parts[0] | parts[1] == windows(recording))

    @needs(cores=4)
    def test_a_recording_serves_real_processes(self):
        figures = self.figures("--wall-clock", "--lead", "6")
        self.assertEqual(figures[""][1], "wall clock, recorded plans, cached windows")
        virtual, real = figures["results in all"]
        self.assertEqual(real, virtual)
        self.assertEqual(figures["windows with a switch down, scored apart"], ["0", "0"])
        self.assertGreater(float(figures["exact, of those with rows"][1].rstrip("%")), 90)
