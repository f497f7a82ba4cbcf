"""Replays of captures that are rotated, cut or wrapped."""

import bz2
import json
import lzma
import struct
import subprocess

from local_cluster import ClusterTestCase, needlepoint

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


class CapturesTest(ClusterTestCase):
    def replay(self, files):
        traces = self.folder / "traces"
        traces.mkdir(exist_ok=True)
        for name, content in files.items():
            (traces / name).write_bytes(content)
        return needlepoint("run", "--traces", traces, "--queries", self.write("q.npq", QUERIES))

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

    def test_a_core_port_with_a_large_number_counts_only_what_the_host_sent(self):
        data = struct.pack("<IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 276)
        for window, port, way in ((10, 70_000, 0), (11, 70_000, 4), (12, 70_001, 0)):
            packet = SYN[14:18] + bytes([0, window]) + SYN[20:]
            frame = struct.pack(">HHIHBB8x", 0x800, 0, port, 1, way, 6) + packet
            data += struct.pack("<IIII", 3 * window, 0, len(frame), len(frame)) + frame
        (self.folder / "edge.pcap").write_bytes(data)
        query = "query q { packets | filter in_port >= 70000 | reduce n = count() by switch }"
        done = needlepoint(
            *("run", "--traces", self.folder / "edge.pcap"),
            *("--queries", self.write("q.npq", query)),
            *("--config", self.write("c.toml", "core_ports.edge = [70000]")),
        )
        self.assertEqual(self.outcomes(done, "q"), [("exact", 0), ("exact", 1), ("exact", 1)])

    def test_the_first_window_of_1970_is_exact(self):
        done = self.replay({"edge.pcap": pcap([0, 1])})
        self.assertEqual(self.outcomes(done, "syns"), [("exact", 1), ("exact", 1)])
