"""An operator's week on a running cluster, through the commands and the API alone."""

import http.server
import json
import socket
import subprocess
import threading
import unittest
import urllib.parse
import urllib.request
from pathlib import Path

from local_cluster import ClusterTestCase, command, eventually, fetch, needlepoint
from schedule import needs

DASHBOARD = Path(__file__).parent.parent / "docs" / "grafana-dashboard.json"
CUSTOMERS = 200
VICTIM = "198.51.100.7"

# The network-wide query is there to give the attack its kind and size.
SCENARIO = f"""
training_windows = 2

[network]
switches = 4
packets_per_second = 20_000
destinations = 20_000
sources = 50_000

[stream]
nodes = 2

[[query]]
kind = "syn_flood"
name = "retired"
threshold = 2_000

[[attack]]
query = "retired"
victim = "{VICTIM}"
multiple = 6
start_second = 12
seconds = 21
spread = true
"""


def json_lines(text):
    return [json.loads(line) for line in text.split("\n")[:-1]]


class Pager(http.server.BaseHTTPRequestHandler):
    """A webhook receiver that fails its first call."""

    def do_POST(self):
        event = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        self.server.calls.append(event)
        self.send_response(503 if len(self.server.calls) == 1 else 204)
        self.end_headers()

    def log_message(self, *_):
        pass


@needs(seconds=90)
class OperatorWeekTest(ClusterTestCase):
    def setUp(self):
        super().setUp()
        self.pager = self.enterContext(http.server.HTTPServer(("127.0.0.1", 0), Pager))
        self.pager.calls = []
        threading.Thread(target=self.pager.serve_forever, daemon=True).start()
        self.addCleanup(self.pager.shutdown)

        config = f'[alerts]\nwebhooks = ["http://127.0.0.1:{self.pager.server_port}/"]\n'
        scenario = self.write("scenario.toml", SCENARIO)
        self.succeed("up", "--scenario", scenario, "--config", self.write("config.toml", config))

    def ask(self, *arguments):
        return json.loads(self.succeed(*arguments, "--json"))

    def assert_bad_input(self, *arguments):
        self.assertEqual(needlepoint(*arguments, "--dir", self.dir).returncode, 2)

    def start(self, name, arguments):
        output = self.folder / name
        with output.open("w") as file:
            process = subprocess.Popen(arguments, stdout=file, stderr=file)
        self.addCleanup(process.wait)
        self.addCleanup(process.terminate)
        return output

    def watch(self, name, *arguments):
        output = self.write(name, "")
        self.start(name + ".log", command("watch", "--dir", self.dir, "--out", output, *arguments))
        return lambda: json_lines(output.read_text())

    def result(self, window):
        return self.ask("watch", "acme_syn", "--from", window, "--count", 1)

    def why(self, key, window):
        return self.ask("query", "why", "acme_syn", key, "--window", window)

    def test_week(self):
        first_window = self.onboard_customers()
        results = self.watch("results", "--from", str(first_window))
        start, end = self.ride_out_a_flood()
        self.ask_why(start, end)
        self.ask_at_night()
        self.service_a_switch()
        self.check_monitoring()
        self.check_stream(results(), first_window, end["window"])

    def write_customers(self):
        folder = self.folder / "customers"
        folder.mkdir()
        (folder / "shared.npq").write_text(
            "const floor = 2_000;\n"
            "template flood(nets, n = floor) {\n"
            "  packets | filter ip.dst in nets and tcp.flags & 0x12 == 0x02\n"
            "    | reduce syns = count() by ip.dst | filter syns > n\n"
            "}\n"
        )
        customers = {f"c{i}": f"10.{i}.0.0/16" for i in range(1, CUSTOMERS)}
        for name, prefix in (customers | {"acme": "198.51.100.0/24"}).items():
            # As an editor on Windows saves it.
            text = (
                f"\ufeffconst {name} = {{{prefix}}};\r\n"
                f'query {name}_syn [customer = "{name}"] = flood({name});'
            )
            (folder / f"{name}.npq").write_bytes(text.encode())
        return folder

    def onboard_customers(self):
        folder = self.write_customers()
        self.assertEqual(
            len(json.loads(needlepoint("query", "check", folder, "--json").stdout)["queries"]),
            CUSTOMERS,
        )

        def apply(*options):
            answer = self.ask("query", "apply", folder, "--prune", *options)
            return answer["from"], sorted(verdict["kind"] for verdict in answer["verdicts"])

        expected = ["admitted"] * CUSTOMERS + ["removed"]
        self.assertEqual(apply("--dry-run")[1], expected)
        self.assertEqual([q["name"] for q in self.ask("query", "ls")["queries"]], ["retired"])
        first_window, kinds = apply()
        self.assertEqual(kinds, expected)
        self.assertEqual(apply()[1], ["unchanged"] * CUSTOMERS)

        (folder / "typo.npq").write_text("query c7_dns = flod(c7);")
        self.assert_bad_input("query", "apply", folder, "--prune")
        self.assertEqual(len(self.ask("query", "ls")["queries"]), CUSTOMERS)

        saved = self.folder / "saved.npq"
        saved.write_text(self.succeed("query", "show", "acme_syn"))
        self.assertEqual(self.ask("query", "add", saved)["verdicts"][0]["kind"], "unchanged")
        self.assertIn("198.51.100.0/24", self.succeed("query", "explain", "acme_syn"))
        return first_window

    def ride_out_a_flood(self):
        watched = self.watch("events", "acme_syn", "--events", "--from", "oldest")

        def edges(events):
            return [e for e in events if e["query"] == "acme_syn" and e["event"] != "update"]

        eventually(watched)
        # The leader raises the alerts, and planner 0 serves the watches.
        states = [json.loads(fetch(p["api"], "/v1/status")) for p in self.processes("planner")]
        self.kill("planner", *{0} | {s["planner"]["id"] for s in states if s["planner"]["leading"]})
        eventually(lambda: len(edges(watched())) > 1)
        self.succeed("up")

        start, end = edges(watched())
        self.assertEqual((start["event"], end["event"], end["reason"]), ("start", "end", "cleared"))
        self.assertEqual(start["id"], end["id"])
        self.assertEqual(start["key"], {"ip.dst": VICTIM})
        self.assertEqual(start["labels"], {"customer": "acme"})
        eventually(lambda: end in self.pager.calls)
        paged = {json.dumps(event): event for event in edges(self.pager.calls[1:])}
        self.assertEqual(list(paged.values()), [start, end])
        return start, end

    def ask_why(self, start, end):
        during = self.why(VICTIM, start["window"])
        self.assertEqual(during["answer"], "present")
        self.assertGreater(during["rows"][0]["syns"], 2_000)
        self.assertEqual(self.why("198.51.100.8", start["window"])["answer"], "absent")
        self.assertEqual(self.why(VICTIM, end["window"])["answer"], "absent")
        self.assert_bad_input("query", "why", "acme_syn", VICTIM, "--window", end["window"] + 999)

    def ask_at_night(self):
        top = "packets | reduce bytes = sum(ip.len) by ip.dst | top 3 by bytes"
        answers = json_lines(self.succeed("query", "run", "-e", top, "--windows", 2))
        outcomes = [(answer["status"], len(answer["rows"])) for answer in answers]
        self.assertEqual(outcomes, [("exact", 3)] * 2, answers)
        eventually(lambda: len(self.ask("query", "ls")["queries"]) == CUSTOMERS)

    def service_a_switch(self):
        switch = self.processes("switch")[0]
        self.assert_bad_input("drain", "nowhere")
        drained_from = self.ask("drain", switch["id"])["from"]
        self.assertNotIn("drained", self.result(drained_from - 1))
        self.kill("switch", 0)
        without = self.result(self.status()["window"] + 1)
        self.assertEqual((without["status"], without["drained"]), ("exact", [switch["id"]]))

        # Back in service too soon: now it is missed.
        back_from = self.ask("undrain", switch["id"])["from"]
        self.assertEqual(self.result(back_from)["affected"][0]["switches"], [switch["id"]])
        self.assertEqual(self.why(VICTIM, back_from)["answer"], "unknown")
        self.succeed("up")
        self.assertEqual(self.result(self.status()["window"] + 2)["status"], "exact")

    def check_monitoring(self):
        planners = [planner["api"] for planner in self.processes("planner")]
        source = self.folder / "top.npq"
        source.write_text("query busiest { packets | reduce n = count() by ip.dst | top 3 by n }")
        self.succeed("query", "add", source)
        eventually(lambda: "query_value" in fetch(planners[0], "/metrics"))
        metrics = fetch(planners[0], "/metrics")
        subprocess.run(["promtool", "check", "metrics"], input=metrics, text=True, check=True)

        config = self.folder / "prometheus.yml"
        scrape = {
            "job_name": "np",
            "scrape_interval": "1s",
            "static_configs": [{"targets": planners}],
        }
        config.write_text(json.dumps({"scrape_configs": [scrape]}))
        with socket.create_server(("127.0.0.1", 0)) as free:
            address = f"127.0.0.1:{free.getsockname()[1]}"
        options = [f"--config.file={config}", f"--storage.tsdb.path={self.folder / 'tsdb'}"]
        log = self.start(
            "prometheus.log", ["prometheus", f"--web.listen-address={address}", *options]
        )
        eventually(lambda: "ready to receive web requests" in log.read_text())
        self.kill("stream", 0)  # So that there is a node to repair.
        for panel in json.loads(DASHBOARD.read_text())["panels"]:
            for target in panel["targets"]:
                query = urllib.parse.quote(target["expr"].replace("$query", ".*"))
                path = f"/api/v1/query?query={query}"
                eventually(lambda p=path: json.loads(fetch(address, p))["data"]["result"])
        self.succeed("up")

    def check_stream(self, results, first_window, past_window):
        windows = {}
        for result in results:
            if result["query"].endswith("_syn"):
                windows.setdefault(result["query"], []).append(result["window"])
        self.assertEqual(len(windows), CUSTOMERS)
        for name, seen in windows.items():
            self.assertEqual(seen, list(range(first_window, first_window + len(seen))), name)
            self.assertGreater(seen[-1], past_window, name)


if __name__ == "__main__":
    unittest.main()
