#!/usr/bin/env python3
"""Times alert events from their window's close to a webhook, and checks that all come in order.

Each window has new keys, so every key starts an alert in one window and ends it in the next.
"""

import argparse
import json
import os
import signal
import socket
import statistics
import struct
import tempfile
import threading
import time
from contextlib import suppress
from pathlib import Path
from typing import Any

from harness.scenario import WINDOW_SECONDS
from harness.standing import standing

FIRST_WINDOW = 600_000_000
KEYS = 300  # In a window.
QUIET_SECONDS = 12  # Longer than a takeover.


class Receiver:
    """Does as little as it can while events come, so that the sender is what is measured."""

    def __init__(self, delay_seconds: float) -> None:
        self.delay_seconds = delay_seconds
        self.posts: list[tuple[float, bytes]] = []
        self.listener = socket.create_server(("127.0.0.1", 0))
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self) -> None:
        while True:
            threading.Thread(
                target=self.serve, args=self.listener.accept()[:1], daemon=True
            ).start()

    def serve(self, connection: socket.socket) -> None:
        length = 0
        with connection, connection.makefile("rb") as lines, suppress(ConnectionError):
            for line in lines:
                if line.startswith(b"Content-Length:"):
                    length = int(line[15:])
                elif line == b"\r\n" and len(body := lines.read(length)) == length:
                    self.posts.append((time.time(), body))
                    if self.delay_seconds:
                        time.sleep(self.delay_seconds)
                    connection.sendall(b"HTTP/1.1 204 No Content\r\n\r\n")

    def events(self) -> list[tuple[float, Any]]:
        bodies = ((when, json.loads(body)) for when, body in self.posts)
        return [(when, e) for when, b in bodies for e in (b if isinstance(b, list) else [b])]


def capture(windows: int) -> bytes:
    records = [struct.pack("<IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, 65_535, 101)]  # Raw IP.
    for window in range(windows):
        for key in range(KEYS):
            target = 0x0A000000 + window * KEYS + key
            packet = struct.pack("!BBHIBBHII", 0x45, 0, 20, 0, 64, 253, 0, 0xC0000201, target)
            second = (FIRST_WINDOW + window) * WINDOW_SECONDS + 1
            records.append(struct.pack("<IIII", second, key, 20, 20) + packet)
    return b"".join(records)


def write_inputs(folder: Path, given: argparse.Namespace, port: int) -> list[object]:
    (folder / "traces").mkdir()
    (folder / "traces" / "edge.pcap").write_bytes(capture(given.windows))
    count = round(given.events_per_second * WINDOW_SECONDS / (2 * KEYS))
    body = "packets | reduce n = count() by ip.dst"
    (folder / "q.npq").write_text("".join(f"query q{i} {{ {body} }}\n" for i in range(count)))
    setting = "batch_webhooks" if given.batch else "webhooks"
    config = f'[alerts]\nend_hold = "0s"\n{setting} = ["http://127.0.0.1:{port}/"]\n'
    (folder / "config.toml").write_text(config)
    inputs = {"traces": "traces", "train": "traces", "queries": "q.npq", "config": "config.toml"}
    return [f"--{option}={folder / name}" for option, name in inputs.items()]


def report(events: list[tuple[float, Any]], expected: int, clock_offset: float) -> bool:
    delays: dict[tuple[str, int], float] = {}
    last_windows: dict[str, int] = {}
    disordered = 0
    for when, event in events:
        if (identity := (event["id"], event["window"])) in delays:
            continue
        delays[identity] = when + clock_offset - (event["window"] + 1) * WINDOW_SECONDS
        disordered += event["window"] < last_windows.get(event["query"], 0)
        last_windows[event["query"]] = event["window"]
    cuts = statistics.quantiles(delays.values(), n=100, method="inclusive")
    print(
        f"{len(delays):,} of {expected:,} events, {len(events) - len(delays):,} repeats, "
        f"{disordered} out of order; from the close: p50 {cuts[49]:.2f} s, p99 {cuts[98]:.2f} s"
    )
    return len(delays) == expected and not disordered


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--events-per-second", type=int, default=2_000, metavar="N")
    parser.add_argument("--windows", type=int, default=10, metavar="N")
    parser.add_argument("--batch", action="store_true", help="use batch_webhooks")
    parser.add_argument("--receiver-ms", type=float, default=0, help="its time for each post")
    parser.add_argument("--kill", action="store_true", help="kill the leader in mid-burst")
    given = parser.parse_args()
    receiver = Receiver(given.receiver_ms / 1_000)
    a_window = round(given.events_per_second * WINDOW_SECONDS / (2 * KEYS)) * 2 * KEYS
    with tempfile.TemporaryDirectory() as name:
        inputs = write_inputs(Path(name), given, receiver.listener.getsockname()[1])
        with standing(Path(name) / "state", *inputs) as cluster:
            offset = cluster.clock_offset()
            if given.kill:
                leader = cluster.planners[cluster.leader()]["pid"]
                time.sleep(2 * WINDOW_SECONDS - (time.time() + offset) % WINDOW_SECONDS)
                posts = len(receiver.posts) + (1 if given.batch else KEYS)
                while len(receiver.posts) <= posts:
                    time.sleep(0.001)
                os.kill(leader, signal.SIGKILL)
            end = (FIRST_WINDOW + given.windows + 1) * WINDOW_SECONDS - offset
            while time.time() < max([end, *(t for t, _ in receiver.posts[-1:])]) + QUIET_SECONDS:
                time.sleep(1)
    return 0 if report(receiver.events(), a_window * given.windows, offset) else 1


if __name__ == "__main__":
    raise SystemExit(main())
