"""Sends one capture through Open vSwitch and pmacct, beside an exact switch, in a network namespace
of its own. Every bound of every result must hold the answer of `reference`."""

import contextlib
import ctypes
import ipaddress
import json
import math
import os
import random
import re
import shutil
import signal
import socket
import struct
import subprocess
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from live_test import CLONE_NEWNET, WINDOW_SECONDS
from local_cluster import ClusterTestCase, eventually, needlepoint
from schedule import needs

PORT = "127.0.0.1:6343"
ONE_IN = 10
LINKS = ("local", "ovs", "pmacct")
VICTIM = "198.51.100.200"
QUERIES = """
query total [alerts = "off"] { packets | reduce n = count() }
query hosts [alerts = "off"] { packets | reduce n = count(), bytes = sum(frame.len) by ip.dst }
query each [alerts = "off"] { packets | reduce n = count() by switch }
query slow [alerts = "off"] every 9s { packets | reduce n = count() by ip.dst | filter n > 9000 }
query nets [group_alerts_by = "ip.dst/24"] {
  packets | filter ip.proto == 17 | reduce n = count() by ip.dst | filter n > 3000
}
query flood { packets | filter ip.proto == 17 | reduce n = count() by ip.dst | filter n > 2000 }
"""
# pmacct sends counters only every 20 s, so an alert that awaited them would not end in time.
CONFIG = '[captures]\nrepeats = "count"\n[sampling.unsampled_ports]\npmacct = [0x3fffffff]\n'
SPREAD = "query spread { packets | distinct ip.dst, ip.src | reduce n = count() by ip.dst }"
# The clocks of the sender and the switches cannot agree to the packet, so a boundary is left quiet.
QUIET_SECONDS = 0.1
CALM_SECONDS = 0.02
MOST_MOVED = 10 * ONE_IN
BURSTS = 280
PACKETS_IN_BURST = 50


def frame(source, destination, protocol, length):
    header = struct.pack("!BBHIBBH", 0x45, 0, length - 14, 0, 64, protocol, 0)
    addresses = source.to_bytes(4, "big") + socket.inet_aton(destination)
    ports = struct.pack("!HHHHIBB", 4000, 5000, length - 34, 0, 0, 0x50, 0x10)
    ethernet = bytes.fromhex("020000000001 020000000002 0800")
    return (ethernet + header + addresses + ports).ljust(length, b"\0")


def make_bursts(dice, attacked):
    """A window's packets for one link: uneven TCP to 40 hosts, and perhaps a flood of UDP."""
    hosts = [f"198.51.100.{rank}" for rank in range(1, 41)]
    weights = [1 / rank for rank in range(1, 41)]
    usual = [
        frame(0xC0000200 + dice.randrange(200), host, 6, dice.choice([64, 576, 1500]))
        for host in dice.choices(hosts, weights, k=2_000)
    ]
    flood = [frame(0xCB007100 + i, VICTIM, 17, 500) for i in range(200)] * (3 if attacked else 0)
    return [dice.choices(usual + flood, k=PACKETS_IN_BURST) for _ in range(BURSTS)]


def windows_taken(step):
    """Those of its start, its middle and its end."""
    start = time.time()
    step()
    end = time.time()
    return [int(when // WINDOW_SECONDS) for when in (start, (start + end) / 2, end)]


def hurry(pid):
    """A sender or an exporter that waits for a core sends late, which rightly widens the bounds."""
    with contextlib.suppress(PermissionError):
        os.setpriority(os.PRIO_PROCESS, pid, -15)


def covers(pattern, value):
    if isinstance(pattern, str) and "/" in pattern:
        return ipaddress.ip_address(value) in ipaddress.ip_network(pattern)
    return pattern == value


def narrowest(result, row):
    entries = [
        entry
        for entry in result["affected"]
        if all(covers(pattern, row[column]) for column, pattern in entry["keys"].items())
    ]
    named = [entry for entry in entries if entry["keys"] == {k: row[k] for k in result["keys"]}]
    return named or entries


def holds(entry, row):
    return all(
        (low or 0) <= row[column] <= (math.inf if high is None else high)
        for column, (low, high) in entry["bounds"].items()
    )


def missing(result):
    return {name for entry in result["affected"] for name in entry.get("switches", [])}


class SflowTestCase(ClusterTestCase):
    def setUp(self):
        if ctypes.CDLL(None).unshare(CLONE_NEWNET) != 0:
            self.skipTest("needs a network namespace")
        super().setUp()
        if (ipv6 := Path("/proc/sys/net/ipv6/conf/default/disable_ipv6")).exists():
            ipv6.write_text("1")
        self.run_program("ip", "link", "set", "lo", "up")

    def run_program(self, *arguments):
        done = subprocess.run(
            list(map(str, arguments)), capture_output=True, text=True, check=False
        )
        self.assertEqual(done.returncode, 0, done.stderr)

    def results(self, query, first, last):
        printed = self.succeed("watch", query, "--from", first, "--count", last - first + 1)
        return [json.loads(line) for line in printed.splitlines()]


@needs(cores=4, seconds=100)
@unittest.skipUnless(all(map(shutil.which, ["ovs-vsctl", "pmacctd", "nft"])), "needs exporters")
class RealExportersTest(SflowTestCase):
    def start(self, *arguments):
        log = self.enterContext((self.folder / f"{arguments[0]}.log").open("w"))
        folders = dict.fromkeys(["OVS_RUNDIR", "OVS_LOGDIR", "OVS_DBDIR"], str(self.folder))
        process = subprocess.Popen(
            list(map(str, arguments)),
            stdout=log,
            stderr=log,
            env=os.environ | folders,
            start_new_session=True,
        )
        hurry(process.pid)
        self.addCleanup(process.wait)
        self.addCleanup(os.killpg, process.pid, signal.SIGKILL)
        return process

    def ovs(self, words):
        self.run_program("ovs-vsctl", f"--db=unix:{self.folder}/db.sock", *words.split())

    def start_exporters(self):
        for name in LINKS:
            self.run_program(
                "ip", "link", "add", name, "type", "veth", "peer", "name", f"to-{name}"
            )
            for end in (name, f"to-{name}"):
                self.run_program("ip", "link", "set", end, "up")
        self.run_program("ovsdb-tool", "create", self.folder / "conf.db")
        self.start("ovsdb-server", self.folder / "conf.db", f"--remote=punix:{self.folder}/db.sock")
        self.ovs("--retry --timeout=60 --no-wait init")
        self.vswitch = self.start("ovs-vswitchd", f"unix:{self.folder}/db.sock")
        self.ovs("add-br br0 -- set bridge br0 datapath_type=netdev -- add-port br0 ovs")
        self.ovs(
            f'-- --id=@s create sflow agent=lo target="{PORT}" sampling={ONE_IN} polling=1'
            " -- set bridge br0 sflow=@s"
        )
        # Its capture library holds packets until a block is full, which long ones do sooner.
        settings = (
            f"pcap_interface: pmacct\nsnaplen: 1600\nplugins: sfprobe\nsampling_rate: {ONE_IN}\n"
            f"sfprobe_receiver: {PORT}\nsfprobe_source_ip: 127.0.0.2\nsfprobe_agentip: 127.0.0.2\n"
        )
        self.start("pmacctd", "-f", self.write("pmacctd.conf", settings))

    def drop_datagrams(self):
        rule = "udp dport 6343 numgen inc mod 10 == 0 drop"
        chain = "type filter hook input priority 0"
        self.run_program("nft", f"table ip lossy {{ chain input {{ {chain}; {rule}; }}; }}")

    def play(self, script):
        """Sends a window of packets for each step, and does the step a third of the way through."""
        dice = random.Random(60)
        usual, attacked = ({name: make_bursts(dice, i) for name in LINKS} for i in (False, True))
        senders = {}
        for name in LINKS:
            senders[name] = self.enterContext(socket.socket(socket.AF_PACKET, socket.SOCK_RAW))
            senders[name].bind((f"to-{name}", 0))
        sent = {name: [] for name in LINKS}
        self.addCleanup(os.setpriority, os.PRIO_PROCESS, 0, os.getpriority(os.PRIO_PROCESS, 0))
        hurry(0)
        first = int(time.time() // WINDOW_SECONDS) + 1
        for window, (is_attacked, step) in enumerate(script, first):
            start = window * WINDOW_SECONDS + QUIET_SECONDS
            end = (window + 1) * WINDOW_SECONDS - QUIET_SECONDS
            for burst in range(BURSTS):
                due = start + (end - start) * burst / BURSTS
                time.sleep(max(0, due - time.time()))
                self.lateness[window] = max(self.lateness.get(window, 0), time.time() - due)
                if burst == BURSTS // 3 and step:
                    self.windows_of[window - first] = self.steps.submit(windows_taken, step)
                for name in LINKS:
                    for packet in (attacked if is_attacked else usual)[name][burst]:
                        if (now := time.time()) < end:
                            senders[name].send(packet)
                            sent[name].append((now, packet))
        return first, sent

    def true_results(self, sent):
        traces = self.folder / "traces"
        traces.mkdir()
        for name, packets in sent.items():
            with (traces / f"{name}.pcap").open("wb") as file:
                file.write(struct.pack("<IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, 64, 1))
                for when, packet in packets:
                    stamp = divmod(int(when * 1e6), 1_000_000)
                    file.write(struct.pack("<IIII", *stamp, 64, len(packet)) + packet[:64])
        truth = self.folder / "truth.jsonl"
        queries = self.folder / "queries.npq"
        done = needlepoint(
            "reference",
            "--traces",
            traces,
            "--queries",
            queries,
            "--repeats",
            "count",
            "--out",
            truth,
        )
        self.assertEqual(done.returncode, 0, done.stderr)
        return [json.loads(line) for line in truth.read_text().splitlines()]

    def assert_holds(self, result, truth):
        self.assertEqual(result["status"], "degraded")
        true_rows = {tuple(row[key] for key in result["keys"]): row for row in truth["rows"]}
        for row in result["rows"]:
            self.assertIn(tuple(row[key] for key in result["keys"]), true_rows, result)
        for row in truth["rows"]:
            entries = narrowest(result, row)
            if entries or result["query"] != "each":
                self.assertTrue(any(holds(entry, row) for entry in entries), (row, result))
            else:
                self.assertIn(row, result["rows"])

    def assert_narrow(self, results, truths):
        """Samples that a stall has made late rightly raise an upper bound. So the whole width is
        judged only on a calm host, and src/sampled/lag_test.cc judges it in virtual time."""
        widths = []
        for result in results:
            each = truths["each", result["window"]]["rows"]
            sampled = sum(row["n"] for row in each if row["switch"] != "local")
            # A normal tail of 10^-9 lies 6.11 deviations out, on either side.
            required = 6.11 * math.sqrt(sampled * (ONE_IN - 1))
            entry = result["affected"][0]
            low, high = entry["bounds"]["n"]
            self.assertLess(result["sampled"]["estimate"][0]["n"] - low, 1.5 * required)
            if entry["reason"] == "sampled" and result["sampled"]["unchecked"] < 2:
                widths.append((high - low) / (2 * required))
        self.assertNotEqual(widths, [])
        late = max(self.lateness[result["window"]] for result in results)
        print(f"The sender was up to {late:.3f} s late. Widths over those required: {widths}")
        if late < CALM_SECONDS:
            self.assertGreaterEqual(sum(width < 1.5 for width in widths), 2, widths)

    def forgive_hidden_delay(self, result):
        """On a host that stalls, an exporter can hold a few samples of a flood until the window
        after it, with no sign of that. The bounds assume otherwise: see docs/known-issues.md."""
        if max(self.lateness.values()) >= CALM_SECONDS:
            rows = result["rows"]
            result["rows"] = [
                row for row in rows if row["ip.dst"] != VICTIM or row["n"] > MOST_MOVED
            ]

    def pause(self, pid, seconds):
        os.kill(pid, signal.SIGSTOP)
        time.sleep(seconds)
        os.kill(pid, signal.SIGCONT)

    def test_bounds_hold_the_truth_through_faults(self):
        self.steps = self.enterContext(ThreadPoolExecutor())
        self.windows_of = {}  # By step.
        self.lateness = {}  # The sender's longest, by window.
        self.start_exporters()
        self.succeed(
            *("up", "--interface", "local", "--sflow", PORT),
            *("--exporter", "ovs=127.0.0.1", "--exporter", "pmacct=127.0.0.2"),
            *("--queries", self.write("queries.npq", QUERIES)),
            *("--config", self.write("config.toml", CONFIG)),
        )
        self.succeed("watch", "total", "--count", 1)  # The first window may be two boundaries away.
        switch = next(p["pid"] for p in self.processes("switch") if p["id"] == "ovs")
        stream = self.processes("stream")[0]["pid"]
        steps = {
            5: self.drop_datagrams,
            7: lambda: self.run_program("nft", "delete table ip lossy"),
            8: lambda: self.ovs(f"set sflow . sampling={4 * ONE_IN}"),
            11: lambda: self.pause(self.vswitch.pid, 2),
            13: lambda: os.kill(stream, signal.SIGKILL),
            15: lambda: os.kill(switch, signal.SIGKILL),
            16: lambda: self.succeed("up"),
        }
        first, sent = self.play([(2 <= i < 7, steps.get(i)) for i in range(22)])
        last = first + 20  # The exporters have nothing to send after the very last.
        self.steps.shutdown()
        windows_of = {index: step.result() for index, step in self.windows_of.items()}

        got = {
            name: self.results(name, first, last) for name in ("total", "hosts", "each", "flood")
        }
        got["slow"] = self.results("slow", first, first + 5)
        self.forgive_hidden_delay(got["hosts"][7])
        results = {(r["query"], r["window"]): r for some in got.values() for r in some}
        truths = {(t["query"], t["window"]): t for t in self.true_results(sent)}
        for name, result in results.items():
            with self.subTest(name):
                self.assert_holds(result, truths[name])

        total = got["total"]
        self.assertEqual([result["window"] for result in total], list(range(first, last + 1)))
        for index in (3, 4, 6, 10, 13, 20):
            self.assertEqual(missing(total[index]), set(), index)
        self.assertEqual([total[i]["sampled"]["one_in"] for i in (3, 10)], [ONE_IN, 4 * ONE_IN])
        for index in (11, 15):
            self.assertEqual(missing(total[windows_of[index][1] - first]), {"ovs"}, index)
        # The rate changes at an unknown moment of the command.
        began, _, ended = (window - first for window in windows_of[8])
        self.assertIn({"ovs"}, map(missing, total[began : ended + 1]))

        self.assert_narrow(total[1:5], truths)

        printed = self.succeed("history", "flood", "--events", "--from", "10m", "--json")
        start, *_, end = (event for event in map(json.loads, printed.splitlines()) if event["key"])
        # If Open vSwitch's counters come too late for window 10, the end must await the faults'.
        is_confirmed = "awaited_windows" not in got["flood"][10]["sampled"]
        self.assertLess(end["window"], first + (15 if is_confirmed else 21))
        self.assertEqual((start["event"], start["window"]), ("start", first + 2))
        self.assertEqual((start["key"], start["certainty"]), ({"ip.dst": VICTIM}, "certain"))
        self.assertEqual((end["event"], end["id"]), ("end", start["id"]), end)


class PortTest(SflowTestCase):
    def send_from(self, address, datagram):
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as sender:
            sender.bind((address, 0))
            sender.sendto(datagram, ("127.0.0.1", 6343))

    def problems(self):
        return "\n".join(self.status()["problems"])

    def test_status_names_strangers_and_flow_records(self):
        ports = "[core_ports]\nr1 = [502]\n[sampling.unsampled_ports]\nr1 = [503]\n"
        config = self.write("config.toml", ports)
        self.succeed("up", "--sflow", PORT, "--exporter", "r1=127.0.0.1", "--config", config)
        self.send_from("127.0.0.9", bytes(28))
        self.send_from("127.0.0.1", struct.pack("!HH12x", 10, 16))
        eventually(lambda: "127.0.0.9 has sent 1 datagram to 127.0.0.1:6343" in self.problems())
        self.assertIn("Switch r1 has dropped 1 datagram. The last was IPFIX", self.problems())
        result = json.loads(self.succeed("watch", "traffic", "--count", 1))
        self.assertEqual(missing(result), {"r1"})

    def test_node_add_names_the_queries_that_it_would_blind(self):
        self.succeed("up", "--interface", "lo", "--queries", self.write("q.npq", SPREAD))
        add = ("node", "add", "switch", "r1", "--sflow", PORT, "--exporter", "127.0.0.1")
        refused = needlepoint(*add, "--dir", self.dir)
        self.assertNotEqual(refused.returncode, 0)
        self.assertIn("without upper bounds: spread.", refused.stderr)
        self.assertIn("r1: serves from", self.succeed(*add, "--force"))
        twin = needlepoint(*add[:3], "r2", *add[4:], "--force", "--dir", self.dir)
        self.assertIn("each needs an exporter of its own", twin.stderr)
        self.succeed(*add[:3], "r2", *add[4:-1], "127.0.0.2", "--force")

    def test_admission_says_what_samples_cannot_answer(self):
        config = self.write("config.toml", "[sampling.one_in]\nlocal = 1000\n")
        self.succeed("up", "--interface", "lo", "--config", config)
        printed = self.succeed("query", "add", self.write("q.npq", QUERIES + SPREAD))
        self.assertRegex(printed, r"flood: .*\n  warning: at 1 in 1000, its threshold of 2000 is")
        self.assertRegex(printed, r"spread: .*\n  warning: it counts distinct values")
        self.assertRegex(printed, r"total: .*\nhosts: ")

    def test_up_refuses_what_it_cannot_answer_honestly(self):
        short = self.write("config.toml", 'window = "1s"\n')
        self.run_program("ip", "address", "add", "192.0.2.10/24", "dev", "lo")
        for arguments, why in [
            (("--sflow", "192.0.2.10:6343"), "needs its router's address"),
            (("--sflow", PORT, "--exporter", "router.example"), "must be an IP address"),
            (("--sflow", PORT, "--config", short), "a window of at least 2s"),
        ]:
            self.assertIn(why, needlepoint("up", *arguments, "--dir", self.dir).stderr)

    def test_init_puts_many_routers_on_one_port_beside_an_exact_switch(self):
        out = self.folder / "site" / "cluster.toml"
        done = needlepoint(
            *("init", "--out", out, "--switch", "tap=127.0.0.1/lo"),
            *("--router", f"r1={PORT}/127.0.0.2", "--router", f"r2={PORT}/127.0.0.3"),
            *(f"--{role}-hosts=127.0.0.1" for role in ("stream", "planner", "etcd")),
        )
        self.assertEqual(done.returncode, 0, done.stderr)
        host = self.background("host", "--cluster", out, "--name", "127.0.0.1", "--dir", self.dir)
        self.addCleanup(host.wait)
        self.addCleanup(host.terminate)

        def drops():
            self.send_from("127.0.0.2", struct.pack("!HH20x", 9, 0))
            self.send_from("127.0.0.3", struct.pack("!HH12x", 10, 16))
            printed = needlepoint("status", "--cluster", out, "--dir", self.dir).stderr
            return all(re.search(f"{s} has dropped .* was {k}", printed) for s, k in kinds.items())

        kinds = {"r1": "NetFlow v9", "r2": "IPFIX"}
        eventually(drops)


if __name__ == "__main__":
    unittest.main()
