"""Turns flows into what switches read: a capture, or a router's sFlow."""

import random
import socket
import struct
import time
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

from .traffic import ROUTER, SECONDS, TCP, WINDOWS, Flow, flows

ONE_IN = 8
ETHERNET = bytes.fromhex("020000000001 020000000002 0800")
TICKS = 50  # The router sends so many times a second.
LOSSY_WINDOWS = (33, 34)  # In these, a fifth of its datagrams are lost.
SAMPLES_IN_DATAGRAM = 10


def _packets(seed: int, window: int, switch: str, draw: random.Random) -> list[tuple[int, Flow]]:
    """With their microseconds since the run began, in order."""
    return sorted(
        (int((window + draw.uniform(flow.begin, flow.end)) * SECONDS * 1e6), flow)
        for flow in flows(seed, window)
        if flow.switch == switch
        for _ in range(flow.packets)
    )


def _headers(flow: Flow, draw: random.Random) -> bytes:
    bits = draw.getrandbits
    ip = struct.pack("!BxHHxxBBxx", 0x45, flow.length, bits(16), 60, flow.proto)
    ip += struct.pack("!II", flow.src, flow.dst)
    port = 1024 + bits(15)
    if flow.proto == TCP:
        return ETHERNET + ip + struct.pack("!HHI4xBB6x", port, 443, bits(32), 0x50, flow.flags)
    return ETHERNET + ip + struct.pack("!HHHH", 123, port, flow.length - 20, bits(16))


def draw_capture(seed: int, switch: str) -> dict[int, list[bytes]]:
    """The records of each second, still without their date, which is chosen afterwards."""
    draw, seconds = random.Random(f"{seed} {switch}"), defaultdict(list)
    for window in range(WINDOWS):
        for micros, flow in _packets(seed, window, switch, draw):
            second, rest = divmod(micros, 1_000_000)
            frame = _headers(flow, draw)
            sizes = len(frame), flow.length + len(ETHERNET)
            seconds[second].append(struct.pack("<3I", rest, *sizes) + frame)
    return seconds


def write_capture(path: Path, seconds: dict[int, list[bytes]], first: int) -> None:
    with path.open("wb") as file:
        file.write(struct.pack("<IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, 54, 1))
        for second, records in seconds.items():
            date = struct.pack("<I", first * SECONDS + second)
            file.write(date + date.join(records))


def _tagged(tag: int, body: bytes) -> bytes:
    return struct.pack("!II", tag, len(body)) + body


def _flow_sample(number: int, pool: int, flow: Flow, draw: random.Random) -> bytes:
    frame = _headers(flow, draw)
    header = struct.pack("!4I", 1, flow.length + len(ETHERNET) + 4, 4, len(frame))
    record = _tagged(1, header + frame + bytes(-len(frame) % 4))
    return _tagged(1, struct.pack("!8I", number, 1, ONE_IN, pool, 0, 1, 2, 1) + record)


def _counter_sample(number: int, packets: int, octets: int) -> bytes:
    port = struct.pack("!IIQIIQI", 1, 6, 10**10, 1, 3, octets, packets).ljust(88, b"\0")
    return _tagged(2, struct.pack("!3I", number, 1, 1) + _tagged(1, port))


def _samples(seed: int) -> Iterator[tuple[int, list[bytes]]]:
    """What the router has to send at the end of each tick."""
    draw = random.Random(f"{seed} {ROUTER}")
    packets = octets = taken = 0
    for window in range(WINDOWS + 10):
        waiting = _packets(seed, window, ROUTER, draw)[::-1]
        for tick in range(window * SECONDS * TICKS + 1, (window + 1) * SECONDS * TICKS + 1):
            samples = []
            while waiting and waiting[-1][0] < tick * 1_000_000 // TICKS:
                flow = waiting.pop()[1]
                packets, octets = packets + 1, octets + flow.length + len(ETHERNET) + 4
                if draw.randrange(ONE_IN) == 0:
                    taken += 1
                    samples.append(_flow_sample(taken, packets, flow, draw))
            if tick % TICKS == TICKS // 2:
                samples.append(_counter_sample(tick // TICKS + 1, packets, octets))
            yield tick, samples


def export_sflow(port: int, seed: int, first: int) -> None:
    link, number = socket.socket(type=socket.SOCK_DGRAM), 0
    for tick, samples in list(_samples(seed)):
        time.sleep(max(0, first * SECONDS + tick / TICKS - time.time()))
        for at in range(0, len(samples), SAMPLES_IN_DATAGRAM):
            number += 1
            some = samples[at : at + SAMPLES_IN_DATAGRAM]
            uptime = int((time.time() - first * SECONDS + 1000) * 1000)
            head = struct.pack("!7I", 5, 1, 0x7F00_0001, 0, number, uptime, len(some))
            if tick // TICKS // SECONDS not in LOSSY_WINDOWS or number % 5:
                link.sendto(head + b"".join(some), ("127.0.0.1", port))
