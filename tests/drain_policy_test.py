"""The policy for silent switches, as its user sees it. The simulator tests its rules."""

import json
import unittest

from local_cluster import DEMO, ClusterTestCase, eventually, fetch

QUERY = 'query all [alerts = "off"] { packets | reduce n = count() }'


class DrainPolicyTest(ClusterTestCase):
    def result(self):
        return json.loads(self.succeed("watch", "all", "--json", "--count", 1))

    def test_results_are_exact_while_a_switch_is_down_and_events_say_why(self):
        network = DEMO.read_text().partition("[[query]]")[0]
        scenario = self.write("s.toml", network + '[drain]\nafter = "4s"\nmost_percent = 25\n')
        query = self.write("all.npq", QUERY)
        self.succeed("up", "--scenario", scenario, "--queries", query)
        self.result()
        self.assertEqual(self.succeed("history", "switch-drained", "--events", "--from=1h"), "")
        name = self.processes("switch")[0]["id"]
        self.kill("switch", 0)
        eventually(lambda: self.result().get("drained") == [name])
        self.assertEqual(self.result()["status"], "exact")
        api = self.processes("planner")[0]["api"]
        eventually(lambda: name in fetch(api, "/v1/alerts"))
        self.assertIn("needlepoint_alerts_firing 1", fetch(api, "/metrics"))
        self.assertEqual(self.status()["drained"], [name])
        self.assertIn(f"left out of results: {name}", self.succeed("status"))
        why = self.succeed("query", "why", self.result()["query"], "6")
        self.assertIn(f"without the drained {name}", why)
        self.assertNotIn("certain", why)
        self.succeed("up")
        eventually(lambda: "drained" not in self.result())
        self.assertEqual(self.result()["status"], "exact")

        watch = "watch", "--events", "--from", "oldest", "--count", 2
        events = map(json.loads, self.succeed(*watch, "--json").splitlines())
        self.assertEqual(
            [(event["event"], event["query"], event["key"]) for event in events],
            [(kind, "switch-drained", {"switch": name}) for kind in ("start", "end")],
        )
        self.assertEqual(self.succeed(*watch).count(name), 2)


if __name__ == "__main__":
    unittest.main()
