"""A beacon's silences are told apart."""

import unittest

from faults.witness import Silences
from schedule import without_deadlines


@without_deadlines
class SilencesTest(unittest.TestCase):
    def setUp(self):
        self.silences = Silences()
        self.assertIsNone(self.silences.hear(now=100, sent=99.9, life=1))

    def test_a_short_silence_is_no_fault(self):
        self.assertIsNone(self.silences.hear(now=100.9, sent=100.8, life=1))

    def test_lost_pings_mean_a_cut(self):
        fault = self.silences.hear(now=105, sent=104.9, life=1)
        self.assertEqual(fault, {"kind": "cut", "start": 100, "end": 105})

    def test_pings_that_waited_mean_one_pause(self):
        self.assertEqual(self.silences.hear(now=105, sent=100, life=1)["kind"], "pause")
        self.assertIsNone(self.silences.hear(now=105, sent=100.1, life=1))

    def test_a_new_beacon_means_a_kill_however_soon(self):
        self.assertEqual(self.silences.hear(now=100.5, sent=100.4, life=2)["kind"], "kill")
