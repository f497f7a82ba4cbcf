"""Checks a record against every promise. promises.md says how."""

import json
import math
from collections import Counter, defaultdict

from . import alerts, queries, rules, steadiness, truth, truthfulness
from .assumptions import LOOKBACK_WINDOWS, MARGIN_SECONDS, Assumptions
from .churn import BURST_SIZE
from .history import History
from .record import Fault, of_role

MIB = 1 << 20
MAX_MEMORY_BYTES = {
    "switch": 256 * MIB,
    "stream": 512 * MIB,
    "planner": 2048 * MIB,
    "etcd": 2048 * MIB,
}
LEAST_EXACT_BESIDE_SURGE = 0.95
MAX_LEAD_WINDOWS = 2  # From a change's answer to its boundary, if the planner is quick.
LEAST_LEAD_WINDOWS = 2 / 3  # From a change's request to its boundary.
REFINING_WINDOWS = 2  # Until the switches count a `refining` key on its own.
LONGEST_LOOKBACK_WINDOWS = 2  # Of `suddenly_popular`.
EXAMPLES_SHOWN = 8


class Report:
    def __init__(self):
        self.failures = defaultdict(list)
        self.figures = {}

    def fail(self, kind, why):
        self.failures[kind].append(why)

    def __str__(self):
        lines = []  # Failures come first, as a log may be cut short.
        for kind, whys in self.failures.items():
            lines.append(f"FAILED {kind}: {len(whys)}")
            lines += [f"    {why[:400]}" for why in whys[:EXAMPLES_SHOWN]]
        lines += [f"{name}: {figure}" for name, figure in self.figures.items()]
        return "\n".join(lines if self.failures else [*lines, "Every promise held."])


def check(events, fault_lines, true_results, control_lines):
    """`true_results` is None for live traffic, whose rows live.py judges."""
    return Checker(events, fault_lines, true_results, control_lines).run()


class Checker:
    def __init__(self, events, fault_lines, true_results, control_lines):
        self._report = Report()
        self._fail = self._report.fail
        self._figures = self._report.figures
        self._history = History(events, self._fail)
        self._truth = true_results
        self._control = {(line["query"], line["window"]): line for line in control_lines}
        self._begin = self._history.begin
        self._events = defaultdict(list)
        for event in events:
            self._events[event["event"]].append(event)
        hosts = {node: None for *_, node in self._history.member_changes} | self._begin["hosts"]
        faults = [Fault.parse(line, hosts) for line in fault_lines]
        zones = self._begin.get("zones", ())
        self._assumed = Assumptions(faults, hosts, self._begin["window_seconds"], zones)
        self._figures["faults"] = dict(Counter(fault.kind for fault in faults))
        self._figures["changes_of_members"] = len(self._history.member_changes)
        self._results = {}  # By name and window, as first delivered.
        self._arrivals = {watcher: {} for watcher in self._begin["watchers"]}

    def run(self):
        self._check_order()
        self._check_presence()
        self._check_times()
        if self._truth is not None:
            self._check_content()
        self._check_alerts()
        self._check_blame()
        self._check_excuses()
        self._check_steadiness()
        self._check_surge()
        self._check_refinement()
        self._check_admission()
        self._check_requests()
        self._check_leads()
        self._check_resources()
        return self._report

    def _check_order(self):
        for event in self._events["watch_failed"]:
            self._fail("watch_failed", f"{event['watcher']}: {event['why']}")
        latest = {}
        for event in self._events["result"]:
            watcher = event["watcher"]
            try:
                result = json.loads(event["line"])
                name, window = key = result["query"], result["window"]
            except (ValueError, KeyError):
                self._fail("wrong", f"{watcher} got {event['line']}")
                continue
            if key in self._arrivals[watcher]:
                self._fail("doubled", f"{watcher} got {key} twice")
            elif window < latest.get((watcher, name), window):
                self._fail("reordered", f"{watcher} got {key} after {latest[watcher, name]}")
            latest[watcher, name] = max(window, latest.get((watcher, name), window))
            self._arrivals[watcher].setdefault(key, event["time"])
            if self._results.setdefault(key, result) != result:
                self._fail("doubled", f"watchers got different results for {key}")
        last = self._history.windows[-1]
        self._results = {key: result for key, result in self._results.items() if key[1] <= last}
        self._figures["windows"] = len(self._history.windows)
        self._figures["results"] = len(self._results)

    def _check_presence(self):
        history = self._history
        owed = [(n, w) for w in history.windows for n in history.versions if history.owed(n, w)]
        for watcher, arrivals in self._arrivals.items():
            for key in owed:
                if key not in arrivals:
                    self._fail("missing", f"{watcher} never got {key}")
        for key, result in list(self._results.items()):
            version = history.owed(*key)
            due = version and version.number
            if result.get("version") != due:
                self._fail("off_boundary", f"{key} has version {result.get('version')}, not {due}")
                del self._results[key]

    def _timed_watchers(self):
        return list(self._arrivals)

    def _drained(self, name, window):
        return sorted(self._history.drained(window))

    def _windows_read(self, name, window):
        """Besides the one before, which the assumptions allow for."""
        return range(window, window + 1)

    def _check_times(self):
        assumed = self._assumed
        delays = []
        for watcher in self._timed_watchers():
            arrivals = self._arrivals[watcher]
            due = {window: assumed.due(window) for window in self._history.windows}
            for (name, window), arrived in arrivals.items():
                if window not in due or assumed.close(window) < self._begin["time"]:
                    continue
                delay = arrived - assumed.close(window)
                if arrived > due[window]:
                    self._fail("late", f"{watcher} got {name, window} after {delay:.2f} s")
                if due[window] == assumed.promised_by(window):
                    delays.append(delay)
        self._figures["windows_in_outages"] = sum(map(assumed.in_outage, self._history.windows))
        self._figures["delay_seconds_outside_outages"] = _quantiles(delays)
        self._figures["load_per_core"] = _quantiles([e["per_core"] for e in self._events["load"]])

    def _check_content(self):
        names = {text: truth.name_of(text) for text in self._history.texts()}
        compared = Counter()
        for key, result in self._results.items():
            by_window = self._truth.get(names[self._history.owed(*key).text])
            if by_window is None or self._spans_two_networks(result):  # No truth is known.
                if (result["status"] == "exact") == bool(result["affected"]):
                    self._fail("wrong", f"{key}: its status disagrees with `affected`")
                continue
            true = by_window[key[1]]
            compared.update(results=1, true_rows=len(true["rows"]), given_rows=len(result["rows"]))
            if why := rules.find_fault(result, true):
                self._fail("wrong", f"{key}: {why}")
        if not compared:
            self._fail("unchecked", "the truth has none of these queries")
        self._figures["compared"] = dict(compared)
        self._figures["statuses"] = dict(Counter(r.get("status") for r in self._results.values()))

    def _spans_two_networks(self, result):
        absent, window = self._history.absent_switches, result["window"]
        looks_back = result.get("labels", {}).get("kind") in queries.KINDS_THAT_LOOK_BACK
        return looks_back and absent(window) != absent(window - LOOKBACK_WINDOWS)

    def _check_alerts(self):
        events, results = defaultdict(list), defaultdict(dict)
        for stored in self._events["alerts"]:
            for event in stored["events"]:
                events[event["query"]].append(event)
            for (name, window), result in self._results.items():
                results[name][window] = result
        for name in events.keys() | results.keys():
            if any(version.period > 1 for version in self._history.versions.get(name, [])):
                # Its holds differ, so truthfulness.py judges the rest.
                faults = alerts.find_disorder(events[name])
            else:
                faults = alerts.find_faults(events[name], results[name])
            for why in faults:
                self._fail("wrong_alert", f"{name}: {why}")
        early = [event for own in events.values() for event in own if event.get("early")]
        suspicions = list(filter(alerts.is_early_suspicion, early))
        self._figures["early_suspicions"] = len(suspicions)
        if self._truth is not None:
            self._figures["early_suspicions_compared"] = sum(map(self._check_suspicion, suspicions))
        early = [event for event in early if not alerts.is_early_suspicion(event)]
        self._figures["early_alert_events"] = len(early)
        for event in early if self._truth is not None else ():
            self._check_early_event(event)
        kinds = Counter(event["event"] for own in events.values() for event in own)
        self._figures["alert_events"] = dict(kinds) or "none recorded"

    def _check_early_event(self, event):
        """Its result may leave the key in doubt, so only the truth can confirm it."""
        key = event["query"], event["window"]
        if key not in self._results or self._spans_two_networks(self._results[key]):
            return
        by_window = self._truth.get(truth.name_of(self._history.owed(*key).text))
        if by_window and (why := truthfulness.of_early_event(event, by_window[key[1]])):
            self._fail("untrue_alert", f"{key}: the early event of {event['key']} {why}")

    def _check_suspicion(self, event):
        """Later packets may refute its row, but not its leading count. True if it was compared."""
        key = event["query"], event["since_window"]
        passed = self._over_threshold(*key) if key in self._results else None
        if passed is not None and not any(event["key"].items() <= row.items() for row in passed):
            self._fail("untrue_alert", f"{key}: the suspected {event['key']} passed no threshold")
        return passed is not None

    def _over_threshold(self, name, window):
        """The true rows of the query's first threshold, or None if no truth is known."""
        lead = queries.lead_of(self._history.owed(name, window).text)
        by_window = self._truth.get(truth.name_of(lead))
        return by_window[window]["rows"] if by_window else None

    def _check_blame(self):
        """A switch is named when it has failed, and nothing else is blamed on a fault."""
        seen = Counter()
        windows = self._history.windows
        excused = {window: self._assumed.disturbed("switch", window) for window in windows}
        outage = {w: self._assumed.in_outage(w) or self._assumed.in_outage(w - 1) for w in windows}
        for key, result in self._results.items():
            name, window = key
            entries = result.get("affected", [])
            reasons = {entry.get("reason") for entry in entries}
            named = {f"switch/{s}" for entry in entries for s in entry.get("switches", [])}
            seen.update(reasons)
            if (drained := sorted(result.get("drained", []))) != (due := self._drained(*key)):
                self._fail("wrong", f"{key} leaves out {drained}, though {due} are drained")
            read = [w for w in self._windows_read(name, window) if w in windows]
            absent = set(self._history.absent_switches(window))
            gone = absent.intersection(*(self._history.absent_switches(w - 1) for w in read))
            if strangers := named & gone:
                self._fail("needlessly_degraded", f"{key} names the removed {sorted(strangers)}")
            if name in queries.CANARIES:
                arrived = min(times.get(key, math.inf) for times in self._arrivals.values())
                if unnamed := self._assumed.surely_unheard(window, arrived) - named - absent:
                    self._fail("switch_unnamed", f"{key} does not name {sorted(unnamed)}")
            if any(outage[w] for w in read):
                continue
            at_fault = set().union(*(excused[w] for w in read))
            if blameless := named - at_fault:
                self._fail("needlessly_degraded", f"{key} names {sorted(blameless)}")
            elif not at_fault and ("deadline" in reasons or (reasons and name in queries.CANARIES)):
                self._fail("needlessly_degraded", f"{key} is degraded by {sorted(reasons)}")
        self._figures["results_by_reason"] = dict(seen)
        self._figures["windows_near_switch_faults"] = sum(map(bool, excused.values()))

    def _check_excuses(self):
        """These fields can hold back an alert's start or end, so each needs a cause."""
        for key, result in self._results.items():
            drained = self._history.drained
            first = self._windows_read(*key).start - LONGEST_LOOKBACK_WINDOWS
            own = range(key[1] - self._history.owed(*key).period + 1, key[1] + 1)
            for name in result.get("back_from_drain", []):
                was_drained = any(name in drained(w) for w in range(first, key[1]))
                if not was_drained or all(name in drained(w) for w in own):
                    self._fail("wrong", f"{key} says that {name} is back from a drain")
            for name, since in result.get("link_down_since", {}).items():
                if not self._assumed.was_cut(f"switch/{name}", since):
                    self._fail("wrong", f"{key} says that a link of {name} failed in {since}")

    def _check_steadiness(self):
        """Untouched queries lose exactness no more often in a burst or a failover than else."""
        changes = Counter()
        for request in self._history.answered():
            changes[request.answer["from"]] += len(request.changes)
        causes = {}
        for window in self._history.windows:
            if not self._assumed.may_degrade(window):
                causes[window] = ["burst"] if changes[window] >= BURST_SIZE / 4 else []
                if self._assumed.disturbed("stream", window):
                    causes[window].append("stream_fault")
                if any(window - first in (0, 1) for first, *_ in self._history.member_changes):
                    causes[window].append("change_of_members")
        names, surge = self._history.untouched(), steadiness.surge_windows(self._begin)
        steadiness.check(self._report, self._results, self._control, names, causes, surge)

    def _check_surge(self):
        """Whole queries that the surge misses stay exact, also where their answer has rows."""
        surge = steadiness.surge_windows(self._begin)
        judged = {window for window in surge if not self._assumed.may_degrade(window)}
        tallies = {"all": [], "not_empty": []}
        for (name, window), result in self._results.items():
            version = self._history.owed(name, window)
            missed = result.get("labels", {}).get("kind") in queries.KINDS_MISSED_BY_SURGE
            if window not in judged or version.coarse or not missed:
                continue
            tallies["all"].append(result["status"] == "exact")
            by_window = self._truth.get(truth.name_of(version.text))
            if by_window and by_window[window]["rows"]:
                tallies["not_empty"].append(result["status"] == "exact")
        for which, exact in tallies.items():
            self._figures[f"exact_beside_surge_{which}"] = figure = f"{sum(exact)} of {len(exact)}"
            if sum(exact) < LEAST_EXACT_BESIDE_SURGE * len(exact):
                self._fail("starved", f"{figure} exact ({which}) in queries that the surge misses")

    def _check_refinement(self):
        """No key stays `refining` for longer than it takes the switches to count it."""
        ages = {}  # Of each result's `refining` keys, in windows.
        for (name, window), result in sorted(self._results.items()):
            if self._assumed.may_degrade(window):
                continue
            before = ages.get((name, result["version"], window - 1), {})
            refining = [entry for entry in result["affected"] if entry["reason"] == "refining"]
            keys = [json.dumps(entry["keys"], sort_keys=True) for entry in refining]
            now = ages[name, result["version"], window] = {k: before.get(k, 0) + 1 for k in keys}
            if stuck := [key for key, age in now.items() if age > REFINING_WINDOWS]:
                self._fail("slow_refinement", f"{name, window} is still refining {stuck}")
        oldest = Counter(max(now.values()) for now in ages.values() if now)
        self._figures["results_by_windows_refining"] = dict(sorted(oldest.items()))

    def _check_admission(self):
        for key, result in self._results.items():
            reasons = {entry.get("reason") for entry in result.get("affected", [])}
            if "coarse" in reasons and not self._history.owed(*key).coarse:
                self._fail("starved", f"{key} is coarse, though it was admitted whole")
        answers = [request.answer for request in self._history.answered()]
        kinds = Counter(verdict["kind"] for answer in answers for verdict in answer["verdicts"])
        self._figures["verdicts"] = dict(kinds)
        if self._begin["greedy"] and not (kinds["coarse"] and kinds["refused"]):
            self._fail("unchecked", "the greedy clients did not meet both limits of admission")

    def _check_leads(self):
        """A slow planner aims twice its own delay further ahead, and later changes follow it."""
        allowed = defaultdict(float)
        leads = []
        most = MAX_LEAD_WINDOWS * self._begin["window_seconds"] + MARGIN_SECONDS
        least = LEAST_LEAD_WINDOWS * self._begin["window_seconds"] - MARGIN_SECONDS
        for request in self._history.answered():
            boundary = request.answer["from"]
            if (notice := self._history.opening(boundary) - request.sent) < least:
                self._fail("off_boundary", f"{boundary} begins {notice:.2f} s after its request")
            latest = request.answered + most + 2 * (request.answered - request.sent)
            allowed[boundary] = max(allowed[boundary], latest)
            leads.append(self._history.opening(boundary) - request.answered)
        for boundary, latest in allowed.items():
            if (excess := self._history.opening(boundary) - latest) > 0:
                self._fail("slow_change", f"the changes of {boundary} start {excess:.2f} s late")
        self._figures["seconds_from_answer_to_change"] = _quantiles(leads)

    def _check_requests(self):
        answered = self._history.answered()
        for request in answered:
            if self._assumed.without_quorum(request.sent, request.answered):
                self._fail("acknowledged_without_quorum", str(request.answer))
        self._figures["requests_sent_again"] = sum(request.attempts > 1 for request in answered)
        self._figures["answer_seconds"] = _quantiles([r.answered - r.sent for r in answered])

    def _check_resources(self):
        share = self._begin["budget"] / len(of_role(self._begin["hosts"], "stream"))
        tuples = self._peaks("usage")
        if not tuples:
            self._fail("unchecked", "no planner reported the stream nodes' load")
        for node, peak in tuples.items():
            if peak > share:
                self._fail("over_budget", f"{node} took {peak} tuples in a second, over {share:g}")
        self._figures["peak_node_tuples"] = f"{max(tuples.values(), default=0)} of {share:g}"
        by_role = Counter()
        for node, peak in self._peaks("memory").items():
            role = node.partition("/")[0]
            by_role[role] = max(by_role[role], peak // MIB)
            if peak > MAX_MEMORY_BYTES[role]:
                self._fail("over_memory", f"{node} held {peak // MIB} MiB")
        self._figures["peak_memory_mib"] = dict(by_role) or "not recorded"

    def _peaks(self, kind):
        peaks = Counter()
        for event in self._events[kind]:
            peaks |= Counter(event["peaks"])
        return peaks


def _quantiles(values):
    ordered = sorted(values) or [math.nan]
    shares = {"p50": 0.5, "p99": 0.99, "max": 1}
    return {n: round(ordered[int(share * (len(ordered) - 1))], 2) for n, share in shares.items()}
