"""The tool for runs on many hosts, with all of them on loopback."""

import json
import subprocess
import sys
import tarfile
import tempfile
import unittest
from pathlib import Path

from schedule import needs

TOOL = [sys.executable, Path(__file__).parent.parent / "bench" / "hosts.py"]
FAULTS = "wrong, missing, doubled, out of order, late or refused"


def cells(output):
    rows = [[cell.strip() for cell in line.split("|")[1:-1]] for line in output.splitlines()]
    return {row[0]: row[1:] for row in rows if row}


class HostsTest(unittest.TestCase):
    @needs(cores=4, seconds=60)
    def test_a_rehearsal_is_checked_and_shows_where_its_time_went(self):
        folder = Path(self.enterContext(tempfile.TemporaryDirectory())) / "run"
        size = "--windows 3 --packets-per-second 20000 --truth-windows 1 --sample 100".split()
        rehearse = [*TOOL, "rehearse", "small-calm", "--out", folder, *size]
        done = subprocess.run(rehearse, capture_output=True, text=True, check=False)
        self.assertEqual(done.returncode, 0, done.stdout + done.stderr)
        figures = cells(done.stdout)
        self.assertEqual(figures[FAULTS][0], "0")
        self.assertEqual(figures["results compared with the truth"][0], "100")
        self.assertRegex(figures["exact, of all results"][0], "% of 300$")
        for phase in ("switches have sealed", "results are at the client"):
            times = [int(cell.replace(",", "")) for cell in figures[phase]]
            self.assertEqual(times, sorted(times))
            self.assertGreater(times[-1], 0)
        self.assertEqual(figures["switch"][0], "2 of 2")
        self.assertRegex(figures["2"][2], r"switch-\d+ on 127\.0\.0\.[23]")

        (packed,) = folder.glob("records/127.0.0.9.*")
        (truth,) = folder.glob("state/127.0.0.9/records/truth-*.jsonl")
        results = [json.loads(line) for line in truth.read_text().splitlines()]
        truth.write_text("".join(json.dumps(one | {"rows": []}) + "\n" for one in results))
        with tarfile.open(packed, "w:xz") as archive:
            archive.add(truth.parent, "127.0.0.9")
        report = [*TOOL, "report", folder, folder / "records"]
        done = subprocess.run(report, capture_output=True, text=True, check=False)
        self.assertEqual(done.returncode, 1, done.stderr)
        self.assertNotEqual(cells(done.stdout)[FAULTS][0], "0")


if __name__ == "__main__":
    unittest.main()
