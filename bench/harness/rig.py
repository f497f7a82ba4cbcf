"""A lab that runs scenarios on the rig, in place of a cluster that counts every packet."""

import json
import math
import subprocess
import sys
import time
import uuid
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from pathlib import Path
from tempfile import TemporaryDirectory

from harness.bundle import ROLES, Bundle
from harness.lab import Job, Lab, Options, digest
from harness.process import Failure, execute
from harness.scenario import Scenario

NODE_HOST = "127.0.0.1"
SWITCHES_IN_A_PROCESS = 100  # Each holds a connection from every stream node.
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

    def _play(self, scenario: Scenario, results: Path) -> None:
        folder = results.parent
        processes = math.ceil(scenario["network.switches"] / SWITCHES_IN_A_PROCESS)
        switch_hosts = [f"127.0.0.{2 + index}" for index in range(processes)]
        hosts = {role: NODE_HOST for role in ROLES} | {"switch": ",".join(switch_hosts)}
        bundle = Bundle(folder / "bundle", self.options.program)
        bundle.write(scenario, self.recording(scenario), hosts, self.rig.base_port)
        (folder / "recording").symlink_to(self.recording(scenario).resolve())
        with ExitStack() as stack:
            for host in (NODE_HOST, *switch_hosts):
                process = stack.enter_context(subprocess.Popen([bundle.play, "run", folder, host]))
                stack.callback(process.terminate)
            execute([bundle.play, "collect", folder, self.rig.lead_seconds], self.options.timeout)
        (folder / "stats.json").replace(results.with_suffix(".stats"))
        stats = json.loads(results.with_suffix(".stats").read_text())
        # Each switch tells the CPU time of the process that it shares.
        stats["roles"]["switch"]["cpu_seconds"] *= processes / scenario["network.switches"]
        results.with_suffix(".stats").write_text(json.dumps(stats))


def outputs(results: Path) -> list[object]:
    return ["--out", results, "--stats", results.with_suffix(".stats")]
