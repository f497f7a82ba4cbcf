"""What `status` and the planners say of a cluster in trouble."""

import unittest

from captures_test import pcap
from local_cluster import ClusterTestCase, eventually, fetch

SMALL = "[planner]\nnodes = 1\n[store]\nnodes = 1\n[stream]\nnodes = 1\n"


class StatusTest(ClusterTestCase):
    def start(self, pieces):
        traces = self.folder / "traces"
        traces.mkdir()
        for name, content in pieces.items():
            (traces / name).write_bytes(content)
        self.succeed("up", "--traces", traces, "--config", self.write("config.toml", SMALL))

    def test_a_switch_that_runs_but_is_missing_from_results_is_named(self):
        self.start({"edge.pcap": pcap([10, 11])[:-9], "edge.pcap1": pcap([500])})
        self.add_query("total")
        eventually(lambda: "or drained: switch edge" in " ".join(self.status()["problems"]))
        self.assertEqual(self.processes("switch")[0]["state"], "up")

    @unittest.expectedFailure
    def test_a_planner_that_starts_without_the_store_says_so(self):
        self.start({"edge.pcap": pcap([10])})
        api = self.processes("planner")[0]["api"]
        self.kill("planner", 0)
        self.kill("etcd", 0)
        self.background(
            "planner", "--cluster", self.dir / "cluster.toml", "--id", 0, "--dir", self.dir
        )
        eventually(lambda: self.processes("planner")[0]["state"] == "starting")
        self.assertIn("the store has no quorum", fetch(api, "/v1/status"))
