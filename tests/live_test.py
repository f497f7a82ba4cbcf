"""Runs `up --interface` on virtual links, in a network namespace of its own."""

import ctypes
import json
import os
import re
import signal
import socket
import subprocess
import time
import tomllib
import unittest
from pathlib import Path

from local_cluster import ClusterTestCase, eventually, fetch, needlepoint
from schedule import needs

CLONE_NEWNET = 0x40000000
WINDOW_SECONDS = 3
HEADERS = "020000000001 020000000002 0800 4500 {:04x} 00000000 40fd 0000 c0000201 c0000202"


def send(link, count, length):
    frame = bytes.fromhex(HEADERS.format(length - 14)).ljust(length, b"\0")
    with socket.socket(socket.AF_PACKET, socket.SOCK_RAW) as sender:
        sender.bind((link, 0))
        for _ in range(count):
            sender.send(frame)


def send_transit(seconds=0):
    """Sends 100 packets to far0 at once, and one hop later to far1, spread over so long.

    Closing a socket waits for all the host's cores, so none is closed between the copies.
    """
    with (
        socket.socket(socket.AF_PACKET, socket.SOCK_RAW) as first,
        socket.socket(socket.AF_PACKET, socket.SOCK_RAW) as second,
    ):
        first.bind(("far0", 0))
        second.bind(("far1", 0))
        for sender, hops_left, spread in (first, 64, 0), (second, 63, seconds):
            began = time.monotonic()
            for number in range(100):
                frame = bytearray.fromhex(HEADERS.format(46)).ljust(60, b"\0")
                frame[19], frame[22] = 2 + number, hops_left
                if (early := began + spread * number / 100 - time.monotonic()) > 0:
                    time.sleep(early)
                sender.send(frame)


def sleep_into_next_window():
    window = int(time.time() // WINDOW_SECONDS) + 1
    time.sleep(window * WINDOW_SECONDS + 0.1 - time.time())
    return window


@needs(cores=4)
class LiveTest(ClusterTestCase):
    def setUp(self):
        if ctypes.CDLL(None).unshare(CLONE_NEWNET) != 0:
            self.skipTest("needs a network namespace")
        super().setUp()
        if (ipv6 := Path("/proc/sys/net/ipv6/conf/default/disable_ipv6")).exists():
            ipv6.write_text("1")
        commands = [f"link add near{i} type veth peer name far{i}" for i in (0, 1)]
        commands += [f"link set {end}{i} mtu 9000 up" for end in ("near", "far") for i in (0, 1)]
        batch = "\n".join([*commands, "link set lo up"])
        subprocess.run(["ip", "-batch", "-"], input=batch, text=True, check=True)

    def results_since(self, first):
        count = int(time.time() // WINDOW_SECONDS) - first + 1
        lines = self.succeed("watch", "--json", "--from", first, "--count", count)
        return [json.loads(line) for line in lines.splitlines()]

    def test_counts_two_interfaces_and_bounds_what_it_drops(self):
        self.succeed("up", "--interface", "near0,near1:7")
        self.succeed("watch", "--count", 1)  # The first window may be two boundaries away.
        first = sleep_into_next_window()
        send("far0", 20_000, 60)
        send("far1", 3, 9_014)
        results = self.results_since(first)
        self.assertEqual({result["status"] for result in results}, {"exact"})
        by_port = {0: 0, 7: 0}
        for row in (row for result in results for row in result["rows"]):
            by_port[row["in_port"]] += row["bytes"]
        self.assertEqual(by_port, {0: 20_000 * 60, 7: 3 * 9_014})

        processes = {process["role"]: process for process in self.status()["processes"]}
        first = sleep_into_next_window()
        os.kill(processes["switch"]["pid"], signal.SIGSTOP)
        send("far0", 9_000, 9_014)
        os.kill(processes["switch"]["pid"], signal.SIGCONT)
        result = self.results_since(first)[0]
        counted = result["rows"][0]["frames"]
        bounds = [a["bounds"]["frames"] for a in result["affected"] if a["keys"] == {"in_port": 0}]
        self.assertEqual(bounds, [[counted, 9_000]])
        dropped = 9_000 - counted
        metric = rf'switch_dropped_frames_total{{switch="local"}} {dropped}\b'
        eventually(lambda: re.search(metric, fetch(processes["planner"]["api"], "/metrics")))
        log = (self.dir / "logs" / "switch-0.log").read_text()
        self.assertIn(f"near0: {dropped} frames were dropped", log)

    def test_a_cut_mirror_in_a_tunnel_has_its_true_bytes_and_its_losses_bounded(self):
        def mirror(numbers):
            inner = bytes.fromhex(HEADERS.format(1400)).ljust(128, b"\0")
            outer = bytearray.fromhex(HEADERS.format(36 + len(inner)))
            outer[23] = socket.IPPROTO_GRE
            with socket.socket(socket.AF_PACKET, socket.SOCK_RAW) as sender:
                sender.bind(("far0", 0))
                for number in numbers:
                    erspan = bytes.fromhex(f"1000 88be {number:08x} 1000 0401 00000000")
                    sender.send(outer + erspan + inner)

        self.succeed("up", "--interface", "near0", "--tunnel", "erspan", "--threads", 2)
        self.succeed("watch", "--count", 1)
        first = sleep_into_next_window()
        mirror(range(200))
        second = sleep_into_next_window()
        mirror(number for number in range(200, 400) if number % 10 != 5)
        results = self.results_since(first)
        whole, lossy = results[0], results[second - first]
        self.assertEqual(whole["status"], "exact")
        self.assertEqual(whole["rows"], [{"in_port": 0, "frames": 200, "bytes": 200 * 1414}])
        bounds = [a["bounds"]["frames"] for a in lossy["affected"] if a["keys"] == {"in_port": 0}]
        self.assertEqual(bounds, [[180, 200]])

    def test_a_restore_gives_each_interface_back_to_its_switch(self):
        file = self.dir / "cluster.toml"

        def layout():
            switches = tomllib.loads(file.read_text())["cluster"]["nodes"]["switch"]
            return {one["name"]: [link["name"] for link in one["interfaces"]] for one in switches}

        self.succeed("up", "--interface", "near0,near1")
        self.succeed("backup", self.folder / "joined")
        second = r'(?m)^\[\[cluster.nodes.switch.interfaces]]\n(\w.*\n)*name = "near1"\n(\w.*\n)*'
        joined = file.read_text()
        file.write_text(re.sub(second, "", joined))
        self.succeed("down")
        self.succeed("up")
        self.succeed("node", "add", "switch", "b", "--interface", "near1")
        self.succeed("backup", self.folder / "split")
        self.succeed("restore", self.folder / "joined")
        self.assertEqual(layout(), {"local": ["near0", "near1"]})
        self.succeed("restore", self.folder / "split")
        self.assertEqual(layout(), {"local": ["near0"], "b": ["near1"]})

    def test_down_returns_only_once_the_switch_has_given_up_its_port(self):
        self.succeed("up", "--interface", "near0,near1")
        nodes = tomllib.loads((self.dir / "cluster.toml").read_text())["cluster"]["nodes"]
        host, port = nodes["switch"][0]["address"].split(":")
        self.succeed("down")
        socket.create_server((host, int(port))).close()

    def test_two_switches_never_read_the_same_frames(self):
        batch = "link add joint type bridge\nlink set near0 master joint\nlink set joint up"
        subprocess.run(["ip", "-batch", "-"], input=batch, text=True, check=True)
        subprocess.run(["ethtool", "-K", "joint", "gro", "off"], check=True)
        self.succeed("up", "--interface", "joint")
        add = ("node", "add", "switch")

        def refuses(*words):
            done = needlepoint(*add, *words, "--dir", self.dir)
            self.assertEqual(done.returncode, 2, done.stderr)
            self.assertIn("twice", done.stderr)

        refuses("second", "--interface", "joint")
        refuses("second", "--interface", "near0")
        self.succeed(*add, "old", "--interface", "near1")
        self.succeed("node", "rm", "switch", "old")
        self.succeed(*add, "new", "--interface", "near1")
        refuses("old")
        self.succeed("down")
        self.succeed("up")

        file = self.dir / "cluster.toml"
        text = file.read_text()
        for name, own, taken in ("local", "joint", "near1"), ("new", "near1", "near0"):
            file.write_text(text.replace(own, taken))
            done = needlepoint("node", "restart", name, "--dir", self.dir)
            self.assertIn(f"switch {name} would count the frames of {taken} twice", done.stdout)

    def test_transit_by_an_unlisted_core_port_is_marked_and_counts_once(self):
        query = self.write("q.npq", "query q { packets | reduce n = count() }")
        self.succeed("up", "--interface", "near0", "--queries", query)
        added = self.succeed("node", "add", "switch", "next", "--interface", "near1", "--json")
        self.succeed("watch", "--from", json.loads(added)["from"], "--count", 1)

        def pass_both():
            first = sleep_into_next_window()
            with (
                socket.socket(socket.AF_PACKET, socket.SOCK_RAW) as one,
                socket.socket(socket.AF_PACKET, socket.SOCK_RAW) as other,
            ):
                one.bind(("far0", 0))
                other.bind(("far1", 0))
                for number in range(100):
                    for sender, hops_left in (one, 64), (other, 63):
                        frame = bytearray.fromhex(HEADERS.format(46)).ljust(60, b"\0")
                        frame[19], frame[22] = 2 + number, hops_left
                        sender.send(frame)
            return self.results_since(first)[0]

        result = pass_both()
        self.assertEqual((result["status"], result["rows"]), ("degraded", [{"n": 100}]))
        self.assertEqual(result["affected"][0]["switches"], ["next"])
        complaint = needlepoint("status", "--dir", self.dir).stderr
        self.assertIn("Switch next counts packets that switch local counts too", complaint)

        with (self.dir / "cluster.toml").open("a") as file:
            file.write("\n[core_ports]\nnext = [0]\n")
        self.succeed("node", "restart", "next")
        result = pass_both()
        self.assertEqual((result["status"], result["rows"]), ("exact", [{"n": 100}]))

    def start_two_switches(self, query):
        self.succeed("up", "--interface", "near0", "--queries", self.write("q.npq", query))
        added = self.succeed("node", "add", "switch", "next", "--interface", "near1", "--json")
        self.succeed("watch", "--from", json.loads(added)["from"], "--count", 1)

    def assert_counts_once(self, window):
        result = json.loads(self.succeed("watch", "--json", "--from", window, "--count", 1))
        self.assertEqual((result["status"], result["rows"]), ("degraded", [{"n": 100}]))
        self.assertEqual(result["affected"][0]["switches"], ["next"])

    def test_transit_through_a_queue_counts_once(self):
        self.start_two_switches("query q { packets | reduce n = count() }")
        window = sleep_into_next_window()
        send_transit(seconds=0.1)
        self.assert_counts_once(window)

    def test_transit_early_in_a_long_window_counts_once(self):
        self.start_two_switches("query q every 9s { packets | reduce n = count() }")
        while (window := sleep_into_next_window()) % 3 == 2:
            pass
        send_transit()
        self.assert_counts_once(window)

    def test_a_switch_that_restarts_without_one_interface_reads_the_other_and_says_why(self):
        self.succeed("up", "--interface", "near0,near1")
        self.succeed("watch", "--count", 1)
        self.succeed("down")
        subprocess.run(["ip", "link", "del", "near1"], check=True)
        self.succeed("up")
        cause = "near1: it is not being read"
        eventually(lambda: cause in needlepoint("status", "--dir", self.dir).stderr)
        first = sleep_into_next_window()
        send("far0", 10, 60)
        rows = [row for result in self.results_since(first) for row in result["rows"]]
        self.assertEqual(sum(row["frames"] for row in rows), 10)

    def test_starts_nothing_for_bad_interfaces(self):
        config = self.write("c.toml", "[core_ports]\nlocal = [1]\n")
        for options, problem in (
            (["absent"], "cannot capture on absent"),
            (["near0:x"], "not a list of interfaces"),
            (["near0:1,near1"], "give near1 its number"),
            (["near0,near0"], "would read near0 twice"),
            (["near0,near1:7", "--config", config], "none of its interfaces has that"),
        ):
            done = needlepoint("up", "--dir", self.dir, "--interface", *options)
            self.assertNotEqual(done.returncode, 0)
            self.assertIn(problem, done.stderr)
            self.assertFalse((self.dir / "cluster.toml").exists())


if __name__ == "__main__":
    unittest.main()
