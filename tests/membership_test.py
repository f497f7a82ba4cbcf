"""A cluster of real processes grows and shrinks while it runs, with its answers checked."""

import json
import re
import socket
import unittest
from pathlib import Path
from typing import Any

from known_bug import known_bug
from local_cluster import ClusterTestCase, eventually, fetch, needlepoint, processes_using
from schedule import needs

SCENARIOS = Path(__file__).parent.parent / "scenarios"
Json = dict[str, Any]

CANARIES = """
query canary_switches { packets | reduce n = count() by switch }
query canary_named { packets | filter switch contains "switch" | reduce n = count() }
query canary_before { let now = packets | reduce n = count(); previous(now) }
"""


def json_lines(text: str) -> list[Json]:
    return [json.loads(line) for line in text.splitlines()]


class MembershipTestCase(ClusterTestCase):
    """Runs a scenario with some of its switches, and knows when each of them serves."""

    scenario_text = ""

    def setUp(self) -> None:
        super().setUp()
        self.scenario = self.write("scenario.toml", self.scenario_text)
        self.file = self.dir / "cluster.toml"
        self.terms: dict[str, range] = {}

    def start_without(self, count: int) -> list[str]:
        """Gives the names of the switches that the cluster file leaves out: its first ones."""
        self.succeed("up", "--scenario", self.scenario, "--threads", 1)
        names = [process["id"] for process in self.processes("switch")]
        self.whole_file = self.file.read_text()
        self.succeed("down", "--purge")
        entry = r"\[\[cluster\.nodes\.switch\]\][^[]*"
        self.file.write_text(re.sub(entry, "", self.whole_file, count=count))
        self.succeed("up")
        self.terms = dict.fromkeys(names[count:], range(2**62))
        self.first = self.results("--from", "oldest", "--count", 1)[0]["window"]
        added = self.ask("query", "add", self.write("canaries.npq", CANARIES))
        self.watched_from = max(verdict["first_window"] for verdict in added["verdicts"])
        self.await_window(self.watched_from)
        return names[:count]

    def ask(self, *arguments: object) -> Json:
        return dict(json.loads(self.succeed(*arguments, "--json")))

    def results(self, *arguments: object) -> list[Json]:
        return json_lines(self.succeed("watch", *arguments, "--json"))

    def await_window(self, window: int) -> Json:
        return self.results("canary_switches", "--from", window, "--count", 1)[0]

    def add_switch(self, name: str) -> int:
        first = int(self.ask("node", "add", "switch", name)["verdicts"][0]["first_window"])
        self.terms[name] = range(first, 2**62)
        return first

    def remove_switches(self, names: list[str]) -> int:
        end = int(self.ask("node", "rm", "switch", *names)["from"])
        for name in names:
            self.terms[name] = range(self.terms[name].start, end)
        return end

    def placed_scenario(self, last: int) -> list[object]:
        windows = last - self.first + 1
        return ["--scenario", self.scenario, "--first-window", self.first, "--windows", windows]

    def assert_canaries(self, last: int) -> None:
        """Each window counts every packet of the switches that serve in it, and no other."""
        queries = self.write("truth.npq", CANARIES.splitlines()[1])
        reference = needlepoint("reference", *self.placed_scenario(last), "--queries", queries)
        counts = {
            truth["window"]: {
                row["switch"]: row["n"]
                for row in truth["rows"]
                if truth["window"] in self.terms.get(row["switch"], ())
            }
            for truth in json_lines(reference.stdout)
        }
        windows = range(self.watched_from, last + 1)
        for name, lag in ("canary_switches", 0), ("canary_named", 0), ("canary_before", 1):
            results = self.results(name, "--from", windows.start, "--count", len(windows))
            self.assertEqual([result["window"] for result in results], list(windows))
            for result in results:
                self.assertEqual(result["status"], "exact", result)
                true = counts[result["window"] - lag]
                if name == "canary_switches":
                    self.assertEqual({row["switch"]: row["n"] for row in result["rows"]}, true)
                else:
                    self.assertEqual(result["rows"], [{"n": sum(true.values())}], result)


@needs(cores=8, seconds=70)
class GrowAndShrinkTest(MembershipTestCase):
    scenario_text = f"""
    base = "{SCENARIOS / "small-storm.toml"}"
    [network]
    packets_per_second = 100_000
    """
    more_switches = 2
    more_streams = 2

    def assert_scenario_right(self, windows: range) -> None:
        """Rows are checked in `windows`, where every switch serves, as in the window before."""
        out = self.folder / "results.jsonl"
        stats = self.folder / "stats.json"
        self.succeed(
            "collect", "--windows", windows.stop - self.first, "--out", out, "--stats", stats
        )
        self.assertEqual(json.loads(stats.read_text())["late"], 0)
        results = json_lines(out.read_text())
        reasons = {entry["reason"] for result in results for entry in result["affected"]}
        self.assertFalse(reasons & {"switch_missing", "deadline"})

        results = [result for result in results if not result["query"].startswith("canary")]
        unknown = {"keys": {}, "reason": "deadline", "bounds": {}}
        for result in results:
            if result["window"] not in windows:
                result.update(status="degraded", rows=[], affected=[unknown])
        out.write_text("".join(json.dumps(result) + "\n" for result in results))
        checked = needlepoint("check", out, *self.placed_scenario(windows[-1]))
        self.assertEqual(checked.returncode, 0, checked.stdout + checked.stderr)
        self.assertTrue(any(result["rows"] for result in results))

    def api_status(self) -> Json:
        planner = next(p for p in self.processes("planner") if p["state"] == "up")
        return dict(json.loads(fetch(planner["api"], "/v1/status")))

    def test_under_storm_with_a_planner_killed(self) -> None:
        names = self.start_without(self.more_switches)
        founders = {process["id"]: process["pid"] for process in self.processes("stream")}
        budget = self.api_status()["budget_tuples_per_second"]

        added = self.ask("node", "add", "stream", "--count", self.more_streams)["verdicts"]
        self.add_switch(names[0])
        self.kill("planner", 0)
        grown = max(self.add_switch(name) for name in names[1:])
        self.assertEqual(
            self.api_status()["budget_tuples_per_second"],
            budget // len(founders) * (len(founders) + self.more_streams),
        )
        owners = {str(query["owner"]) for query in self.ask("query", "ls")["queries"]}
        self.assertLessEqual({verdict["name"] for verdict in added}, owners)
        self.await_window(grown + 2)

        leaving = ["0", *(verdict["name"] for verdict in added[1:])]
        self.ask("node", "rm", "stream", *leaving)
        shrunk = self.remove_switches(names)
        self.await_window(shrunk + 2)
        self.assertEqual(self.api_status()["budget_tuples_per_second"], budget)
        streams = {process["id"]: process["pid"] for process in self.processes("stream")}
        del founders["0"]
        self.assertEqual(streams, {**founders, added[0]["name"]: streams[added[0]["name"]]})

        self.assert_canaries(shrunk + 2)
        self.assert_scenario_right(range(grown + 1, shrunk))


@needs(seconds=60)
class ClusterFileTest(MembershipTestCase):
    scenario_text = f"""
    base = "{SCENARIOS / "demo.toml"}"
    """

    def test_a_switch_that_only_its_own_file_lists_joins(self) -> None:
        """That file also numbers every other switch differently."""
        (name,) = self.start_without(1)
        own_file = self.dir / "edited.toml"
        own_file.write_text(self.whole_file)
        self.background("switch", "--cluster", own_file, "--id", name, "--dir", self.dir)
        window = self.watched_from
        while name not in {row["switch"] for row in self.await_window(window)["rows"]}:
            window += 1
            self.assertLess(window, self.watched_from + 10)
        self.terms[name] = range(window, 2**62)
        self.await_window(window + 1)
        self.assert_canaries(window + 1)

        restarted = self.processes("switch")[0]["id"]
        self.kill("switch", 0)
        self.background("switch", "--cluster", own_file, "--id", restarted, "--dir", self.dir)
        eventually(lambda: self.processes("switch")[0]["state"] == "up")
        self.watched_from = self.status()["window"] + 2
        self.await_window(self.watched_from)
        self.assert_canaries(self.watched_from)

    def test_a_switch_follows_a_request_for_another_site_than_its_files(self) -> None:
        self.start_without(1)
        switch = self.processes("switch")[0]
        entry = ["switch", switch["id"], switch["address"], "--site", "elsewhere"]
        moved = self.ask("node", "add", *entry)["from"]
        query = "query sites { packets | reduce n = count() by site }"
        self.succeed("query", "add", self.write("sites.npq", query))
        result = self.results("sites", "--from", moved + 4, "--count", 1)[0]
        self.assertEqual(result["status"], "exact", result)
        self.assertIn("elsewhere", [row["site"] for row in result["rows"]])

    def missing_around_a_scheduled_change_of_site(self) -> list[int]:
        """The windows that lack the switch, counted from the first one at its new site."""
        self.succeed("up", "--scenario", self.scenario, "--threads", 1)
        added = self.ask("query", "add", self.write("canaries.npq", CANARIES))
        switch = self.processes("switch")[0]
        node = {"role": "switch", "id": switch["id"], "address": switch["address"], "site": "new"}
        due = added["from"] + 6
        change = {"add_nodes": [node], "window": due}
        fetch(self.processes("planner")[0]["api"], "/v1/changes", change)
        results = self.results("canary_switches", "--from", due - 4, "--count", 7)
        return [result["window"] - due for result in results if result["status"] != "exact"]

    def test_a_switch_counts_until_its_new_site_is_nearly_due(self) -> None:
        self.assertLessEqual(set(self.missing_around_a_scheduled_change_of_site()), {-2, -1, 0})

    def test_a_scheduled_change_of_site_costs_no_window(self) -> None:
        missing = self.missing_around_a_scheduled_change_of_site()
        with known_bug():
            self.assertEqual(missing, [])

    def test_a_switch_that_joined_after_a_backup_joins_again_after_the_restore(self) -> None:
        def counts_it() -> bool:
            result = self.results("canary_switches", "--count", 1)[0]
            return result["status"] == "exact" and name in {row["switch"] for row in result["rows"]}

        (name,) = self.start_without(1)
        backup = self.folder / "saved.backup"
        self.succeed("backup", backup)
        own_file = self.dir / "edited.toml"
        own_file.write_text(self.whole_file)
        self.background("switch", "--cluster", own_file, "--id", name, "--dir", self.dir)
        eventually(counts_it)
        self.succeed("restore", backup)
        eventually(counts_it)

    def test_a_switch_that_was_out_at_the_backup_returns_after_the_restore(self) -> None:
        def counts_it() -> bool:
            result = self.results("canary_switches", "--count", 1)[0]
            return result["status"] == "exact" and name in {row["switch"] for row in result["rows"]}

        (name,) = self.start_without(1)
        own_file = self.dir / "edited.toml"
        own_file.write_text(self.whole_file)
        self.background("switch", "--cluster", own_file, "--id", name, "--dir", self.dir)
        eventually(counts_it)
        (address,) = (p["address"] for p in self.processes("switch") if p["id"] == name)
        self.ask("node", "rm", "switch", name)
        backup = self.folder / "saved.backup"
        self.succeed("backup", backup)
        self.ask("node", "add", "switch", name, address)
        self.await_window(self.status()["window"] + 1)
        self.succeed("restore", backup)
        self.await_window(self.status()["window"] + 1)
        eventually(counts_it)

    def test_a_stream_node_that_was_added_after_a_backup_joins_again(self) -> None:
        def is_up() -> bool:
            return any(
                p["address"] == address and p["state"] == "up" for p in self.processes("stream")
            )

        self.succeed("up", "--scenario", self.scenario, "--threads", 1)
        backup = self.folder / "saved.backup"
        self.succeed("backup", backup)
        with socket.create_server(("127.0.0.1", 0)) as free:
            address = f"127.0.0.1:{free.getsockname()[1]}"
        index = self.ask("node", "add", "stream", address)["verdicts"][0]["name"]
        self.background(
            "stream", "--cluster", self.file, "--id", index, "--dir", self.folder / "own"
        )
        eventually(is_up)
        self.succeed("restore", backup)
        eventually(is_up)

    def test_a_stream_node_whose_place_in_the_file_is_another_hosts_keeps_its_address(self) -> None:
        file, other = self.folder / "site" / "cluster.toml", self.folder / "other"
        hosts = [f"--{role}-hosts=127.0.0.1" for role in ("switch", "planner", "etcd")]
        init = ["init", "--out", file, "--scenario", self.scenario, "--stream-hosts=127.0.0.2"]
        needlepoint(*init, *hosts).check_returncode()
        self.background("host", "--cluster", file, "--name", "127.0.0.1", "--dir", self.dir)

        def start_stream(own_file: Path, index: int) -> Any:
            return self.background("stream", "--cluster", own_file, "--id", index, "--dir", other)

        streams = [start_stream(file, i) for i in range(file.read_text().count("127.0.0.2:"))]
        eventually(lambda: not self.status("--cluster", file)["problems"])
        streams[0].kill()
        streams[0].wait()
        edited = file.with_name("edited.toml")
        edited.write_text(file.read_text().replace("127.0.0.2:", "192.0.2.1:", 1))
        start_stream(edited, 0)
        eventually(lambda: not self.status("--cluster", file)["problems"])

    def test_a_stream_node_that_only_its_own_file_lists_joins(self) -> None:
        self.succeed("up", "--scenario", self.scenario, "--threads", 1)
        founders = len(self.processes("stream"))
        with socket.create_server(("127.0.0.1", 0)) as free:
            address = f"127.0.0.1:{free.getsockname()[1]}"
        text = re.sub(
            r'(?m)^(stream = \[[^]]*"),?\s*\]', rf'\1, "{address}"]', self.file.read_text()
        )
        own_file = self.dir / "edited.toml"
        own_file.write_text(
            re.sub(rf"(\[stream\][^[]*nodes = ){founders}", rf"\g<1>{founders + 1}", text)
        )
        self.background("stream", "--cluster", own_file, "--id", founders, "--dir", self.dir)
        eventually(
            lambda: [p["state"] for p in self.processes("stream")] == ["up"] * (founders + 1)
        )

    def test_changes_outlast_a_restart_with_the_old_file(self) -> None:
        (name,) = self.start_without(1)
        self.add_switch(name)
        gone = self.processes("switch")[0]
        self.remove_switches([gone["id"]])
        self.ask("node", "add", "stream")
        self.ask("node", "rm", "stream", 0)
        for wrong in ("rm", "stream", 0), ("rm", "switch", "nowhere"), ("add", "switch", "nowhere"):
            self.assertEqual(needlepoint("node", *wrong, "--dir", self.dir).returncode, 2)
        nodes = [(p["role"], p["id"]) for p in self.status()["processes"]]
        self.assertNotIn(("stream", "0"), nodes)
        eventually(lambda: gone["pid"] not in processes_using(self.dir))

        self.succeed("down")
        self.succeed("up")
        status = self.status()
        self.assertEqual([(p["role"], p["id"]) for p in status["processes"]], nodes)
        self.assertEqual({process["state"] for process in status["processes"]}, {"up"})
        self.watched_from = status["window"] + 2
        self.await_window(self.watched_from)
        self.assert_canaries(self.watched_from)


if __name__ == "__main__":
    unittest.main()
