"""Questions about the past, on real processes, against the answers of `reference`."""

import json
import os
import signal
import subprocess
import urllib.error

from local_cluster import ClusterTestCase, command, eventually, fetch, needlepoint
from schedule import needs

VICTIM = "198.51.100.7"
SCENARIO = f"""
seed = 1
window = "1s"
windows = 600
[network]
switches = 3
sites = 2
packets_per_second = 9_000
destinations = 5_000
sources = 20_000
[stream]
nodes = 1
[[query]]
kind = "syn_flood"
threshold = 1_000
[[attack]]
query = "syn_flood"
victim = "{VICTIM}"
multiple = 12
start_second = 0
seconds = 600
"""
FLOOD = f"packets | filter ip.dst == {VICTIM} | reduce n = count(), b = sum(frame.len) by "
QUESTIONS = {
    "entrances": FLOOD + "switch",
    "ports": FLOOD + "tcp.dstport",
    "sources": FLOOD + "net = prefix(ip.src, 2)",
}


@needs(seconds=60)
class RecordingTest(ClusterTestCase):
    def window(self):
        return json.loads(fetch(self.api, "/v1/status"))["window"]

    def let_pass(self, windows):
        """Gives the first of so many whole windows, once they have closed."""
        first = self.window() + 1
        eventually(lambda: self.window() >= first + windows)
        return first

    def ask(self, body, first, last, *more):
        lines = self.succeed("query", "run", "-e", body, "--from", first, "--to", last, *more)
        return [json.loads(line) for line in lines.splitlines()]

    def truths(self, start, last):
        """The true rows of each question, by its name and window."""
        text = "".join(f"query {name} {{ {body} }}\n" for name, body in QUESTIONS.items())
        inputs = ("--scenario", self.scenario, "--queries", self.write("q.npq", text))
        done = needlepoint(
            "reference", *inputs, "--first-window", start, "--windows", last - start + 1
        )
        self.assertEqual(done.returncode, 0, done.stderr)
        results = map(json.loads, done.stdout.splitlines())
        return {(result["query"], result["window"]): result["rows"] for result in results}

    def assert_holds(self, result, rows):
        (column,) = result["keys"]
        self.assertLessEqual({row[column] for row in result["rows"]}, {row[column] for row in rows})
        keys = [entry["keys"].get(column) for entry in result["affected"]]
        # A range stands for every key that is not named.
        named = [None if isinstance(key, list) else key for key in keys]
        entries = dict(zip(named, result["affected"], strict=True))
        for row in rows:
            entry = entries.get(row[column], entries.get(None))
            if entry is None:
                self.assertIn(row, result["rows"])
                continue
            for name, (low, high) in entry["bounds"].items():
                self.assertTrue(low <= row[name] <= (row[name] if high is None else high), result)

    def test_a_post_mortem_holds_the_truth_across_a_restart_and_damage(self):
        self.scenario = self.write("s.toml", SCENARIO)
        self.succeed("up", "--scenario", self.scenario)
        self.api = self.processes("planner")[0]["api"]
        start = json.loads(self.succeed("watch", "--from=oldest", "--count=1"))["window"]
        self.succeed("query", "rm", "syn_flood")
        first = self.let_pass(4)
        self.kill("switch", 1)
        down = self.let_pass(1)
        self.succeed("up")
        last = self.let_pass(3) + 2
        truths = self.truths(start, last)

        def missing_by_window():
            for name, body in QUESTIONS.items():
                results = self.ask(body, first, last)
                self.assertEqual([one["window"] for one in results], list(range(first, last + 1)))
                for result in results:
                    self.assert_holds(result, truths[name, result["window"]])
            return {
                one["window"]: one["affected"][0].get("switches", []) if one["affected"] else []
                for one in results
            }

        missing = missing_by_window()
        self.assertIn("switch-2", missing[down])
        whole = [window for window, names in missing.items() if not names]
        self.assertTrue(min(whole) < down < max(whole), missing)

        report = json.loads(
            self.succeed("inspect", VICTIM, "--from", first, "--to", last, "--json")
        )
        packets = sum(row["n"] for window in missing for row in truths["ports", window])
        self.assertEqual(report["seconds"], len(missing))
        self.assertTrue(packets / 3 < report["packets"] <= packets, report)
        self.assertEqual(report["kinds"][0]["name"], "TCP SYN to port 443")
        self.assertEqual(len(report["switches"]), 3)
        self.assertIn("switch-2", report["warnings"][0])

        text = "query low = syn_flood(n = 1_000); query high = syn_flood(n = 90_000);"
        tested = (
            "query",
            "test",
            self.write("t.npq", text),
            "--from",
            first,
            "--to",
            last,
            "--json",
        )
        reports = {one["query"]: one for one in map(json.loads, self.succeed(*tested).splitlines())}
        self.assertEqual(reports["low"]["alert"], len(whole))
        self.assertEqual(reports["high"]["quiet"], len(whole))
        self.assertEqual(reports["high"]["undecided"], len(missing) - len(whole))

        for file in self.dir.glob("recording-*/*/*.samples"):
            with file.open("r+b") as damaged:
                damaged.seek(60)
                damaged.write(bytes(file.stat().st_size // 2 if "dense" in file.name else 1))
        missing_by_window()
        self.succeed("down", "--purge")
        self.assertEqual(list(self.dir.glob("recording-*")), [])

    def test_a_scenario_with_an_outage_records_and_a_long_query_stops_no_test(self):
        outage = '[[outage]]\nname = "switch-3"\nstart_window = 500\n'
        self.succeed("up", "--scenario", self.write("s.toml", SCENARIO + outage))
        self.api = self.processes("planner")[0]["api"]
        self.succeed("watch", "--from=oldest", "--count=1")
        text = "query a every 1h { packets | reduce n = count() } query b = syn_flood(n = 1_000);"
        tested = ("query", "test", self.write("t.npq", text), "--json", "--dir", self.dir)

        def alerts():
            window = self.let_pass(1)
            done = needlepoint(*tested, "--from", window, "--to", window)
            self.assertIn(done.returncode, (0, 3), done.stderr)
            hourly, flood = map(json.loads, done.stdout.splitlines())
            self.assertEqual(done.returncode, 3 if "error" in hourly else 0, done.stderr)
            return flood["alert"]

        eventually(alerts)

    def test_a_question_keeps_to_its_tokens_nets_and_outlives_its_planner_but_not_its_client(self):
        self.succeed("up", "--scenario", self.write("s.toml", SCENARIO))
        self.api = self.processes("planner")[0]["api"]
        self.succeed("watch", "--from=oldest", "--count=1")

        def status_with(arguments, body):
            token = self.write("token", self.succeed("token", "add", *arguments))
            asked = ("query", "run", "-e", body, "--from", "1m", "--total", "--token-file", token)
            return needlepoint(*asked, "--dir", self.dir).returncode

        limited = ("--write", "--label", "customer=acme", "--net", "198.51.100.0/24")
        self.assertEqual(status_with(("inside", *limited), QUESTIONS["ports"]), 0)
        self.assertNotEqual(status_with(("outside", *limited), "packets | reduce n = count()"), 0)
        self.assertNotEqual(status_with(("reader",), QUESTIONS["ports"]), 0)
        deep = ("query", "run", "-e", "packets | map dns.a", "--from", "1m", "--dir", self.dir)
        self.assertEqual(needlepoint(*deep).returncode, 2)

        source = {"sources": [{"text": "query q { packets | reduce n = count() }"}]}
        left = json.loads(fetch(self.api, "/v1/past?from=0s&windows=500", source))["id"]
        self.let_pass(8)
        with self.assertRaises(urllib.error.HTTPError) as gone:
            fetch(self.api, f"/v1/past/{left}")
        self.assertEqual(gone.exception.code, 404)

        coming = ("query", "run", "-e", QUESTIONS["ports"], "--from", "0s", "--windows", 6)
        planner = self.processes("planner")[0]["pid"]
        with subprocess.Popen(
            command(*coming, "--dir", self.dir), stdout=subprocess.PIPE
        ) as asking:
            lines = [asking.stdout.readline()]
            os.kill(planner, signal.SIGKILL)
            lines += asking.stdout.readlines()
        self.assertEqual(asking.returncode, 0)
        windows = [json.loads(line)["window"] for line in lines]
        self.assertEqual(windows, list(range(windows[0], windows[0] + 6)))
