"""`node restart` replaces switches' processes, and no result shows it."""

import json
import os
import resource
import shutil
import signal
import subprocess
import unittest
from pathlib import Path

from local_cluster import DEMO, ClusterTestCase, eventually, needlepoint, processes_using
from schedule import needs

MOST_LOG_BYTES = 1 << 20
CANARIES = """
query counts { packets | reduce n = count() by switch }
query before { let now = packets | reduce n = count() by switch; previous(now) }
"""
LONG = CANARIES.replace(" {", " every 9s {")


def children_of(pid):
    return [int(child) for child in Path(f"/proc/{pid}/task/{pid}/children").read_text().split()]


class RestartTest(ClusterTestCase):
    def start(self, switches, canaries=CANARIES):
        """From a copy of the program, which the test can replace."""
        original = Path(os.environ["NEEDLEPOINT"])
        self.program = self.folder / "needlepoint"
        self.install(original)
        self.scenario = self.write("s.toml", f'base = "{DEMO}"\n[network]\nswitches = {switches}\n')
        subprocess.run(
            [self.program, "up", "--dir", self.dir, "--scenario", self.scenario, "--threads", "1"],
            env=os.environ | {"PATH": f"{os.environ['PATH']}:{original.parent}"},
            stdout=subprocess.DEVNULL,
            check=True,
        )
        self.first = self.results("--from", "oldest", "--count", 1)[0]["window"]
        self.queries = self.write("canaries.npq", canaries)
        added = json.loads(self.succeed("query", "add", self.queries, "--json"))
        self.watched_from = max(verdict["first_window"] for verdict in added["verdicts"])
        self.results("counts", "--count", 1)
        return self.pids()

    def install(self, program):
        os.replace(shutil.copy(program, self.folder / "next"), self.program)

    def pids(self):
        return {process["id"]: process["pid"] for process in self.processes("switch")}

    def results(self, *arguments):
        return list(map(json.loads, self.succeed("watch", *arguments, "--json").splitlines()))

    def runs_installed_program(self, pid):
        return os.path.samefile(f"/proc/{pid}/exe", self.program)

    def assert_every_packet_counted_once(self, period=1):
        last = (self.status()["window"] // period + 1) * period - 1
        placed = ["--first-window", self.first, "--windows", last - self.first + 1]
        reference = needlepoint(
            "reference", "--scenario", self.scenario, *placed, "--queries", self.queries
        )
        truths = map(json.loads, reference.stdout.splitlines())
        rows = {(truth["query"], truth["window"]): truth["rows"] for truth in truths}
        count = (last - self.watched_from) // period + 1
        for name in "counts", "before":
            for result in self.results(name, "--from", self.watched_from, "--count", count):
                self.assertEqual(result["affected"], [], result)
                self.assertCountEqual(result["rows"], rows[name, result["window"]])

    def refusal(self, *arguments):
        done = needlepoint("node", "restart", *arguments, "--dir", self.dir)
        self.assertNotEqual(done.returncode, 0)
        return done.stdout + done.stderr

    def test_twenty_switches_change_their_program(self):
        pids = self.start(20)
        self.install(self.program)
        self.assertFalse(any(map(self.runs_installed_program, pids.values())))
        said = self.succeed("node", "restart", "--all", "--together", 10)
        self.assertCountEqual(said.splitlines(), [f"switch {name}: restarted" for name in pids])
        self.assertEqual(self.pids(), pids)
        self.assertTrue(all(map(self.runs_installed_program, pids.values())))
        self.assert_every_packet_counted_once()
        eventually(lambda: not any(map(children_of, pids.values())))

    def test_longer_windows_stay_exact(self):
        self.start(2, LONG)
        self.succeed("node", "restart", "--all", "--together", 2)
        self.assert_every_packet_counted_once(period=3)
        self.assertEqual(self.succeed("changes").count("(owner) restarted switch"), 2)

    def test_a_failed_restart_costs_nothing_and_can_be_repeated(self):
        (name, pid), (other, _) = self.start(2).items()
        self.assertIn("the cluster has no switch nobody", self.refusal(name, "nobody"))
        self.assertIn("either switches' names or --all", self.refusal())

        self.install(shutil.which("false"))
        said = self.refusal("--all")
        self.assertIn(f"{name}: its old process goes on, as {self.program} does not start", said)
        self.assertIn(f"{other}: not tried", said)
        self.install(os.environ["NEEDLEPOINT"])

        file = self.dir / "cluster.toml"
        good = shutil.copy(file, self.dir / "good.toml")
        address = self.processes("switch")[0]["address"]
        for old, new, why in (
            (address, "127.0.0.1:1", "its cluster file now has address 127.0.0.1:1"),
            ("[cluster]", "[cluster]\ncolour = 1", "unknown key `colour`"),
        ):
            file.write_text(good.read_text().replace(old, new))
            self.assertIn(why, self.refusal(name, "--cluster", good))
        shutil.copy(good, file)

        for _ in range(2):  # The second begins while the first old process still holds windows.
            self.succeed("node", "restart", name)
        self.assert_every_packet_counted_once()

    @needs(seconds=70)
    def test_a_new_process_that_gets_no_plan_gives_up(self):
        (name, pid), _ = self.start(2).items()
        resource.prlimit(pid, resource.RLIMIT_FSIZE, (MOST_LOG_BYTES, MOST_LOG_BYTES))
        for process in self.processes("planner") + self.processes("stream"):
            os.kill(process["pid"], signal.SIGKILL)
        self.assertIn("its old process goes on, as the new process got no plan", self.refusal(name))

    def test_no_process_outlives_a_switch_that_is_killed_in_a_restart(self):
        (name, pid), _ = self.start(2).items()
        restarting = self.background("node", "restart", name, "--dir", self.dir)
        log = self.dir / "logs" / "switch-0.log"
        eventually(lambda: "the old program goes on" in log.read_text())
        (old,) = children_of(pid)
        os.kill(old, signal.SIGKILL)
        self.assertEqual(restarting.wait(), 1)
        eventually(lambda: self.processes("switch")[0]["state"] == "up")

        self.background("node", "restart", name, "--dir", self.dir)
        eventually(lambda: log.read_text().count("the old program goes on") == 2)
        old = children_of(pid)[-1]
        self.succeed("down")
        eventually(lambda: old not in processes_using(self.dir))


if __name__ == "__main__":
    unittest.main()
