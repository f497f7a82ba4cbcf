"""The checks of twins and of live interfaces pass sound records, and catch doctored ones."""

import json
import unittest

from faults import checker, live, twin
from schedule import without_deadlines

WINDOWS = range(20)
NAMES = [f"q{index}" for index in range(50)]


@without_deadlines
class TwinTest(unittest.TestCase):
    def setUp(self):
        self.alone, self.crowded = (
            {(n, w): {"status": "exact", "rows": [{}, {}]} for n in NAMES for w in WINDOWS}
            for _ in range(2)
        )

    def failures(self):
        report = checker.Report()
        twin.check(report, self.crowded, self.alone)
        return " ".join(why for whys in report.failures.values() for why in whys)

    def test_one_query_that_keeps_losing(self):
        for window in range(4):
            self.assertEqual(self.failures(), "")
            self.crowded["q0", window]["status"] = "degraded"
        self.assertIn("q0 is degraded 4 times", self.failures())

    def test_many_queries_that_lose_once(self):
        for name in NAMES[:11]:
            self.assertEqual(self.failures(), "")
            self.crowded[name, 0]["status"] = "degraded"
        self.assertIn("11 fewer", self.failures())

    def test_degraded_query_that_names_less(self):
        for window in WINDOWS:
            self.alone["q0", window]["status"] = "degraded"
            self.crowded["q0", window] = {"status": "degraded", "rows": []}
        self.assertIn("q0 names 0 of 40", self.failures())


@without_deadlines
class LiveTest(unittest.TestCase):
    def failures(self, *counts, status="exact"):
        """100 packets were made in window 0. `counts` are one switch's, from that window on."""
        events = [{"event": "sent", "packets": [[0, 100]]}]
        for window, count in enumerate(counts):
            seen = dict.fromkeys(live.SWITCHES, 0 if window else 100) | {live.SWITCHES[0]: count}
            rows = [{"switch": s, "ip.dst": "198.18.0.0", "seen": n} for s, n in seen.items() if n]
            result = {"query": live.NAME, "window": window, "status": status, "rows": rows}
            events.append({"event": "result", "line": json.dumps(result)})
        report = checker.Report()
        live.check(report, events)
        return set(report.failures)

    def test_each_packet_counts_once_in_its_window_or_the_next(self):
        self.assertEqual(self.failures(98, 2), set())
        for counts in (99, 0), (100, 1), (90, 10), (100, 0, 1):
            self.assertEqual(self.failures(*counts), {"wrong"})

    def test_a_degraded_result_may_only_count_less(self):
        self.assertEqual(self.failures(50, 0, status="degraded"), {"unchecked"})
        self.assertIn("wrong", self.failures(101, 0, status="degraded"))
