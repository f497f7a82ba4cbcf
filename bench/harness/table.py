"""Tables of figures, as Markdown that also reads well on a terminal."""

import json
import math
import os
import platform
import shutil
import subprocess
from collections.abc import Callable, Mapping
from dataclasses import asdict, dataclass
from pathlib import Path

from harness.lab import Run
from harness.scenario import ROOT

NOTHING = "–"


@dataclass(frozen=True)
class Table:
    title: str
    note: str
    header: list[str]
    rows: list[list[str]]

    def markdown(self) -> str:
        rows = [[cell.replace("|", "\\|") for cell in row] for row in [self.header, *self.rows]]
        widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
        rows.insert(1, ["-" * width for width in widths])
        lines = [f"| {' | '.join(map(str.ljust, row, widths))} |" for row in rows]
        return "\n".join([f"## {self.title}", "", self.note, "", *lines, ""])


def save(stem: Path, conditions: str, tables: list[Table], **figures: object) -> None:
    """Writes STEM.md, and STEM.json, which also holds the figures behind the tables."""
    parts = [f"# {stem.name}\n\n{conditions}\n", *(table.markdown() for table in tables)]
    stem.with_suffix(".md").write_text("\n".join(parts))
    record: dict[str, object] = {
        "conditions": conditions,
        "tables": [asdict(table) for table in tables],
        **figures,
    }
    stem.with_suffix(".json").write_text(json.dumps(record, indent=1, ensure_ascii=False) + "\n")


def machine() -> str:
    """The commit and hardware that figures belong to."""
    git = ["git", "-C", str(ROOT), "describe", "--always", "--dirty"]
    commit = ""
    if shutil.which("git"):
        commit = subprocess.run(git, capture_output=True, text=True, check=False).stdout.strip()
    facts = [line.partition(":") for line in Path("/proc/cpuinfo").read_text().splitlines()]
    models = [value.strip() for name, _, value in facts if name.strip() == "model name"]
    model = models[0] if models else platform.machine()
    return f"Commit {commit or 'unknown'}, on {len(os.sched_getaffinity(0))} cores of {model}."


def whole(number: float | None) -> str:
    return NOTHING if number is None else f"{number:,.0f}"


def percent(share: float | None) -> str:
    """Rounds down, so that a share just under a target never reads as on it."""
    return NOTHING if share is None else f"{math.floor(round(share * 1_000, 6)) / 10:.1f}%"


def seconds(duration: float | None) -> str:
    return NOTHING if duration is None else f"{duration:,.2f} s"


def times(value: float, unit: float) -> str:
    if not unit:
        return NOTHING
    return f"{value / unit:,.{0 if value >= 100 * unit else 2}f}×"


Columns = Mapping[str, Callable[[Run], str]]

ADMISSION: Columns = {
    "queries admitted": lambda run: whole(len(run.admitted)),
    "refused": lambda run: whole(run.stats["refused"]),
}
QUALITY: Columns = {
    "exact share": lambda run: percent(run.score["exact"]["share"]),
    "attack rows named": lambda run: percent(run.score["attack_rows_named"]["share"]),
    "faults": lambda run: whole(run.faults),
}
TUPLES: Columns = {"tuples a window": lambda run: whole(run.tuples_per_window)}


def against(name: str, other: Run) -> Columns:
    """A column of tuples as a multiple of another run's."""
    unit = 0 if other.failure else other.tuples_per_second
    return {f"against {name}": lambda run: times(run.tuples_per_second, unit)}


def run_table(title: str, note: str, runs: Mapping[str, Run], *groups: Columns) -> Table:
    """A row for each run."""
    columns = {name: cell for group in groups for name, cell in group.items()}
    rows = [
        [label, *(NOTHING if run.failure else cell(run) for cell in columns.values())]
        for label, run in runs.items()
    ]
    return Table(title, note + failures(runs), ["", *columns], rows)


def failures(runs: Mapping[str, Run]) -> str:
    return "".join(f" **{label}: {run.failure}.**" for label, run in runs.items() if run.failure)
