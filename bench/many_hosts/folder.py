"""The folder that every host of a run gets a copy of."""

import json
import shutil
from dataclasses import asdict, dataclass
from pathlib import Path

from harness.bundle import copy_programs
from harness.process import execute
from harness.scenario import FOLDER, WINDOW_SECONDS, Scenario


@dataclass(frozen=True)
class Run:
    """What run.json holds."""

    description: str
    windows: int
    hosts: dict[str, list[str]]  # By role.
    client: str
    truth: dict[str, list[int]]  # By host: windows, counted from the first.
    sample_percent: float
    round_trip_ms: float
    window_seconds: int = WINDOW_SECONDS

    @staticmethod
    def read(folder: Path) -> "Run":
        return Run(**json.loads((folder / "run.json").read_text()))

    def all_hosts(self) -> set[str]:
        return {self.client, *self.truth}.union(*self.hosts.values())


def write(folder: Path, program: Path, scenario: Scenario, run: Run, options: list[str]) -> str:
    """Returns what `init` says about the hosts' load. `options` are for that command."""
    copy_programs(folder, program, ["etcd"])
    shutil.copy(Path(__file__).with_name("host.py"), folder / "host")
    shutil.copytree(FOLDER, folder / "scenarios")
    (folder / "scenario.toml").write_text(scenario.text(Path("scenarios")))
    (folder / "run.json").write_text(json.dumps(asdict(run), indent=1) + "\n")
    cluster = folder / "cluster.toml"
    places = [f"--{role}-hosts={','.join(names)}" for role, names in run.hosts.items()]
    inputs = ["--scenario", folder / "scenario.toml", "--windows", run.windows]
    said = execute([program, "init", "--out", cluster, *inputs, *places, *options]).output
    cluster.write_text(cluster.read_text().replace(f'"{folder}/', '"'))
    (folder / "credentials" / "ca-key.pem").unlink()
    return said.partition("\n")[0]
