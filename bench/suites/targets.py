"""The Kestrel workload against its targets, and the same on more switches and on real chips."""

from collections.abc import Callable, Iterator
from dataclasses import dataclass

from harness.lab import Lab, Run
from harness.scenario import DEFAULTS, Scenario
from harness.table import NOTHING, Table, failures, percent, seconds, times, whole

SHAPES = ("calm", "storm", "surge", "ops", "hostile")
THOUSANDS = ("1000", "1000-wide")
TOFINO_PROFILES = ("tofino2", "tofino1")
SCENARIOS = SHAPES + THOUSANDS + TOFINO_PROFILES
STEADY = ("calm", "storm", "ops")
EXACT = {
    "surge": 0.97,
    "hostile": 0.9,
    "1000": 0.9,
    "1000-wide": 0.98,
} | dict.fromkeys(STEADY, 0.995)
MEAN_LOAD = 0.12  # Of the budget, in calm and storm.
DELIVERY_SECONDS = {"storm": (0.12, 0.35), "1000": (0.4, 2.5)}  # At p50 and p99.
WITHOUT_TARGET = ("top_flows", "top_by_sources")  # Of the operator's queries.
TOFINO_REGISTER_BITS = 6_291_456
MAX_SHOWN_QUERIES = 3


@dataclass(frozen=True)
class Figure:
    name: str
    read: Callable[[Run], float | None]
    show: Callable[[float | None], str] = whole
    at_least: float | None = None
    at_most: float | None = None

    def row(self, runs: list[Run]) -> list[str]:
        values = [None if run.failure else self.read(run) for run in runs]
        known = [value for value in values if value is not None]
        if self.at_least is not None:
            target = f"≥ {self.show(self.at_least)}"
            met = all(value >= self.at_least for value in known)
        elif self.at_most is not None:
            target = f"≤ {self.show(self.at_most)}"
            met = all(value <= self.at_most for value in known)
        else:
            return [self.name, "", *map(self.show, values), ""]
        if met and (not known or any(run.failure for run in runs)):
            return [self.name, target, *map(self.show, values), "no data"]
        return [self.name, target, *map(self.show, values), "met" if met else "**missed**"]


def share(name: str, key: str, at_least: float | None = None) -> Figure:
    return Figure(name, lambda run: run.score[key]["share"], percent, at_least)


def count(name: str, key: str, at_most: float | None = None) -> Figure:
    return Figure(name, lambda run: run.score[key], at_most=at_most)


def stat(name: str, key: str, at_most: float | None) -> Figure:
    return Figure(name, lambda run: run.stats[key], at_most=at_most)


def operator_queries(scenario: Scenario) -> Iterator[Figure]:
    def from_third_window(name: str) -> Callable[[Run], float | None]:
        return lambda run: run.score["by_kind"][name]["exact_from_third_window"]["share"]

    for name in scenario.filed_queries():
        target = None if name in WITHOUT_TARGET else 0.95
        yield Figure(f"`{name}`, from its third window", from_third_window(name), percent, target)


def customers(scenario: Scenario) -> Iterator[Figure]:
    def of(key: str, name: str) -> Callable[[Run], float | None]:
        def read(run: Run) -> float | None:
            score = run.score[key].get(name)
            return score and (score["exact"] if key == "by_kind" else score)["share"]

        return read

    for limit in scenario["limit"]:
        name, kind = limit["name"], limit["kind"]
        exact = None if kind == "many_source_ddos" else 0.9
        yield Figure(f"`{name}`: exact", of("by_kind", kind), percent, exact)
        yield Figure("the same, by customer", of("by_customer", name), percent, 0.99)
        named = of("rows_named_over_limit", name)
        yield Figure("its rows named, at 1.2 times their limit", named, percent, 0.99)
        yield Figure("the same, of unknown size", of("rows_named_of_unknown_size", name), percent)
    if scenario["limit"]:
        yield Figure("the sum by customer: exact", of("by_kind", "usage"), percent, 0.95)


def exactness(shape: str) -> Iterator[Figure]:
    yield share("exact share of the drawn queries", "exact_labelled", EXACT.get(shape))
    yield Figure("exact, of all results", lambda run: run.score["exact"]["all"]["share"], percent)
    worst = {"calm": 0.9, "storm": 0.9}.get(shape)
    yield share("worst query, empty answers included", "worst_query_over_all", worst)
    if shape != "calm":
        named = {"hostile": 0.95, "1000-wide": 0.99}.get(shape)
        yield share("attack rows named", "attack_rows_named", named)
        twice = 1 if shape in STEADY else None
        yield share("the same, at twice the threshold", "attack_rows_named_at_twice", twice)
    if shape in ("surge", "hostile", "mixed"):
        regular = shape == "surge"
        yield share("the same, first window", "attack_rows_named_first", 0.9 if regular else None)
        yield share("the same, later windows", "attack_rows_named_later", 0.99 if regular else None)
        yield share("exact share in the surge's windows", "exact_in_surge")
        missed = 0.995 if regular else 0.99
        yield share("exact share of queries that the surge misses", "exact_missed_by_surge", missed)
        covering = "entries that cover all keys, after the first window"
        yield count(covering, "entries_covering_all_later", 0 if regular else None)


def load(scenario: Scenario, shape: str) -> Iterator[Figure]:
    budget = scenario["stream.budget"]
    mean = MEAN_LOAD * budget if shape in ("calm", "storm") else None
    yield stat("tuples a second, mean", "tuples_per_second_mean", mean)
    yield stat("tuples a second, peak", "tuples_per_second_peak", budget)
    node_share = budget / scenario["stream.nodes"]
    yield stat("tuples a second, peak at one node", "node_tuples_per_second_peak", node_share)
    idle = "budget idle while a result is throttled"
    yield Figure(idle, lambda run: run.stats["budget_idle_while_throttled"], percent, at_most=0.1)
    for unit in ("items", "bytes"):
        yield Figure(f"requests to switches, {unit} a window", per_window(f"request_{unit}"))


def per_window(key: str) -> Callable[[Run], float]:
    return lambda run: run.stats[key] / run.stats["windows"]


def delivery(quantile: str, at_most: float | None) -> Figure:
    def read(run: Run) -> float | None:
        return run.stats[f"delivery_seconds_{quantile}"] if run.stats["speed"] == 1 else None

    return Figure(f"window close to delivery, {quantile}", read, seconds, at_most=at_most)


def figures(lab: Lab, scenario: Scenario, shape: str) -> Iterator[Figure]:
    faults = "wrong, missing, doubled, out-of-order or late results"
    yield Figure(faults, lambda run: run.faults, at_most=0)
    yield stat("queries refused", "refused", 0)
    yield from exactness(shape)
    yield from operator_queries(scenario)
    yield from customers(scenario)
    yield from load(scenario, shape)
    if lab.options.floor_windows:
        yield Figure("the floor, in tuples a second", lambda run: lab.floor(run.scenario))
        yield Figure(
            "the mean, as a multiple of the floor",
            lambda run: (
                run.tuples_per_second / floor if (floor := lab.floor(run.scenario)) else None
            ),
            lambda multiple: NOTHING if multiple is None else times(multiple, 1),
        )
    if lab.options.speed == 1:
        yield from map(delivery, ("p50", "p99"), DELIVERY_SECONDS.get(shape, (None, None)))
    yield count("results that name a healthy switch", "results_naming_healthy_switch")
    yield count("windows with a switch down, scored apart", "windows_with_switch_missing")
    yield Figure("results compared", lambda run: run.score["results_checked"]["count"])
    yield count("degraded results only assumed not to be empty", "undecided")
    yield count("results in all", "results")


def miss_table(title: str, runs: dict[str, Run]) -> Table:
    rows = [
        [label, what, f"`{each['query']}`", whole(each["count"]), each["windows"]]
        for label, run in runs.items()
        for what, queries in run.score.get("misses", {}).items()
        for each in queries[:MAX_SHOWN_QUERIES]
    ]
    note = f"The {MAX_SHOWN_QUERIES} queries with the most of each. Windows count from 0."
    return Table(f"{title}: misses", note, ["", "miss", "query", "count", "windows"], rows)


def target_tables(lab: Lab, title: str, scenario: Scenario, shape: str) -> Iterator[Table]:
    runs = {f"seed {run.scenario['seed']}": run for run in lab.run_seeds(scenario)}
    note = f"{scenario.describe()}."
    if windows := min(lab.options.floor_windows, scenario["windows"]):
        note += f" Windows that the floor is taken from: the first {windows}."
    rows = [each.row(list(runs.values())) for each in figures(lab, scenario, shape)]
    yield Table(title, note + failures(runs), ["", "target", *runs, ""], rows)
    if (misses := miss_table(title, runs)).rows:
        yield misses


def targets(lab: Lab) -> Iterator[Table]:
    for shape in SHAPES:
        if shape in lab.options.scenarios:
            yield from target_tables(lab, shape, lab.scenario(shape), shape)


def thousand(lab: Lab) -> Iterator[Table]:
    storm = lab.scenario("storm")
    grown = storm | {
        "network.switches": 5 * storm["network.switches"],
        "queries.count": 4 * storm["queries.count"],
        "queries.network_wide": 4 * storm["queries.network_wide"],
    }
    wide = {key: 5 * storm[key] for key in ("stream.nodes", "stream.budget")}
    for shape, small in zip(THOUSANDS, (grown, grown | wide), strict=True):
        if shape in lab.options.scenarios:
            name = f"kestrel-{shape}"
            yield from target_tables(
                lab, name, lab.scenario(name) if lab.options.full else small, shape
            )


def tofino(lab: Lab) -> Iterator[Table]:
    storm = lab.scenario("storm")
    key = "switch.register_bits_per_stage"
    # The small scenarios cut the registers, so the chips' are cut as much.
    bits = TOFINO_REGISTER_BITS * storm[key] // DEFAULTS[key]
    for profile in TOFINO_PROFILES:
        if profile in lab.options.scenarios:
            scenario = storm | {"switch.profile": profile, key: bits}
            yield from target_tables(lab, f"storm on {profile}", scenario, "storm")
