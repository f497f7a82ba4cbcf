"""Feeds switches through virtual links, and judges their counts against what was sent.

Each packet's destination holds the window in which it was made. It may be seen in that window or
the next, but once.
"""

import ipaddress
import json
import socket
import struct
import subprocess
import threading
import time
from collections import Counter, defaultdict

SWITCHES = ("tap0", "tap1", "tap2")  # Each reads the interface of its own name.
PACKETS_PER_BURST = 20
BURST_GAP_SECONDS = 0.001
PORT = 9
TAGS = 1 << 16
FIRST_ADDRESS = ipaddress.ip_address("198.18.0.0")
MAX_SHARE_MOVED = 0.05  # To the next window.
NAME = "tagged"
QUERY = (
    f"query {NAME} {{ packets | filter udp.dstport == {PORT}"
    " | reduce seen = count() by switch, ip.dst }\n"
)
FIRST_QUERIES = "".join(
    f"query {template}_{n} = {template}(n = {n});\n"
    for template in ("syn_flood", "heavy_hitters_bytes", "udp_amplification")
    for n in (10_000, 20_000)
)
PLAN = [
    ("kill", "busiest_stream"),
    ("pause", "switch"),
    ("kill", "leading_planner"),
    ("cut", "switch"),
    ("pause", "busiest_stream"),
    ("kill", "switch"),
]


def make_links(folder):
    """Gives the options for `init`. Call it in the test's own network namespace."""
    (folder / "first.npq").write_text(FIRST_QUERIES)
    options = ["--queries", folder / "first.npq"]
    for name in SWITCHES:
        commands = f"link add {name} type veth peer {name}-feed\n"
        commands += f"link set {name} up\nlink set {name}-feed up\n"
        subprocess.run(["ip", "-batch", "-"], input=commands, text=True, check=True)
        options += ["--switch", f"{name}=127.0.0.1/{name}"]
    return options


def _address(window):
    return FIRST_ADDRESS + window % TAGS


def _frame(window):
    ethernet = bytes.fromhex("020000000001 020000000002 0800")
    ip = struct.pack("!BBHIBBH", 0x45, 0, 46, 0, 64, socket.IPPROTO_UDP, 0)
    addresses = ipaddress.ip_address("192.0.2.1").packed + _address(window).packed
    return ethernet + ip + addresses + struct.pack("!4H18x", PORT, PORT, 26, 0)


class Sender:
    """Sends the same packets on every link while its `with` block runs."""

    def __init__(self, record, window_seconds):
        self._record = record
        self._window_seconds = window_seconds
        self._stop = threading.Event()
        self._thread = threading.Thread(target=self._send)

    def __enter__(self):
        self._thread.start()

    def __exit__(self, *_):
        self._stop.set()
        self._thread.join()

    def _send(self):
        sent = Counter()
        with socket.socket(socket.AF_PACKET, socket.SOCK_RAW) as wire:
            while not self._stop.wait(BURST_GAP_SECONDS):
                window = int(time.time() / self._window_seconds)
                frame = _frame(window)
                for name in SWITCHES * PACKETS_PER_BURST:
                    wire.sendto(frame, (f"{name}-feed", 0))
                sent[window] += PACKETS_PER_BURST
        self._record.note("sent", packets=list(sent.items()))


def check(report, events):
    sent = dict(next(event for event in events if event["event"] == "sent")["packets"])
    lines = [json.loads(event["line"]) for event in events if event["event"] == "result"]
    results = {result["window"]: result for result in lines if result["query"] == NAME}
    seen = defaultdict(Counter)  # By switch and the window in the packet, then by window.
    for window, result in results.items():
        made_in = {str(_address(w)): w for w in (window - 1, window)}
        for row in result["rows"]:
            if row["ip.dst"] in made_in:
                seen[row["switch"], made_in[row["ip.dst"]]][window] += row["seen"]
            else:
                report.fail("wrong", f"window {window} counts {row}, which is from another")
    totals = Counter()
    for window, count in sent.items():
        exact = all(results.get(w, {}).get("status") == "exact" for w in (window, window + 1))
        for switch in SWITCHES:
            counts = seen[switch, window]
            if counts.total() > count or (exact and counts.total() < count):
                report.fail("wrong", f"{switch} saw {dict(counts)} of {window}'s {count} packets")
            elif exact and counts[window + 1] > MAX_SHARE_MOVED * count:
                report.fail("wrong", f"{switch} moved {counts[window + 1]} packets from {window}")
            if exact:
                totals.update(packets=count, in_the_next_window=counts[window + 1])
    report.figures["live_packets_in_exact_windows"] = dict(totals)
    if not totals:
        report.fail("unchecked", "no two windows running are exact")
