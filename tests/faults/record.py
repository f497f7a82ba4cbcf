"""The record of a run, and its list of faults. Both are JSON Lines."""

import json
import threading
import time
from dataclasses import dataclass


def read_lines(path):
    with open(path, encoding="utf-8") as lines:
        return [json.loads(line) for line in lines if line.strip()]


class Record:
    """Appends events, each stamped with this machine's clock. Any thread may call it."""

    def __init__(self, path):
        self._file = open(path, "x", encoding="utf-8", buffering=1)
        self._lock = threading.Lock()

    def note(self, event, **fields):
        line = json.dumps({"event": event, "time": time.time(), **fields})
        with self._lock:
            self._file.write(line + "\n")


@dataclass(frozen=True)
class Fault:
    kind: str  # kill, pause, cut or clock
    nodes: frozenset  # Such as stream/3 or switch/ams-1.
    start: float  # By now it was in force.
    end: float  # Its repair began no earlier.
    ready: float  # By now its nodes ran again.

    @staticmethod
    def parse(line, hosts):
        """`hosts` gives each node's host. A fault may name a host for all of its nodes."""
        if line["kind"] not in ("kill", "pause", "cut", "clock"):
            raise ValueError(f"a fault is a kill, pause, cut or clock, not {line['kind']}")
        nodes = set()
        for name in line["nodes"]:
            named = {node for node, host in hosts.items() if name in (node, host)}
            if not named:
                raise ValueError(f"the cluster has no node or host {name}")
            nodes |= named
        ready = line.get("ready", line["end"])
        return Fault(line["kind"], frozenset(nodes), line["start"], line["end"], ready)


def of_role(nodes, role):
    return sorted(node for node in nodes if node.startswith(role + "/"))
