"""What `status` and the planners say of a cluster in trouble."""

import base64
import http.client
import json
import os
import signal
import ssl
import subprocess
import threading
import tomllib
from unittest import mock

from captures_test import pcap
from local_cluster import ClusterTestCase, command, eventually, fetch, needlepoint

SMALL = "[planner]\nnodes = 1\n[store]\nnodes = 1\n[stream]\nnodes = 1\n"


class StatusTest(ClusterTestCase):
    def start(self, pieces, *more, config=SMALL):
        traces = self.folder / "traces"
        traces.mkdir()
        for name, content in pieces.items():
            (traces / name).write_bytes(content)
        self.succeed("up", "--traces", traces, "--config", self.write("config.toml", config), *more)

    def test_a_switch_that_runs_but_is_missing_from_results_is_named(self):
        self.start({"edge.pcap": pcap([10, 11])[:-9], "edge.pcap1": pcap([500])})
        self.add_query("total")
        eventually(lambda: "or drained: switch edge" in " ".join(self.status()["problems"]))
        self.assertEqual(self.processes("switch")[0]["state"], "up")

    def test_a_node_that_lacks_cpu_time_for_a_second_is_up(self):
        self.start({"edge.pcap": pcap([10, 11])})
        pid = self.processes("stream")[0]["pid"]
        waking = threading.Timer(0.9, os.kill, (pid, signal.SIGCONT))
        os.kill(pid, signal.SIGSTOP)
        waking.start()
        self.addCleanup(waking.join)
        self.assertEqual(self.processes("stream")[0]["state"], "up")

    def test_an_older_release_says_that_it_cannot_run_the_cluster(self):
        with mock.patch.dict(os.environ, NEEDLEPOINT=os.environ["NEEDLEPOINT"] + "_next"):
            self.start({"edge.pcap": pcap([10, 11])})
            self.succeed("down")
        refused = needlepoint("up", "--dir", self.dir)
        self.assertEqual(refused.returncode, 2)
        self.assertIn("use the later release", refused.stderr)
        eventually(lambda: "use the later release" in self.status()["problems"][0])

    def test_collect_says_that_its_windows_are_past_the_retention(self):
        brief = SMALL.replace("[store]", '[store]\nretention = "3s"')
        brief += '[history]\nkeep = "0s"\n'
        queries = self.write("q.npq", "query total { packets | reduce n = count() }")
        self.start({"edge.pcap": pcap([10])}, "--queries", queries, "--speed", 10, config=brief)
        why = ("query", "why", "total", "--window", 11, "--dir", self.dir)
        eventually(lambda: "past the retention" in needlepoint(*why).stderr)
        done = needlepoint("collect", "--windows", 2, "--dir", self.dir)
        self.assertEqual(done.returncode, 1)
        self.assertIn("past the retention", done.stderr)

    def test_a_late_collect_gets_every_result_though_their_plan_is_gone(self):
        text = "".join(f"query q{i} {{ packets | reduce n = count() }}\n" for i in range(100))
        self.start({"edge.pcap": pcap([10])}, "--queries", self.write("q.npq", text), "--speed", 10)
        self.succeed("watch", "q0", "--from", 20, "--count", 1)
        self.add_query("later")
        self.succeed("watch", "later", "--count", 40)
        self.assertEqual(len(self.succeed("collect", "--windows", 10).splitlines()), 1000)

    def test_the_key_that_a_switch_holds_cannot_write_to_the_store(self):
        self.start({"edge.pcap": pcap([10])})
        cluster = tomllib.loads((self.dir / "cluster.toml").read_text())["cluster"]
        keys = self.dir / cluster["store_credentials"]
        needlepoint("certs", "--out", keys, "--switch", "edge").check_returncode()

        def connect(*files):
            tls = ssl.create_default_context(cafile=keys / "ca.pem")
            tls.load_cert_chain(*files)
            store = http.client.HTTPSConnection(self.processes("etcd")[0]["address"], context=tls)
            self.addCleanup(store.close)
            return store

        def call(store, method):
            key = json.dumps({"key": base64.b64encode(b"x").decode()})
            store.request("POST", f"/v3/kv/{method}", key)
            return json.load(store.getresponse())

        full = connect(keys / "node.pem", keys / "node-key.pem")
        lesser = connect(keys / "for-switches" / "switch-edge.pem")
        self.assertRaises((ssl.SSLError, ConnectionError), call, lesser, "put")
        self.assertNotIn("kvs", call(full, "range"))
        call(full, "put")
        self.assertIn("kvs", call(full, "range"))

    def test_a_command_does_not_abort_where_loopback_is_down(self):
        network = (
            "ip link add near type veth peer name far && ip addr add 192.0.2.1/24 dev near"
            " && ip link set near up && ip link set far up"
        )
        alone = ["unshare", "--net", "sh", "-c"]
        if subprocess.run([*alone, network], capture_output=True, check=False).returncode != 0:
            self.skipTest("needs network namespaces and veth")
        words = command("query", "ls", "--api", "127.0.0.1:7403", "--timeout", 0.1)
        script = [*alone, f'{network} && exec "$@"', "-", *words]
        done = subprocess.run(script, capture_output=True, text=True, check=False)
        self.assertIn("no planner could answer", done.stderr)

    def test_a_stream_node_that_nobody_could_call_says_so(self):
        file = self.folder / "site" / "cluster.toml"
        roles = ("--planner-hosts", "--etcd-hosts")
        hosts = [word for role in roles for word in (role, "127.0.0.1")]
        hosts += ["--switch", "a=127.0.0.1/lo", "--stream-hosts", "127.0.0.2"]
        self.assertEqual(needlepoint("init", "--out", file, *hosts).returncode, 0)
        file.write_text(file.read_text().replace("127.0.0.2", "127.0.0.3"))
        done = needlepoint("stream", "--cluster", file, "--id", 0, "--dir", self.dir)
        self.assertEqual(done.returncode, 2)
        self.assertIn("does not name 127.0.0.3", done.stderr)

    def test_a_planner_that_starts_without_the_store_says_so(self):
        self.start({"edge.pcap": pcap([10])})
        api = self.processes("planner")[0]["api"]
        self.kill("planner", 0)
        self.kill("etcd", 0)
        self.background(
            "planner", "--cluster", self.dir / "cluster.toml", "--id", 0, "--dir", self.dir
        )
        eventually(lambda: self.processes("planner")[0]["state"] == "starting")

        def answer(path):
            try:
                return fetch(api, path)
            except OSError:
                return ""

        eventually(lambda: answer("/v1/status"))
        self.assertIn("the store has no quorum", fetch(api, "/v1/status"))
        self.assertIn("needlepoint_results_stopped 1", fetch(api, "/metrics"))
        self.assertIn("<html", fetch(api, "/"))
        self.background("etcd", "--id", 0, "--dir", self.dir)
        eventually(lambda: answer("/v1/queries"))
