"""Breaks a local cluster every ten seconds, repairs it, and lists what it did."""

import itertools
import json
import random
import shutil
import signal
import subprocess
import time

from .network import CLIENTS
from .record import of_role

FAULT_GAP_SECONDS = 10
HOLD_SECONDS = (2, 8)  # From less than a window to more than the deadline.
CLOCK_ERROR_SECONDS = (-7, -1, 1, 7)
CLOCK_VICTIMS = ("switch", "busiest_stream", "leading_planner")
MAX_FAULTS_BETWEEN_CLOCK_ERRORS = 6

# Each is a way to break nodes, and whom to break.
SHORT_PLAN = [
    ("kill", "busiest_stream"),
    ("pause", "leading_planner"),
    ("cut", "busiest_stream"),
    ("kill_and_empty_disk", "etcd_leader"),
    ("kill", "switch"),
    ("kill_and_restore_old_disk", "everything"),
]
FULL_PLAN = [
    *(
        (way, whom)
        for way in ("kill", "pause", "cut")
        for whom in ("busiest_stream", "two_streams", "switch", "leading_planner", "etcd_leader")
    ),
    ("kill", "stream"),
    ("kill", "planner"),
    ("kill", "etcd"),
    ("pause", "stream"),
    ("mute", "stream"),
    ("mute", "etcd_leader"),
    ("deafen", "stream"),
    ("deafen", "planner"),
    ("cut_from_switches", "busiest_stream"),
    ("cut_from_store", "busiest_stream"),
    ("cut_from_store", "leading_planner"),
    ("kill_and_empty_disk", "etcd_leader"),
    ("kill_and_restore_old_disk", "etcd"),
    ("kill_and_restore_old_disk", "etcd_quorum"),
    ("kill", "everything"),
]
ZONES_PLAN = [
    ("cut", "zone_of_etcd_leader"),
    ("kill", "zone_of_etcd_leader"),
    ("cut", "zone_of_leading_planner"),
]
# A restart is no fault, so it excuses nothing.
RESTARTS_PLAN = [("restart", "switches")] * 2


def full_plan(seed, rounds):
    dice = random.Random(seed)
    return [step for _ in range(rounds) for step in dice.sample(FULL_PLAN, len(FULL_PLAN))]


def with_clock_errors(plan):
    gap = min(MAX_FAULTS_BETWEEN_CLOCK_ERRORS, len(plan) // len(CLOCK_VICTIMS))
    victims = itertools.cycle(CLOCK_VICTIMS)
    steps = []
    for start in range(0, len(plan), gap):
        steps += [("clock", next(victims)), *plan[start : start + gap]]
    return steps


class Nemesis:
    def __init__(self, cluster, record, faults_path, seed, members=None):
        self._members = members
        self._cluster = cluster
        self._record = record
        self._faults_path = faults_path
        self._dice = random.Random(seed)

    def run(self, plan, hold_seconds=HOLD_SECONDS):
        self._faults_path.touch()
        for member in of_role(self._cluster.nodes, "etcd"):
            self._copy(self._cluster.disk(member), self._old_disk(member))
        due = time.monotonic()
        for way, whom in plan:
            due += FAULT_GAP_SECONDS
            time.sleep(max(0, due - time.monotonic()))
            self._record.note("memory", peaks=self._cluster.peak_memory())
            if way == "restart":
                self._cluster.restart_switches()
            else:
                self._inflict(way, whom, self._dice.uniform(*hold_seconds))
        self._record.note("memory", peaks=self._cluster.peak_memory())

    def _inflict(self, way, whom, hold):
        nodes = self._choose(whom)
        if not way.startswith(("kill", "clock")) and not self._cluster.network:
            way = "pause"
        if self._members:
            self._members.prepare(nodes)
        kind, repair = self._break(way, nodes)
        fault = {"kind": kind, "what": f"{way} {whom}", "nodes": nodes, "start": time.time()}
        if self._members:
            self._members.begin()
        time.sleep(hold)
        fault["end"] = time.time()
        repair()
        self._cluster.await_ready()
        fault["ready"] = time.time()
        with open(self._faults_path, "a") as faults:
            print(json.dumps(fault), file=faults)
        if self._members:
            self._members.finish()

    def _choose(self, whom):
        cluster = self._cluster
        if whom == "everything":
            return list(cluster.nodes)
        if whom.startswith("zone_of_"):
            (node,) = self._choose(whom.removeprefix("zone_of_"))
            return next(zone for zone in cluster.deployment.zones if node in zone)
        role, count, find = {
            "busiest_stream": ("stream", 1, cluster.busiest_stream_node),
            "leading_planner": ("planner", 1, cluster.leading_planner),
            "etcd_leader": ("etcd", 1, cluster.etcd_leader),
            "two_streams": ("stream", 2, None),
            "etcd_quorum": ("etcd", 2, None),
        }.get(whom, (whom, 1, None))
        drawn = self._dice.sample(of_role(cluster.nodes, role), count)
        found = find and find()  # None during an election.
        return [found] if found else drawn

    def _break(self, way, nodes):
        """Gives the fault's kind, and its repair."""
        cluster = self._cluster
        if way == "clock":
            error = self._dice.choice(CLOCK_ERROR_SECONDS)
            self._record.note("clock", nodes=nodes, error_seconds=error)
            cluster.clocks.set_error(nodes, error)
            return "clock", lambda: cluster.clocks.set_error(nodes, 0)
        if way == "pause":
            cluster.signal(nodes, signal.SIGSTOP)
            return "pause", lambda: cluster.signal(nodes, signal.SIGCONT)
        if way.startswith("kill"):
            cluster.kill(nodes)
            return "kill", lambda: self._restart(way, nodes)
        others = [node for node in cluster.nodes if node not in nodes] + [CLIENTS]
        if role := {"cut_from_switches": "switch", "cut_from_store": "etcd"}.get(way):
            others = of_role(others, role)
        if way != "deafen":
            cluster.network.block(nodes, others)
        if way != "mute":
            cluster.network.block(others, nodes)
        return "cut", cluster.network.heal

    def _restart(self, way, nodes):
        if way != "kill":
            member = self._dice.choice(of_role(nodes, "etcd"))
            shutil.rmtree(self._cluster.disk(member))
            if way == "kill_and_restore_old_disk":
                self._copy(self._old_disk(member), self._cluster.disk(member))
        self._cluster.start(nodes)

    def _old_disk(self, member):
        return self._cluster.disk(member).with_suffix(".old")

    @staticmethod
    def _copy(source, target):
        def copy_file(*paths):
            subprocess.run(["cp", "-a", "--sparse=always", *paths], check=True)

        drafts = shutil.ignore_patterns("*.part")  # A running guard may rename one at any time.
        shutil.copytree(source, target, ignore=drafts, copy_function=copy_file)
