"""The faults of a run. Each lane draws its own, so several overlap."""

import random
import signal
import threading
import time
from collections.abc import Callable

from .lab import Lab, present, sleep_until
from .record import Recorder
from .traffic import SECONDS, SWITCHES, TAPS

SLOW = range(4, 18)  # Only slow switches, into the first surge.
STORM = range(20, 52)
OUTAGE = 55
HANDED_OVER = TAPS[-1]  # It is replaced by `node restart`, and has no other fault.
LARGE_PACKET_BYTES = 600


class Harm:
    def __init__(self, lab: Lab, recorder: Recorder, seed: int, first: int) -> None:
        self._lab, self._recorder, self._seed, self._first = lab, recorder, seed, first
        self._cuts: list[tuple[list[str], list[str], int]] = []
        self._lock = threading.Lock()

    def lanes(self) -> list[Callable[[], None]]:
        roles = [lambda role=role: self._storm(role) for role in ("stream", "planner", "etcd")]
        return [*roles, self._switches, self._handovers, self._outage]

    def _storm(self, role: str) -> None:
        draw = random.Random(f"{self._seed} {role}")
        kinds = ["kill", "wipe", "pause", "stutter", "cut", "deaf", "mute", "large packets"]
        sleep_until(self._first + STORM.start + draw.uniform(0, 3))
        for kind in draw.sample(kinds, len(kinds)):
            if present() < self._first + STORM.stop - 3:
                self._do(kind, [draw.choice(self._lab.of_role(role))], draw.uniform(2, 8))
                time.sleep(draw.uniform(4, 9))

    def _switches(self) -> None:
        draw = random.Random(f"{self._seed} switches")
        nodes = [f"switch/{name}" for name in SWITCHES if name != HANDED_OVER]
        for window in SLOW:
            sleep_until(self._first + window - 0.03)
            self._do("slow", draw.sample(nodes[:-1], draw.randint(1, 2)), draw.uniform(0.8, 2.3))
        sleep_until(self._first + STORM.start + 2)
        kinds = ["kill", "pause", "cut", "deaf", "mute", "slow", "slow", "stutter"]
        for kind in draw.sample(kinds, len(kinds)):
            if present() < self._first + STORM.stop - 4:
                slow = kind == "slow"
                sleep_until(present() + 2 - (0.03 if slow else draw.random()))
                node = draw.choice(nodes[:-1] if slow else nodes)
                self._do(kind, [node], draw.uniform(1, 2.3) if slow else draw.uniform(3, 9))
                time.sleep(draw.uniform(1, 4))

    def _handovers(self) -> None:
        for window in 6, 30:
            sleep_until(self._first + window)
            status = self._lab.spawn("commands", "node", "restart", HANDED_OVER).wait()
            self._recorder.note("handover", status=status)

    def _outage(self) -> None:
        draw = random.Random(f"{self._seed} outage")
        role = draw.choice(["stream", "planner", "etcd"])
        sleep_until(self._first + OUTAGE + draw.random())
        self._do(draw.choice(["kill", "pause", "cut"]), self._lab.of_role(role), 7, outage=True)

    def _do(self, kind: str, nodes: list[str], seconds: float, outage: bool = False) -> None:
        began = time.time()
        if kind in ("kill", "wipe"):
            self._kill(nodes, seconds, wipe=kind == "wipe")
        elif kind in ("pause", "slow"):
            self._pause(nodes, seconds)
        elif kind == "stutter":
            while time.time() < began + seconds:
                self._pause(nodes, 0.15)
                time.sleep(0.05)
        else:
            self._cut(kind, nodes, seconds)
        healed = time.time()
        back = not nodes[0].startswith("etcd") or self._lab.await_up("etcd", 10 * SECONDS)
        fault = {"how": kind, "nodes": nodes, "began": began, "healed": healed, "outage": outage}
        self._recorder.note("fault", **fault, back=back)

    def _kill(self, nodes: list[str], seconds: float, wipe: bool) -> None:
        for node in nodes:
            self._lab.kill(node)
        time.sleep(seconds)
        for node in nodes:
            if wipe:
                self._lab.wipe(node)
            self._lab.start(node)

    def _pause(self, nodes: list[str], seconds: float) -> None:
        for node in nodes:
            self._lab.signal(node, signal.SIGSTOP)
        time.sleep(seconds)
        for node in nodes:
            self._lab.signal(node, signal.SIGCONT)

    def _cut(self, kind: str, nodes: list[str], seconds: float) -> None:
        others = [node for node in [*self._lab.nodes, "clients"] if node not in nodes]
        size = LARGE_PACKET_BYTES if kind == "large packets" else 0
        cuts = [] if kind == "deaf" else [(nodes, others, size)]
        cuts += [] if kind == "mute" else [(others, nodes, size)]
        with self._lock:
            self._cuts += cuts
            for cut in cuts:
                self._lab.network.block(*cut)
        time.sleep(seconds)
        with self._lock:
            self._cuts = [cut for cut in self._cuts if cut not in cuts]
            self._lab.network.heal()
            for cut in self._cuts:
                self._lab.network.block(*cut)
