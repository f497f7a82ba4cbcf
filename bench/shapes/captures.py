"""Writes seeded captures with bursty hosts, uneven switches, sprayed flows and three attacks."""

import math
import random
import struct
from dataclasses import dataclass
from itertools import accumulate
from pathlib import Path

WINDOW_SECONDS = 3
FIRST_SECOND = 1_800_000_000
TRAINING_WINDOWS = 3
ICMP, TCP, UDP = 1, 6, 17
FIN, SYN, ACK = 0x01, 0x02, 0x10
SERVICES = [(TCP, 443)] * 10 + [(TCP, 80)] * 3 + [(UDP, 443)] * 3
SERVICES += [(TCP, 22), (TCP, 5432), (TCP, 0), (UDP, 0), (ICMP, 0)]  # Port 0 is drawn at random.
RAW_IP_FILE_HEADER = struct.pack("<IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 101)


@dataclass(frozen=True)
class Network:
    switches: int
    packets: int  # Benign ones, in a window.
    nets: int  # Destination /24s.
    hosts_per_net: int
    clients: int
    skew: float  # Zipf exponent of nets, of the hosts in a net, and of clients.
    switch_skew: float
    home_share: float  # Of flows that enter at their destination net's own switch.
    sprayed_share: float  # Of flows whose packets each take any switch.
    burst: float  # Standard deviation of the logarithm of a host's rate.
    growth: float = 1  # Training has this many times fewer packets.
    moved_share: float = 0  # Of the nets: they exchange their rates once training is over.
    pulses: int = 0  # Floods in the last second of each window, each on a new victim.
    thin_victims: int = 0  # They get a few packets at every switch, and change every 4 windows.


def zipf(count: int, exponent: float) -> list[float]:
    return [(rank + 2) ** -exponent for rank in range(count)]


def record(second: int, src: int, dst: int, proto: int, port: int, flags: int, size: int) -> bytes:
    """One packet, captured up to the end of its headers."""
    if proto == TCP:
        transport = struct.pack("!HHIIBBHHH", 40_000, port, 0, 0, 0x50, flags, 65535, 0, 0)
    elif proto == UDP:
        transport = struct.pack("!HHHH", 40_000, port, size - 20, 0)
    else:
        transport = struct.pack("!BBHI", 8, 0, 0, 0)
    ip = struct.pack("!BBHIBBHII", 0x45, 0, size, 0, 60, proto, 0, src, dst)
    return struct.pack("<IIII", second, 0, 20 + len(transport), size) + ip + transport


class Generator:
    def __init__(self, network: Network, seed: int) -> None:
        self.network = network
        self.random = rng = random.Random(seed)
        self.hosts: list[int] = []
        self.weights: list[float] = []
        nets = rng.sample(range(0x0A0000, 0x0A4000), network.nets)
        for net, weight in zip(nets, zipf(network.nets, network.skew), strict=True):
            self.hosts += [net << 8 | h for h in rng.sample(range(1, 255), network.hosts_per_net)]
            self.weights += [weight * w for w in zipf(network.hosts_per_net, network.skew)]
        self.levels = [rng.gauss(0, 1) for _ in self.hosts]
        self.clients = rng.sample(range(0x64400000, 0x64800000), network.clients)
        self.client_weights = list(accumulate(zipf(network.clients, network.skew)))
        self.switch_weights = list(accumulate(zipf(network.switches, network.switch_skew)))
        self.victims = rng.sample(self.hosts[: 30 * network.hosts_per_net], 2)
        self.thin_victims: list[int] = []
        self.captures: list[list[bytes]] = []

    def any_captures(self, count: int) -> list[list[bytes]]:
        return self.random.choices(self.captures, cum_weights=self.switch_weights, k=count)

    def add_flow(self, second: int, dst: int) -> int:
        rng, network = self.random, self.network
        src = rng.choices(self.clients, cum_weights=self.client_weights)[0]
        proto, port = rng.choice(SERVICES)
        port = port or rng.randrange(1024, 32768)
        count = min(int(rng.paretovariate(1.1)), 20 if proto == ICMP else 2000)
        size = rng.choice((80, 200, 600, 1400, 1500))
        packets = [record(second, src, dst, proto, port, ACK, size)] * count
        if proto == TCP:
            for flags, share in ((SYN, 0.4), (FIN | ACK, 0.3)):
                if rng.random() < share:
                    packets.append(record(second, src, dst, proto, port, flags, 40))
        if rng.random() < network.sprayed_share:
            for capture, packet in zip(self.any_captures(len(packets)), packets, strict=True):
                capture.append(packet)
        elif rng.random() < network.home_share:
            self.captures[(dst >> 8) % network.switches] += packets
        else:
            self.any_captures(1)[0].extend(packets)
        return len(packets)

    def add_attacks(self, second: int, window: int) -> None:
        """A spoofed SYN flood, a sweep of all hosts, and a UDP pulse in every third window."""
        rng, count = self.random, self.network.packets // 20
        if 4 <= window < 9:
            for capture in self.any_captures(count):
                capture.append(
                    record(second, rng.getrandbits(31), self.victims[0], TCP, 443, SYN, 40)
                )
        if 7 <= window < 11:
            for dst in rng.choices(self.hosts, k=count // 2):
                self.captures[-1].append(record(second, 0xCB007107, dst, TCP, 22, SYN, 40))
        if window > 0 and window % 3 == 0:
            for capture in self.any_captures(count):
                src = 0xC6336400 + rng.randrange(256)
                capture.append(record(second, src, self.victims[1], UDP, 4500, 0, 1400))

    def add_thin_attacks(self, second: int, window: int) -> None:
        rng = self.random
        if window % 4 == 1:
            self.thin_victims = rng.sample(self.hosts, self.network.thin_victims)
        for dst in self.thin_victims:
            for capture in self.captures:
                for _ in range(rng.randint(1, 8)):
                    capture.append(record(second, rng.getrandbits(31), dst, TCP, 443, SYN, 40))

    def add_pulses(self, second: int) -> None:
        rng = self.random
        for dst in rng.sample(self.hosts, self.network.pulses):
            proto, flags, size = rng.choice(((TCP, SYN, 40), (UDP, 0, 1400)))
            entrances = self.any_captures(3)
            for capture in rng.choices(entrances, k=int(100 * 30 ** rng.random())):
                capture.append(
                    record(second, rng.choice(self.clients), dst, proto, 53, flags, size)
                )

    def move_nets(self) -> None:
        size, nets = self.network.hosts_per_net, self.network.nets
        moved = self.random.sample(range(nets), int(self.network.moved_share * nets))
        before = self.weights.copy()
        for old, new in zip(moved, moved[1:] + moved[:1], strict=True):
            self.weights[new * size : (new + 1) * size] = before[old * size : (old + 1) * size]

    def add_window(self, window: int) -> None:
        rng = self.random
        second = FIRST_SECOND + window * WINDOW_SECONDS
        self.levels = [0.6 * level + rng.gauss(0, 0.8) for level in self.levels]
        rates = list(
            accumulate(
                weight * math.exp(self.network.burst * level)
                for weight, level in zip(self.weights, self.levels, strict=True)
            )
        )
        packets = 0
        while packets < self.network.packets / (self.network.growth if window < 0 else 1):
            packets += self.add_flow(second, rng.choices(self.hosts, cum_weights=rates)[0])
        self.add_attacks(second, window)
        if window > 0:
            self.add_thin_attacks(second, window)
        for capture in self.captures:
            rng.shuffle(capture)
        if window > 0:
            self.add_pulses(second + WINDOW_SECONDS - 1)

    def write(self, folder: Path, windows: range) -> None:
        folder.mkdir(exist_ok=True)
        files = [[RAW_IP_FILE_HEADER] for _ in range(self.network.switches)]
        for window in windows:
            self.captures = [[] for _ in files]
            self.add_window(window)
            for file, capture in zip(files, self.captures, strict=True):
                file.append(b"".join(capture))
        for index, file in enumerate(files):
            (folder / f"edge-{index:02}.pcap").write_bytes(b"".join(file))


def write_captures(network: Network, seed: int, windows: int, folder: Path) -> None:
    generator = Generator(network, seed)
    generator.write(folder / "train", range(-TRAINING_WINDOWS, 0))
    generator.move_nets()
    generator.write(folder / "traces", range(windows))
