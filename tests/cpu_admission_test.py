"""Admission prices CPU time by what real stream nodes report."""

import json
import os
import unittest

from local_cluster import ClusterTestCase, eventually, fetch

# At this price, the three members and three planners fill one core with 2.5 results a second. Only
# the stream nodes' reports tell that they share it. The store alone would have room for 30.
SCENARIO = """
windows = 100_000
network = {switches = 2, packets_per_second = 2_000}
stream.nodes = 2
store.result_microseconds = 50_000

[queries]
text = "query old { packets | reduce n = count() }"
"""


class CpuAdmissionTest(ClusterTestCase):
    def verdicts(self, path, names):
        text = "".join(f"query {name} {{ packets | reduce n = count() }}\n" for name in names)
        request = {"id": names[0], "sources": [{"text": text}]}
        return json.loads(fetch(self.processes("planner")[0]["api"], path, request))["verdicts"]

    def test_newcomers_are_refused_once_the_hosts_cores_are_spoken_for(self):
        cores = os.sched_getaffinity(0)
        self.addCleanup(os.sched_setaffinity, 0, cores)
        os.sched_setaffinity(0, {min(cores)})
        self.succeed("up", "--scenario", self.write("s.toml", SCENARIO))
        names = [f"new{i}" for i in range(20)]
        eventually(lambda: self.verdicts("/v1/plans", names)[-1]["kind"] == "refused")

        refused = [one for one in self.verdicts("/v1/changes", names) if one["kind"] == "refused"]
        self.assertIn(len(names) - len(refused), range(1, 7))
        self.assertRegex(refused[0]["why"], "the stream nodes' hosts would be .*% busy on 1 core")
        self.assert_runs("old")


if __name__ == "__main__":
    unittest.main()
