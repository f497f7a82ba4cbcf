"""Real processes whose hosts' clocks are all wrong, and `set-time`."""

import json
import os
import signal
import subprocess
import tempfile
import threading
import time
import unittest
from pathlib import Path

from faults.clocks import Clocks
from faults.cluster import Cluster, scenario_inputs
from local_cluster import command, eventually, needlepoint

SCENARIO = """
training_windows = 1
[network]
switches = 3
sites = 1
packets_per_second = 3_000
destinations = 5_000
sources = 20_000
customers = 1
[stream]
nodes = 2
[queries]
text = "query total { packets | reduce n = count() }"
"""
WINDOW_SECONDS = 3
HOURS = 3_600


def window_now(error=0):
    return int((time.time() + error) // WINDOW_SECONDS)


def faked_time(**settings):
    (library,) = Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1")
    return {**os.environ, "LD_PRELOAD": library, **settings}


class FaketimeTest(unittest.TestCase):
    def test_the_program_starts_under_libfaketime(self):
        faked = faked_time(FAKETIME="-20h")
        said = subprocess.check_output(command("--version"), env=faked, text=True, timeout=30)
        self.assertEqual(said, needlepoint("--version").stdout)


class ClocksTestCase(unittest.TestCase):
    settings = ""

    def setUp(self):
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        (self.folder / "scenario.toml").write_text(self.settings + SCENARIO)
        inputs = scenario_inputs(self.folder / "scenario.toml")
        self.cluster = self.enterContext(
            Cluster(os.environ["NEEDLEPOINT"], inputs, self.folder, clocks=Clocks(self.folder))
        )
        self.nodes = [node for node in self.cluster.nodes if not node.startswith("etcd/")]
        self.cluster.start(node for node in self.cluster.nodes if node not in self.nodes)
        for node in self.nodes:
            self.cluster.clocks.environment(node)

    def boot(self, error, wrong=None):
        self.cluster.clocks.set_error(wrong or self.nodes, error)
        self.cluster.start(self.nodes)
        self.cluster.await_ready()

    def command(self, *arguments):
        return needlepoint(*arguments, "--cluster", self.cluster.deployment.file)

    def status_of(self, window, query="total"):
        path = f"/v1/queries/{query}/result?window={window}"
        return self.cluster.deployment.call(0, path)[1].get("status")

    def await_exact(self, error=0, query="total"):
        """Gives a window that has just closed by a clock with that error."""

        def exact_window():
            window = window_now(error) - 1
            return self.status_of(window, query) == "exact" and window

        return eventually(exact_window)

    def put_clocks_right(self, advice):
        def planner_advises():
            return advice in json.dumps(self.cluster.deployment.get("/v1/status"))

        def status_advises():
            status = self.command("status")
            return advice in status.stderr and status.returncode == 1

        self.cluster.clocks.set_error(self.nodes, 0)
        eventually(status_advises)
        # `status` speaks for whichever node asked the switches first. A planner can lag by 4 s.
        eventually(lambda: planner_advises() and status_advises() and planner_advises(), 10)

    def assert_repairs(self, *flags, query="total"):
        done = self.command("set-time", *flags)
        self.assertEqual(done.returncode, 0, done.stderr)
        self.await_exact(query=query)
        eventually(lambda: self.command("status").returncode == 0)


class ClocksTest(ClocksTestCase):
    def test_every_host_boots_hours_ahead(self):
        self.boot(0)
        earlier = self.await_exact()
        self.cluster.kill(self.nodes)
        self.boot(2 * HOURS)
        future = self.await_exact(2 * HOURS)
        (self.folder / "q.npq").write_text("query added { packets | reduce n = count() }")
        self.assertEqual(self.command("query", "add", self.folder / "q.npq").returncode, 0)
        self.assertIn("put the clocks right", self.command("set-time", "--discard").stderr)
        self.put_clocks_right("needlepoint set-time --discard")
        self.assertIn("add --discard", self.command("set-time").stderr)
        self.assertEqual(self.status_of(future), "exact")
        self.assert_repairs("--discard", query="added")
        self.assertRegex(self.command("changes", "--count=1").stdout, r"set time \S+: to discard")
        self.assertEqual(self.status_of(earlier), "exact")
        self.assertIsNone(self.status_of(future))
        self.assertTrue(all(map(self.status_of, range(earlier, self.await_exact()))))

    def test_a_cluster_begins_hours_ahead(self):
        self.boot(2 * HOURS)
        self.await_exact(2 * HOURS)
        self.put_clocks_right("needlepoint set-time --discard")
        self.assert_repairs("--discard")

    def test_a_cluster_begins_hours_behind(self):
        self.boot(-2 * HOURS)
        earlier = self.await_exact(-2 * HOURS)
        self.put_clocks_right("ahead of the cluster's time")
        self.assert_repairs()
        self.assertEqual(self.status_of(earlier), "exact")

    def test_nodes_that_are_slow_to_answer_are_waited_for(self):
        self.boot(0)
        self.await_exact()
        self.cluster.signal(self.nodes, signal.SIGSTOP)
        resume = threading.Timer(4, self.cluster.signal, (self.nodes, signal.SIGCONT))
        resume.start()
        self.addCleanup(resume.join)
        done = self.command("set-time")
        self.assertEqual(done.returncode, 0, done.stderr)

    def test_a_few_slow_clocks_discard_nothing(self):
        self.boot(0)
        true = self.await_exact()
        switches = [node for node in self.nodes if node.startswith("switch/")]
        slow_host = self.cluster.clocks.environment(switches[0])

        def assert_refused():
            discard = command("set-time", "--discard", "--cluster", self.cluster.deployment.file)
            done = subprocess.run(discard, env=slow_host, capture_output=True, check=False)
            self.assertIn(b"nothing was changed", done.stderr)
            self.assertEqual(self.status_of(true), "exact")

        self.cluster.clocks.set_error(switches, -HOURS)
        assert_refused()
        self.cluster.kill(switches[1:])
        self.cluster.clocks.set_error(self.nodes, -HOURS)
        assert_refused()

    def test_a_discard_can_leave_out_switches_that_are_gone(self):
        self.boot(2 * HOURS)
        self.await_exact(2 * HOURS)
        self.put_clocks_right("needlepoint set-time --discard")
        *gone, there = (node.partition("/")[2] for node in self.nodes if node.startswith("switch/"))
        self.cluster.kill([f"switch/{name}" for name in gone])
        self.assertIn("--without", self.command("set-time", "--discard").stderr)
        for name in there, "misspelt":
            self.assertEqual(self.command("set-time", "--discard", "--without", name).returncode, 2)
        self.command("set-time", "--discard", "--without", *gone).check_returncode()
        self.command("drain", *gone).check_returncode()
        self.await_exact()

    def test_a_cluster_whose_switches_are_all_drained_learns_the_time_after_a_stop(self):
        self.boot(0)
        names = [node.partition("/")[2] for node in self.nodes if node.startswith("switch/")]
        self.command("drain", *names).check_returncode()
        self.cluster.kill(self.nodes)
        self.boot(20)
        self.command("undrain", *names).check_returncode()
        self.await_exact(20)

    def test_a_host_whose_clock_is_before_its_certificate_starts_once_that_is_mended(self):
        self.cluster.kill([node for node in self.cluster.nodes if node not in self.nodes])
        error, log = self.folder / "error", self.folder / "host.log"
        error.write_text("-400d")
        faked = faked_time(
            FAKETIME_TIMESTAMP_FILE=error, FAKETIME_CACHE_DURATION="1", DONT_FAKE_MONOTONIC="1"
        )
        place = "--cluster", self.cluster.deployment.file, "--dir", self.folder
        with open(log, "w") as out:
            host = subprocess.Popen(
                command("host", "--name=127.0.0.1", *place), env=faked, stderr=out
            )
        self.addCleanup(host.wait)
        self.addCleanup(host.terminate)
        eventually(lambda: "not yet valid" in log.read_text())
        error.write_text("+0")
        eventually(lambda: host.poll() or self.command("status").returncode == 0)
        self.assertIsNone(host.poll())

    def test_the_planner_that_begins_a_cluster_is_hours_ahead(self):
        self.boot(2 * HOURS, wrong=["planner/0"])
        self.await_exact()
