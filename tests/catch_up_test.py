"""A real switch with several threads loses its CPU, and then catches up or gives windows up."""

import contextlib
import json
import math
import os
import signal
import subprocess
import time
from pathlib import Path

from local_cluster import ClusterTestCase, command, needlepoint, processes_using
from schedule import needs

WINDOW_SECONDS = 3
# The lightest traffic that has several lanes.
SCENARIO = """
windows = 13
network = {switches = 2, packets_per_second = 4e6, destinations = 5_000, sources = 20_000}
planner = {nodes = 1}
store = {nodes = 1}
stream = {nodes = 2}
"""
QUERIES = """
query all { packets | reduce n = count(), bytes = sum(ip.len) }
query before { let now = packets | reduce n = count(); previous(now) }
"""
# Each pause begins half a window after that window's close.
PAUSES = {1: 0.8, 4: 4}
EXACT_BEFORE, EXACT_FROM = 5, 11


def by_window(lines):
    results = [json.loads(line) for line in lines]
    first = min(result["window"] for result in results)
    return {(result["window"] - first, result["query"]): result for result in results}


class CatchUpTest(ClusterTestCase):
    def a_switch(self):
        lines = {}
        for pid in processes_using(self.dir):
            with contextlib.suppress(OSError):
                lines[pid] = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
        switches = {pid: line for pid, line in lines.items() if line[1:2] == ["switch"]}
        return min(switches, key=switches.get)

    def pause(self, pid, close, windows):
        time.sleep(max(0, close + WINDOW_SECONDS / 2 - time.monotonic()))
        os.kill(pid, signal.SIGSTOP)
        try:
            time.sleep(windows * WINDOW_SECONDS)
        finally:
            os.kill(pid, signal.SIGCONT)

    @needs(seconds=60)
    def test_a_short_pause_costs_nothing_and_a_long_one_only_its_own_windows(self):
        run = ["run", "--scenario", self.write("s.toml", SCENARIO)]
        run += ["--queries", self.write("q.npq", QUERIES)]
        calm = needlepoint(*run, "--threads=1")
        self.assertEqual(calm.returncode, 0, calm.stderr)
        truth = by_window(calm.stdout.splitlines())

        timeline = self.folder / "timeline.jsonl"
        paced = command(*run, "--speed=1", "--threads=4", "--dir", self.dir, "--timeline", timeline)
        lines, pauses, switch = [], dict(PAUSES), None
        first_close = math.inf  # By the promptest result, so that a slow one delays no pause.
        with subprocess.Popen(paced, stdout=subprocess.PIPE) as cluster:
            for line in cluster.stdout:
                lines.append(line)
                latest = max(by_window(lines))[0]
                first_close = min(first_close, time.monotonic() - latest * WINDOW_SECONDS)
                switch = switch or self.a_switch()  # Early, as it reads all the host's processes.
                if windows := pauses.pop(latest, None):
                    self.pause(switch, first_close + latest * WINDOW_SECONDS, windows)
        results = by_window(lines)
        self.assertEqual((cluster.returncode, pauses), (0, {}))
        self.assertEqual((len(lines), results.keys()), (len(truth), truth.keys()))

        for (window, query), result in results.items():
            if result["status"] == "exact" or not EXACT_BEFORE <= window < EXACT_FROM:
                for field in "status", "rows":
                    self.assertEqual(result[field], truth[window, query][field], result)
            else:
                self.assertIn("switch_missing", json.dumps(result["affected"]))
        self.assertEqual(results[6, "all"]["status"], "degraded")
        seals = [json.loads(line)["switches"] for line in timeline.read_text().splitlines()]
        late = [one for window in seals[:EXACT_BEFORE] for one in window if one["sealed_ms"] > 500]
        self.assertTrue(late, "the short pause missed every close")
        self.assertFalse(any(one["skipped"] for one in late))
