"""The checks of the form `mixed`, and of an upgrade that revises a template, can each fail."""

import unittest

from faults import alerts, truthfulness
from faults.history import History
from faults.probes import UDP, Counts, Probe
from schedule import without_deadlines

NET, STRICTER_NET, UNLISTED_NET = "16.0.0.0/12", "64.0.0.0/12", "192.0.0.0/12"
KEY = {"net": NET}


def counts_of(*windows):
    """Each window is a list of a switch, a network, a protocol and its packets."""
    columns = "switch", "net", "ip.proto", "pkts"
    rows = [[dict(zip(columns, row, strict=True)) for row in window] for window in windows]
    return Counts([{"window": w, "start": f"t{w}", "rows": own} for w, own in enumerate(rows)])


def probe_of(shape, period=1):
    return Probe(shape, period, window_seconds=3, limit=10, edit=0)


def nobody(_):
    return set()


@without_deadlines
class ProbesTest(unittest.TestCase):
    def test_a_long_window_adds_up_and_the_longest_prefix_counts(self):
        window = [("a", net, 6, 6) for net in (NET, STRICTER_NET, UNLISTED_NET)]
        answer = probe_of("table", 2).answer(counts_of(window, window), 1, nobody, 1)
        self.assertEqual(answer["rows"], [{"net": NET, "pkts": 12, "most": 10}])
        self.assertEqual(answer["start"], "t0")

    def test_only_previous_reaches_before_the_first_result(self):
        counts = counts_of([("a", NET, 6, 30)], [("a", NET, 6, 20)])
        self.assertEqual(probe_of("previous").answer(counts, 1, nobody, 1)["rows"], [])
        self.assertEqual(probe_of("earlier").answer(counts, 1, nobody, 0)["rows"], [])
        rows = probe_of("earlier").answer(counts, 1, nobody, 1)["rows"]
        self.assertEqual(rows, [{"net": NET, "pkts": 20, "most": 0}])


@without_deadlines
class TruthfulnessTest(unittest.TestCase):
    def test_suspects(self):
        counts = counts_of([("a", NET, 6, 11), ("b", NET, UDP, 9), ("b", UNLISTED_NET, 6, 11)])

        def faults_of(*nets, **fields):
            result = {"window": 0, "rows": [], "affected": [{"switches": ["b"]}], **fields}
            result["suspects"] = [{"net": net} for net in nets]
            return " ".join(truthfulness.of_suspects(result, probe_of("gap"), counts, nobody))

        self.assertEqual(faults_of(NET, suspects_complete=True, suspects_over_threshold=True), "")
        self.assertEqual(faults_of(), "")
        self.assertIn("not complete", faults_of(suspects_complete=True))
        self.assertIn("are no rows", faults_of(UNLISTED_NET))
        partly = {"partial": ["b"], "suspects_over_threshold": True}
        self.assertEqual(faults_of(UNLISTED_NET, **partly), "")
        self.assertIn("passed no threshold", faults_of(STRICTER_NET, **partly))

    def test_alerts(self):
        rows = {1: [KEY | {"pkts": 20}], 2: []}
        form = {"keys": ["net"], "labels": {}}
        pairs = {w: ({"status": "exact"}, form | {"rows": rows[w]}) for w in rows}
        start = {"event": "start", "id": "x", "window": 1, "since_window": 1, "key": KEY}
        start |= {"certainty": "certain", "values": {"pkts": 20}, "exact": True}
        start |= {"peak": {"pkts": 20}, "peak_exact": True}
        cleared = {"event": "end", "reason": "cleared"}

        def faults_of(*changes):
            return " ".join(truthfulness.of_alerts([start | c for c in changes], pairs))

        self.assertEqual(faults_of({}, cleared | {"window": 2}), "")
        self.assertEqual(faults_of({"values": {"pkts": 19}, "exact": False}), "")
        self.assertIn("has no alert", faults_of())
        self.assertIn("clears a true row", faults_of({}, cleared))
        self.assertIn("no true row", faults_of({}, {"event": "update", "window": 2}))
        self.assertIn("has the values", faults_of({"values": {"pkts": 19}}))
        self.assertIn("has the values", faults_of({"values": {"pkts": 21}, "exact": False}))
        self.assertIn("has the peak", faults_of({"peak": {"pkts": 21}}))

    def test_history(self):
        items = [{"window": window} for window in (1, 2, 3)]
        delivered = list(zip((10, 20, 30), items, strict=True))

        def fault_of(given, **fields):
            read = {"first": 1, "sent": 25, "final": False, "lost": [], "items": given} | fields
            return truthfulness.of_history(read, delivered, range(1, 4))

        self.assertIsNone(fault_of(items[:2]))
        self.assertIsNone(fault_of(items[1:], first=2))
        self.assertIsNone(fault_of([], error="503"))
        self.assertIn("once all was repaired", fault_of([], error="503", final=True))
        self.assertIn("is lost", fault_of(items, lost=[[0, 1]]))
        self.assertIn("lacks [2]", fault_of(items[:1]))
        for given in items[1:], items + items[2:], [items[0] | {"rows": []}]:
            self.assertIn("not the next", fault_of(given))


@without_deadlines
class GapsTest(unittest.TestCase):
    def test_a_switch_that_only_the_past_lacks_can_go_missing_again(self):
        blind = {"version": 1, "labels": {}, "keys": ["net"], "rows": [], "suspects_complete": True}
        blind["affected"] = [{"keys": {}, "reason": "switch_missing", "switches": ["a"]}]
        results = {1: blind | {"rows": [KEY], "missing_earlier": ["a"]}, 2: blind, 3: blind}
        start = {"event": "start", "id": "x", "window": 1, "since_window": 1, "key": KEY}
        start |= {"certainty": "certain", "values": {}}
        end = start | {"event": "end", "window": 3, "reason": "no_longer_seen"}
        self.assertEqual(list(alerts.find_faults([start], results)), [])
        self.assertIn("where it was seen", " ".join(alerts.find_faults([start, end], results)))

    def test_a_row_is_only_suspected_while_its_past_lacks_a_drained_switch(self):
        whole = {"version": 1, "labels": {}, "keys": ["net"], "rows": [KEY], "affected": []}
        results = {1: whole | {"back_from_drain": ["a"]}, 2: whole}
        start = {"event": "start", "id": "x", "window": 1, "since_window": 1, "key": KEY}
        start |= {"certainty": "suspected", "values": {}}
        update = start | {"event": "update", "window": 2, "certainty": "certain"}

        def faults_of(*events):
            return " ".join(alerts.find_faults(list(events), results))

        self.assertEqual(faults_of(start, update), "")
        self.assertIn("rows of 1", faults_of())
        self.assertIn("rows of 2", faults_of(start))
        self.assertIn("past lacks a switch", faults_of(start | {"certainty": "certain"}))


@without_deadlines
class ChangesTest(unittest.TestCase):
    """One query is added, from window 6 on."""

    def replay(self, sent, stored, first_window, *more_events):
        verdict = {"name": "q", "kind": "admitted", "version": 1, "first_window": first_window}
        answer = {"from": 6, "verdicts": [verdict]}
        events = [
            {"event": "begin", "first_window": 0, "window_seconds": 3, "queries": {}},
            {"event": "request", "time": 15, "id": "r", "changes": {"q": sent}},
            {"event": "answer", "time": 15, "id": "r", "status": 200, "body": answer},
            {"event": "end", "last_window": 12, "queries": {"q": {"version": 1, "text": stored}}},
        ]
        failures = set()
        self.history = History([*events, *more_events], lambda kind, _: failures.add(kind))
        return failures

    def test_a_long_query_owes_one_result_for_each_of_its_windows(self):
        text = 'table t from "t.csv" by prefix;\nquery q every 9s { packets }\n'
        stored = text.replace("t.csv", "sha256:00")
        self.assertEqual(self.replay(text, stored, 8), set())
        self.assertEqual([w for w in self.history.windows if self.history.owed("q", w)], [8, 11])
        self.assertEqual(self.replay(text, stored, 14), {"off_boundary"})

    def test_a_revised_template_counts_only_where_the_log_has_it(self):
        sent = "query q = suddenly_popular();\n"
        stored = "# The stock template.\ntemplate suddenly_popular() {\n  packets\n}\n\n" + sent
        logged = {"event": "stored_text", "name": "q", "version": 1, "text": stored}
        self.assertEqual(self.replay(sent, stored, 8, logged), set())
        self.assertEqual(self.history.texts(), {stored})
        self.assertEqual(self.replay(sent, stored, 9, logged), {"off_boundary"})
        self.assertEqual(self.replay(sent, stored, 8), {"off_boundary", "lost_query"})
        self.assertEqual(self.replay("query q = port_scan();\n", stored, 8, logged), {"lost_query"})
