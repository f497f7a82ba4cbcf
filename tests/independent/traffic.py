"""The packets of a run, drawn from its seed as flows of equal packets."""

import random
from functools import cache
from typing import NamedTuple

SECONDS = 3  # Of a window.
WINDOWS = 66
TAPS = ("s1", "s2", "s3", "s4", "s5")  # The switches that read captures.
ROUTER = "router"  # The one that takes sFlow.
SWITCHES = (*TAPS, ROUTER)
SURGES = (range(16, 21), range(40, 45))
TCP, UDP = 6, 17
SYN, ACK, FIN = 0x02, 0x10, 0x11
HOSTS = 0xC612_0000  # 198.18.0.0/18 gets the usual traffic and the attacks.
SURGE_HOSTS = 0xC613_0000  # 198.19.0.0/16
SOURCES = 0x6440_0000  # 100.64.0.0/10


class Flow(NamedTuple):
    switch: str
    src: int
    dst: int
    proto: int
    flags: int
    length: int  # Of each IP packet.
    packets: int
    begin: float = 0.0  # Its packets are spread from here to `end`, in shares of the window.
    end: float = 1.0


class Attack(NamedTuple):
    kind: str
    victim: int
    windows: range
    switches: list[str]
    size: int
    begin: float


def dotted(address: int) -> str:
    return ".".join(map(str, address.to_bytes(4, "big")))


def _usual(draw: random.Random, switch: str) -> list[Flow]:
    flows = []
    for _ in range(300):
        rank = int(400 ** draw.random())
        proto, flags, length = draw.choice(
            [(TCP, SYN, 40), (TCP, FIN, 40), (TCP, ACK, 40), (TCP, ACK, 1200), (UDP, 0, 300)]
        )
        packets = draw.randint(1, 3 if flags in (SYN, FIN) else 12)
        src, dst = SOURCES + draw.randrange(50_000), HOSTS + rank * 37
        flows.append(Flow(switch, src, dst, proto, flags, length, packets))
    return flows


@cache
def _attacks(seed: int) -> list[Attack]:
    """Victims return, and some attacks just meet or just pass the standing thresholds."""
    draw = random.Random(f"{seed} attacks")
    victims = [HOSTS + draw.randrange(1 << 14) for _ in range(30)] + [HOSTS + 37, HOSTS + 74]
    return [
        Attack(
            draw.choice(["syn", "syn", "answered", "udp", "crowd"]),
            draw.choice(victims),
            range(start, start + draw.choice([1, 1, 2, 4, 8])),
            draw.sample(SWITCHES, draw.choice([1, 1, 2, 6])),
            draw.choice([1000, 1001, *(draw.randint(400, 5000) for _ in range(4))]),
            draw.choice([0.0, 0.0, 0.4, 0.9]),
        )
        for start in range(2, WINDOWS - 2)
        for _ in range(draw.randint(0, 3))
    ]


def _attacking(draw: random.Random, attack: Attack, begin: float) -> list[Flow]:
    flows = []
    for index, switch in enumerate(attack.switches):
        size = len(range(index, attack.size, len(attack.switches)))
        src = SOURCES + draw.randrange(1 << 21)
        flow = Flow(switch, src, attack.victim, TCP, SYN, 40, size, begin)
        if attack.kind == "syn":
            flows.append(flow)
        elif attack.kind == "answered":  # The data that refutes a flood comes late, and elsewhere.
            data = flow._replace(switch=draw.choice(SWITCHES), flags=ACK, length=200, begin=0.92)
            flows += [flow, data, data._replace(flags=FIN, length=40, packets=size // 2)]
        elif attack.kind == "udp":
            flows.append(flow._replace(proto=UDP, flags=0, length=1000))
        else:
            flows += [flow._replace(src=src + i, flags=ACK, packets=1) for i in range(size // 3)]
    return flows


def _surging(draw: random.Random) -> list[Flow]:
    return [
        Flow(
            draw.choice(TAPS[:3]),
            SOURCES + draw.randrange(1 << 22),
            SURGE_HOSTS + host * 13,
            TCP,
            SYN,
            40,
            draw.randint(250, 450) if host % 100 == 0 else draw.randint(1, 5),
        )
        for host in range(4000)
        for _ in range(3)
    ]


@cache
def flows(seed: int, window: int) -> list[Flow]:
    """Windows count from the run's first."""
    if not 0 <= window < WINDOWS:
        return []
    draw = random.Random(f"{seed} {window}")
    drawn = [flow for switch in SWITCHES for flow in _usual(draw, switch)]
    for attack in _attacks(seed):
        if window in attack.windows:
            drawn += _attacking(draw, attack, attack.begin if window == attack.windows[0] else 0)
    return drawn + (_surging(draw) if any(window in surge for surge in SURGES) else [])
