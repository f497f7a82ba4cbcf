"""Who may answer under a node's name, in a deployment whose switches have only their own keys."""

import json
import os
import shutil
import signal
import subprocess
import tomllib
import unittest

from captures_test import pcap
from known_bug import known_bug
from local_cluster import ClusterTestCase, command, eventually, needlepoint

SETTINGS = "[planner]\nnodes = 1\n[store]\nnodes = 1\n[stream]\nnodes = 1\n"
QUERY = "query q { packets | reduce n = count() by switch }"
WINDOWS = range(10, 400)
BOTH = {"a": 1, "b": 1}
SPARE_ADDRESS = "127.0.0.1:7499"


class DeploymentTestCase(ClusterTestCase):
    """Switches a and b see one packet in each window. The spare capture has two."""

    host = "127.0.0.1"
    settings = SETTINGS
    switches_file = "cluster.toml"
    enter = ()  # Goes before each command.

    def setUp(self):
        super().setUp()
        self.file = self.folder / "cluster.toml"
        self.keys = self.folder / "credentials"
        (self.folder / "traces").mkdir()
        for name in BOTH:
            (self.folder / "traces" / f"{name}.pcap").write_bytes(pcap(WINDOWS))
        (self.folder / "spare.pcap").write_bytes(pcap(sorted([*WINDOWS, *WINDOWS])))
        inputs = ["--traces", self.folder / "traces", "--queries", self.write("q.npq", QUERY)]
        inputs += ["--config", self.write("settings.toml", self.settings), "--speed", 3]
        hosts = [f"--{role}-hosts={self.host}" for role in ("switch", "stream", "planner", "etcd")]
        needlepoint("init", "--out", self.file, *inputs, *hosts).check_returncode()
        self.running = {}
        for role in "etcd", "planner", "stream":
            self.start(role, role, 0, self.file)
        for name in BOTH:
            self.start(name, "switch", name, self.tap(name, name))
        self.await_counts(BOTH)

    def tap(self, label, key, edit=lambda text: text):
        """The cluster file of a host that has only that switch's key."""
        keys = self.folder / label / "credentials"
        keys.mkdir(parents=True)
        for file in "ca.pem", f"switch-{key}.pem":
            shutil.copy(self.keys / "for-switches" / file, keys)
        text = (self.folder / self.switches_file).read_text().replace('"traces/', '"../traces/')
        return self.write(f"{label}/cluster.toml", edit(text))

    def start(self, label, role, name, file, enter=None):
        words = command(role, "--cluster", file, "--id", name, "--dir", self.folder / "state")
        with open(self.folder / f"{label}.log", "a") as log:
            process = subprocess.Popen([*(enter or self.enter), *words], stdout=log, stderr=log)
        self.running[label] = process
        self.addCleanup(process.wait)
        self.addCleanup(process.kill)
        return process

    def stop(self, label):
        self.running[label].kill()
        self.running[label].wait()

    def restart(self, label):
        self.stop(label)
        role, _, file, _, name = self.running[label].args[len(self.enter) + 1 :][:5]
        self.start(label, role, name, file)

    def log(self, label):
        return (self.folder / f"{label}.log").read_text()

    def call(self, *arguments):
        words = [*self.enter, *command(*arguments, "--cluster", self.file)]
        return subprocess.run(words, capture_output=True, text=True, check=False, timeout=90)

    def counts(self, windows=1, *options):
        """For each of the next results, the packets by switch; None unless it is exact."""
        lines = self.call("watch", "q", "--count", windows, "--json", *options).stdout.splitlines()
        return [
            {row["switch"]: row["n"] for row in result["rows"]}
            if result["status"] == "exact"
            else None
            for result in map(json.loads, lines)
        ]

    def await_counts(self, expected):
        eventually(lambda: self.counts() == [expected])

    def address_of_b(self):
        return tomllib.loads(self.file.read_text())["cluster"]["nodes"]["switch"][1]["address"]

    def start_second_b(self, address=SPARE_ADDRESS, label="second", enter=None):
        def edit(text):
            text = text.replace(self.address_of_b(), address)
            return text.replace("traces/b.pcap", "spare.pcap")

        self.start(label, "switch", "b", self.tap(label, "b", edit), enter)

    def move_b(self, address=SPARE_ADDRESS):
        self.call("node", "add", "switch", "b", address).check_returncode()
        self.await_counts({"a": 1, "b": 2})

    def await_verdict_on_second_b(self):
        eventually(lambda: "stays out" in self.log("second") or self.counts() != [None])


class PasswordsTest(DeploymentTestCase):
    settings = SETTINGS + '[alerts]\nwebhooks = ["http://noc:hunter2@127.0.0.1:7498/"]\n'
    switches_file = "cluster-for-switches.toml"

    def test_switches_run_on_a_file_without_the_outputs_passwords(self):
        self.assertIn("hunter2", self.file.read_text())
        self.assertNotIn("hunter2", (self.folder / "a" / "cluster.toml").read_text())


class KeysTest(DeploymentTestCase):
    def test_a_switch_moves_to_another_name_of_its_own_host_and_port(self):
        self.stop("b")
        address = self.address_of_b().replace(self.host, "localhost")
        self.start_second_b(address)
        self.move_b(address)

    def test_a_namesake_stays_out_when_it_is_the_first_to_start_again(self):
        self.start_second_b()
        eventually(lambda: "stays out" in self.log("second"))
        for label in "b", "second":
            self.stop(label)
        (self.folder / "second.log").unlink()
        self.restart("planner")
        self.await_counts(None)
        self.restart("second")
        self.await_verdict_on_second_b()
        self.assertEqual(self.counts(3), [None] * 3)
        self.restart("b")
        self.await_counts(BOTH)

    def test_a_namesake_that_first_starts_while_the_switch_is_stopped_does_not_oust_it(self):
        self.stop("b")
        self.start_second_b()
        eventually(lambda: "stays out" in self.log("second") or "joins" in self.log("planner"))
        self.restart("b")
        self.assertNotIn({"a": 1, "b": 2}, self.counts(6))
        self.await_counts(BOTH)

    def test_a_revocation_outlasts_a_restore_with_every_node_stopped(self):
        backup = self.folder / "backup"
        self.call("backup", backup).check_returncode()
        self.call("node", "revoke", "b").check_returncode()
        self.assertIn("(node key) revoked switch b\n", self.call("changes").stdout)
        self.await_counts(None)
        self.running["etcd"].terminate()
        self.running["etcd"].wait()
        for label in "planner", "stream":
            self.stop(label)
        self.call("restore", backup, "--dir", self.folder / "state").check_returncode()
        for label in "etcd", "planner", "stream":
            self.restart(label)
        eventually(self.counts)
        self.assertEqual(self.counts(6), [None] * 6)
        eventually(lambda: self.call("changes").stdout.count("restored backup") == 1)
        self.stop("b")
        self.start_second_b(self.address_of_b())
        self.await_counts({"a": 1, "b": 2})

    def stop_store_and_restore(self, backup):
        self.stop("etcd")
        restore = "restore", backup, "--dir", self.folder / "state"
        eventually(lambda: self.call(*restore).returncode == 0)  # etcd ends after its guard.

    def restore_a_move_that_the_old_process_never_saw(self):
        backup = self.folder / "backup"
        self.call("backup", backup).check_returncode()
        self.stop("b")
        self.start_second_b()
        seats = self.folder / "state" / "history-0" / "switch-addresses"
        before = eventually(lambda: seats.exists() and seats.read_bytes())
        self.move_b()
        eventually(lambda: seats.read_bytes() != before)
        self.stop_store_and_restore(backup)
        self.running["second"].send_signal(signal.SIGSTOP)  # So that the old one is first.
        for label in "planner", "stream", "b", "etcd":
            self.restart(label)
        eventually(self.counts)
        self.assertEqual(self.counts(8), [None] * 8)
        eventually(lambda: "Switch b moved away" in self.call("status").stderr)

    def test_an_old_process_that_never_saw_its_move_is_not_counted_after_a_restore(self):
        self.restore_a_move_that_the_old_process_never_saw()
        self.running["second"].send_signal(signal.SIGCONT)
        self.await_counts({"a": 1, "b": 2})
        self.assertNotIn(BOTH, self.counts(6))

    def test_an_operator_can_give_a_switch_back_to_its_old_host_after_a_restore(self):
        self.restore_a_move_that_the_old_process_never_saw()
        self.stop("second")
        self.call("node", "add", "switch", "b", self.address_of_b()).check_returncode()
        self.await_counts(BOTH)
        self.assertNotIn("moved away", self.call("status").stderr)

    def test_a_switch_that_joined_and_moved_since_a_backup_is_not_counted_at_its_old_host(self):
        def start_c(label, address, capture):
            entry = f'name = "c"\naddress = "{address}"\ncapture = "../{capture}"\n'
            file = self.tap(label, "c", lambda text: f"{text}\n[[cluster.nodes.switch]]\n{entry}")
            self.start(label, "switch", "c", file)

        def move():
            self.call("node", "add", "switch", "c", SPARE_ADDRESS).check_returncode()
            self.await_counts(BOTH | {"c": 2})

        backup = self.folder / "backup"
        self.call("backup", backup).check_returncode()
        needlepoint("certs", "--out", self.keys, "--switch", "c").check_returncode()
        (self.folder / "old.pcap").write_bytes(pcap(WINDOWS))
        start_c("old", "127.0.0.1:7497", "old.pcap")
        self.await_counts(BOTH | {"c": 1})
        self.stop("old")
        start_c("new", SPARE_ADDRESS, "spare.pcap")
        move()
        self.stop("new")
        self.stop_store_and_restore(backup)
        for label in "planner", "stream", "old", "etcd":
            self.restart(label)
        eventually(lambda: self.log("planner").count("node c joins") == 2)
        self.assertNotIn(BOTH | {"c": 1}, self.counts(8))
        self.assertIn("Switch c moved away", self.call("status").stderr)
        self.restart("new")
        move()

    def test_a_move_outlasts_a_restore_though_the_old_process_still_runs(self):
        backup = self.folder / "backup"
        self.call("backup", backup).check_returncode()
        self.start_second_b()
        self.move_b()
        moved = json.loads(self.call("watch", "q", "--count=1", "--json").stdout)["window"]
        self.stop_store_and_restore(backup)
        self.restart("etcd")
        eventually(lambda: any(self.counts()))
        self.assertEqual(self.running["b"].wait(30), 2)
        self.await_counts({"a": 1, "b": 2})
        self.assertNotIn(BOTH, self.counts(4, "--from", moved))

    def test_KnownBug_a_stream_nodes_key_cannot_act_as_a_switch(self):
        self.stop("b")
        file = self.tap("second", "b", lambda text: text.replace("traces/b.pcap", "spare.pcap"))
        keys = file.parent / "credentials"
        (keys / "switch-b.pem").unlink()
        for name in "node.pem", "node-key.pem":
            shutil.copy(self.keys / name, keys)
        self.start("second", "switch", "b", file)
        with known_bug():
            for _ in range(30):
                self.assertNotIn({"a": 1, "b": 2}, self.counts())

    def test_a_name_that_answers_is_taken_only_on_request(self):
        self.start_second_b()
        eventually(lambda: "stays out" in self.log("second"))
        self.assertEqual(self.counts(4), [BOTH] * 4)
        self.stop("b")
        self.await_counts(None)
        self.assertEqual(self.counts(4), [None] * 4)
        self.restart("b")
        self.await_counts(BOTH)
        self.move_b()

    def test_a_paused_switch_keeps_its_name(self):
        self.running["b"].send_signal(signal.SIGSTOP)
        self.start_second_b()
        eventually(lambda: "stays out" in self.log("second"))
        self.assertEqual(self.counts(3), [None] * 3)
        self.running["b"].send_signal(signal.SIGCONT)
        self.await_counts(BOTH)

    def test_a_switch_is_renamed_on_request_with_a_key_for_its_new_name(self):
        def rename(text):
            return text.replace('name = "b"', 'name = "c"')

        self.stop("b")
        self.assertEqual(self.start("c", "switch", "c", self.tap("old", "b", rename)).wait(30), 2)
        self.assertIn("--switch c", self.log("c"))
        needlepoint("certs", "--out", self.keys, "--switch", "c").check_returncode()
        half = self.tap("half", "c", lambda text: rename(text) + '[sites]\nams = ["b"]\n')
        self.assertEqual(self.start("c", "switch", "c", half).wait(30), 2)
        self.assertIn("[sites] names `b`", self.log("c"))
        self.start("c", "switch", "c", self.tap("new", "c", rename))
        eventually(lambda: "--replaces b" in self.log("c") or "joins" in self.log("planner"))
        self.assertEqual(self.counts(4), [None] * 4)
        add = "node", "add", "switch", "c", self.address_of_b(), "--replaces", "b"
        self.call(*add).check_returncode()
        self.assertIn("removed switch b", self.call("changes").stdout)
        self.await_counts({"a": 1, "c": 1})

    def test_a_revoked_key_stays_out_and_its_successor_gets_in(self):
        self.assertEqual(self.call("node", "revoke", "nowhere").returncode, 2)
        self.call("node", "revoke", "b").check_returncode()
        self.await_counts(None)
        for label in "etcd", "planner", "stream", "b":
            self.restart(label)
        eventually(lambda: "switch b" in self.call("status").stderr and self.counts())
        self.assertEqual(self.counts(5), [None] * 5)
        self.assertIn("revoked key of switch b", self.log("stream"))
        needlepoint("certs", "--out", self.keys).check_returncode()  # A renewal keeps the key.
        self.start_second_b()
        self.move_b()

    def test_a_key_is_revoked_without_the_authoritys(self):
        (self.keys / "ca-key.pem").unlink()
        self.assertIn("It has no new one", self.call("node", "revoke", "b").stdout)
        self.await_counts(None)


@unittest.skipUnless(os.geteuid() == 0 and shutil.which("ip"), "needs network namespaces")
class WrongHostTest(DeploymentTestCase):
    """A node is started again on a second host, with its cluster file unchanged."""

    host = "192.0.2.1"

    def make_host(self):
        script = "ip link set lo up && echo up && exec sleep infinity"
        holder = subprocess.Popen(["unshare", "--net", "sh", "-c", script], stdout=subprocess.PIPE)
        self.addCleanup(holder.communicate)
        self.addCleanup(holder.kill)
        if not holder.stdout.readline():
            self.skipTest("needs network namespaces")
        return ["nsenter", "--net", "--target", str(holder.pid)]

    def setUp(self):
        self.enter, self.elsewhere = self.make_host(), self.make_host()
        link = f"ip link add wire type veth peer name wire netns {self.elsewhere[-1]}"
        subprocess.run([*self.enter, *link.split()], check=True)
        for enter, address in (self.enter, self.host), (self.elsewhere, "192.0.2.2"):
            script = f"ip addr add {address}/24 dev wire && ip link set wire up"
            subprocess.run([*enter, "sh", "-c", script], check=True)
        super().setUp()

    def start_copy_of_b(self):
        file = self.tap("copy", "b", lambda text: text.replace("traces/b.pcap", "spare.pcap"))
        return self.start("copy", "switch", "b", file, self.elsewhere)

    def test_a_switch_that_is_cut_off_keeps_its_name(self):
        self.stop("b")
        self.start_second_b("192.0.2.2:7499", "far", self.elsewhere)
        self.move_b("192.0.2.2:7499")
        set_wire = [*self.elsewhere, "ip", "link", "set", "wire"]
        subprocess.run([*set_wire, "down"], check=True)
        self.await_counts(None)
        self.start_second_b(f"{self.host}:7499")
        self.await_verdict_on_second_b()
        self.assertEqual(self.counts(3), [None] * 3)
        self.stop("second")
        subprocess.run([*set_wire, "up"], check=True)
        self.await_counts({"a": 1, "b": 2})

    def test_a_copy_of_a_running_node_does_not_start(self):
        stream = self.start("twin", "stream", 0, self.file, self.elsewhere)
        for label, process in ("copy", self.start_copy_of_b()), ("twin", stream):
            self.assertEqual(process.wait(30), 1)
            self.assertIn("already answers at 192.0.2.1", self.log(label))
        self.assertEqual(self.counts(2), [BOTH] * 2)

    def test_a_copy_that_started_while_the_switch_was_down_is_never_counted(self):
        self.stop("b")
        copy = self.start_copy_of_b()
        self.await_counts(None)
        self.running["planner"].send_signal(signal.SIGSTOP)  # Switches then call stream nodes.
        self.addCleanup(self.running["planner"].send_signal, signal.SIGCONT)
        first = json.loads(self.call("status", "--json").stdout)["window"]
        eventually(lambda: json.loads(self.call("status", "--json").stdout)["window"] > first + 6)
        self.running["planner"].send_signal(signal.SIGCONT)
        self.assertEqual(self.counts(3), [None] * 3)
        self.restart("b")
        self.await_counts(BOTH)
        self.assertEqual(copy.wait(30), 1)

    def test_a_copy_of_a_stream_node_stops_when_the_real_one_returns(self):
        self.stop("stream")
        twin = self.start("twin", "stream", 0, self.file, self.elsewhere)
        self.await_counts(BOTH)
        self.restart("stream")
        self.assertEqual(twin.wait(30), 1)
        self.await_counts(BOTH)


if __name__ == "__main__":
    unittest.main()
