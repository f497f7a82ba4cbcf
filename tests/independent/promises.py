"""The promises about results, changes and the past. Each yields the cases that break it."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator

from . import bounds
from .clients import PERCENTILE, STEP
from .questions import STANDING, Query, Rows
from .record import Entry, Record
from .traffic import ROUTER, SECONDS
from .truth import Truth
from .wire import LOSSY_WINDOWS

Broken = Iterator[str]
LIGHT = ("total", "long_total", "volume", "usage", "long_usage")  # No surge adds to their keys.
RECOVERY_SECONDS = 4 * SECONDS


def items(record: Record, kind: str, client: str = "watch") -> list[Entry]:
    return [entry["item"] for entry in record[kind] if entry["client"] == client]


def judged(record: Record, truth: Truth) -> Iterator[tuple[Entry, Query, str]]:
    for result in items(record, "result"):
        query = truth.version(result["query"], result["window"]).query
        if query and truth.first <= result["window"] <= truth.last:
            yield result, query, f"{result['query']} in window {result['window'] - truth.first}"


def missing(result: Entry) -> set[str]:
    return {switch for entry in result["affected"] for switch in entry.get("switches", [])}


def faults_near(record: Record, window: int, reach: int) -> list[Entry]:
    """All but slow switches, which excuse nothing."""
    begin, end = (window + 1 - reach) * SECONDS, (window + 3) * SECONDS
    faults = [fault for fault in record["fault"] if fault["how"] != "slow"]
    return [f for f in faults if f["began"] < end and f["time"] + RECOVERY_SECONDS > begin]


def one_result_for_each_window_in_order(record: Record, truth: Truth) -> Broken:
    for client in "watch", "hopper", "history":
        windows = defaultdict(list)
        for result in items(record, "result", client):
            if truth.first <= result["window"] <= truth.last:
                windows[result["query"]].append(result["window"])
        for name in {*windows, *truth.versions}:
            if windows[name] != (due := truth.due(name, truth.first)):
                odd = sorted(window - truth.first for window in {*due} ^ {*windows[name]})
                yield f"{client} has {name} doubled, out of order, or wrongly in {odd}"


def every_client_and_the_history_agree(record: Record, truth: Truth) -> Broken:
    first: dict[tuple[str, int], Entry] = {}
    for entry in record["result"]:
        name, window = entry["item"]["query"], entry["item"]["window"]
        if first.setdefault((name, window), entry["item"]) != entry["item"]:
            yield f"{entry['client']} has another {name} in window {window - truth.first}"


def within_two_windows(record: Record, truth: Truth) -> Broken:
    for entry in record["result"]:
        window, name = entry["item"]["window"], entry["item"]["query"]
        close = (window + 1) * SECONDS
        if entry["client"] == "watch" and entry["time"] > close + 2 * SECONDS:
            faults = faults_near(record, window, 0)
            if window >= truth.first and not any(fault["outage"] for fault in faults):
                stalls = [s["seconds"] for s in record["stall"] if 0 < s["time"] - close < 9]
                yield (
                    f"{name} in window {window - truth.first} took {entry['time'] - close:.1f} s,"
                    f" near {[(fault['how'], *fault['nodes']) for fault in faults]};"
                    f" the recorder itself stalled for {sum(stalls):.1f} s"
                )


def exact_or_within_bounds(record: Record, truth: Truth) -> Broken:
    for result, query, where in judged(record, truth):
        if result["keys"] != query.keys:
            yield f"{where} has the keys {result['keys']}"
            continue
        for error in bounds.errors(result, truth.rows(result["query"], result["window"])):
            yield f"{where}: {error}"


def samples_are_never_exact(record: Record, truth: Truth) -> Broken:
    for result, _, where in judged(record, truth):
        out = truth.drained(result["window"]) | truth.strangers(result["window"])
        if result["status"] == "exact" and ROUTER not in out:
            yield where


def suspects_are_the_answer_on_what_is_known(record: Record, truth: Truth) -> Broken:
    for result, query, where in judged(record, truth):
        plain = query.reach == 1 and "sampled" not in result and "partial" not in result
        if plain and missing(result):
            known = query.rows(truth.seen(1, result["window"], missing(result))).keys()
            suspects = bounds.keyed(result, "suspects").keys()
            if suspects - known:
                yield f"{where} suspects {suspects - known}"
            unnamed = known - suspects - bounds.keyed(result).keys()
            if unnamed and result.get("suspects_complete"):
                yield f"{where} does not suspect {unnamed}"


def no_healthy_switch_is_named(record: Record, truth: Truth) -> Broken:
    for result, query, where in judged(record, truth):
        faults = faults_near(record, result["window"], query.reach)
        harmed = {node.removeprefix("switch/") for fault in faults for node in fault["nodes"]}
        for doubt in truth.router_joins, truth.first + LOSSY_WINDOWS[0]:
            if 0 <= result["window"] - doubt <= query.reach + 1:
                harmed.add(ROUTER)
        if missing(result) - harmed and not any(fault["outage"] for fault in faults):
            yield f"{where} names {missing(result) - harmed}"


def slow_switches_and_surges_cost_light_queries_only_time(record: Record, truth: Truth) -> Broken:
    for result, query, where in judged(record, truth):
        if result["query"] in LIGHT and not faults_near(record, result["window"], query.reach):
            if result["status"] != "exact" and "sampled" not in result:
                yield f"{where}: {Counter(entry['reason'] for entry in result['affected'])}"


def changes_start_at_their_boundary(record: Record, truth: Truth) -> Broken:
    for change in record["change"]:
        if change["status"] == 200 and change["request"].keys() & {"sources", "remove"}:
            for verdict in change["answer"]["verdicts"]:
                made = verdict["kind"] in ("admitted", "coarse", "removed")
                if made and verdict["first_window"] * SECONDS < change["sent"]:
                    yield f"{verdict} began before it was asked for"
    for result, query, where in judged(record, truth):
        window = result["window"]
        if result["version"] != truth.version(result["query"], window).number:
            yield f"{where} has version {result['version']}"
        drained = set().union(*map(truth.drained, range(window + 1 - query.every, window + 1)))
        if set(result.get("drained", [])) != drained:
            yield f"{where} leaves out {result.get('drained')}, not {drained}"


def _retries(record: Record, advice: bool) -> Broken:
    """Compares the answers' `sampling_advice`, or else all the rest."""

    def part(answer: Entry) -> Entry:
        verdicts = answer.get("verdicts", [])
        if advice:
            return {verdict["name"]: verdict.get("sampling_advice") for verdict in verdicts}
        return answer | {"verdicts": [verdict | {"sampling_advice": None} for verdict in verdicts]}

    answers = {change["id"]: change["answer"] for change in record["change"]}
    for retry in record["retry"]:
        if (first := part(answers[retry["id"]])) != (second := part(retry["answer"])):
            yield f"{first} became {second}"


def a_retry_gets_the_same_advice(record: Record, truth: Truth) -> Broken:
    return _retries(record, advice=True)


def a_retry_is_one_change_and_one_racer_wins(record: Record, truth: Truth) -> Broken:
    yield from _retries(record, advice=False)
    winners: Counter[int] = Counter()
    for change in record["change"]:
        replaces = change["request"].get("replaces")
        if change["status"] != 200 and not (replaces and change["status"] == 409):
            yield f"a change got {change['status']}: {change['answer']}"
        if replaces:
            winners[replaces["raced"]] += change["status"] == 200
    yield from (f"{n} edits replaced version {v}" for v, n in winners.items() if n != 1)


def acknowledged_queries_survive_and_are_logged_once(record: Record, truth: Truth) -> Broken:
    listed = {q["name"]: q["version"] for q in record["listed"][0]["answer"]["queries"]}
    standing = {name: all[-1].number for name, all in truth.versions.items() if all and all[-1][2]}
    if listed != standing:
        yield f"they differ in {listed.items() ^ standing.items()}"
    logged = Counter(e["item"]["name"] for e in record["logged"] if e["item"]["subject"] == "query")
    for name, versions in truth.versions.items():
        if logged[name] != len(versions):
            yield f"{name} had {len(versions)} changes, and {logged[name]} are logged"


def no_stream_node_passes_its_share(record: Record, truth: Truth) -> Broken:
    over = {(e["node"], e["peak"], e["share"]) for e in record["load"] if e["peak"] > e["share"]}
    yield from (f"node {node} took {peak} of {share}" for node, peak, share in sorted(over))


def nothing_ends_by_itself_and_all_recovers(record: Record, truth: Truth) -> Broken:
    yield from (f"{entry['who']} ended with {entry['status']}" for entry in record["ended"])
    yield from (f"{fault['nodes']} stayed down" for fault in record["fault"] if not fault["back"])
    yield from ("`node restart` failed" for entry in record["handover"] if entry["status"])
    for result, query, where in judged(record, truth):
        reasons = {entry["reason"] for entry in result["affected"]} - {"refining"}
        if result["window"] == truth.last and result["query"] in STANDING and query.reach == 1:
            yield from (f"{where} still has {reason}" for reason in reasons)


def the_past_is_exact_or_within_bounds(record: Record, truth: Truth) -> Broken:
    for asked in record["past"]:
        query, low, high = Query(*asked["query"]), asked["low"], asked["high"]
        where = f"{query} from window {low - truth.first} to {high - truth.first}"
        every = high - low + 1 if asked["total"] else query.every
        due, got = list(range(low + every - 1, high + 1, every)), asked["items"]
        if asked["status"] not in (200, 404, 429, 503, None):
            yield f"{where} got {asked['status']}: {asked['error']}"
        elif [r["window"] for r in got] != (due if asked["status"] == 200 else due[: len(got)]):
            yield f"{where} has the windows {[r['window'] - truth.first for r in got]}"
        for result in got:
            seen = truth.seen(every, result["window"], result.get("drained", []), live=False)
            for error in bounds.errors(result, query.rows(seen)):
                yield f"{where}, in {result['window'] - truth.first}: {error}"


def _step(truth: Truth, name: str, last: int) -> Rows:
    sums: dict[tuple[str, ...], Counter[str]] = defaultdict(Counter)
    for window in truth.due(name, last - STEP + 1, last):
        for key, values in truth.rows(name, window).items():
            sums[key].update(values)
    return {key: dict(values) for key, values in sums.items()}


def steps_and_percentiles_are_exact_or_within_bounds(record: Record, truth: Truth) -> Broken:
    ends = [w for w in range(truth.first + STEP - 1, truth.last + 1) if (w + 1) % STEP == 0]
    for entry in record["steps"]:
        name, got = entry["name"], entry["items"]
        if not set(ends) <= {step["window"] for step in got} or len(entry["ranked"]) != 1:
            yield f"{name} has steps at {[step['window'] - truth.first for step in got]}"
            continue
        steps = [_step(truth, name, step["window"]) for step in got]
        rank = math.ceil(len(steps) * PERCENTILE / 100) - 1
        ranked = {
            key: {c: sorted(step.get(key, {}).get(c, 0) for step in steps)[rank] for c in values}
            for any_step in steps
            for key, values in any_step.items()
        }
        for result, rows in zip(got + entry["ranked"], [*steps, ranked], strict=True):
            yield from (f"{name} at {result['start']}: {e}" for e in bounds.errors(result, rows))


PROMISES = [
    one_result_for_each_window_in_order,
    every_client_and_the_history_agree,
    within_two_windows,
    exact_or_within_bounds,
    samples_are_never_exact,
    suspects_are_the_answer_on_what_is_known,
    no_healthy_switch_is_named,
    slow_switches_and_surges_cost_light_queries_only_time,
    changes_start_at_their_boundary,
    a_retry_is_one_change_and_one_racer_wins,
    a_retry_gets_the_same_advice,
    acknowledged_queries_survive_and_are_logged_once,
    no_stream_node_passes_its_share,
    nothing_ends_by_itself_and_all_recovers,
    the_past_is_exact_or_within_bounds,
    steps_and_percentiles_are_exact_or_within_bounds,
]
