"""The Kestrel workload against its targets, and the same on more switches and on real chips."""

from collections.abc import Callable, Iterator
from dataclasses import dataclass

from harness.lab import Lab, Run
from harness.scenario import DEFAULTS, Scenario
from harness.table import NOTHING, Table, failures, percent, seconds, times, whole

# The mean load's target, as a share of the budget, which is 2,000,000 tuples a second at full size.
MEAN_LOAD = {"calm": 0.15, "storm": 0.25, "kestrel-1000": 0.6}
DELIVERY_SECONDS = {"calm": 1, "storm": 1.5, "surge": 3}
SHAPES = ("calm", "storm", "surge")
TOFINO_PROFILES = ("tofino2", "tofino1")
SCENARIOS = SHAPES + TOFINO_PROFILES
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


def exactness(shape: str) -> Iterator[Figure]:
    yield share("exact share", "exact", {"calm": 0.98, "storm": 0.95}.get(shape))
    yield share("exact share of the worst query", "worst_query_exact", {"calm": 0.85}.get(shape))
    yield share("the same, empty answers included", "worst_query_over_all")
    named = "attack rows named, at twice the threshold or more"
    exact = "attack rows exact, from the third window"
    if shape != "calm":
        yield share(named, "attack_rows_named_at_twice", 0.99)
        yield share("attack rows named, of unknown size", "attack_rows_named_of_unknown_size")
    if shape == "storm":
        yield share(exact, "attack_rows_exact", 0.95)
    if shape == "surge":
        yield share(f"{exact}, outside the surge", "attack_rows_exact_outside_surge", 0.95)
        yield share("exact share of queries that the surge misses", "exact_missed_by_surge", 0.95)
        yield count("affected entries that cover all keys", "entries_covering_all", 0)
    narrow = None if shape == "surge" else 0.95
    yield share("affected entries no wider than a /24 or /48", "narrow_entries", narrow)


def figures(lab: Lab, scenario: Scenario, shape: str, mean_load: float | None) -> Iterator[Figure]:
    budget = scenario["stream.budget"]
    faults = "wrong, missing, doubled, out-of-order or late results"
    yield Figure(faults, lambda run: run.faults, at_most=0)
    yield stat("queries refused", "refused", 0)
    yield from exactness(shape)
    yield stat("tuples a second, mean", "tuples_per_second_mean", mean_load and mean_load * budget)
    yield stat("tuples a second, peak", "tuples_per_second_peak", budget)
    node_share = budget / scenario["stream.nodes"]
    yield stat("tuples a second, peak at one node", "node_tuples_per_second_peak", node_share)
    if lab.options.floor_windows:
        yield Figure("the floor, in tuples a second", lambda run: lab.floor(run.scenario))
        yield Figure(
            "the mean, as a multiple of the floor",
            lambda run: (
                run.tuples_per_second / floor if (floor := lab.floor(run.scenario)) else None
            ),
            lambda multiple: NOTHING if multiple is None else times(multiple, 1),
        )
    yield Figure(
        "window close to delivery, p99",
        lambda run: run.stats["delivery_seconds_p99"] if run.stats["speed"] == 1 else None,
        seconds,
        at_most=DELIVERY_SECONDS[shape],
    )
    yield count("windows with a switch down, scored apart", "windows_with_switch_missing")
    yield Figure("results compared", lambda run: run.score["results_checked"]["count"])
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
    mean_load = MEAN_LOAD.get(title, MEAN_LOAD.get(shape))
    rows = [each.row(list(runs.values())) for each in figures(lab, scenario, shape, mean_load)]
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
    scenario = lab.scenario("kestrel-1000") if lab.options.full else grown
    yield from target_tables(lab, "kestrel-1000", scenario, "storm")


def tofino(lab: Lab) -> Iterator[Table]:
    storm = lab.scenario("storm")
    key = "switch.register_bits_per_stage"
    # The small scenarios cut the registers, so the chips' are cut as much.
    bits = TOFINO_REGISTER_BITS * storm[key] // DEFAULTS[key]
    for profile in TOFINO_PROFILES:
        if profile in lab.options.scenarios:
            scenario = storm | {"switch.profile": profile, key: bits}
            yield from target_tables(lab, f"storm on {profile}", scenario, "storm")
