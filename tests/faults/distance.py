"""Delay and packet loss inside the test's network namespace, with no help from netem.

A tunnel leads from NEAR to FAR. What enters it comes back later with the two addresses swapped,
which changes no checksum. So a node that listens here is also reached at FAR, over a long path.
"""

import fcntl
import os
import random
import select
import struct
import subprocess
import sys
import time
from collections import deque
from dataclasses import dataclass

from .deployment import DIE_WITH_PARENT

NEAR, FAR = "192.0.2.1", "192.0.2.2"
ZONE_HOSTS = {"a": "192.0.2.11", "b": "192.0.2.12", "c": "192.0.2.13"}  # Each is as far as FAR.
TUNSETIFF = 0x4004_54CA
BARE_IP_TUNNEL = 0x1001  # IFF_TUN and IFF_NO_PI.
MTU_BYTES = 1500
QUEUE_PACKETS = 20_000  # In the kernel, and again in flight. More are lost.
SOURCE, DESTINATION = slice(12, 16), slice(16, 20)


@dataclass(frozen=True)
class Distance:
    round_trip_seconds: float
    loss: float  # The share of packets lost, each way.
    everywhere: bool  # Between any two nodes, or only between the switches and the rest.
    zones: bool = False  # With `everywhere`: all but the switches are dealt to ZONE_HOSTS.

    def open_tunnel(self):
        """A process of its own carries the packets, until this one ends."""
        tunnel = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
        fcntl.ioctl(tunnel, TUNSETIFF, struct.pack("16sH22x", b"far", BARE_IP_TUNNEL))
        subprocess.run(["ip", "address", "add", NEAR, "peer", FAR, "dev", "far"], check=True)
        limits = ["mtu", str(MTU_BYTES), "txqueuelen", str(QUEUE_PACKETS)]
        subprocess.run(["ip", "link", "set", "far", "up", *limits], check=True)
        for host in ZONE_HOSTS.values():
            subprocess.run(["ip", "route", "add", host, "dev", "far"], check=True)
        path = map(str, [tunnel, self.round_trip_seconds / 2, self.loss])
        command = [*DIE_WITH_PARENT, sys.executable, "-m", __name__, *path]
        subprocess.Popen(command, pass_fds=[tunnel], start_new_session=True)


def _reflect(tunnel, delay, loss):
    in_flight = deque()
    while True:
        while in_flight and in_flight[0][0] <= time.monotonic():
            os.write(tunnel, in_flight.popleft()[1])
        try:
            packet = bytearray(os.read(tunnel, MTU_BYTES))
        except BlockingIOError:
            wait = max(0, in_flight[0][0] - time.monotonic()) if in_flight else None
            select.select([tunnel], [], [], wait)
            continue
        if packet[0] >> 4 == 4 and random.random() >= loss and len(in_flight) < QUEUE_PACKETS:
            packet[SOURCE], packet[DESTINATION] = packet[DESTINATION], packet[SOURCE]
            in_flight.append((time.monotonic() + delay, packet))


if __name__ == "__main__":
    _reflect(int(sys.argv[1]), float(sys.argv[2]), float(sys.argv[3]))
