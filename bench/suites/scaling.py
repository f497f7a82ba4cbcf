"""Tuples and exactness as switches or queries are added, with the same traffic and budget."""

from collections.abc import Iterator
from pathlib import Path

from harness.lab import Lab, Run
from harness.table import ADMISSION, QUALITY, TUPLES, Table, run_table

SWITCHES = (25, 50, 100, 200, 500, 1_000)
QUERIES = (50, 100, 200, 500, 1_000, 2_000)
SMALL_STEPS = 3
FULL_PACKETS_PER_SECOND = 100e6  # A fortieth of Kestrel's, so that one machine can run every step.
LOAD_COLOUR, EXACT_COLOUR, BUDGET_COLOUR = "#1d5bd0", "#0d8a7d", "#cc2d3c"


def plot(runs: dict[int, Run], what: str, caption: str, folder: Path) -> None:
    # No other suite needs matplotlib installed.
    from matplotlib.figure import Figure
    from matplotlib.ticker import LogLocator

    done = {size: run for size, run in runs.items() if not run.failure}
    if not done:
        return
    figure = Figure(figsize=(9, 3.4), layout="constrained")
    figure.suptitle(caption, fontsize=9)
    load, exact = figure.subplots(1, 2)
    tuples = [run.tuples_per_second for run in done.values()]
    budget = next(iter(done.values())).scenario["stream.budget"]
    load.plot(list(done), tuples, "o-", color=LOAD_COLOUR, label="mean")
    load.axhline(budget, color=BUDGET_COLOUR, linestyle="--", label="budget")
    load.set(yscale="log", title="Stream tuples a second")
    load.yaxis.set_major_locator(LogLocator(subs=(1, 2, 5)))
    load.yaxis.set_major_formatter("{x:,.0f}")
    load.legend(frameon=False)
    shares = [100 * run.score["exact"]["share"] for run in done.values()]
    exact.plot(list(done), shares, "o-", color=EXACT_COLOUR, clip_on=False)
    exact.set(title="Exact share, %", ylim=(min(90, 0.95 * min(shares)), 100))
    for axes in (load, exact):
        axes.set(xscale="log", xlabel=what)
        axes.set_xticks(list(runs), [f"{size:,}" for size in runs])
        axes.minorticks_off()
        axes.grid(alpha=0.3)
        axes.spines[["top", "right"]].set_visible(False)
    for suffix in ("svg", "png"):
        figure.savefig(folder / f"scaling-{what}.{suffix}", dpi=130)


def scaling(lab: Lab) -> Iterator[Table]:
    storm = lab.scenario("storm")
    if lab.options.full and not lab.options.packets_per_second:
        storm = storm.at_rate(FULL_PACKETS_PER_SECOND)
    steps = None if lab.options.full else SMALL_STEPS
    sites = storm["network.sites"]
    wide_share = storm["queries.network_wide"] / storm["queries.count"]
    by_switches = {
        count: storm | {"network.switches": count, "network.sites": min(sites, count)}
        for count in SWITCHES[:steps]
    }
    by_queries = {
        count: storm | {"queries.count": count, "queries.network_wide": round(count * wide_share)}
        for count in QUERIES[:steps]
    }
    for what, scenarios, fixed in (
        ("switches", by_switches, f"{storm['queries.count']:,} queries"),
        ("queries", by_queries, f"{storm['network.switches']:,} switches"),
    ):
        runs = {count: lab.run(scenario) for count, scenario in scenarios.items()}
        rate = storm["network.packets_per_second"]
        caption = f"{storm.name} with {fixed} and {rate:,.0f} packets a second in all"
        plot(runs, what, caption, lab.options.out)
        labelled = {f"{count:,} {what}": run for count, run in runs.items()}
        yield run_table(f"More {what}", f"{caption}.", labelled, ADMISSION, TUPLES, QUALITY)
