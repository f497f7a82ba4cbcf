"""The default planner against the textbook ones."""

from collections.abc import Iterator

from harness.lab import Lab, Run
from harness.scenario import Scenario
from harness.table import ADMISSION, QUALITY, TUPLES, Table, against, run_table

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


def compare(title: str, note: str, runs: dict[str, Run]) -> Table:
    relative = against(DEFAULT, runs[DEFAULT])
    return run_table(title, note, runs, ADMISSION, TUPLES, relative, QUALITY)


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


def sonata(lab: Lab) -> Iterator[Table]:
    storm = lab.scenario("storm") | NO_CHURN
    scenarios = {"sonata": storm | {"strategy": "sonata"}, DEFAULT: storm}
    runs = {name: lab.run(scenario) for name, scenario in scenarios.items()}
    yield compare("Against sonata", f"{storm.describe()}, without query changes.", runs)

    common = sorted(set(runs["sonata"].admitted) & set(runs[DEFAULT].admitted))
    if common:
        runs = {name: lab.run(scenario, common) for name, scenario in scenarios.items()}
        note = f"The same, run again with only the {len(common)} queries that both admitted."
        yield compare("Against sonata, on the same queries", note, runs)
