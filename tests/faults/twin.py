"""Judges whether greedy queries starve the running ones, against a twin cluster without them.

Both clusters get the same traffic and first queries at the same time, and no fault.
"""

import json
from collections import Counter, defaultdict

from . import churn, queries

BATCH_SIZE = 20
MAX_BATCHES = 50
MAX_SHARE_LOST = 0.01  # Of all the results that are exact in the twin, net of those gained.
MAX_WINDOWS_LOST = 3  # By a query that is always exact in the twin.
LEAST_SHARE_NAMED = 0.5  # Of the twin's rows, for each query.
LEAST_ROWS_COMPARED = 20


def add_until_refused(deployment, record, dice):
    """Adds greedy queries until a whole batch is refused."""
    for batch in range(MAX_BATCHES):
        names = [f"greedy_{batch}_{index}" for index in range(BATCH_SIZE)]
        changes = {name: queries.renamed(dice.choice(queries.GREEDY), name) for name in names}
        verdicts = churn.submit(deployment, record, changes, dice)
        if all(verdict["kind"] == "refused" for verdict in verdicts):
            return


def first_queries_results(events):
    """By name, and by window counted from the start of the traffic."""
    begin = next(event for event in events if event["event"] == "begin")
    results = {}
    for event in events:
        if event["event"] == "result":
            result = json.loads(event["line"])
            if result["query"] in begin["queries"]:
                results[result["query"], result["window"] - begin["traffic_window"]] = result
    return results


def check(report, crowded, alone):
    """Both are from `first_queries_results`."""
    lost, gained, degraded_alone = Counter(), Counter(), set()
    rows = defaultdict(Counter)
    shared = crowded.keys() & alone.keys()
    for key in shared:
        name = key[0]
        exact, exact_alone = (results[key]["status"] == "exact" for results in (crowded, alone))
        lost[name] += exact_alone and not exact
        gained[name] += exact and not exact_alone
        rows[name].update(crowded=len(crowded[key]["rows"]), alone=len(alone[key]["rows"]))
        if not exact_alone:
            degraded_alone.add(name)
    report.figures["results_compared"] = len(shared)
    report.figures["exact_only_alone"] = dict(+lost)
    report.figures["exact_only_beside_greedy"] = dict(+gained)
    report.figures["rows"] = dict(sum(rows.values(), Counter()))
    if not shared:
        report.fail("unchecked", "the twins share no result")
    exact_alone = sum(alone[key]["status"] == "exact" for key in shared)
    if (net := lost.total() - gained.total()) > MAX_SHARE_LOST * exact_alone:
        report.fail("starved", f"{net} fewer results are exact than the twin's {exact_alone}")
    for name, named in rows.items():
        if name not in degraded_alone and lost[name] > MAX_WINDOWS_LOST:
            report.fail("starved", f"{name} is degraded {lost[name]} times, and never in the twin")
        enough = named["alone"] >= LEAST_ROWS_COMPARED
        if enough and named["crowded"] < LEAST_SHARE_NAMED * named["alone"]:
            report.fail("starved", f"{name} names {named['crowded']} of {named['alone']} rows")
