"""`run`, `up`, `down`, `status`, `demo` and deployment, as a user runs them."""

import json
import os
import random
import signal
import struct
import subprocess
import tomllib
from unittest import mock

from local_cluster import (
    DEMO,
    PATIENCE_SECONDS,
    ClusterTestCase,
    command,
    eventually,
    fetch,
    needlepoint,
    processes_using,
)

COUNT = "query total { packets | reduce n = count() by switch }\n"
STATS_KEYS = {
    "packets",
    "wall_seconds",
    "cpu_seconds",
    "windows",
    "results",
    "exact",
    "late",
    "refused",
    "tuples",
    "tuple_bytes",
    "tuples_per_second_mean",
    "tuples_per_second_peak",
    "node_tuples_per_second_peak",
    "delivery_seconds_p99",
}


def parse_lines(text):
    return [json.loads(line) for line in text.splitlines()]


class RunTest(ClusterTestCase):
    def capture(self, name, seconds):
        """A capture with one ARP frame at each of the times."""
        frame = bytes(12) + b"\x08\x06" + bytes(46)
        data = struct.pack("<IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 1)
        for second in seconds:
            data += struct.pack("<IIII", second, 0, len(frame), len(frame)) + frame
        traces = self.folder / "traces"
        traces.mkdir(exist_ok=True)
        (traces / f"{name}.pcap").write_bytes(data)
        return ["--traces", traces, "--queries", self.write("count.npq", COUNT)]

    def test_a_restore_starts_no_switch_beside_the_one_that_it_replaced(self):
        self.capture("a", [0])
        self.succeed("up", *self.capture("b", [0]))
        self.succeed("backup", self.folder / "saved")
        self.succeed("node", "rm", "switch", "b")
        self.succeed("node", "add", "switch", "new", "--capture", self.folder / "traces/b.pcap")
        self.succeed("backup", self.folder / "later")
        self.assertIn("new came after the backup", self.succeed("restore", self.folder / "saved"))
        self.assertEqual([process["id"] for process in self.processes("switch")], ["a", "b"])
        self.assertIn("b is not a member", self.succeed("restore", self.folder / "later"))
        states = {process["id"]: process["state"] for process in self.processes("switch")}
        self.assertEqual(states["new"], "up")

    def assert_agrees_with_reference(self, inputs, *options):
        out = self.folder / "results.jsonl"
        self.succeed("run", *inputs, "--out", out, *options)
        checked = needlepoint("check", out, *inputs)
        self.assertEqual(checked.returncode, 0, checked.stdout + checked.stderr)
        return parse_lines(out.read_text())

    def test_replays_captures_and_skips_a_long_silence(self):
        self.capture("ams", [3001, 3000, 90000])
        inputs = self.capture("-fra 1", [3007])
        stats = self.folder / "stats.json"
        results = self.assert_agrees_with_reference(inputs, "--stats", stats)
        self.assertEqual([result["window"] for result in results], [1000, 1001, 1002, 30000])
        self.assertEqual(results[0]["rows"], [{"switch": "ams", "n": 2}])
        figures = json.loads(stats.read_text())
        self.assertLessEqual(STATS_KEYS, figures.keys())
        self.assertEqual([figures[key] for key in ("packets", "windows", "exact")], [4, 4, 4])
        self.assertEqual(processes_using(self.dir), [])

    def test_etcds_own_variables_change_nothing(self):
        config = self.write("etcd.toml", "[store]\nnodes = 1")
        with mock.patch.dict(os.environ, ETCD_NAME="other", ETCD_DATA_DIR=str(self.folder)):
            self.assert_agrees_with_reference([*self.capture("ams", [3000]), "--config", config])

    def test_a_replay_of_captures_starts_etcd_only_if_it_is_asked_for(self):
        inputs, stats = self.capture("ams", [3000]), self.folder / "stats.json"
        for nodes in (0, 1):
            config = self.write("store.toml", f"[store]\nnodes = {nodes}")
            self.assert_agrees_with_reference([*inputs, "--config", config], "--stats", stats)
            self.assertEqual("etcd" in json.loads(stats.read_text())["roles"], nodes == 1)

    def test_a_replay_outlasts_the_retention(self):
        inputs = self.capture("ams", [3000, 3600, 900000])
        for nodes in (0, 1):
            config = self.write("short.toml", f'[store]\nretention = "30s"\nnodes = {nodes}')
            results = self.assert_agrees_with_reference([*inputs, "--config", config])
            self.assertEqual(len(results), 202)

    def test_a_paced_replay_gives_the_same_windows(self):
        inputs = self.capture("ams", [3000, 3004, 90000])
        self.assertEqual(len(self.assert_agrees_with_reference(inputs, "--speed", 6)), 3)

    def test_a_scenarios_changes_start_at_their_windows(self):
        scenario = self.write(
            "churn.toml",
            "windows = 9\n[network]\nswitches = 2\nsites = 1\npackets_per_second = 10_000\n"
            "destinations = 20_000\nsources = 20_000\ncustomers = 4\n"
            "[queries]\ncount = 16\nnetwork_wide = 0\nchanges_per_minute = 60\n",
        )
        results = self.assert_agrees_with_reference(["--scenario", scenario])
        self.assertTrue(any(result["version"] > 1 for result in results))

    def test_captures_without_packets_give_no_window(self):
        self.assertEqual(self.succeed("run", *self.capture("ams", [])), "")

    def test_bad_input_is_status_2_and_spares_the_output_file(self):
        inputs = self.capture("ams", [3000])
        out = self.write("kept.jsonl", "kept")
        for bad in (
            [*inputs[:2], "--queries", self.write("bad.npq", "query q { packet }")],
            [*inputs, "--config", self.write("bad.toml", "windw = '3s'")],
            [*inputs, "--train", self.folder / "absent"],
            [*inputs, "--strategy", "sonnata"],
            [*inputs, "--speed", "-1"],
            inputs[:2],
            inputs[2:],
        ):
            done = needlepoint("run", *bad, "--out", out)
            self.assertEqual((done.returncode, out.read_text()), (2, "kept"), (bad, done.stderr))

    def test_an_output_never_replaces_an_input(self):
        inputs = self.capture("ams", [3000])
        for verb, option in (("run", "--out"), ("run", "--stats"), ("reference", "--out")):
            for name in ("count.npq", "ams.pcap"):
                path = next(self.folder.rglob(name))
                before = path.read_bytes()
                done = needlepoint(verb, *inputs, option, path)
                self.assertEqual((done.returncode, path.read_bytes()), (2, before), done.stderr)

    def test_results_and_statistics_need_two_files(self):
        out = self.write("kept.jsonl", "kept")
        done = needlepoint("run", *self.capture("ams", [3000]), "--out", out, "--stats", out)
        self.assertEqual((done.returncode, out.read_text()), (2, "kept"), done.stderr)

    def test_a_failed_write_ends_the_replay(self):
        done = needlepoint("run", *self.capture("ams", [3000]), "--out", "/dev/full")
        self.assertEqual(done.returncode, 1, done.stderr)
        self.assertIn("cannot write the results", done.stderr)

    def test_what_is_left_out_of_a_folder_is_named(self):
        inputs = self.capture("ams", [3000])
        (inputs[1] / "notes.txt").write_text("no packets")
        done = needlepoint("reference", *inputs)
        self.assertEqual(done.returncode, 0, done.stderr)
        self.assertRegex(done.stderr, "left out: .*notes.txt\\n")
        (inputs[1] / "lon.tar").write_text("an archive")
        done = needlepoint("reference", *inputs)
        self.assertEqual(done.returncode, 2, done.stderr)
        self.assertIn("lon.tar may hold packets", done.stderr)

    def test_a_disk_without_room_is_an_error_not_a_wait(self):
        small = ["unshare", "-m", "sh", "-c", 'mount -t tmpfs -o size=8m none "$0" && exec "$@"']
        self.dir.mkdir()
        if subprocess.run([*small, self.dir, "true"], check=False).returncode != 0:
            self.skipTest("needs a mount namespace")
        for verb in ("run", "up"):
            words = [*small, self.dir, *command(verb, "--scenario", DEMO, "--dir", self.dir)]
            done = subprocess.run(words, capture_output=True, check=False, timeout=PATIENCE_SECONDS)
            self.assertEqual(done.returncode, 1)
            self.assertIn(b"MB free", done.stderr)

    def test_too_few_open_files_is_an_error_not_a_wait(self):
        words = ["prlimit", "--nofile=64", *command("run", "--scenario", DEMO)]
        done = subprocess.run(words, capture_output=True, check=False, timeout=PATIENCE_SECONDS)
        self.assertEqual(done.returncode, 1)
        self.assertIn(b"open files", done.stderr)

    def test_gen_spares_files_that_it_did_not_write(self):
        gen = ["gen", "--scenario", DEMO, "--windows", 1, "--out", self.folder]
        for name in ("queries.npq", "config.toml"):
            mine = self.write(name, "# mine")
            self.assertEqual((needlepoint(*gen).returncode, mine.read_text()), (2, "# mine"))
            mine.unlink()
        for again in (["--queries-only"], [], ["--seed", 9]):
            needlepoint(*gen, *again).check_returncode()

    def test_a_mistyped_command_gets_a_suggestion(self):
        for words, hint in (
            (["stauts"], "`status`"),
            (["query", "explian", "q"], "`explain`"),
            (["run", "--querys", "q.npq"], "`--queries`"),
        ):
            done = needlepoint(*words)
            self.assertEqual(done.returncode, 2)
            self.assertIn(f"did you mean {hint}", done.stderr)

    def test_a_number_is_not_read_as_octal(self):
        done = needlepoint(
            "gen", "--scenario", DEMO, "--out", self.folder / "g", "--windows", "010"
        )
        self.assertEqual(done.returncode, 2)
        self.assertIn("--windows: a number may not begin with a zero", done.stderr)

    def test_a_setting_that_cannot_apply_is_an_error(self):
        inputs = self.capture("ams", [3000])
        for setting, cause in (
            ("[core_ports]\nasm = [0]", "[core_ports] names `asm`"),
            ("[core_ports]\nams = [1]", "port 1 of `ams`"),
            ('[sites]\nwest = ["asm"]', "[sites] names `asm`"),
        ):
            done = needlepoint("run", *inputs, "--config", self.write("ports.toml", setting))
            self.assertEqual(done.returncode, 2, done.stderr)
            self.assertIn(cause, done.stderr)

    def test_sites_and_core_ports_apply_over_a_scenario(self) -> None:
        config = self.write(
            "places.toml", '[sites]\nams = ["switch-1", "switch-2"]\n[core_ports]\nswitch-4 = [0]'
        )
        query = self.write("q.npq", "query q { packets | reduce n = count() by site, switch }")
        inputs = ["--scenario", DEMO, "--windows", "1", "--queries", query, "--config", config]
        [result] = self.assert_agrees_with_reference(inputs)
        self.assertEqual(result["status"], "exact")
        self.assertEqual(
            {row["switch"]: row["site"] for row in result["rows"]},
            {"switch-1": "ams", "switch-2": "ams", "switch-3": "switch-3"},
        )

    def test_a_refused_query_is_status_3_and_the_others_run(self):
        inputs = self.capture("ams", [3000])
        self.write("count.npq", COUNT + "query wide { packets | distinct ipv6.src, ipv6.dst }")
        config = self.write("narrow.toml", "[switch]\nparsed_field_bits = 64")
        done = needlepoint("run", *inputs, "--config", config)
        self.assertEqual(done.returncode, 3, done.stderr)
        self.assertIn("refused wide", done.stderr)
        self.assertEqual([result["query"] for result in parse_lines(done.stdout)], ["total"])

    def start_long_run(self):
        out = self.folder / "results.jsonl"
        out.unlink(missing_ok=True)
        run = self.background(
            "run", "--scenario", DEMO, "--windows", 10**6, "--out", out, "--dir", self.dir
        )
        eventually(lambda: out.exists() and out.stat().st_size > 0)
        return run

    def test_no_process_outlives_it(self):
        for ending in (signal.SIGINT, signal.SIGKILL):
            run = self.start_long_run()
            run.send_signal(ending)
            self.assertNotEqual(run.wait(), 0)
            eventually(lambda: not processes_using(self.dir))

    def test_a_dead_switch_is_reported(self):
        run = self.start_long_run()
        os.kill(self.processes("switch")[0]["pid"], signal.SIGKILL)
        self.assertEqual(run.wait(), 1)
        self.assertIn(b"switch switch-1 was ended by signal 9", run.stderr.read())

    def test_the_demo_names_its_three_victims(self):
        done = needlepoint("demo", "--speed", 0)
        self.assertEqual(done.returncode, 0, done.stderr)
        for victim in ("198.51.100.7", "203.0.113.80", "192.0.2.44"):
            self.assertIn(victim, done.stdout)


class StandingClusterTest(ClusterTestCase):
    def test_up_restarts_only_what_is_down(self):
        self.succeed("up", "--scenario", DEMO)
        before = self.processes("stream")
        self.kill("stream", 0)
        self.succeed("up", "--scenario", DEMO)
        after = self.processes("stream")
        self.assertEqual([process["state"] for process in after], ["up", "up"])
        self.assertNotEqual(after[0]["pid"], before[0]["pid"])
        self.assertEqual(after[1]["pid"], before[1]["pid"])

    def test_a_change_is_refused_if_its_version_or_its_window_has_passed(self):
        self.succeed("up", "--scenario", DEMO)
        self.add_query("total")
        edit = self.write("edit.npq", "query total { packets | reduce bytes = sum(ip.len) }")
        self.assertIn("version 2", self.succeed("query", "add", "--replaces", "total=1", edit))
        for words, status, message in (
            (["add", self.folder / "total.npq", "--replaces", "total=1"], 3, "version 2, not 1"),
            (["rm", "total", "--replaces", "total=1"], 3, "version 2, not 1"),
            (["rm", "total", "--replaces", "2"], 2, "NAME=VERSION"),
            (["rm", "total", "--replaces", "totl=2"], 2, "totl"),
        ):
            done = needlepoint("query", *words, "--dir", self.dir)
            self.assertEqual(done.returncode, status, done.stderr)
            self.assertIn(message, done.stderr)
        late = {"remove": ["total"], "window": self.status()["window"] - 1}
        with self.assertRaisesRegex(OSError, "409"):
            fetch(self.processes("planner")[0]["api"], "/v1/changes", late)
        self.assertIn("sum(ip.len)", self.succeed("query", "show", "total"))

    def test_queries_and_results_survive_down(self):
        self.succeed("up", "--scenario", DEMO)
        self.add_query("kept")
        watch = ["watch", "kept", "--from", "oldest", "--json", "--count"]
        (first,) = parse_lines(self.succeed(*watch, 1))
        self.succeed("down")
        self.assertEqual(processes_using(self.dir), [])
        self.succeed("up")
        results = parse_lines(self.succeed(*watch, 3))
        self.assertEqual(results[0], first)
        self.assertEqual([result["window"] - first["window"] for result in results], [0, 1, 2])

    def test_watch_appends_after_a_torn_line(self):
        self.succeed("up", "--scenario", DEMO)
        out = self.folder / "results.jsonl"
        out.write_text('{"query":"syn')
        for _ in range(2):
            self.succeed("watch", "--count", 1, "--out", out)
        torn, *whole = out.read_text().splitlines()
        self.assertEqual(torn, '{"query":"syn')
        self.assertEqual(len(parse_lines("\n".join(whole))), 2)
        self.assertEqual(len(whole), 2)

    def test_a_typed_cluster_beats_one_in_the_environment(self):
        self.succeed("up", "--scenario", DEMO)
        api = self.processes("planner")[0]["api"]
        with mock.patch.dict(os.environ, NEEDLEPOINT_API=f"http://{api}/"):
            elsewhere = needlepoint("query", "rm", "syn_flood", "--dir", self.folder / "lab")
            self.assertIn("there is no cluster", elsewhere.stderr)
            self.assertIn("syn_flood", needlepoint("query", "ls").stdout)
        absent = str(self.folder / "absent")
        with mock.patch.dict(
            os.environ, NEEDLEPOINT_CLUSTER=absent, NEEDLEPOINT_CREDENTIALS=absent
        ):
            self.assert_runs("syn_flood")

    def test_a_typed_folder_beats_the_variables_for_every_node_and_command(self) -> None:
        other = self.folder / "other"
        variables = {"NEEDLEPOINT_CLUSTER": f"{other}.toml", "NEEDLEPOINT_DIR": str(other)}
        with mock.patch.dict(os.environ, variables):
            self.succeed("up", "--scenario", DEMO)
            self.assertEqual({process["state"] for process in self.status()["processes"]}, {"up"})
            self.succeed("backup", self.folder / "saved")
            self.succeed("restore", self.folder / "saved")
            self.assert_runs("syn_flood")
            self.assertIn(f"{other}.toml", needlepoint("status").stderr)
        self.assertFalse(other.exists())

    def test_query_run_ends_when_its_query_is_removed(self):
        self.succeed("up", "--scenario", DEMO)
        count = "packets | reduce n = count()"
        asking = self.background("query", "run", "-e", count, "--windows", 1000, "--dir", self.dir)
        name = asking.stderr.readline().decode().split(":")[0]
        self.succeed("query", "rm", name)
        self.assertEqual(asking.wait(PATIENCE_SECONDS), 1)
        self.assertIn(b"was removed", asking.stderr.read())

    def test_query_run_waits_for_late_results(self):
        self.succeed("up", "--scenario", DEMO, "--speed", 3)
        streams = [process["pid"] for process in self.processes("stream")]
        for pid in streams:
            os.kill(pid, signal.SIGSTOP)
        count = "packets | reduce n = count()"
        asking = self.background("query", "run", "-e", count, "--windows", 1, "--dir", self.dir)
        asking.stderr.readline()
        self.assertRaises(subprocess.TimeoutExpired, asking.wait, 8)
        for pid in streams:
            os.kill(pid, signal.SIGCONT)
        self.assertEqual(asking.wait(PATIENCE_SECONDS), 0)

    def test_a_folders_cluster_is_never_replaced_silently(self):
        self.succeed("up", "--scenario", DEMO)
        self.succeed("down")
        for other in (["up", "--seed", 9], ["run"]):
            done = needlepoint(*other, "--scenario", DEMO, "--dir", self.dir)
            self.assertEqual(done.returncode, 2, done.stderr)
        self.succeed("down", "--purge")
        self.succeed("up", "--scenario", DEMO, "--seed", 9)


class DeploymentTest(ClusterTestCase):
    def test_core_ports_of_an_unknown_switch_are_refused(self):
        config = self.write("ports.toml", "[core_ports]\nasm = [1]")
        hosts = [f"--{role}-hosts=localhost" for role in ("stream", "planner", "etcd")]
        site = ["--out", self.dir / "cluster.toml", "--switch", "ams=localhost/eth1"]
        done = needlepoint("init", *site, *hosts, "--config", config)
        self.assertEqual((done.returncode, self.dir.exists()), (2, False), done.stderr)

    def test_pack_gives_a_host_that_is_listed_thrice_most_switches(self):
        file = self.dir / "cluster.toml"
        hosts = [f"--{role}-hosts=c" for role in ("stream", "planner", "etcd")]
        packing = ["--switch-hosts=big,big,big,small", "--pack", 1]
        needlepoint("init", "--out", file, "--scenario", DEMO, *hosts, *packing).check_returncode()
        switches = tomllib.loads(file.read_text())["cluster"]["nodes"]["switch"]
        self.assertEqual({switch["threads"] for switch in switches}, {8})
        on_big = [switch for switch in switches if switch["address"].startswith("big:")]
        self.assertGreater(len(on_big), len(switches) / 2)

    def test_two_hosts_run_a_scenario_and_restart_a_dead_node(self):
        hosts = [f"127.0.{random.randrange(1, 255)}.{i}" for i in (1, 2)]
        file = self.folder / "site" / "cluster.toml"
        inputs = ["--scenario", DEMO, "--windows", 3]
        placement = [
            f"--{role}-hosts={','.join(hosts)}" for role in ("switch", "stream", "planner")
        ]
        placement.append(f"--etcd-hosts={hosts[0]}")
        needlepoint("init", "--out", file, *inputs, *placement).check_returncode()
        for host in hosts:
            self.background("host", "--cluster", file, "--name", host, "--dir", self.folder / host)
        out = self.folder / "results.jsonl"
        stats = self.folder / "stats.json"
        self.succeed("collect", "--cluster", file, "--out", out, "--stats", stats)
        first_window = json.loads(stats.read_text())["first_window"]
        checked = needlepoint("check", out, *inputs, "--first-window", first_window)
        self.assertEqual(checked.returncode, 0, checked.stdout)
        self.assertIn("syn_flood", self.succeed("query", "ls", "--cluster", file))

        def last_process():
            return self.status("--cluster", file)["processes"][-1]

        killed = last_process()["pid"]
        os.kill(killed, signal.SIGKILL)
        eventually(lambda: last_process()["pid"] not in (killed, None))
