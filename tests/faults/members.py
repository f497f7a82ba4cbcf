"""Adds and removes stream nodes and switches, while a fault is in force."""

import itertools
import random
from concurrent.futures import ThreadPoolExecutor

from . import churn
from .record import of_role

# One step for each fault. A switch is out for about a third of the time.
STEPS = ("add stream", "rm switch", "rm stream", "add switch", None, None)


class Members:
    """For each fault, call `prepare` before it, `begin` in it, and `finish` after its repair."""

    def __init__(self, cluster, record, seed):
        self._cluster = cluster
        self._record = record
        self._dice = random.Random(seed)
        self._steps = itertools.cycle(STEPS)
        self._stream_ids = itertools.count(len(of_role(cluster.nodes, "stream")))
        self._client = ThreadPoolExecutor(1)  # A node dies with the thread that started it.
        self._change = None
        self._absent_switch = None

    def prepare(self, victims):
        """A node that the fault strikes is the first choice for a removal."""
        step = next(self._steps)
        self._change = None
        if step == "add stream":
            self._change = "add", f"stream/{next(self._stream_ids)}"
            self._cluster.give_address(self._change[1])
        elif step == "add switch":
            self._change = "add", self._absent_switch
            self._cluster.kill([self._absent_switch])  # It may have ended, or be about to.
            self._cluster.start([self._absent_switch])
        elif step:
            role = step.removeprefix("rm ")
            node = self._dice.choice(of_role(victims, role) or of_role(self._cluster.nodes, role))
            self._change = "remove", node
            if role == "switch":
                self._absent_switch = node

    def begin(self):
        self._answer = self._change and self._client.submit(self._make, *self._change)

    def finish(self):
        if not self._answer or not self._answer.result():
            return
        verb, node = self._change
        if verb == "add":
            self._cluster.nodes.append(node)
        else:
            self._cluster.nodes.remove(node)
        self._cluster.await_ready()

    def _make(self, verb, node):
        deployment = self._cluster.deployment
        role, _, name = node.partition("/")
        entry = {"role": role, "id": name}
        if verb == "add":
            entry["address"] = deployment.addresses[node][0]
        note = {"changes": {}, "member": {"verb": verb, "node": node}}
        body = {f"{verb}_nodes": [entry]}
        verdicts = churn.send_until_answered(deployment, self._record, body, note, self._dice)
        if verdicts and (verb, role) == ("add", "stream"):
            self._cluster.start([node])
        return verdicts
