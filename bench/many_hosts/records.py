"""What the hosts of a run recorded. Times are in seconds since 1970, unless a name says `_ms`."""

import json
import re
import tomllib
from bisect import bisect_left
from collections import Counter
from itertools import pairwise
from pathlib import Path
from typing import Any

from harness.process import Failure, execute

from many_hosts.folder import Run

Json = dict[str, Any]
# Which of them each column of /proc/stat counts towards.
STATES = ("computing", "computing", "kernel", "waiting", "disk", "kernel", "kernel", "stolen")
ARRIVAL = re.compile(r'^(\S+) \{"query":"[^"]+".*?"window":(\d+)', re.M)


class Cpu:
    """One host's samples."""

    def __init__(self, folder: Path) -> None:
        lines = [line.split() for line in (folder / "cpu.txt").read_text().split("\n")[:-1]]
        self.times = [float(line[0]) for line in lines]
        self.ticks = [[int(ticks) for ticks in line[1:]] for line in lines]
        self.cores = int((folder / "cores.txt").read_text())

    def between(self, start: float, end: float) -> Counter[str]:
        """Ticks by state, from the sample that is nearest to `start` to the first after `end`."""
        first = bisect_left(self.times, start - 0.025)
        spent: Counter[str] = Counter()
        for before, after in pairwise(self.ticks[first : bisect_left(self.times, end) + 1]):
            for state, earlier, later in zip(STATES, before, after, strict=True):
                spent[state] += later - earlier
        return spent


class Records:
    def __init__(self, folder: Path, unpacked: Path) -> None:
        """`folder` is the run's, and `unpacked` has a folder for each host."""
        self.run = Run.read(folder)
        client = unpacked / self.run.client
        if not (client / "stats.json").exists():
            raise Failure(f"the client, {self.run.client}, has left no statistics")
        self.stats: Json = json.loads((client / "stats.json").read_text())
        lines = (client / "timeline.jsonl").read_text().splitlines()
        self.windows: list[Json] = [json.loads(line) for line in lines]
        self.cpu = {host.name: Cpu(host) for host in unpacked.iterdir()}
        nodes = tomllib.loads((folder / "cluster.toml").read_text())["cluster"]["nodes"]
        self.host_of = {one["name"]: one["address"].rpartition(":")[0] for one in nodes["switch"]}

        self.arrivals_ms: dict[int, list[float]] = {}  # By window.
        for time, window in ARRIVAL.findall((client / "arrivals.txt").read_text(errors="replace")):
            delay = float(time) - self.close_of(int(window))
            self.arrivals_ms.setdefault(int(window), []).append(1_000 * delay)
        self.score = self._check(folder, client, sorted(unpacked.glob("*/truth-*.jsonl")))

    def close_of(self, window: int) -> float:
        return (window + 1) * self.run.window_seconds

    def _check(self, folder: Path, client: Path, truths: list[Path]) -> Json:
        if not truths:
            raise Failure("no host has finished a window of true answers, so nothing is checked")
        program = ["env", f"LD_LIBRARY_PATH={folder / 'lib'}", folder / "bin" / "needlepoint"]
        check = ["check", client / "results.jsonl", "--scenario", folder / "scenario.toml"]
        place = ["--first-window", self.stats["first_window"], "--windows", self.run.windows]
        given = [f"--truth={truth}" for truth in truths] + [f"--events={client / 'events.txt'}"]
        done = execute([*program, *check, *place, *given, "--json"], statuses=(0, 1, 3))
        score: Json = json.loads(done.output)
        return score
