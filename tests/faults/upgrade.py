"""Moves a cluster to a build of the next protocol level, one node at a time."""

import json
import os
import time

from .record import of_role

PATIENCE_SECONDS = 60
WINDOWS_HALFWAY = 2
NEWEST_CHANGE = 2**63 - 1


def install(program, link):
    link.with_suffix(".new").symlink_to(os.path.abspath(program))
    link.with_suffix(".new").replace(link)


def run(cluster, link, old, new, faults_path):
    """Stops halfway, rolls that back, and then goes all the way. Nodes start from `link`."""
    first_level = _await_status(cluster, "protocol_level", 0)
    roles = [of_role(cluster.nodes, role) for role in ("planner", "stream", "etcd", "switch")]
    half = [node for nodes in roles for node in nodes[::2]]

    def move(nodes, program):
        install(program, link)
        for node in nodes:
            if _await_status(cluster, "protocol_level", 0) != first_level:
                raise RuntimeError(f"the level rose before {node} had it")
            _restart(cluster, node, faults_path)
            if node.startswith("stream/"):
                _await_windows(cluster, 1)

    _await_windows(cluster, 1)
    move(half, new)
    _await_windows(cluster, WINDOWS_HALFWAY)
    move(half, old)
    move([node for nodes in roles for node in nodes], new)
    _await_status(cluster, "protocol_level", first_level + 1)


def note_stored_texts(deployment, record):
    """From the log of changes, as the two builds may store one text in different ways."""
    after = NEWEST_CHANGE
    while after:
        page = deployment.get(f"/v1/change-log?after={after}")
        for change in page["items"]:
            if change["subject"] == "query" and change.get("text"):
                record.note("stored_text", **{f: change[f] for f in ("name", "version", "text")})
        after = page["next"]


def _await_windows(cluster, count):
    _await_status(cluster, "window", _await_status(cluster, "window", 0) + count)


def _await_status(cluster, name, least):
    give_up = time.monotonic() + PATIENCE_SECONDS
    while (value := cluster.status()[name]) is None or value < least:
        if time.monotonic() > give_up:
            raise TimeoutError(f"the cluster's {name} is still {value}")
        time.sleep(0.2)
    return value


def _restart(cluster, node, faults_path):
    """No listed fault is a switch's or an outage, so none excuses a late or degraded result."""
    if node.startswith("switch/"):
        cluster.restart_switches(node.removeprefix("switch/"))
        return
    cluster.kill([node])
    fault = {"kind": "kill", "what": "upgrade", "nodes": [node], "start": time.time()}
    cluster.start([node])
    cluster.await_ready()
    with open(faults_path, "a") as faults:
        print(json.dumps(fault | {"end": fault["start"], "ready": time.time()}), file=faults)
