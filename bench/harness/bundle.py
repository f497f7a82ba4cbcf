"""A folder that plays a recording to real processes, on whatever hosts it is copied to."""

import re
import shutil
from dataclasses import dataclass
from pathlib import Path

from harness.process import Failure, execute
from harness.scenario import FOLDER, Scenario

ROLES = ("switch", "stream", "planner", "etcd")
C_LIBRARY = ("libc.so", "libm.so")  # They must be the host's own, as its loader is.
# Planners serve no plan until they have trained, though the plans are the recording's.
TRAINING_PACKETS_PER_SECOND = 1e6


def copy_programs(folder: Path, program: Path, beside_it: list[str]) -> None:
    """Fills bin/ with the program and those others, and lib/ with the libraries that they need."""
    programs = {"needlepoint": program} | {name: program.with_name(name) for name in beside_it}
    listed = execute(["ldd", *programs.values()], statuses=(0, 1)).output  # etcd may be static.
    libraries = re.findall(r"(\S+) => (/\S+)", listed)
    wanted = {name: path for name, path in libraries if not name.startswith(C_LIBRARY)}
    for place, files in (("bin", programs), ("lib", wanted)):
        (folder / place).mkdir(parents=True)
        for name, path in files.items():
            shutil.copy(path, folder / place / name)


@dataclass(frozen=True)
class Bundle:
    folder: Path
    program: Path

    @property
    def play(self) -> Path:
        return self.folder / "play"

    def write(self, scenario: Scenario, recording: Path, hosts: dict[str, str], port: int) -> None:
        """`hosts` has each role's, with commas between them."""
        tables = sorted(recording.glob("*/tables"))[: scenario["windows"]]
        if len(tables) < scenario["windows"]:
            raise Failure(f"{recording} has {len(tables)} of the {scenario['windows']} windows")
        for file in (recording / "plans", *tables):
            self._copy(file, "recording" / file.relative_to(recording))
        copy_programs(self.folder, self.program, ["rig", "etcd"])
        self._copy(Path(__file__).with_name("play"), Path("play"))
        shutil.copytree(FOLDER, self.folder / "scenarios")
        (self.folder / "scenario.toml").write_text(scenario.text(Path("scenarios")))
        (self.folder / "switch-hosts").write_text(hosts["switch"].replace(",", "\n") + "\n")
        self._write_cluster(scenario, [int(file.parent.name) for file in tables], hosts, port)

    def _copy(self, file: Path, to: Path) -> None:
        (self.folder / to).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(file, self.folder / to)

    def _write_cluster(
        self, scenario: Scenario, windows: list[int], hosts: dict[str, str], port: int
    ) -> None:
        """Its planners have no queries to change, and do not replan."""
        folder = self.folder.resolve()
        cluster, no_queries, light = (
            folder / n for n in ("cluster.toml", "none.npq", "light.toml")
        )
        no_queries.write_text("# The plans are the recording's.\n")
        rate = min(scenario["network.packets_per_second"], TRAINING_PACKETS_PER_SECOND)
        light.write_text(
            (scenario.at_rate(rate) | {"levers.replan": False}).text(Path("scenarios"))
        )
        inputs = ["--queries", no_queries, "--scenario", light]
        places = [f"--{role}-hosts={hosts[role]}" for role in ROLES]
        execute([self.program, "init", "--out", cluster, "--base-port", port, *inputs, *places])
        timeline = f"timeline = [{{first = {windows[0]}, last = {windows[-1]}}}]"
        text = cluster.read_text().replace("timeline = []", timeline)
        cluster.write_text(text.replace(f'"{folder}/', '"'))
