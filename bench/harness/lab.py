"""Runs scenarios on a real local cluster and scores them, keeping what can be used again."""

import hashlib
import json
import sys
from collections.abc import Callable, Container, Iterable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from harness.process import Failure, Finished, execute
from harness.scenario import FOLDER, ROOT, WINDOW_SECONDS, Scenario

# A stored truth outlives a rebuild unless one of these changes.
TRUTH_SOURCES = ("queries", "src/base", "src/packet", "src/query", "src/reference", "src/traffic")
FAULTS = ("wrong", "missing", "doubled", "out_of_order")
REFUSED_STATUS = 3
CHECK_STATUSES = (0, 1, REFUSED_STATUS)  # With each, it has printed a score.


def digest(*parts: object) -> str:
    return hashlib.sha256(repr(parts).encode()).hexdigest()[:16]


def digest_files(paths: Iterable[Path]) -> str:
    return digest(*(hashlib.sha256(path.read_bytes()).digest() for path in sorted(paths)))


@dataclass(frozen=True)
class Options:
    program: Path
    out: Path
    cache: Path
    full: bool
    seeds: list[int]
    sample_percent: float
    floor_windows: int
    timeout: float
    scenarios: list[str]  # Those that tables with targets are made for.
    speed: float = 0
    windows: int | None = None
    packets_per_second: float | None = None
    threads: int | None = None
    older: Path | None = None  # Another build of the program, to compare with.
    keep_truth: bool = False  # Even if the code that makes it has changed.


@dataclass(frozen=True)
class Job:
    scenario: Scenario
    program: Path
    only: list[str] | None  # Runs just these queries, and none of the scenario's changes.


@dataclass(frozen=True)
class Run:
    """One run's figures. A run that failed has none."""

    scenario: Scenario
    failure: str = ""
    stats: dict[str, Any] = field(default_factory=dict)  # From `run --stats`.
    score: dict[str, Any] = field(default_factory=dict)  # From `check --json`.
    admitted: list[str] = field(default_factory=list)  # The queries that have results.
    only: list[str] | None = None  # As in its job.

    @property
    def faults(self) -> int:
        return int(sum(self.score[kind] for kind in FAULTS) + self.stats["late"])

    @property
    def tuples_per_second(self) -> float:
        return float(self.stats["tuples_per_second_mean"])

    @property
    def tuples_per_window(self) -> float:
        return self.tuples_per_second * WINDOW_SECONDS


class Lab:
    """Names in the cache do not depend on the machine, so several machines' can be merged."""

    def __init__(self, options: Options) -> None:
        self.options = options
        self.runs: list[Run] = []
        options.cache.mkdir(parents=True, exist_ok=True)
        sources = [path for name in TRUTH_SOURCES for path in (ROOT / name).glob("*.*")]
        self._truth_key = digest_files(
            [*([] if options.keep_truth else sources), *FOLDER.iterdir()]
        )

    def scenario(self, name: str) -> Scenario:
        """As the options have it, on the first seed. `calm` is `kestrel-calm` or `small-calm`."""
        if (FOLDER / f"small-{name}.toml").exists():
            name = f"{'kestrel' if self.options.full else 'small'}-{name}"
        scenario = Scenario(name, {"seed": self.options.seeds[0]})
        if self.options.windows:
            scenario |= {"windows": self.options.windows}
        rate = self.options.packets_per_second
        return scenario.at_rate(rate) if rate else scenario

    def call(self, *arguments: object, statuses: Container[int] = (0,)) -> Finished:
        return execute([self.options.program, *arguments], self.options.timeout, statuses)

    def file_of(self, scenario: Scenario) -> Path:
        path = self.options.cache / f"{scenario.name}-{digest(scenario.text())}.toml"
        path.write_text(scenario.text())
        return path

    def queries_of(self, scenario: Scenario) -> Path:
        folder = self.options.cache / f"queries-{digest(scenario.text())}"
        (folder / "queries.npq").unlink(missing_ok=True)
        self.call("gen", "--scenario", self.file_of(scenario), "--queries-only", "--out", folder)
        return folder / "queries.npq"

    def run(
        self, scenario: Scenario, only: list[str] | None = None, program: Path | None = None
    ) -> Run:
        job = Job(scenario, program or self.options.program, only)
        try:
            run = self._score(job)
        except Failure as failure:
            print(f"  {failure}", file=sys.stderr)
            run = Run(scenario, str(failure))
        self.runs.append(run)
        return run

    def run_seeds(self, scenario: Scenario) -> list[Run]:
        return [self.run(scenario | {"seed": seed}) for seed in self.options.seeds]

    def floor(self, scenario: Scenario, only: list[str] | None = None) -> float:
        """In tuples a second, in the first `floor_windows` windows."""
        windows = min(scenario["windows"], self.options.floor_windows)
        start = scenario.traffic_only() | {"windows": windows}
        path = self._kept(
            f"floor-{digest(self._truth_key, start.identity(), only)}.json",
            lambda to: self._reference(*self._inputs(start, only), "--floor", "--out", to),
        )
        return float(json.loads(path.read_text())["floor_tuples_per_second"])

    def _kept(self, name: str, write: Callable[[Path], object]) -> Path:
        path = self.options.cache / name
        if not path.exists():
            draft = path.with_suffix(".draft")
            write(draft)
            draft.replace(path)
        return path

    def _threads(self) -> list[object]:
        return ["--threads", self.options.threads] if self.options.threads else []

    def _reference(self, *arguments: object) -> None:
        self.call("reference", *arguments, *self._threads())

    def _truth(self, scenario: Scenario) -> Path:
        traffic, percent = scenario.traffic_only(), self.options.sample_percent
        return self._kept(
            f"truth-{digest(self._truth_key, traffic.identity(), percent)}.jsonl",
            lambda to: self._reference(*self._inputs(traffic), "--sample", percent, "--out", to),
        )

    def _check(self, *arguments: object) -> str:
        done = self.call("check", *arguments, *self._threads(), "--json", statuses=CHECK_STATUSES)
        if not done.output:
            raise Failure("`needlepoint check` gave no score")
        return done.output

    def _subset(self, scenario: Scenario, names: list[str]) -> Path:
        source = self.queries_of(scenario)
        kept = [
            line
            for line in source.read_text().splitlines()
            if not line.startswith("query ") or line.split()[1] in names
        ]
        path = source.with_name(f"{digest(names)}.npq")
        path.write_text("\n".join(kept))
        return path

    def _inputs(self, scenario: Scenario, only: list[str] | None = None) -> list[object]:
        subset: list[object] = [] if only is None else ["--queries", self._subset(scenario, only)]
        return ["--scenario", self.file_of(scenario), *subset]

    def _execute(self, job: Job, results: Path, stats: Path) -> None:
        print(f"Running {self.file_of(job.scenario)}", file=sys.stderr)
        inputs = self._inputs(job.scenario, job.only)
        outputs = ["--out", results, "--stats", stats]
        pace = ["--speed", self.options.speed, *(["--threads", 1] if self.options.threads else [])]
        command = [job.program, "run", *inputs, *outputs, *pace]
        execute(command, self.options.timeout, statuses=(0, REFUSED_STATUS))

    def _results(self, job: Job) -> Path:
        """Kept before they are scored, which can take longer. The statistics lie beside them."""
        program = digest_files([job.program])
        key = digest(
            self._truth_key, program, self.options.speed, job.scenario.identity(), job.only
        )
        return self._kept(
            f"run-{key}.jsonl", lambda to: self._execute(job, to, to.with_suffix(".stats"))
        )

    def _score(self, job: Job) -> Run:
        results = self._results(job)
        stats = json.loads(results.with_suffix(".stats").read_text())
        del stats["processes"]
        scenario, inputs = job.scenario, self._inputs(job.scenario, job.only)
        # A paced run happens in the present, so its truth is of other windows.
        if self.options.speed:
            scenario |= {"first_window": stats["first_window"]}
            inputs += ["--first-window", stats["first_window"]]
        truth = self._truth(scenario)
        score = self._kept(
            f"score-{digest(results.name, truth.name)}.json",
            lambda to: to.write_text(self._check(results, *inputs, "--truth", truth)),
        )
        with results.open() as lines:
            admitted = sorted({json.loads(line)["query"] for line in lines})
        return Run(job.scenario, "", stats, json.loads(score.read_text()), admitted, job.only)
