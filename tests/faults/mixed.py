"""The further clients and the overlapping faults of the form `mixed`."""

import contextlib
import dataclasses
import itertools
import json
import random
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from . import churn, nemesis, probes, queries
from .record import of_role

PERIODS = (1, 3)
LIMITS = (1_500, 2_000, 3_000)  # Packets in each of the cluster's windows.
EDIT_GAP_SECONDS = (2, 8)
REMOVAL_SHARE = 0.1
DRAINED_SECONDS = (3, 25)
UNDRAINED_SECONDS = (10, 25)
READ_GAP_SECONDS = 1
STAGGER_SECONDS = (0, 2)
CALM_SECONDS = (3, 10)

# The faults of a line are in force together. Each line has one cut at most, as all heal at once.
PLAN = [
    [("kill", "busiest_stream"), ("kill_and_empty_archive", "leading_planner")],
    [("pause", "busiest_stream"), ("kill", "switch")],
    [("cut", "switch"), ("kill", "etcd_leader"), ("pause", "planner")],
    [("cut_from_store", "busiest_stream"), ("kill", "leading_planner")],
    [("pause", "two_streams"), ("kill_and_empty_disk", "etcd")],
    [("pause", "switch"), ("cut_from_switches", "stream")],
    [("kill", "etcd_quorum"), ("kill", "busiest_stream")],
    [("cut", "leading_planner"), ("kill", "two_streams")],
    [("kill", "everything")],
]


def plan(seed):
    return random.Random(seed).sample(PLAN, len(PLAN))


class OverlappingNemesis(nemesis.Nemesis):
    def run(self, plan, hold_seconds=nemesis.HOLD_SECONDS):
        for steps in plan:
            time.sleep(self._dice.uniform(*CALM_SECONDS))
            self._record.note("memory", peaks=self._cluster.peak_memory())
            self._inflict_together(steps, self._dice.uniform(*hold_seconds))
        self._record.note("memory", peaks=self._cluster.peak_memory())

    def _inflict_together(self, steps, hold):
        victims = [self._choose(whom) for _, whom in steps]  # While all can be asked.
        broken = []
        for (way, whom), nodes in zip(steps, victims, strict=True):
            kind, repair = self._break(way, nodes)
            fault = {"kind": kind, "what": f"{way} {whom}", "nodes": nodes, "start": time.time()}
            broken.append((fault, repair))
            time.sleep(self._dice.uniform(*STAGGER_SECONDS))
        time.sleep(hold)
        for fault, repair in self._dice.sample(broken, len(broken)):
            time.sleep(self._dice.uniform(*STAGGER_SECONDS))
            fault["end"] = time.time()
            repair()
        self._cluster.await_ready()
        with open(self._faults_path, "a") as faults:
            for fault, _ in broken:
                print(json.dumps(fault | {"ready": time.time()}), file=faults)

    def _restart(self, way, nodes):
        if way == "kill_and_empty_archive":
            with contextlib.suppress(FileNotFoundError):
                shutil.rmtree(self._cluster.disk(nodes[0].replace("planner", "history")))
            way = "kill"
        super()._restart(way, nodes)


class Staff:
    """Edits the probes, drains switches and reads the history, while its `with` block runs."""

    def __init__(self, deployment, record, seed):
        self._deployment = deployment
        self._record = record
        self._dice = random.Random(seed)
        self._stop = threading.Event()
        self._clients = ThreadPoolExecutor()
        self._window_seconds = round(deployment.get("/v1/status")["window_seconds"])
        self._first_window = self._window()
        self._probes = [
            probes.Probe(shape, period, self._window_seconds, period * LIMITS[0], edit=0)
            for shape in probes.SHAPES
            for period in PERIODS
        ]
        self._names = [*(probe.name for probe in self._probes), *queries.CANARIES]

    def __enter__(self):
        self._add(self._probes, self._dice)
        self._running = [
            self._clients.submit(client, random.Random(self._dice.random()))
            for client in (self._edit, self._drain, self._read)
        ]
        return self

    def __exit__(self, *_):
        self._stop.set()
        for client in self._running:
            client.result()

    def read_all_history(self):
        for planner in range(len(self._deployment.apis)):
            for kind, name in itertools.product(("results", "events"), self._names):
                self._read_history(planner, kind, name, self._first_window, final=True)

    def _window(self):
        return int(time.time() / self._window_seconds)

    def _add(self, added, dice):
        for probe in added:
            self._record.note("probe", fields=dataclasses.asdict(probe))
        tables = [{"paths": [f"{p.name}.csv"], "text": p.table} for p in added if p.table]
        changes = {probe.name: probe.text for probe in added}
        churn.submit(self._deployment, self._record, changes, dice, tables=tables)

    def _edit(self, dice):
        """An edit that draws the same limit changes only a label."""
        for edit in itertools.count(1):
            if self._stop.wait(dice.uniform(*EDIT_GAP_SECONDS)):
                return
            probe = dice.choice(self._probes)
            if dice.random() < REMOVAL_SHARE:
                churn.submit(self._deployment, self._record, {probe.name: None}, dice)
                self._stop.wait((probe.period + 2) * self._window_seconds)
            limit = probe.period * dice.choice(LIMITS)
            self._add([dataclasses.replace(probe, limit=limit, edit=edit)], dice)

    def _drain(self, dice):
        switches = of_role(self._deployment.addresses, "switch")
        while not self._stop.wait(dice.uniform(*UNDRAINED_SECONDS)):
            names = [dice.choice(switches).removeprefix("switch/")]
            self._set_drained({"drain": names}, names, dice)
            self._stop.wait(dice.uniform(*DRAINED_SECONDS))
            self._set_drained({"undrain": names}, [], dice)

    def _set_drained(self, body, drained, dice):
        note = {"changes": {}, "drained": drained}
        churn.send_until_answered(self._deployment, self._record, body, note, dice)

    def _read(self, dice):
        while not self._stop.wait(READ_GAP_SECONDS):
            planner = dice.randrange(len(self._deployment.apis))
            first = dice.randint(self._first_window, self._window())
            self._read_history(planner, "results", dice.choice(self._names), first, final=False)

    def _read_history(self, planner, kind, name, first, final):
        """Each page comes from the next planner."""
        read = {"kind": kind, "query": name, "first": first, "final": final, "sent": time.time()}
        path, after, items, lost = f"/v1/history/{kind}?query={name}&from={first}", "", [], []
        for asked in itertools.count(planner):
            status, page = self._deployment.call(asked, path + after)
            if status != 200:
                return self._record.note("history", **read, error=f"{status}: {page}")
            items += page["items"]
            lost += page["lost"]
            if page["next"] is None:
                return self._record.note("history", **read, items=items, lost=lost)
            after = f"&after={page['next']}"
