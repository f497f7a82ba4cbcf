"""How many packets a live switch reads, and at what cost."""

import json
import os
import shutil
import sys
from collections.abc import Iterator

from harness.lab import Lab
from harness.process import execute
from harness.scenario import ROOT
from harness.table import Table

PACED = 500_000
UNPACED = 100_000_000
# The reader, its threads, the senders, and the packets a second that they aim for.
TRIALS = [
    *((reader, 1, 1, PACED) for reader in ("bare", "rings", "xdp", "fastnetmon")),
    *(("rings", threads, threads, UNPACED) for threads in (1, 2, 4)),
]


def rows() -> Iterator[list[str]]:
    for frames in ("short", "whole"):
        for reader, threads, senders, rate in TRIALS:
            absent = reader == "fastnetmon" and not shutil.which(reader)
            if absent or threads + senders > len(os.sched_getaffinity(0)):
                continue
            options = [f"--frames={frames}", f"--threads={threads}", f"--senders={senders}"]
            command = [sys.executable, ROOT / "bench" / "live_rate.py", reader, rate, *options]
            figures = json.loads(execute(command).output)
            lost = f"{figures['lost']:,}" if "lost" in figures else ""
            yield [frames, reader, str(threads), f"{figures['rate']:,}", lost, str(figures["ns"])]


def live(_: Lab) -> Iterator[Table]:
    may_run = os.geteuid() == 0
    note = (
        "The stock queries and a packet total, which is checked, on a veth pair. `bare` only looks "
        "at each frame, and is the roofline. A veth cannot show a real card's speed."
    )
    yield Table(
        "A live interface",
        note if may_run else "Not measured: it needs root.",
        ["frames", "reader", "threads", "packets a second", "lost", "reader's CPU ns a packet"],
        list(rows()) if may_run else [],
    )
