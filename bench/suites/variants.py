"""The storm with parts of the design turned off, and with other shapes of workload."""

from collections.abc import Iterator

from harness.lab import Lab
from harness.table import ADMISSION, QUALITY, TUPLES, Table, against, percent, run_table

LEVERS = (
    "share",
    "local_bounds",
    "standing_bounds",
    "pins",
    "slots",
    "prefix_rows",
    "host_rows",
    "look_ahead",
    "sampled_distinct",
    "replan",
)


def levers(lab: Lab) -> Iterator[Table]:
    storm = lab.scenario("storm")
    runs = {"all on": lab.run(storm)}
    runs |= {f"`{name}` off": lab.run(storm | {f"levers.{name}": False}) for name in LEVERS}
    runs["all off"] = lab.run(storm | {f"levers.{name}": False for name in LEVERS})
    relative = against("all on", runs["all on"])
    yield run_table("Levers", f"{storm.describe()}.", runs, ADMISSION, TUPLES, relative, QUALITY)


def shapes(lab: Lab) -> Iterator[Table]:
    storm = lab.scenario("storm")
    mean_switch = storm.at_rate(storm["network.packets_per_second"] / storm["network.switches"])
    scenarios = {
        "as it is": storm,
        "one switch of mean load": mean_switch | {"network.switches": 1, "network.sites": 1},
        "flat traffic": storm | {"network.rank_offset": 1e9},
        "alert thresholds × 0.1": storm | {"queries.threshold_scale": 0.1},
        "no training": storm | {"training_windows": 0},
    }
    runs = {}
    for name, scenario in scenarios.items():
        runs[name] = lab.run(scenario)
        runs[f"{name}, with `sonata`"] = lab.run(scenario | {"strategy": "sonata"})
    budget = storm["stream.budget"]
    load = {"of the budget": lambda run: percent(run.tuples_per_second / budget)}
    yield run_table("Other shapes", f"{storm.describe()}.", runs, ADMISSION, TUPLES, load, QUALITY)
