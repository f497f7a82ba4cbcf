"""A stream node and the leading planner fail together at the peak of a surge."""

import json
import os
import signal
import time

from local_cluster import ClusterTestCase, fetch
from schedule import needs

SURGE_START = 3
STRUCK_WINDOW = SURGE_START + 2
WINDOWS = STRUCK_WINDOW + 3
WINDOW_SECONDS = 3
MISSED_KINDS = ["dns_reflection", "udp_amplification", "fragment_flood", "slow_connections"]
FLOODED = [f"flooded_{i}" for i in range(4)]

# Each node has a flooded query that would take all of its share.
SCENARIO = f"""
training_windows = 2

[network]
switches = 4
sites = 2
packets_per_second = 40_000
destinations = 50_000
sources = 200_000

[stream]
nodes = 4
budget = 4_000

[surge]
start_window = {SURGE_START}
windows = 10
sites = 1
"""
for threshold, name in enumerate(FLOODED, 10):
    SCENARIO += f'[[query]]\nkind = "new_tcp_connections"\nname = "{name}"\n'
    SCENARIO += f"threshold = {threshold}\n"
for copy in range(2):
    for kind in MISSED_KINDS:
        SCENARIO += f'[[query]]\nkind = "{kind}"\nname = "{kind}_{copy}"\n'


def status_of(planner):
    return json.loads(fetch(planner["api"], "/v1/status"))


@needs(cores=8, disk=True)
class PeakTest(ClusterTestCase):
    def strike_at_the_peak(self, blow):
        self.succeed("up", "--scenario", self.write("surge.toml", SCENARIO))
        queries = json.loads(self.succeed("query", "ls", "--json"))["queries"]
        first = queries[0]["first_window"]
        missed = [query for query in queries if query["name"] not in FLOODED]
        other, *_, leader = sorted(
            self.processes("planner"), key=lambda planner: status_of(planner)["planner"]["leading"]
        )
        victims = [self.processes("stream")[missed[0]["owner"]]["pid"], leader["pid"]]
        out = self.folder / "results.jsonl"
        # A flooded query's result may follow the others' results for the next window.
        count = (WINDOWS + 1) * len(queries)
        watch = self.background(
            "watch", "--dir", self.dir, "--from", first, "--count", count, "--out", out
        )

        close = (first + STRUCK_WINDOW + 1) * WINDOW_SECONDS
        time.sleep(close - 0.05 - time.time())
        for pid in victims:
            os.kill(pid, blow)
            if blow == signal.SIGSTOP:
                self.addCleanup(os.kill, pid, signal.SIGCONT)
        self.assertEqual(watch.wait(timeout=120), 0)

        results = [json.loads(line) for line in out.read_text().splitlines()]
        for query in queries:
            own = [result for result in results if result["query"] == query["name"]]
            self.assertEqual(
                [r["window"] - first for r in own], list(range(max(WINDOWS, len(own))))
            )
            for result in own[SURGE_START:]:
                reasons = {entry["reason"] for entry in result["affected"]}
                self.assertEqual(not reasons, query in missed, (result["query"], reasons))
                self.assertFalse(reasons & {"deadline", "switch_missing"})
        self.assertEqual(status_of(other)["results"]["late"], 0)

    def test_a_kill_leaves_what_the_surge_misses_exact_and_on_time(self):
        self.strike_at_the_peak(signal.SIGKILL)

    def test_so_does_a_pause(self):
        self.strike_at_the_peak(signal.SIGSTOP)
