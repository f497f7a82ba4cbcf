"""A lab that runs scenarios on the rig, in place of a cluster that counts every packet."""

import json
import subprocess
import sys
import time
import uuid
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from pathlib import Path
from tempfile import TemporaryDirectory

from harness.lab import Job, Lab, Options, digest
from harness.process import Failure, execute
from harness.scenario import Scenario

NODE_HOST = "127.0.0.1"
SWITCH_HOST = "127.0.0.2"
KEPT_SECONDS = 2 * 86_400  # Longer than true results take to compute.


@dataclass(frozen=True)
class RigOptions:
    arguments: list[str]  # For `rig run`.
    recording: Path | None = None
    truth: Path | None = None
    base_port: int = 7_400
    lead_seconds: int = 15


class RigLab(Lab):
    """No run stands in for a later one, as those of a Lab do."""

    def __init__(self, options: Options, rig: RigOptions) -> None:
        super().__init__(options)
        self.rig = rig
        self.program = options.program.with_name("rig")
        if not self.program.is_file():
            raise SystemExit(f"{self.program} is not there: build the target `rig`")
        self.on_wall_clock = False  # That needs a recording.

    def recording(self, scenario: Scenario) -> Path:
        traffic = scenario.traffic_only()
        same = sorted(each for each in traffic.changes.items() if each[0] != "windows")
        return self.rig.recording or self.options.cache / f"rig-{scenario.name}-{digest(same)}"

    def _truth(self, scenario: Scenario) -> Path:
        return self.rig.truth or super()._truth(scenario)

    def _check(self, *arguments: object) -> str:
        stats = json.loads(Path(str(arguments[0])).with_suffix(".stats").read_text())
        return super()._check(*arguments, *(f"--down={each}" for each in stats.get("down", [])))

    def _results(self, job: Job) -> Path:
        """Under a new name each time, as runs may go side by side."""
        for old in self.options.cache.glob("played-*"):
            with suppress(FileNotFoundError):
                if time.time() - old.stat().st_mtime > KEPT_SECONDS:
                    old.unlink()
        with TemporaryDirectory(dir=self.options.cache) as scratch:
            results = Path(scratch, "results.jsonl")
            run = self._play if self.on_wall_clock else self._simulate
            run(job.scenario, results)
            kept = self.options.cache / f"played-{uuid.uuid4().hex}.jsonl"
            print(f"The results are in {kept}", file=sys.stderr)
            results.with_suffix(".stats").replace(kept.with_suffix(".stats"))
            return results.replace(kept)

    def _simulate(self, scenario: Scenario, results: Path) -> None:
        files = ["--scenario", self.file_of(scenario), "--cache", self.recording(scenario)]
        command = [self.program, "run", *files, *outputs(results), *self.rig.arguments]
        if status := subprocess.run(
            list(map(str, command + self._threads())), check=False
        ).returncode:
            raise Failure(f"`rig run` exited with {status}")

    def _write_cluster(self, scenario: Scenario, folder: Path) -> Path:
        """Its planners have no queries to change, and do not replan."""
        cluster, no_queries = folder / "cluster.toml", folder / "none.npq"
        no_queries.write_text("# The plans are the recording's.\n")
        hosts = [f"--{role}-hosts={NODE_HOST}" for role in ("stream", "planner", "etcd")]
        self.call(
            *("init", "--out", cluster, "--base-port", self.rig.base_port, "--queries", no_queries),
            *("--scenario", self.file_of(scenario | {"levers.replan": False})),
            *(*hosts, f"--switch-hosts={SWITCH_HOST}"),
        )
        first = self.runs[0].stats["first_window"]
        timeline = f"timeline = [{{first = {first}, last = {first + scenario['windows'] - 1}}}]"
        cluster.write_text(cluster.read_text().replace("timeline = []", timeline))
        return cluster

    def _play(self, scenario: Scenario, results: Path) -> None:
        folder = results.parent
        cluster = ["--cluster", self._write_cluster(scenario, folder)]
        recording = [*cluster, "--cache", self.recording(scenario)]
        with ExitStack() as stack:

            def start(*command: object) -> "subprocess.Popen[bytes]":
                process = subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE)
                stack.enter_context(process)
                stack.callback(process.terminate)
                return process

            start(self.options.program, "host", *cluster, "--name", NODE_HOST, "--dir", folder)
            plans = start(self.program, "plans", *recording, "--lead", self.rig.lead_seconds)
            # Until the switches are there, planner 0 holds back a first plan of its own.
            if not (plans.stdout and plans.stdout.readline()):
                raise Failure("`rig plans` did not start the cluster")
            start(self.program, "switches", *recording, "--host", SWITCH_HOST)
            collect = [self.options.program, "collect", *cluster, *outputs(results)]
            execute(collect, self.options.timeout)
            if plans.wait() != 0:
                raise Failure("`rig plans` failed")
        stats = json.loads(results.with_suffix(".stats").read_text())
        # Each switch tells the CPU time of the process that they all share.
        stats["roles"]["switch"]["cpu_seconds"] /= scenario["network.switches"]
        results.with_suffix(".stats").write_text(json.dumps(stats))


def outputs(results: Path) -> list[object]:
    return ["--out", results, "--stats", results.with_suffix(".stats")]
