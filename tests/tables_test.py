"""Tables travel with their queries, and outlast them for long enough to undo a change."""

import json
import shutil

from local_cluster import DEMO, ClusterTestCase, fetch, needlepoint

QUERIES = """
table customers from "customers.csv" by prefix;

query usage { packets | lookup customers on net.dst | reduce bytes = sum(net.len) by customer }
query busy {
  packets | reduce pkts = count() by net.dst | lookup customers on net.dst | filter pkts > most pps
}
query other { packets | reduce n = count() }
"""


class TablesTest(ClusterTestCase):
    def write_table(self, name, more=""):
        rows = f"prefix,customer,most\n0.0.0.0/0,{name},100\n::/0,six,9000\n{more}"
        self.write("customers.csv", rows)
        return self.write("customers.npq", QUERIES)

    def add(self, name):
        answer = json.loads(self.succeed("query", "add", "--json", self.write_table(name)))
        return {verdict["name"]: verdict for verdict in answer["verdicts"]}

    def result(self, query, window):
        return json.loads(self.succeed("watch", query, "--json", "--from", window, "--count=1"))

    def customers_in(self, window):
        result = self.result("usage", window)
        return result["version"], sorted(row["customer"] for row in result["rows"])

    def test_tables_are_limited_by_the_memory_that_they_take(self):
        self.succeed(
            "up", "--scenario", DEMO, "--config", self.write("c.toml", "planner.nodes = 1")
        )
        rows = "".join(f"{i}\n" for i in range(1_000_000))
        for name in "abcd":
            self.write("t.csv", "port," + ",".join(f"{name}{i}" for i in range(63)) + "\n" + rows)
            text = f"""table t from "t.csv" by port; query {name} {{ packets
                | reduce n = count() by tcp.dstport | filter n > 100 and tcp.dstport in t }}"""
            added = needlepoint("query", "add", self.write("q.npq", text), "--dir", self.dir)
            self.assertEqual(added.returncode, 3 if name == "d" else 0, added.stderr)
        self.assertIn("in memory", added.stderr)

    def test_a_dropped_table_still_serves_an_undo_and_a_repeated_request(self):
        self.succeed("up", "--scenario", DEMO, "--speed", 3, "--queries", self.write_table("first"))
        address = self.processes("planner")[1]["api"]
        text = self.succeed("query", "show", "usage").replace("query usage", "query once")
        request = {"id": "ticket", "sources": [{"text": text}], "windows": 1}
        answer = fetch(address, "/v1/changes", request)
        changed = self.add("mistake")["usage"]["first_window"]
        self.result("other", changed + 2)
        removed = json.loads(self.succeed("query", "rm", "busy", "--json"))["from"]
        self.result("other", removed + 18)  # By then the plans with the first table are deleted.
        self.assertEqual(fetch(address, "/v1/changes", request), answer)
        change = json.loads(self.succeed("changes", "usage", "--count", 1, "--json"))
        earlier = self.write("earlier.npq", change["earlier_text"])
        undone = json.loads(self.succeed("query", "add", "--json", earlier))["verdicts"][0]
        self.assertEqual(undone["version"], 3)
        self.assertEqual(
            self.succeed("query", "show", "usage").strip(), change["earlier_text"].strip()
        )
        unknown = self.write("unknown.npq", change["earlier_text"].replace("sha256:", "sha256:0"))
        refused = needlepoint("query", "add", unknown, "--dir", self.dir)
        self.assertEqual(refused.returncode, 2)
        self.assertIn("by its hash", refused.stderr)

    def test_a_table_is_changed_and_outlives_its_file_and_the_nodes(self):
        self.succeed("up", "--scenario", DEMO, "--queries", self.write_table("first"))
        self.succeed("watch", "usage", "--count=1")
        self.assertEqual({v["kind"] for v in self.add("first").values()}, {"unchanged"})
        bad = needlepoint("query", "add", self.write_table("x", "::/0,y,1\n"), "--dir", self.dir)
        self.assertEqual(bad.returncode, 2)
        self.assertIn("customers.csv:4: line 3 has the same key", bad.stderr)
        self.write_table("first")
        one_version = self.write("v4.npq", QUERIES.replace("net.", "ip."))
        tried = needlepoint("query", "add", "--dry-run", one_version, "--dir", self.dir)
        self.assertIn("warning: busy: `ip.dst` is never in ::/0", tried.stderr)

        verdicts = self.add("second")
        self.assertEqual([verdicts[q]["version"] for q in ("usage", "busy", "other")], [2, 2, 1])
        changed = verdicts["usage"]["first_window"]
        self.assertEqual(self.customers_in(changed - 1), (1, ["first", "six"]))
        self.assertEqual(self.customers_in(changed), (2, ["second", "six"]))
        self.assertIn("2 rows of prefix, customer", self.succeed("query", "explain", "busy"))
        host = self.result("busy", changed)["rows"][0]["net.dst"]
        why = self.succeed("query", "why", "busy", host, "--window", changed, "--json")
        self.assertEqual(json.loads(why)["rows"][0]["customer"], "second")

        (self.folder / "customers.csv").unlink()
        self.succeed("backup", self.folder / "saved")
        self.succeed("down")
        shutil.rmtree(self.dir)
        self.succeed("restore", self.folder / "saved")
        self.kill("stream", 0)
        self.assertEqual(self.customers_in(self.status()["window"] + 1), (2, ["second", "six"]))

        # As the web page edits a query: its text names the table that the cluster holds.
        address = self.processes("planner")[1]["api"]
        text = json.loads(fetch(address, "/v1/queries/busy"))["text"].replace("pps", "kpps")
        answer = json.loads(fetch(address, "/v1/changes", {"sources": [{"text": text}]}))
        self.assertEqual(answer["verdicts"][0]["version"], 3)
        shown = self.write(
            "shown.npq", self.succeed("query", "show", "busy").replace("kpps", "Mpps")
        )
        self.assertIn("version 4", self.succeed("query", "add", shown))

        body = "packets | lookup customers on ip.dst | distinct customer"
        once = self.succeed(
            "query", "run", "--json", "--windows=1", "-e", body, "--with", self.write_table("new")
        )
        self.assertEqual(json.loads(once)["rows"], [{"customer": "new"}])
