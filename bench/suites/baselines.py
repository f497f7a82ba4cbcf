"""The default planner against the textbook ones, and against an older build."""

from collections.abc import Iterator
from pathlib import Path

from harness.lab import Lab, Run
from harness.scenario import Scenario
from harness.table import ADMISSION, QUALITY, TUPLES, Columns, Table, against, run_table, times

DEFAULT = "needlepoint"
BASELINES = ("all-stream", "filter-only", "no-refinement", "fixed-refinement", "sonata")
NO_CHURN = {"queries.changes_per_minute": 0}

# With these, a strategy sends what it needs to, instead of being refused or throttled.
LIFTED = {
    "stream.budget": 10**11,
    "switch.register_bits_per_stage": 64_000_000,
    "switch.stateful_per_stage": 32,
    "switch.tables_per_stage": 64,
    "switch.metadata_bits": 16_384,
    "switch.mirrors_per_second": 10**10,
    "switch.agent_memory_bytes": 10**11,
    "switch.register_read_bytes_per_second": 10**11,
}
# `all-stream` sends every packet once for each aggregate, which only light traffic allows.
LIFTED_PACKETS_PER_SECOND = 50_000
LIFTED_WINDOWS = 12


def compare(title: str, note: str, runs: dict[str, Run], *more: Columns) -> Table:
    relative = against(DEFAULT, runs[DEFAULT])
    return run_table(title, note, runs, ADMISSION, TUPLES, relative, *more, QUALITY)


def all_strategies(lab: Lab, title: str, scenario: Scenario, remark: str) -> Table:
    runs = {name: lab.run(scenario | {"strategy": name}) for name in BASELINES}
    return compare(title, f"{scenario.describe()}. {remark}", runs | {DEFAULT: lab.run(scenario)})


def lifted(scenario: Scenario) -> Scenario:
    rate = min(scenario["network.packets_per_second"], LIFTED_PACKETS_PER_SECOND)
    return scenario.at_rate(rate) | LIFTED | {"windows": min(scenario["windows"], LIFTED_WINDOWS)}


def baselines(lab: Lab) -> Iterator[Table]:
    paper = lab.scenario("paper")
    twenty = lab.scenario("small-storm") | NO_CHURN
    each_kind_once = {"queries.count": 16, "queries.network_wide": 16}
    free = "The stream budget, and the limits of a switch that would bind, are lifted."
    bound = "No query changes. A refused query sends no tuples, and counts as not exact."
    yield all_strategies(lab, "One switch, limits lifted", lifted(paper), free)
    yield all_strategies(lab, "20 switches, limits lifted", lifted(twenty | each_kind_once), free)
    yield all_strategies(lab, "One switch, real limits", paper, bound)
    yield all_strategies(lab, "20 switches, real limits", twenty, bound)


def floor_columns(lab: Lab) -> Columns:
    def multiple(run: Run) -> str:
        return times(run.tuples_per_second, lab.floor(run.scenario, run.only))

    return {"against the floor": multiple} if lab.options.floor_windows else {}


def against_rival(
    lab: Lab, name: str, changes: dict[str, str], program: Path | None = None
) -> Iterator[Table]:
    storm = lab.scenario("storm") | NO_CHURN

    def both(only: list[str] | None) -> dict[str, Run]:
        return {name: lab.run(storm | changes, only, program), DEFAULT: lab.run(storm, only)}

    runs = both(None)
    note = f"{storm.describe()}, without query changes."
    yield compare(f"Against {name}", note, runs, floor_columns(lab))

    theirs, ours = (set(run.admitted) for run in runs.values())
    if theirs != ours and (common := sorted(theirs & ours)):
        note = f"The same, run again with only the {len(common)} queries that both admitted."
        yield compare(
            f"Against {name}, on the same queries", note, both(common), floor_columns(lab)
        )


def sonata(lab: Lab) -> Iterator[Table]:
    yield from against_rival(lab, "sonata", {"strategy": "sonata"})


def older(lab: Lab) -> Iterator[Table]:
    if lab.options.older:
        yield from against_rival(lab, "the older program", {}, lab.options.older)
