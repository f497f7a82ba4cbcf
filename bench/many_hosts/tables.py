"""Where a run's time went."""

import math
from collections import Counter
from collections.abc import Iterable
from statistics import mean, median

from harness.table import NOTHING, Table, percent, times, whole

from many_hosts.records import Json, Records

# The least that the hardware allows. See docs/internals/benchmarks.md.
SEAL_MS, READ_MS, COMMIT_MS = 5, 11, 5
ROUNDS_OF_SLOWEST = 4
NANOSECONDS_A_PACKET = 12

FAULTS = ("wrong", "missing", "doubled", "out_of_order", "refused")
PHASES = {
    "sealed": "switches have sealed",
    "first_answers": "runs have their first answers",
    "computed": "results are computed",
    "committed": "results are committed",
    "nodes_committed": "stream nodes have committed all theirs",
}
POINTS = {"half_ms": 0.5, "ninety_ms": 0.9, "last_ms": 1.0}
SHOWN_STATES = ("computing", "kernel", "disk", "stolen", "waiting")


def quantile(values: Iterable[float], share: float) -> float | None:
    ordered = sorted(values)
    return ordered[min(len(ordered) - 1, int(len(ordered) * share))] if ordered else None


def known(entries: Iterable[Json], key: str) -> list[float]:
    return [entry[key] for entry in entries if entry[key] is not None]


def all_arrivals(records: Records) -> list[float]:
    return [delay for window in records.arrivals_ms.values() for delay in window]


def count_faults(records: Records) -> int:
    return int(records.stats["late"] + sum(records.score[fault] for fault in FAULTS))


def share(figure: Json) -> str:
    return f"{percent(figure['share'])} of {figure['of']:,}" if figure["of"] else NOTHING


def summary(records: Records) -> Table:
    run, score, stats = records.run, records.score, records.stats
    typical = SEAL_MS + READ_MS + run.round_trip_ms / 2 + COMMIT_MS
    slowest = typical + (ROUNDS_OF_SLOWEST - 1) * run.round_trip_ms
    arrivals = all_arrivals(records)

    def a_second(role: str, key: str) -> float:
        totals = (sum(known(window[role], key)) for window in records.windows)
        return median(totals) / run.window_seconds

    rate = a_second("switches", "packets")
    rows = [
        ["a result at the client, typical, ms", whole(quantile(arrivals, 0.5)), whole(typical)],
        ["the slowest 1%", whole(quantile(arrivals, 0.99)), whole(slowest)],
        ["the slowest", whole(quantile(arrivals, 1)), ""],
        ["exact, of all results", share(score["exact"]["all"]), ""],
        ["of those with rows", share(score["exact"]["not_empty"]), ""],
        ["complete, while a switch is down", share(score["complete"]["all"]), ""],
        ["results that name a healthy switch", whole(score["results_naming_healthy_switch"]), ""],
        ["results compared with the truth", whole(score["results_checked"]["count"]), ""],
        [
            "wrong, missing, doubled, out of order, late or refused",
            whole(count_faults(records)),
            "",
        ],
        ["million packets a second", f"{rate / 1e6:,.1f}", ""],
        ["tuples a second, mean", whole(stats["tuples_per_second_mean"]), ""],
        ["of them, digests", whole(stats["digests_per_second_mean"]), ""],
        ["tuples in the busiest second", whole(stats["tuples_per_second_peak"]), ""],
        [
            "cores that the switches use",
            f"{a_second('switches', 'cpu_ms') / 1_000:,.1f}",
            f"{rate * NANOSECONDS_A_PACKET / 1e9:,.1f}",
        ],
        ["cores that the stream nodes use", f"{a_second('nodes', 'cpu_ms') / 1_000:,.1f}", ""],
    ]
    return Table("The run", run.description, ["", "measured", "limit"], rows)


def alerts(records: Records) -> Table:
    everyone = records.score["alerts"]["victims"]
    counts = [victim for victim in everyone if victim["count_or_sum"]]
    groups = {
        "all": everyone,
        "of counts and sums": counts,
        "of those, at 5 times the threshold or more": [v for v in counts if v["multiple"] >= 5],
        "of other queries": [victim for victim in everyone if not victim["count_or_sum"]],
    }

    def seconds(victims: list[Json], key: str) -> list[str]:
        values = [math.inf if victim[key] is None else victim[key] for victim in victims]
        return [f"{median(values):.2f}", f"{max(values):.2f}"] if values else [NOTHING] * 2

    rows = [
        [
            label,
            whole(len(victims)),
            whole(len(known(victims, "seconds_to_detect"))),
            *seconds(victims, "seconds_to_detect"),
            *seconds(victims, "seconds_to_alert"),
        ]
        for label, victims in groups.items()
    ]
    header = ["victims", "how many", "with an alert", "to detect, median", "worst"]
    note = (
        "Seconds until a certain alert reached the client: from the attack's first packet, and "
        "from the close of the first window that has the victim. One with none counts as infinite."
    )
    return Table("Alerts", note, [*header, "to alert, median", "worst"], rows)


def phases(records: Records) -> Table:
    by_phase = {
        label: [window["phases"][phase] for window in records.windows]
        for phase, label in PHASES.items()
    }
    by_phase["results are at the client"] = [
        {point: quantile(delays, part) for point, part in POINTS.items()}
        for delays in records.arrivals_ms.values()
    ]
    rows = [
        [
            label,
            *(whole(quantile(known(windows, point), 0.5)) for point in POINTS),
            whole(quantile(known(windows, "last_ms"), 1)),
        ]
        for label, windows in by_phase.items()
    ]
    note = "Milliseconds after the close, in the median window."
    return Table("Phases", note, ["", "half", "90%", "the last", "in the worst window"], rows)


def waits(records: Records) -> Table:
    results = [one for window in records.windows for one in window["results"]]
    results = [one for one in results if one["committed_ms"] is not None]
    results.sort(key=lambda one: one["committed_ms"])
    count = len(results)
    groups = (results[count * 2 // 5 : count * 3 // 5 + 1], results[count * 99 // 100 :])
    rows = [
        [wait.replace("_", " "), *(whole(mean(r["waits_ms"][wait] for r in g)) for g in groups)]
        for wait in results[0]["waits_ms"]
    ]
    rows.append(["in all", *(whole(mean(known(g, "committed_ms"))) for g in groups)])
    rows.append(["rounds", *(f"{mean(known(g, 'rounds')):.1f}" for g in groups)])
    note = "Mean milliseconds from the close to the commit."
    return Table("What results waited for", note, ["", "the middle fifth", "the slowest 1%"], rows)


def shares_of(spent: Counter[str], states: Iterable[str]) -> list[str]:
    return [f"{spent[state] / spent.total():.0%}" if spent.total() else NOTHING for state in states]


def hosts(records: Records) -> Table:
    spans = [
        (records.close_of(window), records.close_of(window) + (quantile(delays, 0.9) or 0) / 1_000)
        for window, delays in records.arrivals_ms.items()
    ]
    rows = []
    for role, names in records.run.hosts.items():
        cpus = [records.cpu[name] for name in set(names) & records.cpu.keys()]
        spent = sum((cpu.between(*span) for cpu in cpus for span in spans), Counter[str]())
        size = [f"{len(cpus)} of {len(set(names))}", whole(sum(cpu.cores for cpu in cpus))]
        rows.append([role, *size, *shares_of(spent, SHOWN_STATES)])
    note = (
        "From each close until 90% of its results had arrived. The kernel's time is mostly "
        "sending, and stolen time went to other tenants."
    )
    return Table("The hosts' time", note, ["", "hosts heard", "cores", *SHOWN_STATES], rows)


def last_switches(records: Records) -> Table:
    rows = []
    for window in records.windows:
        sealed = [one for one in window["switches"] if one["sealed_ms"] is not None]
        if not sealed:
            continue
        last = max(sealed, key=lambda one: one["sealed_ms"])
        packets, cpu_ms = sum(known(sealed, "packets")), sum(known(sealed, "cpu_ms"))
        host = records.host_of[last["name"]]
        close = records.close_of(window["window"])
        span = (close - records.run.window_seconds, close + last["sealed_ms"] / 1_000)
        spent = records.cpu[host].between(*span) if host in records.cpu else Counter[str]()
        rows.append(
            [
                str(window["window"] - records.stats["first_window"]),
                percent(mean(one["exact"] for one in window["results"] or [{"exact": 0}])),
                whole(quantile(records.arrivals_ms.get(window["window"], []), 0.5)),
                f"{last['name']} on {host}",
                whole(last["sealed_ms"]),
                times(last["packets"], packets / len(sealed)),
                times((last["cpu_ms"] or 0) * packets, cpu_ms * last["packets"]),
                *shares_of(spent, ("stolen", "waiting")),
                str(len(window["switches"]) - sum(not one["skipped"] for one in sealed)),
            ]
        )
    header = ["window", "exact", "typical result", "last switch", "sealed", "its packets"]
    header += ["its CPU a packet", "stolen", "idle", "switches that skipped or were silent"]
    note = (
        "Multiples are of the mean switch's. The two shares are of its host's time, from the "
        "window's start to that seal."
    )
    return Table("Why the last ones were last", note, header, rows)


def make_tables(records: Records) -> list[Table]:
    return [table(records) for table in (summary, alerts, phases, waits, hosts, last_switches)]
