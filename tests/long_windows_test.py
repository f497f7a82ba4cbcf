"""Queries with windows of their own or a long past, on real processes."""

import json
import os
import re
import shutil
import signal
import struct
import time
from ipaddress import IPv4Address
from itertools import pairwise

from known_bug import known_bug
from local_cluster import DEMO, ClusterTestCase, eventually, needlepoint, processes_using
from schedule import needs

START = 1_800_000_000  # The start of an hour.
SERVER = "203.0.113.80"
HELD = {"ip.dst": SERVER, "conns": 6000}
STOCK = """
query brief = slow_connections();
query held every 1m = held_connections();
query sudden = suddenly_popular();
query new = newly_popular_counted();
"""

CUSTOMERS = """
table customers from "customers.csv" by prefix;
query usage every 12s {
  packets | lookup customers on net.dst | reduce bytes = sum(net.len) by customer
}
query past {
  let busy = packets | reduce n = count() | filter n > 0;
  earlier(busy, 1h, 3s) | reduce total = sum(n)
}
query short { packets | reduce n = count() }
"""


def segment(source, destination, port):
    ip = struct.pack("!BBHIBBHII", 0x45, 0, 50, 0, 64, 6, 0, source, int(IPv4Address(destination)))
    tcp = struct.pack("!HHIIBBHI", port, 80, 1, 1, 0x50, 0x18, 1000, 0)
    return bytes(12) + b"\x08\x00" + ip + tcp + b"X-a: bcd\r\n"


class LongWindowsTest(ClusterTestCase):
    def write_traces(self, packets):
        """Takes each packet's second, source, destination and port. Two switches share them."""
        folder = self.folder / "traces"
        folder.mkdir()
        files = [[struct.pack("<IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 1)] for _ in range(2)]
        for second, source, destination, port in sorted(packets):
            frame = segment(0x0A000000 + source, destination, port)
            time = (START + int(second), int(second % 1 * 1e6))
            files[source % 2].append(struct.pack("<IIII", *time, len(frame), len(frame)) + frame)
        for name, parts in zip("ab", files, strict=True):
            (folder / f"{name}.pcap").write_bytes(b"".join(parts))
        return folder

    def lines(self, *arguments):
        return [json.loads(line) for line in self.succeed(*arguments, "--json").splitlines()]

    def result(self, query, window):
        return self.lines("watch", query, "--from", window, "--count=1")[0]

    def test_a_replay_runs_on_to_the_end_of_the_long_window(self):
        drips = [(4 + i / 400 + 15 * k, i, SERVER, 999) for i in range(6000) for k in range(2)]
        queries = STOCK
        inputs = ["--traces", self.write_traces(drips), "--queries", self.write("q.npq", queries)]
        results = self.lines("run", *inputs)
        self.assertEqual([r["rows"] for r in results if r["query"] == "brief"], [[]] * 19)
        (held,) = (r for r in results if r["query"] == "held")
        self.assertEqual(
            [held[name] for name in ("window", "start", "seconds", "status", "rows")],
            [START // 3 + 19, "2027-01-15T08:00:00Z", 60, "exact", [HELD]],
        )
        self.assertIn(held, map(json.loads, needlepoint("reference", *inputs).stdout.splitlines()))

    def test_a_ramp_is_new_and_a_steady_host_is_not(self):
        ramp = [(66 + 3 * k, i, SERVER, 999) for k in range(8) for i in range(100 << k)]
        steady = [(second, i, "192.0.2.1", 999) for second in (0, 87) for i in range(12_800)]
        traces = self.write_traces(ramp + steady)
        results = self.lines("run", "--traces", traces, "--queries", self.write("q.npq", STOCK))
        rows = {r["query"]: r["rows"] for r in results if r["window"] == (START + 87) // 3}
        self.assertEqual(rows["new"], [{"ip.dst": SERVER, "sources": 12_800}])
        self.assertEqual(rows["sudden"], [{"ip.dst": "192.0.2.1"}])

    def test_a_piece_that_is_lost_for_hours_is_no_empty_past(self):
        traces = self.write_traces((second, i, SERVER, 9) for second in (0, 1) for i in range(40))
        first = (traces / "a.pcap").read_bytes()
        shutil.rmtree(traces)
        self.write_traces((43_200 + second, i, SERVER, 9) for second in (0, 4) for i in range(40))
        (traces / "b.pcap").rename(traces / "a.pcap2")
        (traces / "a.pcap").write_bytes(first)
        query = """query q {
            let busy = packets | reduce n = count() by ip.dst | filter n > 10;
            busy | anti join earlier(busy, 20m, 10m) on ip.dst | map ip.dst }"""
        last = self.lines("run", "--traces", traces, "--queries", self.write("q.npq", query))[-1]
        self.assertEqual([last["status"], last["rows"]], ["degraded", []])
        self.assertEqual(last["suspects"], [{"ip.dst": SERVER}])

    def test_a_switch_that_a_scenario_took_down_is_missing_from_the_long_window(self):
        scenario = """
            windows = 4
            network = {switches = 2, packets_per_second = 2_000}
            queries.text = "query q every 12s { packets | reduce n = count() }"
            [[outage]]
            name = "switch-2"
            start_window = 1
            windows = 1"""
        (result,) = self.lines("run", "--scenario", self.write("s.toml", scenario))
        self.assertEqual([entry["switches"] for entry in result["affected"]], [["switch-2"]])

    def test_a_first_query_with_an_odd_window_is_not_dropped_in_silence(self):
        odd = self.write("odd.npq", "query odd every 10s { packets | reduce n = count() }")
        inputs = ["--scenario", DEMO, "--queries", odd]
        hosts = [f"--{role}-hosts=127.0.0.1" for role in ("switch", "stream", "planner", "etcd")]
        done = needlepoint("init", "--out", self.folder / "site" / "cluster.toml", *inputs, *hosts)
        self.assertEqual(done.returncode, 2)
        self.assertIn("`every 10s` in odd is not a multiple", done.stderr)

        needlepoint("up", *inputs, "--dir", self.dir)
        [failed] = self.lines("query", "ls")[0]["failed"]
        self.assertEqual(failed["name"], "odd")
        self.assertIn("not a multiple", failed["failure"])
        self.assertIn("mended or removed: odd", needlepoint("status", "--dir", self.dir).stderr)
        self.succeed("query", "rm", "odd")
        self.assertEqual(self.lines("query", "ls")[0]["failed"], [])

    def write_table(self, name):
        self.write("customers.csv", f"prefix,customer\n0.0.0.0/0,{name}\n::/0,six\n")
        return self.write("customers.npq", CUSTOMERS)

    def test_a_window_outlasts_an_edit_of_its_table_and_its_stream_node(self):
        config = self.write("config.toml", "[stream]\nnodes = 3\n")
        self.succeed(
            "up", "--scenario", DEMO, "--config", config, "--queries", self.write_table("first")
        )
        odd = self.write("odd.npq", "query odd every 10s { packets | reduce n = count() }")
        refused = needlepoint("query", "add", odd, "--dir", self.dir)
        self.assertEqual(refused.returncode, 3)
        self.assertIn("not a multiple of the cluster's window of 3s", refused.stdout)

        # The edit then takes effect in the middle of a long window.
        self.succeed("watch", "short", "--count=1")
        eventually(lambda: self.status()["window"] % 4 == 0)
        answer = self.lines("query", "add", self.write_table("second"))[0]
        first = next(v["first_window"] for v in answer["verdicts"] if v["name"] == "usage")
        queries = self.lines("query", "ls")[0]["queries"]
        self.kill("stream", *{q["owner"] for q in queries if q["name"] in ("usage", "past")})

        for window, version, name in (first - 4, 1, "first"), (first, 2, "second"):
            result = self.result("usage", window - 3)
            self.assertEqual((result["window"], result["version"]), (window, version))
            self.assertEqual(sorted(row["customer"] for row in result["rows"]), [name, "six"])
        why = self.lines("query", "why", "usage", "six", "--window", first - 2)[0]
        self.assertEqual((why["answer"], why["window"]), ("present", first))
        self.assertIn("every    12s", self.succeed("query", "explain", "usage"))

        # Its new owner has read what the dead one kept. A busy host can leave a window in doubt.
        past = self.result("past", first + 2)
        self.result("short", first + 1)
        counted = [
            r for r in self.lines("history", "short", "--from", "1h") if r["window"] < first + 2
        ]
        if all(r["status"] == "exact" for r in [past, *counted]):
            self.assertEqual(past["rows"], [{"total": sum(r["rows"][0]["n"] for r in counted)}])
        self.assertGreater(past["rows"][0]["total"], 0)

        eventually(lambda: "overdue" not in str(self.status()["problems"]))
        stored = self.lines("history", "usage", "--from", "1h")
        self.assertEqual({b["window"] - a["window"] for a, b in pairwise(stored)}, {4})

        def events():
            return self.lines("history", "usage", "--events", "--from", "1h")

        eventually(lambda: any(e["key"] == {"customer": "second"} for e in events()))
        ends = [e for e in events() if e["event"] == "end" and e["key"] == {"customer": "six"}]
        self.assertEqual(ends, [])

    def test_a_switch_that_leaves_in_mid_window_counts_until_then(self):
        queries = """
            query long every 24s { packets | reduce n = count() by switch }
            query short { packets | reduce n = count() by switch }"""
        self.succeed("up", "--scenario", DEMO, "--queries", self.write("q.npq", queries))
        eventually(lambda: self.status()["window"] % 8 < 3)
        answer = self.succeed("node", "rm", "switch", "switch-1")
        gone = int(re.search(r"from window (\d+)", answer)[1])
        result = self.result("long", gone)
        self.assertEqual(result["affected"], [])

        def counted(results):
            return sum(
                row["n"] for r in results for row in r["rows"] if row["switch"] == "switch-1"
            )

        self.result("short", result["window"])
        shorts = self.lines("history", "short", "--from", "1h")
        shorts = [r for r in shorts if r["window"] // 8 == gone // 8]
        if all(r["status"] == "exact" for r in shorts):
            self.assertEqual(counted([result]), counted(shorts))
        self.assertGreaterEqual(counted([result]), counted(shorts))

    def up_at_the_start_of_a_long_window(self):
        queries = """
            query long every 24s { packets | reduce n = count() by switch }
            query short { packets | reduce n = count() }"""
        scenario = 'window = "500ms"\nnetwork = {switches = 2, packets_per_second = 2_000}'
        inputs = ["--scenario", self.write("s.toml", scenario), "--first-window", 2 * START]
        self.succeed("up", *inputs, "--windows=1000", "--queries", self.write("q.npq", queries))
        self.succeed("watch", "short", "--count=1")

    def test_a_drain_names_the_end_of_the_open_long_window(self):
        self.up_at_the_start_of_a_long_window()
        answer = self.succeed("drain", "switch-1")
        first, until = map(int, re.findall(r"window (\d+)", answer))
        self.assertEqual(until, (first - 1) // 48 * 48 + 47)
        self.succeed("undrain", "switch-1")
        before = "query before every 24s { let x = packets | reduce n = count(); previous(x) }"
        self.succeed("query", "add", self.write("before.npq", before))
        first, until = map(int, re.findall(r"window (\d+)", self.succeed("drain", "switch-1")))
        self.assertEqual(until, (first - 1) // 48 * 48 + 47 + 48)

    def test_a_change_of_site_keeps_the_counts_of_the_open_long_window(self):
        self.up_at_the_start_of_a_long_window()
        (address,) = (p["address"] for p in self.processes("switch") if p["id"] == "switch-1")
        answer = self.succeed("node", "add", "switch", "switch-1", address, "--site", "new")
        result = self.result("long", int(re.search(r"from window (\d+)", answer)[1]) - 1)
        missing = {name for entry in result["affected"] for name in entry.get("switches", [])}
        with known_bug():
            self.assertNotIn("switch-1", missing)

    def test_a_removed_switch_exits_after_the_open_long_window(self):
        self.up_at_the_start_of_a_long_window()
        (pid,) = (p["pid"] for p in self.processes("switch") if p["id"] == "switch-1")
        answer = self.succeed("node", "rm", "switch", "switch-1")
        gone = int(re.search(r"from window (\d+)", answer)[1])
        result = self.result("long", gone - 1)
        self.assertIn("switch-1", [row["switch"] for row in result["rows"]])
        eventually(lambda: pid not in processes_using(self.dir))

    @needs(seconds=70)
    def test_a_removed_switch_stays_until_its_long_window_is_read(self):
        self.up_at_the_start_of_a_long_window()
        (pid,) = (p["pid"] for p in self.processes("switch") if p["id"] == "switch-1")
        streams = [process["pid"] for process in self.processes("stream")]
        answer = self.succeed("node", "rm", "switch", "switch-1")
        gone = int(re.search(r"from window (\d+)", answer)[1])
        self.result("short", gone + 25)  # The plans that it served under have been deleted by then.
        for stream in streams:
            os.kill(stream, signal.SIGSTOP)
        try:
            time.sleep(23)  # The fault: until over 20 windows after the close.
        finally:
            for stream in streams:
                os.kill(stream, signal.SIGCONT)
        result = self.result("long", gone - 1)
        self.assertIn("switch-1", [row["switch"] for row in result["rows"]])
        eventually(lambda: pid not in processes_using(self.dir))

    def test_a_removed_switch_stays_for_a_long_previous(self):
        queries = """
            query q every 10m { let x = packets | reduce n = count(); previous(x) }
            query short { packets | reduce n = count() }"""
        scenario = 'window = "500ms"\nnetwork = {switches = 2, packets_per_second = 2_000}'
        inputs = ["--scenario", self.write("s.toml", scenario)]
        self.succeed("up", *inputs, "--queries", self.write("q.npq", queries))
        self.succeed("watch", "short", "--count=1")
        switches = {process["pid"] for process in self.processes("switch")}
        self.assertEqual(len(switches), 2)
        answer = self.succeed("node", "rm", "switch", "switch-1")
        gone = int(re.search(r"from window (\d+)", answer)[1])
        self.result("short", gone)
        self.add_query("later")
        self.result("short", gone + 40)  # Its plans have been deleted by then.
        self.assertLessEqual(switches, set(processes_using(self.dir)))

    def test_a_result_that_is_past_the_retention_is_not_overdue(self):
        queries = """
            query hourly every 1h { packets | reduce n = count() by switch }
            query short { packets | reduce n = count() }"""
        config = self.write("config.toml", '[store]\nretention = "3s"\n')
        inputs = ["--config", config, "--queries", self.write("q.npq", queries)]
        last = START // 3 - 1
        self.succeed("up", "--scenario", DEMO, "--first-window", last, "--windows=100", *inputs)
        self.result("short", last + 8)  # Two sweeps have passed by then.
        self.assertNotIn("hourly", str(self.status()["problems"]))
        self.assertEqual(self.lines("query", "why", "hourly", "switch-1")[0]["window"], last)
