"""Open bugs in changing queries and keeping secrets. docs/known-issues.md describes them."""

import json
import urllib.error

from keys_test import DeploymentTestCase
from known_bug import known_bug
from local_cluster import ClusterTestCase, eventually, fetch, needlepoint

SCENARIO = """
window = "500ms"
windows = 3_600
network = {switches = 1, packets_per_second = 300}
stream.nodes = 1
store.nodes = 1
planner.nodes = 1
"""
WITH_TABLE = """table t from "t.csv" by prefix;
query q { packets | filter ip.dst in t | reduce n = count() }"""


class ChangesTest(ClusterTestCase):
    def setUp(self):
        super().setUp()
        self.succeed("up", "--scenario", self.write("s.toml", SCENARIO))
        self.add_query("other")
        self.api = self.processes("planner")[0]["api"]

    def is_accepted(self, path, body):
        try:
            return bool(fetch(self.api, path, body))
        except urllib.error.HTTPError:
            return False

    def add_with_table(self):
        self.write("t.csv", "prefix\n10.0.0.0/8\n")
        self.succeed("query", "add", self.write("q.npq", WITH_TABLE))
        return self.succeed("query", "show", "q")

    def remove_and_await_the_tables_end(self, text):
        self.succeed("query", "rm", "q")

        def is_gone():
            self.succeed("query", "run", "--windows=1", "-e", "packets | reduce n = count()")
            return not self.is_accepted("/v1/plans", {"sources": [{"text": text}]})

        return eventually(is_gone)

    def test_the_removal_of_a_query_with_a_table_can_be_undone(self):
        text = self.add_with_table()
        self.remove_and_await_the_tables_end(text)
        undone = needlepoint("query", "add", self.write("undo.npq", text), "--dir", self.dir)
        with known_bug():
            self.assertEqual(undone.returncode, 0)

    def test_a_repeat_that_names_a_table_gets_its_first_answer(self):
        text = self.add_with_table()
        request = {"id": "once", "sources": [{"text": text.replace("n = ", "m = ")}]}
        self.assertTrue(self.is_accepted("/v1/changes", request))
        self.remove_and_await_the_tables_end(text)
        with known_bug():
            self.assertTrue(self.is_accepted("/v1/changes", request))


class SharedKeyTest(DeploymentTestCase):
    def test_a_stream_nodes_key_cannot_act_as_a_switch(self):
        self.stop("b")
        (self.keys / "for-switches").rename(self.folder / "elsewhere")
        first = json.loads(self.call("status", "--json").stdout)["window"] + 1
        self.start("b", "switch", "b", self.file)
        lines = self.call("watch", "q", "--from", first, "--count=12", "--json").stdout.splitlines()
        self.assertEqual(len(lines), 12)
        with known_bug():
            self.assertNotIn("exact", [json.loads(line)["status"] for line in lines])
