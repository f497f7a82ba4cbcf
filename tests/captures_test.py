"""Replays of captures that are rotated, cut, wrapped, or of several ports."""

import bz2
import json
import lzma
import struct
import subprocess
import tomllib

from local_cluster import DEMO, ClusterTestCase, needlepoint

IPV4 = bytes.fromhex("4500 0028 0000 0000 4006 0000 c0000201 c6336407")
SYN = bytes(12) + b"\x08\0" + IPV4 + bytes.fromhex("04d2 0050 00000000 00000000 5002 2000 00000000")
QUERIES = """
query all { packets | reduce n = count() by switch }
query gets { packets | filter payload contains "GET " | reduce n = count() by switch }
query ports { packets | filter tcp.dstport == 80 | reduce n = count() by switch }
query syns { packets | filter tcp.flags.syn == 1 | reduce n = count() by switch }
"""


def pcap(windows, frame=SYN, snap_length=65535):
    """One frame in each of the windows."""
    data = struct.pack("<IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, snap_length, 1)
    kept = frame[:snap_length]
    for window in windows:
        data += struct.pack("<IIII", 3 * window, 0, len(kept), len(frame)) + kept
    return data


def segment(number, length=40):
    """An IP packet that its sequence number tells from others."""
    packet = SYN[14:16] + struct.pack(">H", length) + SYN[18:38] + struct.pack(">I", number)
    return (packet + SYN[42:]).ljust(length, b"x")


def ethernet(packet):
    return bytes.fromhex("020000000001 020000000002 0800") + packet


def cooked(port, packet, outgoing=False):
    return struct.pack(">HHIHBB8x", 0x800, 0, port, 1, 4 * outgoing, 6) + packet


def frames_by_window(windows, link=1):
    """Each window's frames are 0.1 ms apart, from window 10 on."""
    data = struct.pack("<IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, 65535, link)
    for window, frames in enumerate(windows, 10):
        for i, frame in enumerate(frames):
            data += struct.pack("<IIII", 3 * window, 100 * i, len(frame), len(frame)) + frame
    return data


class CapturesTest(ClusterTestCase):
    def replay(self, files, *options, config=None, command="run"):
        traces = self.folder / "traces"
        traces.mkdir(exist_ok=True)
        for name, content in files.items():
            (traces / name).write_bytes(content)
        if config:
            options += ("--config", self.write("c.toml", config))
        queries = self.write("q.npq", QUERIES)
        return needlepoint(command, "--traces", traces, "--queries", queries, *options)

    def outcomes(self, done, query):
        """For each window, its status and the count at the switch `edge`."""
        self.assertEqual(done.returncode, 0, done.stderr)
        results = (json.loads(line) for line in done.stdout.splitlines())
        return [
            (result["status"], sum(row["n"] for row in result["rows"] if row["switch"] == "edge"))
            for result in results
            if result["query"] == query
        ]

    def test_a_rotated_capture_that_ends_inside_a_packet(self):
        done = self.replay({"edge.pcap": pcap([10, 11]), "edge.pcap1": pcap([11, 12, 12])[:-9]})
        self.assertEqual(self.outcomes(done, "syns"), [("exact", 1), ("exact", 2), ("degraded", 1)])
        self.assertIn("edge.pcap1 is cut short", done.stderr)

    def test_pieces_in_each_compression_and_one_that_is_cut_short(self) -> None:
        def packed(program: str, data: bytes) -> bytes:
            return subprocess.run([program], input=data, capture_output=True, check=True).stdout

        pieces = {
            "edge.pcap.zst": packed("zstd", pcap([10, 11])),
            "edge.pcap1.lz4": packed("lz4", pcap([11])),
            "edge.pcap2.bz2": bz2.compress(pcap([12, 11])),
            "edge.pcap3.xz": lzma.compress(pcap([12] + [13] * 10_000))[:-20],
        }
        outcomes = self.outcomes(self.replay(pieces), "syns")
        self.assertEqual(outcomes[:2], [("exact", 1), ("exact", 3)])
        self.assertEqual([status for status, _ in outcomes[2:]], ["degraded"] * 2)

    def test_a_snap_length_degrades_only_the_queries_that_read_past_it(self):
        done = self.replay({"edge.pcap": pcap([10]), "edge.pcap1": pcap([11], snap_length=40)})
        self.assertEqual(self.outcomes(done, "ports"), [("exact", 1), ("exact", 1)])
        self.assertEqual(self.outcomes(done, "syns"), [("exact", 1), ("degraded", 0)])

    def test_frames_that_cannot_be_read_degrade_the_queries_that_they_could_match(self):
        done = self.replay({"edge.pcap": pcap([10, 10], bytes(12) + b"\x12\x34" + bytes(46))})
        self.assertIn("2 of 2 frames could not be read", done.stderr)
        self.assertEqual(self.outcomes(done, "syns"), [("degraded", 0)])
        self.assertEqual(self.outcomes(done, "all"), [("exact", 2)])

    def test_a_mirror_in_a_tunnel_is_degraded_until_the_tunnel_is_named(self):
        def erspan(number):
            gre = struct.pack(">HHIHHI", 0x1000, 0x88BE, number, 0x1000, 1, 0)
            data = gre + ethernet(segment(number))
            outer = IPV4[:2] + struct.pack(">H", 20 + len(data)) + IPV4[4:9] + b"\x2f" + IPV4[10:]
            return ethernet(outer + data)

        files = {"edge.pcap": frames_by_window([map(erspan, n) for n in ([1, 2, 3], [4, 6])])}
        done = self.replay(files)
        self.assertIn("--tunnel erspan", done.stderr)
        self.assertEqual(self.outcomes(done, "syns"), [("degraded", 0), ("degraded", 0)])
        for done in (
            self.replay(files, "--tunnel", "erspan"),
            self.replay(files, config='[captures.edge]\ntunnel = "gre"'),
        ):
            self.assertEqual(self.outcomes(done, "syns"), [("exact", 3), ("degraded", 2)])
        self.assertEqual(self.outcomes(self.replay(files, "--tunnel=none"), "all")[1], ("exact", 2))
        self.assertIn('"erspan", "gre"', self.replay(files, config="captures.tunnel = true").stderr)

    def test_a_mirror_that_cuts_frames_is_told_from_a_few_broken_packets(self):
        def total(cut, whole):
            frames = [ethernet(segment(number, 1400))[:128] for number in range(cut)]
            frames += [ethernet(segment(100 + number, 486)) for number in range(whole)]
            (self.folder / "edge.pcap").write_bytes(frames_by_window([frames]))
            query = self.write("q.npq", "query q { packets | reduce b = sum(frame.len) }")
            done = needlepoint("run", "--traces", self.folder / "edge.pcap", "--queries", query)
            result = json.loads(done.stdout)
            self.assertEqual(result["status"], "exact")
            return result["rows"][0]["b"]

        self.assertEqual(total(cut=2, whole=0), 2 * 1414)
        self.assertEqual(total(cut=10, whole=50), 10 * 1414 + 50 * 500)
        self.assertEqual(total(cut=2, whole=50), 2 * 128 + 50 * 500)

    def test_a_mirror_that_cuts_the_ip_header_degrades_counts_of_bytes(self):
        (self.folder / "edge.pcap").write_bytes(pcap([10], SYN[:32]))
        queries = """query a { packets | reduce n = count() by in_port }
            query b { packets | reduce n = sum(frame.len) }
            query c { packets | filter frame.len > 40 | reduce n = count() }
            query d { packets | reduce n = count() by frame.len }"""
        queries = self.write("q.npq", queries)
        done = needlepoint("run", "--traces", self.folder / "edge.pcap", "--queries", queries)
        statuses = {r["query"]: r["status"] for r in map(json.loads, done.stdout.splitlines())}
        self.assertEqual(statuses, {"a": "exact"} | dict.fromkeys("bcd", "degraded"))

    def test_a_cut_payload_degrades_only_the_queries_that_read_it(self):
        frame = SYN[:17] + b"\x2c" + SYN[18:] + b"GET "
        files = {"edge.pcap": pcap([10], frame), "edge.pcap1": pcap([11], frame, len(SYN) + 2)}
        done = self.replay(files)
        self.assertEqual(self.outcomes(done, "gets"), [("exact", 1), ("degraded", 0)])
        self.assertEqual(self.outcomes(done, "syns"), [("exact", 1), ("exact", 1)])

    def test_a_damaged_stream_after_a_whole_one_is_not_taken_for_the_end(self):
        whole, second = bz2.compress(pcap([10, 11])), bz2.compress(pcap([12])[24:])
        for rest, outcome in ((second, ("exact", 1)), (second[:9], ("degraded", 0))):
            done = self.replay({"edge.pcap.bz2": whole + rest, "other.pcap": pcap([12])})
            self.assertEqual(self.outcomes(done, "syns")[-1], outcome)

    def test_a_router_is_degraded_until_its_ports_are_given(self):
        frames = []
        for number, port in enumerate([2, 2, 2, 3, 3] * 10, 1):
            packet = segment(number)
            frames += [cooked(port, packet), cooked(4, packet, outgoing=True)]
        frames += [cooked(9, segment(number)) for number in (1, 2)]  # A bridge on top of port 2.
        files = {"edge.pcap": frames_by_window([frames], link=276)}
        done = self.replay(files)
        self.assertEqual(self.outcomes(done, "syns"), [("degraded", 30)])
        self.assertIn("port 3: Ethernet, 20 frames", done.stderr)
        done = self.replay(files, config="captures.edge.ports = [2, 3]")
        self.assertEqual(self.outcomes(done, "syns"), [("exact", 50)])
        done = self.replay(files, "--ports", "3,9", config="captures.edge.ports = [2, 3]")
        self.assertEqual(self.outcomes(done, "syns"), [("exact", 22)])

    def test_a_window_of_a_doubled_mirror_has_true_lower_bounds(self):
        once = [ethernet(segment(number)) for number in range(1, 21)]
        files = {"edge.pcap": frames_by_window([once, sorted(once * 2), once])}
        done = self.replay(files)
        self.assertEqual(
            self.outcomes(done, "syns"), [("exact", 20), ("degraded", 20), ("exact", 20)]
        )
        results = [json.loads(line) for line in done.stdout.splitlines()]
        for entry in (entry for result in results for entry in result["affected"]):
            self.assertEqual((entry["reason"], entry["switches"]), ("switch_missing", ["edge"]))
            self.assertLessEqual(entry["bounds"]["n"][0], 20)
        done = self.replay(files, "--repeats", "count")
        self.assertEqual(self.outcomes(done, "syns")[1], ("exact", 40))

    def test_a_packet_over_the_mtu_is_left_out_of_a_degraded_window(self):
        windows = [[ethernet(segment(1, length))] for length in (1500, 2948)]
        files = {"edge.pcap": frames_by_window(windows)}
        self.assertEqual(self.outcomes(self.replay(files), "syns"), [("exact", 1), ("degraded", 0)])
        for done in (
            self.replay(files, "--mtu=9000"),
            self.replay(files, config="captures.mtu=9000"),
        ):
            self.assertEqual(self.outcomes(done, "syns"), [("exact", 1), ("exact", 1)])

    def test_a_switch_counts_nothing_if_its_core_port_may_have_brought_any_frame(self):
        def block(kind, body):
            body += bytes(-len(body) % 4)
            return struct.pack(f"<II{len(body)}sI", kind, len(body) + 12, body, len(body) + 12)

        capture = block(0x0A0D0D0A, struct.pack("<IHHq", 0x1A2B3C4D, 1, 0, -1))
        capture += 2 * block(1, struct.pack("<HHI", 1, 0, 0))
        for number in range(1, 61):
            frame = ethernet(segment(number))
            for port in (0, 1):
                head = struct.pack("<5I", port, 0, 100 * number + port, len(frame), len(frame))
                capture += block(6, head + frame)
        done = self.replay({"edge.pcapng": capture}, config="core_ports.edge = [0]")
        self.assertEqual(self.outcomes(done, "syns"), [("degraded", 0)])

    def start_replay(self, windows):
        traces = self.folder / "traces"
        traces.mkdir()
        (traces / "a.pcap").write_bytes(pcap(windows))
        self.succeed("up", "--traces", traces, "--queries", self.write("q.npq", QUERIES))

    def test_an_added_capture_with_packets_in_a_skipped_stretch_is_refused(self):
        self.start_replay([10, 20, 2000])
        edge = self.folder / "edge.pcap"
        edge.write_bytes(pcap([10, 1999, 2000]))
        done = needlepoint("node", "add", "switch", "edge", "--capture", edge, "--dir", self.dir)
        self.assertEqual(done.returncode, 2, done.stderr)
        self.assertIn("window 1999, which this replay skips", done.stderr)
        self.assertEqual([process["id"] for process in self.processes("switch")], ["a"])

    def test_what_an_added_capture_held_is_kept_for_a_restart(self):
        self.start_replay([10, 20, 2000])
        edge = self.folder / "edge.pcap"
        edge.write_bytes(pcap([10, 20, 2000]))
        self.succeed("node", "add", "switch", "edge", "--capture", edge)
        first, added = tomllib.loads((self.dir / "cluster.toml").read_text())["cluster"]["nodes"][
            "switch"
        ]
        self.assertEqual(added.get("captured"), first["captured"])

    def test_an_added_capture_is_compared_with_the_others(self):
        data = frames_by_window([[ethernet(segment(number)) for number in range(1, 101)]])
        for name in ("a.pcap", "copy.pcap"):
            (self.folder / name).write_bytes(data)
        self.succeed("up", "--traces", self.folder / "a.pcap")
        copy = self.folder / "copy.pcap"
        done = needlepoint("node", "add", "switch", "copy", "--capture", copy, "--dir", self.dir)
        self.assertEqual(done.returncode, 2)
        self.assertIn("count twice", done.stderr)
        entry = f'name = "copy"\naddress = "127.0.0.1:7499"\ncapture = "{copy}"\n'
        edited = self.dir / "edited.toml"
        text = (self.dir / "cluster.toml").read_text()
        edited.write_text(f"{text}\n[[cluster.nodes.switch]]\n{entry}")
        done = needlepoint("switch", "--cluster", edited, "--id", "copy", "--dir", self.dir)
        self.assertIn("count twice", done.stderr)
        other = self.folder / "other.pcap"
        other.write_bytes(frames_by_window([[ethernet(segment(n)) for n in range(201, 301)]]))
        self.succeed("node", "add", "switch", "other", "--capture", other)
        self.succeed("node", "rm", "switch", "a")
        self.succeed("node", "add", "switch", "copy", "--capture", copy)

    def test_a_member_that_is_given_a_copy_by_hand_is_refused(self):
        traces = self.folder / "traces"
        traces.mkdir()
        for name, first in ("a", 1), ("b", 201):
            frames = [ethernet(segment(number)) for number in range(first, first + 100)]
            (traces / f"{name}.pcap").write_bytes(frames_by_window([frames]))
        self.succeed("up", "--traces", traces)
        self.succeed("down")
        file = self.dir / "cluster.toml"
        file.write_text(file.read_text().replace("b.pcap", "a.pcap"))
        done = needlepoint("up", "--dir", self.dir)
        self.assertIn("count twice", done.stderr)

    def test_settings_that_do_not_fit_the_captures_are_refused(self):
        frame = struct.pack(">HHH8xH", 0, 1, 6, 0x800) + segment(1)
        files = {"edge.pcap": frames_by_window([[frame]], link=113)}
        for options, config, message in (
            ((), None, "does not say where frames were seen"),
            (("--ports", "1"), None, "names port 1 of `edge`"),
            (("--ports", "1,x"), None, "--ports"),
            (("--repeats", "drop"), None, "--repeats"),
            (("--mtu", "1"), None, "--mtu"),
            (("--ports", "0"), "captures.egde.mtu = 9000", "[captures] names `egde`"),
        ):
            done = self.replay(files, *options, config=config)
            self.assertEqual(done.returncode, 2, done.stderr)
            self.assertIn(message, done.stderr)
        done = self.replay(files, "--ports", "all", "--train", self.folder / "traces")
        self.assertEqual(self.outcomes(done, "syns"), [("exact", 1)])

    def test_generated_traffic_at_a_high_rate_is_no_doubled_mirror(self):
        network = "[network]\nswitches = 1\nsites = 1\npackets_per_second = 2_000_000"
        scenario = f'base = "{DEMO}"\nwindow = "50ms"\ntraining_windows = 0\n{network}'
        gen = ("gen", "--scenario", self.write("s.toml", scenario), "--windows", 2)
        self.assertEqual(needlepoint(*gen, "--out", self.folder).returncode, 0)
        done = self.replay({})
        self.assertEqual([status for status, _ in self.outcomes(done, "syns")], ["exact"])

    def test_pieces_in_an_unknown_naming_do_not_become_switches_in_silence(self):
        done = self.replay({"dump": pcap([10, 11]), "dump1": pcap([12, 13])}, command="reference")
        self.assertIn('"dump" and "dump1" look like pieces of one capture', done.stderr)

    def test_a_core_port_with_a_large_number_counts_nothing(self):
        seen = ((70_000, False), (70_000, True), (70_001, False))
        data = frames_by_window([[cooked(port, segment(1), out)] for port, out in seen], link=276)
        (self.folder / "edge.pcap").write_bytes(data)
        query = "query q { packets | filter in_port >= 70000 | reduce n = count() by switch }"
        done = needlepoint(
            *("run", "--traces", self.folder / "edge.pcap"),
            *("--queries", self.write("q.npq", query)),
            *("--config", self.write("c.toml", "core_ports.edge = [70000]")),
        )
        self.assertEqual(self.outcomes(done, "q"), [("exact", 0), ("exact", 0), ("exact", 1)])

    def test_the_first_window_of_1970_is_exact(self):
        done = self.replay({"edge.pcap": pcap([0, 1])})
        self.assertEqual(self.outcomes(done, "syns"), [("exact", 1), ("exact", 1)])
