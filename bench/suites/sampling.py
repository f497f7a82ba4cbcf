"""Attacks found, against sending one packet in 2,000 to the stream side."""

from collections.abc import Iterator
from typing import Any

from harness.lab import Lab, Run
from harness.table import Table, failures, seconds, whole

STRATEGIES: dict[str, dict[str, str]] = {"needlepoint": {}, "sampling": {"strategy": "sampling"}}
Runs = dict[str, list[Run]]  # By strategy, one for each seed.


def pooled(detections: list[dict[str, Any]]) -> list[str]:
    """Attacks found, and the mean seconds to name their victims."""
    found = sum(each["found"]["count"] for each in detections)
    attacks = sum(each["found"]["of"] for each in detections)
    total = sum(each["found"]["count"] * (each["seconds_mean"] or 0) for each in detections)
    return [f"{found} of {attacks}", seconds(total / found if found else None)]


def overall(runs: Runs, note: str) -> Table:
    rows = [
        [
            strategy,
            *pooled([run.score["detection"] for run in seeds]),
            whole(sum(run.score["false_alarms"] for run in seeds)),
            whole(sum(run.tuples_per_second for run in seeds) / len(seeds) if seeds else None),
        ]
        for strategy, seeds in runs.items()
    ]
    header = ["", "attacks found", "time to name", "false alarms", "tuples a second"]
    return Table("Against sampling", note, header, rows)


def broken_down(runs: Runs, by: str) -> Table:
    detections, alarms = f"detection_by_{by}", f"false_alarms_by_{by}"
    scores = [run.score for seeds in runs.values() for run in seeds]
    groups = {name for score in scores for name in [*score[detections], *score.get(alarms, [])]}
    has_alarms = any(alarms in score for score in scores)

    def cells(group: str, seeds: list[Run]) -> list[str]:
        found = [run.score[detections][group] for run in seeds if group in run.score[detections]]
        false = sum(run.score.get(alarms, {}).get(group, 0) for run in seeds)
        return pooled(found) + ([whole(false)] if has_alarms else [])

    columns = ["found", "time to name"] + (["false alarms"] if has_alarms else [])
    return Table(
        f"Against sampling, by {by} of attack",
        "The same runs.",
        [by, *(f"{strategy}: {column}" for strategy in runs for column in columns)],
        [
            [group, *(cell for seeds in runs.values() for cell in cells(group, seeds))]
            for group in sorted(groups)
        ],
    )


def sampling(lab: Lab) -> Iterator[Table]:
    storm = lab.scenario("storm")
    tried = {name: lab.run_seeds(storm | changes) for name, changes in STRATEGIES.items()}
    runs = {name: [run for run in seeds if not run.failure] for name, seeds in tried.items()}
    note = (
        f"{storm.describe()}; seeds {', '.join(map(str, lab.options.seeds))} together. "
        "Time runs from an attack's start to the end of the first window that names its victim. "
        "A false alarm is one key in one window, in a query that was checked."
    )
    labelled = {
        f"{name}, seed {run.scenario['seed']}": run for name in tried for run in tried[name]
    }
    yield overall(runs, note + failures(labelled))
    yield broken_down(runs, "size")
    yield broken_down(runs, "kind")
