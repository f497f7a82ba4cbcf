"""The fault test's checker passes a sound record, and catches each way of doctoring it."""

import copy
import json
import unittest

from faults import alerts, checker, queries, rules, steadiness, truth
from schedule import without_deadlines

WINDOW_SECONDS = 3
FIRST, LAST = 100, 139
REPLACED_AT = 105
ONSET = 120  # The surge's first window.
NODES = ["switch/a", "switch/b", *(f"stream/{i}" for i in range(4)), "planner/0"]
NODES += [f"etcd/{i}" for i in range(3)]
CANARY = "canary_total"
STEADY = [f"steady_{i}" for i in range(8)]
ROWS = [{"ip.dst": "192.0.2.1", "syns": 50}, {"ip.dst": "198.51.100.7", "syns": 70}]
FORM = {"start": "then", "labels": {}, "keys": ["ip.dst"]}
TRUE = FORM | {"rows": ROWS}
SUSPECTED = {"certainty": "suspected"}
EARLY = {"early": True, "exact": False}
GIVEN_UP = SUSPECTED | {"reason": "no_longer_suspected"}


def text_of(name, threshold=10):
    return f"query {name} = syn_flood(n = {threshold});\n"


def close(window):
    return (window + 1) * WINDOW_SECONDS


def fault(kind, nodes, start, end):
    return {"kind": kind, "nodes": nodes, "start": start, "end": end}


def entry(keys, reason="overflow", **bounds):
    return {"keys": keys, "reason": reason, "bounds": bounds}


def missing(switch):
    return entry({}, "switch_missing") | {"switches": [switch]}


@without_deadlines
class RulesTest(unittest.TestCase):
    def fault_of(self, rows, *affected, true=TRUE, **fields):
        status = "degraded" if affected else "exact"
        result = true | {"status": status, "rows": rows, "affected": list(affected)}
        return rules.find_fault(result | fields, true)

    def test_exact_rows_are_the_true_bag(self):
        self.assertIsNone(self.fault_of(ROWS[::-1]))
        self.assertIn("left out", self.fault_of(ROWS[:1]))
        self.assertIn("not true", self.fault_of(ROWS + ROWS[:1]))
        self.assertIsNotNone(self.fault_of([ROWS[0], ROWS[1] | {"syns": 69}]))

    def test_form(self):
        self.assertIn("0 affected", self.fault_of(ROWS, status="degraded"))
        self.assertIn("1 affected", self.fault_of(ROWS, entry({}), status="exact"))
        self.assertIn("starts at", self.fault_of(ROWS, start="later"))
        self.assertIn("has the labels", self.fault_of(ROWS, labels={"team": "noc"}))
        self.assertIn("has the keys", self.fault_of(ROWS, keys=[]))
        self.assertIn("malformed", self.fault_of(ROWS, entry({}, "tired")))
        self.assertIn("malformed", self.fault_of(ROWS, entry({}, "switch_missing")))
        self.assertIn("malformed", self.fault_of(ROWS, entry({"syns": 50})))

    def test_only_covered_rows_may_be_left_out(self):
        self.assertIsNone(self.fault_of(ROWS[1:], entry({"ip.dst": "192.0.2.0/24"})))
        self.assertIsNone(self.fault_of([], entry({})))
        for beside in "192.0.2.2/31", "192.0.2.0", "::/0":
            self.assertIn("left out", self.fault_of(ROWS[1:], entry({"ip.dst": beside})))

    def test_covered_rows_are_lower_bounds_of_true_ones(self):
        for syns in 49, 50, None:
            self.assertIsNone(self.fault_of([ROWS[0] | {"syns": syns}], entry({})))
        for rows in [ROWS[0] | {"syns": 51}], [ROWS[0] | {"ip.dst": "192.0.2.9"}], ROWS + ROWS:
            self.assertIn("no lower bound", self.fault_of(rows, entry({})))

    def test_the_narrowest_entry_gives_the_bounds(self):
        host, net = {"ip.dst": "192.0.2.1"}, {"ip.dst": "192.0.0.0/8"}
        right, wrong = [50, None], [0, 49]
        self.assertIsNone(self.fault_of(ROWS[1:], entry(host, syns=right), entry(net, syns=wrong)))
        self.assertIn(
            "outside", self.fault_of(ROWS[1:], entry(host, syns=wrong), entry(net, syns=right))
        )

    def test_ranges_and_prefix_keys(self):
        true = TRUE | {"keys": ["net", "port"], "rows": [{"net": "10.0.1.0/24", "port": 53}]}
        self.assertIsNone(self.fault_of([], entry({"net": "10.0.0.0/8", "port": 53}), true=true))
        self.assertIsNone(self.fault_of([], entry({"port": [None, 53]}), true=true))
        for beside in {"port": [54, 60]}, {"net": "10.0.1.0/25"}:
            self.assertIn("left out", self.fault_of([], entry(beside), true=true))


@without_deadlines
class AlertsTest(unittest.TestCase):
    """A key is in the rows of window 1, and absent from 2 and 3."""

    def setUp(self):
        empty = {"version": 1, "labels": {}, "keys": ["ip.dst"], "rows": [], "affected": []}
        self.results = {1: empty | {"rows": ROWS[:1]}, 2: empty, 3: empty}

    def faults_of(self, *events):
        fields = {"id": "a", "key": {"ip.dst": "192.0.2.1"}, "values": {"syns": 50}}
        made = []
        for kind, window, *changes in events:
            event = fields | {"event": kind, "window": window, "certainty": "certain"}
            event["since_window"] = events[0][1]
            if kind == "end":
                event["reason"] = "cleared"
            made.append(event | dict(*changes))
        return " ".join(alerts.find_faults(made, self.results))

    def suspect_in(self, *windows):
        """A switch is missing throughout, and no key is in the rows."""
        blind = self.results[2] | {"affected": [missing("a")], "suspects": []}
        suspect = blind | {"suspects": ROWS[:1], "suspects_over_threshold": True}
        suspect["suspects_complete"] = True
        self.results = {w: suspect if w in windows else blind for w in self.results}

    def test_each_event_comes_once_and_in_order(self):
        self.assertEqual(self.faults_of(("start", 1), ("end", 3)), "")
        self.assertIn("follows no end", self.faults_of(("start", 1), ("start", 1)))
        self.assertIn("follows no start", self.faults_of(("start", 1), ("end", 3), ("end", 3)))
        self.assertIn("out of window order", self.faults_of(("end", 3), ("start", 1)))

    def test_rows_and_starts_match(self):
        self.assertIn("has no alert", self.faults_of())
        self.assertIn("has no row", self.faults_of(("start", 2)))
        self.results[1]["labels"] = {"alerts": "off"}
        self.assertEqual(self.faults_of(), "")

    def test_an_early_event_is_its_windows_only_one_and_agrees_with_its_result(self):
        start = ("start", 1, EARLY)
        self.assertEqual(self.faults_of(start, ("end", 3)), "")
        self.assertIn("and another", self.faults_of(start, ("update", 1), ("end", 3)))
        self.assertIn("rules the key out", self.faults_of(("start", 2, EARLY)))
        self.assertIn(
            "has more than", self.faults_of((*start[:2], EARLY | {"values": {"syns": 51}}))
        )
        self.assertIn("not a certain key", self.faults_of(("update", 1, EARLY | SUSPECTED)))
        self.results[2] = self.results[1]
        self.assertIn("was certain", self.faults_of(("start", 1), ("update", 2, EARLY)))

    def test_an_early_suspicion_names_the_window_before_its_own(self):
        suspicion = ("start", 0, EARLY | SUSPECTED | {"since_window": 1})
        self.assertEqual(self.faults_of(suspicion, ("update", 1), ("end", 3)), "")
        self.assertIn("has no alert that is certain", self.faults_of(suspicion))
        self.assertIn("misdated", self.faults_of(("start", 1, EARLY | SUSPECTED)))
        self.results = dict.fromkeys((0, 1, 2, 3), self.results[2])
        self.assertEqual(self.faults_of(suspicion, ("end", 2, GIVEN_UP)), "")
        self.assertIn("lacks its end in 2", self.faults_of(suspicion))

    def test_an_early_suspicion_says_nothing_of_its_keys_earlier_alert(self):
        self.suspect_in(1)
        first, again = ("start", 1, SUSPECTED), EARLY | SUSPECTED | {"id": "b", "since_window": 4}
        self.assertEqual(self.faults_of(first, ("end", 3, GIVEN_UP), ("start", 3, again)), "")
        self.assertIn("lacks its end in 3", self.faults_of(first, ("start", 3, again)))

    def test_only_a_start_that_says_so_stands_for_the_rows_of_earlier_windows(self):
        self.results[2] = self.results[3] = self.results[4] = self.results[1]
        passing = EARLY | {"awaited_window": 1}
        self.assertEqual(self.faults_of(("start", 2, passing)), "")
        self.assertIn("of 1, and has no alert", self.faults_of(("start", 2, EARLY)))
        self.assertIn("passes results", self.faults_of(("start", 4, passing)))
        self.assertIn("out of window order", self.faults_of(("start", 2, passing), ("update", 1)))

    def test_an_early_event_stands_for_a_row_that_its_result_leaves_in_doubt(self):
        self.results[1] = self.results[2] | {"affected": [missing("a")]}
        self.assertEqual(self.faults_of(("start", 1, EARLY), ("end", 3)), "")
        self.assertIn("lacks its end in 3", self.faults_of(("start", 1, EARLY)))
        self.assertIn("has no row", self.faults_of(("start", 1), ("end", 3)))

    def test_an_absent_key_must_end(self):
        self.assertIn("lacks its end in 3", self.faults_of(("start", 1)))
        self.results[2] = self.results[2] | {"affected": [missing("a")]}
        self.assertEqual(self.faults_of(("start", 1)), "")

    def test_keys_that_stay_unseen_need_an_alert_which_excuses_no_row(self):
        self.results = dict.fromkeys((1, 2), self.results[1])
        keyless = SUSPECTED | {"id": "b", "key": None, "unseen": [{}]}
        events = ("start", 1), ("start", 2, keyless)
        self.assertIn("though none is", self.faults_of(*events))
        self.results[1]["affected"] = [entry({}) | {"reason": "throttled"}]
        self.assertEqual(self.faults_of(*events), "")
        self.assertIn("keys stay unseen in 2", self.faults_of(events[0]))
        self.assertIn("is in the rows of 2, and has no alert", self.faults_of(events[1]))

    def test_a_doubled_value_must_update(self):
        self.results[2] = self.results[1] | {"rows": [ROWS[0] | {"syns": 99}]}
        self.results[3] = self.results[1] | {"rows": [ROWS[0] | {"syns": 100}]}
        self.assertRegex(self.faults_of(("start", 1)), "^[^}]*} lacks its update in 3$")
        self.assertEqual(self.faults_of(("start", 1), ("update", 3)), "")

    def test_a_long_alert_must_update(self):
        self.results = dict.fromkeys(range(1, 103), self.results[1])
        self.assertIn("lacks its update in 102", self.faults_of(("start", 1)))
        self.assertEqual(self.faults_of(("start", 1), ("update", 101)), "")

    def test_no_end_while_the_key_may_be_there(self):
        self.assertIn("may be in the answer", self.faults_of(("start", 1), ("end", 2)))
        self.results[2] = self.results[2] | {"affected": [missing("a")]}
        self.assertIn("may be in the answer", self.faults_of(("start", 1), ("end", 3)))

    def test_a_suspected_key_needs_an_alert_and_no_other_gets_one(self):
        self.suspect_in(1, 2, 3)
        self.assertEqual(self.faults_of(("start", 1, SUSPECTED)), "")
        self.assertIn("is suspected in 1, and has no alert", self.faults_of())
        self.assertIn("has no row", self.faults_of(("start", 1)))
        self.assertIn("has no row", self.faults_of(("start", 1, SUSPECTED), ("update", 2)))
        self.results[1] = self.results[1] | {"suspects_over_threshold": False}
        self.assertIn("has no row", self.faults_of(("start", 1, SUSPECTED)))

    def test_a_suspected_alert_ends_once_it_is_not_suspected(self):
        self.suspect_in(1)
        start = ("start", 1, SUSPECTED)
        self.assertEqual(self.faults_of(start, ("end", 3, GIVEN_UP)), "")
        self.assertIn("lacks its end in 3", self.faults_of(start))
        self.assertIn("while the key is suspected", self.faults_of(start, ("end", 2, GIVEN_UP)))

    def test_a_row_makes_an_alert_certain_for_good(self):
        row = self.results[1]
        self.suspect_in(1, 3)
        self.results[2] = row
        start, update = ("start", 1, SUSPECTED), ("update", 2)
        self.assertEqual(self.faults_of(start, update), "")
        self.assertIn("has no alert that is certain", self.faults_of(start))
        self.assertIn("after an event", self.faults_of(start, update, ("update", 3, SUSPECTED)))
        given_up = ("end", 3, {"reason": "no_longer_suspected"})
        self.assertIn("gives up an alert", self.faults_of(start, update, given_up))

    def test_an_alert_ends_in_an_outage_unless_its_key_may_have_gone_with_the_switch(self):
        quiet = {"affected": [missing("a")], "suspects": [], "suspects_complete": True}
        self.results[2] = self.results[3] = self.results[2] | quiet
        events = ("start", 1), ("end", 3, {"reason": "no_longer_seen"})
        self.assertEqual(self.faults_of(events[0]), "")
        self.assertIn("may be where it was seen", self.faults_of(*events))
        self.results[4] = self.results[5] = self.results[1] | {"rows": []}
        self.assertEqual(self.faults_of(events[0], ("end", 5)), "")
        self.results[1] = self.results[1] | quiet | {"suspects": ROWS[:1]}
        self.assertEqual(self.faults_of(*events), "")
        self.assertIn("lacks its end in 3", self.faults_of(events[0]))
        self.results[1]["partial"] = ["a"]
        self.assertIn("may be where it was seen", self.faults_of(*events))

    def test_an_alert_outlasts_a_switch_that_went_missing_while_its_key_was_a_row(self):
        quiet = {"affected": [missing("a")], "suspects": [], "suspects_complete": True}
        self.results[3] = self.results[4] = self.results[2] | quiet
        self.results[2] = self.results[1] | quiet | {"suspects": ROWS[:1]}
        end = ("end", 4, {"reason": "no_longer_seen"})
        self.assertEqual(self.faults_of(("start", 1)), "")
        self.assertIn("may be where it was seen", self.faults_of(("start", 1), end))

    def test_an_outage_that_may_be_undated_needs_no_end_while_it_lasts(self):
        exact, start = self.results[2], ("start", 1, EARLY)
        quiet = exact | {"affected": [missing("a")], "suspects": [], "suspects_complete": True}
        self.results = dict.fromkeys((1, 2, 3), quiet)
        self.assertEqual(self.faults_of(start), "")
        self.results[4] = self.results[5] = exact
        self.assertIn("lacks its end in 5", self.faults_of(start))
        self.results[1] = quiet | {"rows": ROWS[:1]}
        self.assertIn("lacks its end in 3", self.faults_of(start))

    def test_nor_does_one_that_follows_results_which_name_no_switch(self):
        suspicion = ("start", 0, EARLY | SUSPECTED | {"since_window": 1})
        blind = self.results[2] | {"affected": [entry({}, "deadline")]}
        self.results = {1: blind, 2: blind | {"affected": [missing("a")]}}
        self.assertEqual(self.faults_of(suspicion), "")
        self.results[2] = blind
        self.assertIn("lacks its end in 2", self.faults_of(suspicion))

    def test_a_window_with_incomplete_suspects_starts_the_hold_again(self):
        quiet = {"affected": [missing("a")], "suspects": [], "suspects_complete": True}
        self.results[1] = self.results[1] | quiet | {"suspects": ROWS[:1]}
        self.results[2] = self.results[4] = self.results[5] = self.results[2] | quiet
        self.results[3] = self.results[2] | {"suspects_complete": False}
        reason = {"reason": "no_longer_seen"}
        self.assertEqual(self.faults_of(("start", 1), ("end", 5, reason)), "")
        self.assertIn("may be where it was seen", self.faults_of(("start", 1), ("end", 4, reason)))

    def test_a_key_that_is_back_needs_an_event(self):
        row = self.results[1]
        self.results[4] = row
        self.suspect_in(4)
        self.results[1] = row
        self.assertEqual(self.faults_of(("start", 1), ("update", 4, SUSPECTED)), "")
        self.assertIn("is back in 4", self.faults_of(("start", 1)))

    def test_an_early_suspect_is_back_only_after_a_whole_hold_of_its_own(self):
        suspicion = ("start", 0, EARLY | SUSPECTED | {"since_window": 1})
        in_doubt = self.results[2] | {"affected": [missing("a")]}
        self.suspect_in(2, 3)
        self.results[0] = self.results[1] = in_doubt
        self.assertNotIn("is back", self.faults_of(suspicion))
        self.results[2] = in_doubt
        self.assertIn("is back in 3", self.faults_of(suspicion))

    def test_a_certain_alert_follows_a_suspect_that_doubles(self):
        row = self.results[1]
        self.suspect_in(2, 3)
        self.results[1] = row
        self.results[2]["suspects"] = [ROWS[0] | {"syns": 100}]
        self.assertIn("lacks its update in 2", self.faults_of(("start", 1)))
        update = ("update", 2, SUSPECTED | {"values": {"syns": 100}})
        self.assertEqual(self.faults_of(("start", 1), update), "")
        self.results[3] = row
        self.assertIn("lacks its update in 3", self.faults_of(("start", 1), update))
        self.results[2]["suspects"] = ROWS[:1]
        self.assertIn("after an event", self.faults_of(("start", 1), update, ("update", 3)))

    def test_new_labels_need_an_update(self):
        self.results[2] = self.results[3] = self.results[1] | {"labels": {"team": "noc"}}
        self.assertEqual(self.faults_of(("start", 1), ("update", 2)), "")
        self.assertIn("lacks its update in 2", self.faults_of(("start", 1)))

    def test_only_a_change_in_the_suspects_that_share_an_alert_excuses_its_update(self):
        def update(window, *rows, key=None):
            listed = [{"ip.dst": row["ip.dst"]} for row in rows]
            return "update", window, shared | SUSPECTED | {"key": key, "suspected_keys": listed}

        shared = {"key": None, "values": {"rows_without_alert": 1}}
        row = self.results[1]
        self.suspect_in(2, 3)
        self.results[1] = row
        start, first = ("start", 1, shared), update(2, ROWS[0])
        self.assertEqual(self.faults_of(start, first), "")
        self.assertIn("after an event", self.faults_of(start, update(2, *ROWS)))
        self.assertIn("after an event", self.faults_of(start, first, update(3, ROWS[0])))
        keyed = update(2, ROWS[0], key={"ip.dst": ROWS[0]["ip.dst"]})
        self.assertIn("after an event", self.faults_of(("start", 1), keyed))
        self.results[3] = self.results[3] | {"suspects": ROWS}
        self.assertEqual(self.faults_of(start, first, update(3, *ROWS)), "")
        self.results[2], self.results[3] = self.results[3], self.results[2]
        self.assertEqual(self.faults_of(start, update(2, *ROWS), update(3, ROWS[0])), "")

    def test_a_suspect_that_may_have_gone_with_a_switch_keeps_its_alert(self):
        self.suspect_in(1)
        self.results[2]["affected"] = [missing("a"), missing("b")]
        start = ("start", 1, SUSPECTED)
        self.assertEqual(self.faults_of(start), "")
        self.assertIn("while the key is suspected", self.faults_of(start, ("end", 3, GIVEN_UP)))

    def test_only_the_limit_displaces_an_alert_and_never_that_of_a_row(self):
        self.results[2] = self.results[1]
        faults = self.faults_of(("start", 1), ("end", 2, {"reason": "displaced"}))
        self.assertIn("though there is room", faults)
        self.assertIn("displaces a row", faults)


@without_deadlines
class CheckerTest(unittest.TestCase):
    """Each test doctors a run in which one query is replaced, by a request sent twice."""

    def setUp(self):
        texts = {name: text_of(name) for name in [*STEADY, "changed"]}
        texts[CANARY] = queries.CANARIES[CANARY]
        self.listed = {
            n: {"version": 1, "text": text, "coarse": False} for n, text in texts.items()
        }
        self.still_listed = self.listed | {"changed": {"version": 2, "text": text_of("changed", 9)}}
        self.changes = {"changed": text_of("changed", 9)}
        self.verdict = {"name": "changed", "kind": "admitted", "version": 2, "why": ""}
        self.verdict["first_window"] = REPLACED_AT
        answer = {"from": REPLACED_AT, "verdicts": [self.verdict]}
        self.answers = [answer, answer]
        self.sent = close(REPLACED_AT - 1) - 2
        self.results = {
            (name, window): {
                "query": name,
                "version": 2 if name == "changed" and window >= REPLACED_AT else 1,
                "window": window,
                **FORM,
                "status": "exact",
                "rows": ROWS,
                "affected": [],
            }
            for window in range(FIRST, LAST + 1)
            for name in texts
        }
        self.control = copy.deepcopy(self.results)
        self.deliveries = {"one": list(self.results), "two": list(self.results)}
        self.zones = []
        self.delays = {}
        self.more_events = []
        self.greedy = False
        self.true_of_changed = dict(TRUE)
        self.true_of_lead = dict(TRUE)
        self.tuples = 250
        self.memory = 1 << 20

    def events(self):
        def event(kind, time=0, **fields):
            return {"event": kind, "time": time, **fields}

        yield event(
            "begin",
            watchers=list(self.deliveries),
            hosts={node: "host-" + node.partition("/")[0] for node in NODES},
            zones=self.zones,
            window_seconds=WINDOW_SECONDS,
            budget=1_000,
            first_window=FIRST,
            traffic_window=FIRST,
            surge={"start_window": ONSET - FIRST, "windows": 10},
            greedy=self.greedy,
            queries=self.listed,
        )
        yield event("request", self.sent, id="r", changes=self.changes)
        for answer in self.answers:
            yield event("answer", self.sent + 1, id="r", status=200, body=answer)
        for watcher, keys in self.deliveries.items():
            for key in keys:
                arrived = close(key[1]) + self.delays.get(key, 1)
                yield event("result", arrived, watcher=watcher, line=json.dumps(self.results[key]))
        yield from self.more_events
        yield event("usage", peaks={"stream/0": self.tuples})
        yield event("memory", peaks={"stream/0": self.memory})
        yield event("end", last_window=LAST, queries=self.still_listed)

    def degrade(self, name, window, affected):
        self.results[name, window] |= {"status": "degraded", "affected": [affected]}

    def expect(self, *kinds, faults=()):
        answers = dict.fromkeys([text_of("any"), queries.CANARIES[CANARY]], TRUE)
        answers[text_of("any", 9)] = self.true_of_changed
        answers[queries.lead_of(text_of("any"))] = self.true_of_lead
        windows = range(FIRST, LAST + 1)
        true = {truth.name_of(t): dict.fromkeys(windows, answer) for t, answer in answers.items()}
        report = checker.check(list(self.events()), faults, true, self.control.values())
        self.assertEqual(set(report.failures), set(kinds), report)

    def test_sound_record(self):
        self.expect()

    def test_wrong(self):
        self.results["changed", 110]["rows"] = ROWS[:1]
        self.expect("wrong")

    def test_missing_at_one_watcher(self):
        self.deliveries["two"].pop()
        self.expect("missing")

    def test_doubled(self):
        self.deliveries["one"].append(("changed", LAST))
        self.expect("doubled")

    def test_reordered(self):
        self.deliveries["one"].append(self.deliveries["one"].pop(0))
        self.expect("reordered")

    def test_late_unless_in_an_outage(self):
        self.delays["changed", 110] = 6.1
        span = close(110), close(111)
        self.expect("late")
        self.expect("late", faults=[fault("kill", ["etcd/0", "stream/0", "stream/1"], *span)])
        self.expect(faults=[fault("kill", ["etcd/0"], *span), fault("cut", ["etcd/1"], *span)])
        self.expect(faults=[fault("pause", ["host-stream"], *span)])

    def test_the_loss_of_one_zone_is_no_outage(self):
        self.delays["changed", 110] = 6.1
        lost = ["etcd/0", "stream/0", "stream/1", "stream/2"]
        self.expect(faults=[fault("cut", lost, close(110), close(111))])
        self.zones = [lost]
        self.expect("late", faults=[fault("cut", lost, close(110), close(111))])

    def test_slow_recovery_is_late(self):
        self.delays["changed", 110] = 18.1
        self.expect("late", faults=[fault("kill", ["host-etcd"], close(110), close(111))])

    def test_old_version_after_the_boundary(self):
        self.results["changed", REPLACED_AT]["version"] = 1
        self.expect("off_boundary")

    def test_change_within_a_window(self):
        self.sent = close(REPLACED_AT - 1) + 1
        self.expect("off_boundary")

    def test_change_at_short_notice(self):
        self.sent = close(REPLACED_AT - 1) - 1.7
        self.expect("off_boundary")

    def test_switch_that_nobody_drained(self):
        self.results["changed", 110]["drained"] = ["a"]
        self.expect("wrong")

    def test_drain_that_a_result_does_not_name(self):
        answer = {"from": LAST, "verdicts": []}
        self.more_events = [
            {
                "event": "request",
                "id": "d",
                "time": close(LAST - 2),
                "changes": {},
                "drained": ["a"],
            },
            {"event": "answer", "id": "d", "time": close(LAST - 2), "status": 200, "body": answer},
        ]
        self.expect("wrong")
        for name in self.listed:
            self.results[name, LAST]["drained"] = ["a"]
        self.expect()

    def test_return_from_a_drain_that_did_not_just_end(self):
        for first, drained in (110, ["a"]), (112, []):
            asked = {"id": str(first), "time": close(first - 2)}
            self.more_events += [
                asked | {"event": "request", "changes": {}, "drained": drained},
                asked | {"event": "answer", "status": 200, "body": {"from": first, "verdicts": []}},
            ]
        for name in self.listed:
            self.results[name, 110]["drained"] = self.results[name, 111]["drained"] = ["a"]
        self.results["changed", 112]["back_from_drain"] = ["a"]
        self.expect()
        for window, switch in (109, "a"), (111, "a"), (113, "b"), (114, "a"):
            self.results["changed", window]["back_from_drain"] = [switch]
            self.expect("wrong")
            del self.results["changed", window]["back_from_drain"]

    def test_link_that_nothing_took_down(self):
        self.results["changed", 111]["link_down_since"] = {"a": 110}
        self.expect("wrong")
        times = close(110) - 1, close(110) - 0.5
        self.expect(faults=[fault("cut", ["switch/a"], *times)])
        self.expect("wrong", faults=[fault("pause", ["switch/a"], *times)])
        self.expect("wrong", faults=[fault("cut", ["switch/b"], *times)])
        self.results["changed", 111]["link_down_since"] = {"a": 108}
        self.expect("wrong", faults=[fault("cut", ["switch/a"], *times)])

    def test_change_that_lags_its_request(self):
        self.answers[0]["from"] -= 2
        self.sent -= 2 * WINDOW_SECONDS
        self.expect("off_boundary")

    def test_change_that_starts_long_after_its_answer(self):
        self.sent -= 7
        self.expect()
        self.sent -= 1
        self.expect("slow_change")

    def test_surge_that_degrades_a_query_it_misses(self):
        self.degrade("changed", 125, entry({}, "throttled"))
        self.expect()
        labelled = {"labels": {"kind": "dns_reflection"}}
        for result in self.results.values():
            result |= labelled if result["version"] == 2 else {}
        self.true_of_changed |= labelled
        self.expect("starved")
        self.expect(faults=[fault("cut", ["switch/a"], close(125), close(126))])

    def test_key_that_stays_refining(self):
        for window in 110, 111:
            self.degrade("changed", window, entry({"ip.dst": "192.0.2.1"}, "refining"))
        self.degrade("changed", 112, entry({"ip.dst": "192.0.2.2"}, "refining"))
        self.expect()
        self.degrade("changed", 112, entry({"ip.dst": "192.0.2.1"}, "refining"))
        self.expect("slow_refinement")

    def test_whole_query_that_turns_coarse(self):
        self.degrade("changed", 110, entry({}, "coarse"))
        self.expect("starved")
        self.verdict |= {"kind": "coarse", "why": "stream.budget"}
        self.expect()

    def test_greedy_clients_that_meet_no_limit(self):
        self.greedy = True
        self.expect("unchecked")

    def test_refused_replacement_that_runs(self):
        self.verdict |= {"kind": "refused", "why": "stream.budget"}
        self.expect("off_boundary", "lost_query")

    def test_rows_without_alerts(self):
        self.more_events.append({"event": "alerts", "events": []})
        self.expect("wrong_alert")

    def test_false_early_alert_that_its_result_does_not_refute(self):
        self.degrade(STEADY[0], FIRST + 1, entry({}))
        event = EARLY | {"event": "start", "query": STEADY[0], "window": FIRST + 1, "id": "a"}
        event |= {"key": {"ip.dst": "203.0.113.9"}, "values": {"syns": 50}, "certainty": "certain"}
        self.more_events.append(
            {"event": "alerts", "events": [event | {"since_window": FIRST + 1}]}
        )
        self.expect("untrue_alert", "wrong_alert")

    def test_an_early_suspicion_has_passed_the_threshold_though_it_is_no_row(self):
        key = {"ip.dst": "203.0.113.9"}
        event = EARLY | SUSPECTED | {"event": "start", "query": STEADY[0], "window": FIRST}
        event |= {"id": "a", "key": key, "values": {"syns": 50}, "since_window": FIRST + 1}
        self.more_events.append({"event": "alerts", "events": [event]})
        self.expect("untrue_alert", "wrong_alert")
        self.true_of_lead["rows"] = [*ROWS, key | {"syns": 50}]
        self.expect("wrong_alert")  # The true rows have no alerts.

    def test_lost_query(self):
        self.still_listed = self.listed
        self.expect("lost_query")

    def test_retry_with_another_answer(self):
        self.answers[1] = copy.deepcopy(self.answers[0])
        self.answers[1]["verdicts"][0]["kind"] = "unchanged"
        self.expect("repeated_change")

    def test_retry_that_skips_a_version(self):
        self.verdict["version"] = self.still_listed["changed"]["version"] = 3
        for window in range(REPLACED_AT, LAST + 1):
            self.results["changed", window]["version"] = 3
        self.expect("repeated_change")

    def test_change_without_an_answer(self):
        self.answers = []
        self.expect("unanswered", "lost_query", "off_boundary")

    def test_acknowledged_without_quorum(self):
        outage = fault("kill", ["etcd/0", "etcd/1"], self.sent - 1, self.sent + 2)
        self.expect("acknowledged_without_quorum", faults=[outage])

    def test_restarted_switch_must_be_named(self):
        faults = [fault("kill", ["switch/a"], close(110) - 2, close(110) - 1)]
        self.expect("switch_unnamed", faults=faults)
        self.degrade(CANARY, 110, missing("a"))
        self.expect(faults=faults)

    def test_paused_switch_may_answer_once_woken(self):
        self.expect(faults=[fault("pause", ["switch/a"], close(110) - 1, close(110) + 0.5)])
        longer = fault("pause", ["switch/a"], close(110) - 1, close(110) + 2)
        self.expect("switch_unnamed", faults=[longer])

    def test_switch_with_a_wrong_clock_must_be_named(self):
        faults = [fault("clock", ["switch/a"], close(110) - 1, close(110) + 2)]
        self.expect("switch_unnamed", faults=faults)

    def remove_switch(self, window, kind="removed"):
        request = {"id": "m", "time": close(window - 1) - 2}
        member = {"verb": "remove", "node": "switch/a"}
        answer = {"from": window, "verdicts": [{"name": "a", "kind": kind, "first_window": window}]}
        self.more_events = [
            request | {"event": "request", "changes": {}, "member": member},
            request | {"event": "answer", "status": 200, "body": answer},
        ]

    def test_removed_switch_must_not_be_named(self):
        faults = [fault("kill", ["switch/a"], close(110) - 2, close(110) - 1)]
        self.remove_switch(108)
        self.expect(faults=faults)
        self.degrade(CANARY, 110, missing("a"))
        self.expect("needlessly_degraded", faults=faults)

    def test_removal_that_is_not_made(self):
        self.remove_switch(108, "not_found")
        self.expect("wrong_verdict")

    def test_healthy_switch_must_not_be_named(self):
        self.degrade("changed", 110, missing("b"))
        self.expect("needlessly_degraded")

    def test_stream_fault_excuses_no_deadline(self):
        self.degrade("changed", 110, entry({}, "deadline"))
        faults = [fault("kill", ["stream/0"], close(109), close(110))]
        self.expect("needlessly_degraded", faults=faults)

    def test_stream_fault_that_costs_exactness(self):
        faults = [fault("kill", ["stream/0"], close(109), close(110))]
        self.degrade(STEADY[0], 110, entry({}, "refining"))
        self.expect(faults=faults)
        for name in STEADY:
            self.degrade(name, 110, entry({}, "refining"))
        self.expect("exactness_lost", faults=faults)

    def strain(self, names, window):
        """The surge degrades these with no fault too."""
        for name in names:
            self.degrade(name, window, entry({}, "throttled"))
            self.control[name, window]["status"] = "degraded"

    def test_surge_is_not_blamed_on_a_fault_beside_it(self):
        faults = [fault("kill", ["stream/0"], close(ONSET - 1), close(ONSET))]
        self.strain(STEADY[:4], ONSET)
        self.expect(faults=faults)
        self.control = {}
        self.expect("exactness_lost", faults=faults)

    def test_stream_fault_that_adds_to_the_surges_first_window(self):
        faults = [fault("kill", ["stream/0"], close(ONSET - 1), close(ONSET))]
        self.strain(STEADY[:4], ONSET)
        for name in STEADY[4:]:
            self.degrade(name, ONSET, entry({}, "throttled"))
        self.expect("exactness_lost", faults=faults)

    def test_quiet_onset_excuses_no_later_fault(self):
        self.strain(STEADY[:4], ONSET)
        for name in STEADY[4:]:
            self.degrade(name, 135, entry({}, "throttled"))
        self.expect("exactness_lost", faults=[fault("kill", ["stream/0"], close(134), close(135))])

    def test_strained_and_plain_losses_add_up(self):
        faults = [fault("kill", ["stream/0"], close(125), close(126))]
        self.strain(STEADY[:4], ONSET)
        self.degrade(STEADY[0], 126, entry({}, "throttled"))
        self.expect(faults=faults)
        for name in STEADY[:5]:
            self.degrade(name, 126, entry({}, "throttled"))
        self.expect("exactness_lost", faults=faults)

    def test_strained_losses_that_come_only_with_faults(self):
        """The control excuses these, but this record's own quiet windows do not."""
        names = [f"q{i}" for i in range(50)]
        exact = {(name, w): {"status": "exact"} for name in names for w in range(-3, 200)}
        degraded = {"status": "degraded"}
        surge = range(50, 150)
        causes = {w: ["stream_fault"] if 60 <= w < 140 else [] for w in range(200)}
        control = exact | {(name, w): degraded for name in names[:12] for w in (50, 99)}
        for count, failures in (4, set()), (12, {"exactness_lost"}):
            results = exact | {(name, 70): degraded for name in names[:count]}
            report = checker.Report()
            steadiness.check(report, results, control, names, causes, surge)
            self.assertEqual(set(report.failures), failures, report)

    def test_control_that_would_excuse_most_queries(self):
        self.strain(STEADY[:5], ONSET)
        self.expect("unchecked")

    def test_burst_that_costs_exactness(self):
        for name in STEADY:
            self.degrade(name, REPLACED_AT, entry({}, "refining"))
        self.expect()
        for name in (f"gone_{i}" for i in range(99)):
            self.changes[name] = None
            self.answers[0]["verdicts"].append({"name": name, "kind": "not_found"})
        self.expect("exactness_lost")

    def test_verdict_that_does_not_follow(self):
        self.changes[STEADY[0]] = None
        self.answers[0]["verdicts"].append({"name": STEADY[0], "kind": "not_found"})
        self.expect("wrong_verdict")

    def test_watch_command_that_ends(self):
        self.more_events.append({"event": "watch_failed", "watcher": "one", "why": "exit 1"})
        self.expect("watch_failed")

    def test_over_budget(self):
        self.tuples = 251
        self.expect("over_budget")

    def test_over_memory(self):
        self.memory = 513 << 20
        self.expect("over_memory")

    def test_unfinished_record_is_refused(self):
        with self.assertRaisesRegex(ValueError, "unfinished"):
            checker.check(list(self.events())[:-1], [], {}, [])
