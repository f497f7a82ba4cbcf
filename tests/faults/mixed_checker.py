"""Checks a record of the form `mixed`, whose suspects, alerts and history also face the truth."""

from collections import Counter, defaultdict

from . import checker, truth, truthfulness
from .probes import Probe


class MixedChecker(checker.Checker):
    def __init__(self, events, fault_lines, true_results, control_lines, counts):
        super().__init__(events, fault_lines, dict(true_results), control_lines)
        self._counts = counts
        probes = [Probe(**event["fields"]) for event in self._events["probe"]]
        self._probes = {probe.text: probe for probe in probes}
        self._names = {probe.name for probe in probes}
        self._compared = Counter()
        for name in self._names:
            self._work_out_truth(name)

    def run(self):
        super().run()
        self._check_probes()
        self._check_events()
        self._check_history()
        self._figures["compared_in_mixed"] = dict(sorted(self._compared.items()))
        needed = ["suspects", "drained results", "alert events", "history items"]
        for what in needed + [f"rows of {name}" for name in sorted(self._names)]:
            if not self._compared[what]:
                self._fail("unchecked", f"the run had no {what}")
        return self._report

    def _probe(self, name, window):
        version = self._history.owed(name, window)
        return version and self._probes.get(version.text)

    def _work_out_truth(self, name):
        """A new limit starts a new past, and so does a removal."""
        since = latest = limit = None
        for window in self._history.windows:
            if probe := self._probe(name, window):
                if (probe.limit, window - probe.period) != (limit, latest):
                    since = window
                latest, limit = window, probe.limit
                answer = probe.answer(self._counts, window, self._left_out, since)
                self._truth.setdefault(truth.name_of(probe.text), {})[window] = answer

    def _left_out(self, window):
        return set(self._history.drained(window))

    def _drained(self, name, window):
        probe = self._probe(name, window)
        return sorted(set().union(*map(self._left_out, probe.span(window) if probe else [window])))

    def _windows_read(self, name, window):
        probe = self._probe(name, window)
        return probe.reach(window) if probe else super()._windows_read(name, window)

    def _over_threshold(self, name, window):
        if not (probe := self._probe(name, window)):
            return super()._over_threshold(name, window)
        busy = probe.busy(self._counts, window, self._left_out)
        return [{"net": net, "most": probe.limit_of(net)} for net in busy]

    def _timed_watchers(self):
        """When a planner fails beside another node, only a reader of two is sure to be on time."""
        return ["command"]

    def _check_probes(self):
        for key, result in self._results.items():
            if probe := self._probe(*key):
                self._compared[f"rows of {probe.name}"] += len(result["rows"])
                self._compared["drained results"] += "drained" in result
                self._compared["suspects"] += len(result.get("suspects", []))
                for why in truthfulness.of_suspects(result, probe, self._counts, self._left_out):
                    self._fail("wrong_suspect", f"{key}: {why}")

    def _alert_events(self):
        by_query = defaultdict(list)
        for stored in self._events["alerts"]:
            for event in stored["events"]:
                if event["window"] in self._history.windows:
                    by_query[event["query"]].append(event)
        return by_query

    def _check_events(self):
        events, pairs = self._alert_events(), defaultdict(dict)
        for (name, window), result in self._results.items():
            by_window = self._truth.get(truth.name_of(self._history.owed(name, window).text))
            known = by_window and not self._spans_two_networks(result)
            pairs[name][window] = result, by_window[window] if known else None
        for name, own in pairs.items():
            self._compared["alert events"] += len(events[name])
            for why in truthfulness.of_alerts(events[name], own):
                self._fail("untrue_alert", f"{name}: {why}")

    def _check_history(self):
        delivered = {"results": defaultdict(list), "events": defaultdict(list)}
        for key, result in sorted(self._results.items()):
            arrived = min(times[key] for times in self._arrivals.values() if key in times)
            delivered["results"][key[0]].append((arrived, result))
        for name, events in self._alert_events().items():
            delivered["events"][name] = [(0, event) for event in events]
        for read in self._events["history"]:
            self._compared["history items"] += len(read.get("items", []))
            own = delivered[read["kind"]][read["query"]]
            if why := truthfulness.of_history(read, own, self._history.windows):
                self._fail("wrong_history", f"{read['query']} from {read['first']}: {why}")
