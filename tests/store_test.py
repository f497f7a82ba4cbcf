"""An etcd member that returns with an old, empty or full disk loses no acknowledged query."""

import base64
import contextlib
import http.client
import json
import os
import re
import shutil
import signal
import ssl
import subprocess
import tomllib
import unittest.mock
from pathlib import Path

from local_cluster import DEMO, PATIENCE_SECONDS, ClusterTestCase, eventually, needlepoint
from schedule import needs


def ask_etcd(folder, path, member=0, **fields):
    """A member's response, unread. Bytes are sent as etcd wants them."""
    keys = folder / "store-credentials"
    tls = ssl.create_default_context(cafile=keys / "ca.pem")
    tls.load_cert_chain(keys / "node.pem", keys / "node-key.pem")
    members = tomllib.loads((folder / "cluster.toml").read_text())["cluster"]["nodes"]["etcd"]
    address = members[member]["address"]
    link = http.client.HTTPSConnection(address, timeout=PATIENCE_SECONDS, context=tls)
    body = json.dumps(fields, default=lambda value: base64.b64encode(value).decode())
    link.request("POST", f"/v3/{path}", body, {"Connection": "close"})
    return link.getresponse()


@needs(disk=True)
class BadDiskTest(ClusterTestCase):
    def setUp(self):
        super().setUp()
        self.succeed("up", "--scenario", DEMO)

    def data(self, member):
        return self.dir / f"etcd-{member}" / "data"

    def log(self, member):
        return (self.dir / "logs" / f"etcd-{member}.log").read_text()

    def back_up(self, member):
        pid = self.processes("etcd")[member]["pid"]
        os.kill(pid, signal.SIGSTOP)
        drafts = shutil.ignore_patterns("*.tmp", "*.part")  # The guard goes on renaming its own.
        shutil.copytree(self.data(member), self.folder / "backup", ignore=drafts)
        os.kill(pid, signal.SIGCONT)

    def restore(self, member):
        shutil.rmtree(self.data(member))
        shutil.move(self.folder / "backup", self.data(member))

    def guard(self, member, *options):
        return self.background("etcd", "--id", member, "--dir", self.dir, *options)

    def states(self):
        return [process["state"] for process in self.processes("etcd")]

    def assert_results_come(self, name):
        window = self.status()["window"] + 1
        line = self.succeed("watch", name, "--json", "--from", window, "--count", 1)
        self.assertGreaterEqual(json.loads(line)["window"], window)

    def acknowledge_on_members_0_and_1_only(self):
        self.kill("etcd", 2)
        self.add_query("precious")

    def test_an_old_disk_rejoins_under_a_new_identity(self):
        self.back_up(1)
        self.add_query("precious")
        self.kill("etcd", 1)
        self.restore(1)
        self.succeed("up")
        self.assertIn("rejoining as a learner", self.log(1))
        self.kill("etcd", 0)
        self.add_query("later")
        self.assert_runs("precious")

    def test_an_old_disk_forms_no_quorum_with_a_member_that_lags(self):
        self.back_up(1)
        self.acknowledge_on_members_0_and_1_only()
        self.kill("etcd", 0, 1)
        self.restore(1)
        guards = [self.guard(1), self.guard(2)]
        for guard in guards:
            self.assertIn(b"waiting for all three members", guard.stderr.readline())
        self.assertNotIn("up", self.states())
        self.guard(0)
        eventually(lambda: self.states() == ["up"] * 3)
        self.assert_runs("precious")

    def test_an_empty_disk_in_a_restart_of_everything(self):
        self.acknowledge_on_members_0_and_1_only()
        self.succeed("down")
        shutil.rmtree(self.data(0))
        self.succeed("up")
        self.assert_runs("precious")

    def test_a_damaged_disk_is_not_given_up_for_an_old_one(self):
        self.add_query("precious")
        self.lose_member_2()
        self.back_up(1)
        self.assert_results_come("precious")
        self.succeed("down")
        self.restore(1)
        (self.data(0) / "member" / "snap" / "db").write_bytes(b"x" * 100_000)
        guards = [self.guard(member) for member in range(3)]
        eventually(lambda: guards[0].poll() or self.states() == ["up"] * 3)
        self.assertNotIn("up", self.states())

    def test_an_old_disk_with_an_identity_that_was_removed(self):
        self.back_up(1)
        self.kill("etcd", 1)
        self.succeed("up")
        self.acknowledge_on_members_0_and_1_only()
        self.succeed("down")
        self.restore(1)
        self.succeed("up")
        self.assert_runs("precious")

    def test_two_members_return_to_one_that_stayed(self):
        self.acknowledge_on_members_0_and_1_only()
        self.kill("etcd", 1)
        # Member 0 may log this change, and commit it once it has a quorum again.
        unanswered = needlepoint("query", "rm", "syn_flood", "--dir", self.dir, "--timeout", 2)
        self.assertEqual(unanswered.returncode, 1)
        self.assertIn("may or may not have been made", unanswered.stderr)
        shutil.rmtree(self.data(1))
        self.succeed("up")
        self.assert_runs("precious")

    def test_a_member_that_stayed_starts_with_the_better_of_the_other_disks(self):
        self.back_up(1)
        self.add_query("earlier")
        # Paused, as a member that is dead would be removed, and its disk could not vote.
        os.kill(self.processes("etcd")[2]["pid"], signal.SIGSTOP)
        self.add_query("precious")
        self.kill("etcd", 1, 2)
        self.restore(1)
        self.succeed("up")
        self.assertIn("rejoining as a learner", self.log(1))
        self.assertNotIn("rejoining as a learner", self.log(2))
        self.assert_runs("precious")

    def test_a_store_that_is_only_slow_is_not_stopped(self):
        slow = [process["pid"] for process in self.processes("etcd")[:2]]
        self.kill("etcd", 2)
        self.add_query("precious")
        for pid in slow:
            os.kill(pid, signal.SIGSTOP)
        try:
            # The notice comes after 10 s.
            self.assertIn(b"waiting for all three members", self.guard(2).stderr.readline())
        finally:
            for pid in slow:
                os.kill(pid, signal.SIGCONT)
        eventually(lambda: self.states() == ["up"] * 3)
        self.assertEqual([process["pid"] for process in self.processes("etcd")[:2]], slow)
        self.assert_runs("precious")

    def test_an_operator_can_start_from_the_one_disk_that_is_left(self):
        self.add_query("precious")
        self.add_query("later")
        self.kill("etcd", 0, 1, 2)
        shutil.rmtree(self.data(1))
        shutil.rmtree(self.data(2))
        self.guard(0, "--start-alone")
        self.guard(1)
        self.guard(2)
        eventually(lambda: self.states() == ["up"] * 3)
        self.assert_runs("precious")

    def test_results_go_on_after_a_start_from_an_old_copy(self):
        self.add_query("precious")
        self.back_up(0)
        self.add_query("forgotten")
        self.assert_results_come("forgotten")
        self.kill("etcd", 0, 1, 2)
        self.restore(0)
        self.guard(0, "--start-alone")
        eventually(lambda: self.states()[0] == "up")
        self.assert_results_come("precious")
        self.assertNotIn("forgotten", self.succeed("query", "ls"))

    def lose_member_2(self):
        def removals():
            return (self.log(0) + self.log(1)).count("member 2 is lost")

        before = removals()
        self.kill("etcd", 2)
        eventually(lambda: removals() > before)

    def restart_and_expect_a_quorum(self, *members):
        for member in members:
            self.guard(member)
        eventually(lambda: self.states() == ["up", "up", "down"])
        self.add_query("later")
        self.assert_runs("precious")

    def test_a_restart_while_a_host_is_gone_for_good(self):
        self.lose_member_2()
        self.add_query("precious")
        self.kill("etcd", 1)
        self.restart_and_expect_a_quorum(1)
        self.kill("etcd", 0, 1)
        self.restart_and_expect_a_quorum(0, 1)
        shutil.rmtree(self.data(2).parent)
        self.guard(2)
        eventually(lambda: self.states() == ["up"] * 3)

    def test_a_restart_on_an_old_disk_while_a_host_is_silent(self):
        self.back_up(1)
        server = self.processes("etcd")[2]["pid"]
        guard = int(Path(f"/proc/{server}/stat").read_text().split()[3])
        for pid in guard, server:
            os.kill(pid, signal.SIGSTOP)
        eventually(lambda: "member 2 is lost" in self.log(0) + self.log(1))
        self.add_query("precious")
        self.kill("etcd", 1)
        self.restore(1)
        self.guard(1)
        eventually(lambda: self.states()[:2] == ["up", "up"])
        for pid in guard, server:
            os.kill(pid, signal.SIGCONT)
        eventually(lambda: self.states() == ["up"] * 3)
        self.assert_runs("precious")

    def test_a_restart_on_an_empty_disk_while_a_host_is_gone_for_good(self):
        self.kill("etcd", 2)
        self.succeed("up")  # So that the log has a learner's arrival in it.
        self.lose_member_2()
        self.add_query("precious")
        self.kill("etcd", 1)
        shutil.rmtree(self.data(1).parent)
        self.restart_and_expect_a_quorum(1)
        self.assertIn("copying it to member 1", self.log(0))

    def test_an_operator_can_trust_a_disk_that_was_removed_before_the_other_host_was_lost(self):
        self.lose_member_2()
        self.add_query("precious")
        self.kill("etcd", 0, 1)
        self.guard(0, "--trust-disk")
        self.guard(2, "--trust-disk")
        eventually(lambda: self.states() == ["up", "down", "up"])
        self.assert_runs("precious")

    def test_trusted_disks_serve_nothing_in_the_epoch_that_may_have_lost_writes(self):
        epochs = []

        def read_epoch():
            with contextlib.suppress(OSError), ask_etcd(self.dir, "kv/range", key=b"epoch") as read:
                if read.status == http.HTTPStatus.OK:
                    epochs.append(json.load(read).get("kvs"))
                    return True
            return False

        eventually(read_epoch)
        self.succeed("down")
        for member in 0, 1:
            self.guard(member, "--trust-disk")
        eventually(read_epoch)
        self.assertNotEqual(*epochs)
        self.guard(2)
        eventually(lambda: self.states() == ["up"] * 3)
        self.assertTrue((self.data(2).parent / "replaced").exists())

    def test_a_store_that_was_begun_anew_outranks_a_disk_of_the_one_before(self):
        self.succeed("backup", self.folder / "saved")
        self.succeed("restore", self.folder / "saved")
        self.lose_member_2()
        self.succeed("down")
        for copy in "backup", "second":
            shutil.copytree(self.data(0), self.folder / copy)
        for member in range(3):
            shutil.rmtree(self.data(member).parent)
        self.succeed("up")
        self.add_query("precious")

        self.kill("etcd", 0)
        self.restore(0)
        self.succeed("up")
        self.assert_runs("precious")
        self.assertEqual([p.parent.name for p in self.dir.glob("etcd-*/replaced")], ["etcd-0"])

        self.succeed("down")
        shutil.move(self.folder / "second", self.folder / "backup")
        self.restore(0)
        self.succeed("up")
        self.assert_runs("precious")

    def test_no_member_starts_alone_beside_a_store_that_serves(self):
        self.lose_member_2()
        guard = self.guard(2, "--start-alone")
        self.assertEqual(guard.wait(PATIENCE_SECONDS), 2)
        self.assertIn(b"serves the store", guard.stderr.read())

    def test_another_clusters_disk_is_refused(self):
        self.kill("etcd", 1)
        (self.data(1).parent / "cluster-id").write_text("other")
        guard = self.guard(1)
        self.assertEqual(guard.wait(), 2)
        self.assertIn(b"another cluster's store", guard.stderr.read())

    def test_a_member_with_a_full_disk_returns_with_the_space(self):
        self.kill("etcd", 2)
        disk = self.data(2).parent
        mount = ["mount", "-t", "tmpfs", "-o", "size=256m", "tmpfs", disk]
        if subprocess.run(mount, capture_output=True, check=False).returncode != 0:
            self.skipTest("this user cannot mount a small disk")
        self.addCleanup(subprocess.run, ["umount", "--lazy", disk], check=True)
        self.succeed("up")
        with self.assertRaises(OSError), open(disk / "filler", "wb", buffering=0) as filler:
            while True:
                filler.write(bytes(1 << 20))
        names = (f"query_{i}" for i in range(10_000))
        eventually(lambda: self.add_query(next(names)) or self.states()[2] != "up")
        self.add_query("precious")
        (disk / "filler").unlink()
        eventually(lambda: self.states() == ["up"] * 3)
        self.kill("etcd", 0)
        self.assert_runs("precious")

    def test_a_disk_that_takes_no_new_file_keeps_no_other_member_from_starting(self):
        self.add_query("precious")
        self.succeed("down")
        disk = self.data(0).parent
        shutil.copytree(disk, self.folder / "copy")
        mount = ["mount", "-t", "tmpfs", "-o", "size=1g,nr_inodes=64", "tmpfs", disk]
        if subprocess.run(mount, capture_output=True, check=False).returncode != 0:
            self.skipTest("this user cannot mount a small disk")
        self.addCleanup(subprocess.run, ["umount", "--lazy", disk], check=True)
        shutil.copytree(self.folder / "copy", disk, dirs_exist_ok=True)
        with self.assertRaises(OSError):
            for number in range(64):
                (disk / f"filler-{number}").touch()
        guards = [self.guard(member) for member in range(3)]
        eventually(lambda: guards[0].poll() or self.states()[1:] == ["up"] * 2)
        self.assertIsNone(guards[0].poll())


@needs(disk=True)
class LoneMemberTest(ClusterTestCase):
    def test_a_copy_that_stalls_is_cut_off_before_the_quota_is_full(self):
        self.succeed("up", "--scenario", DEMO, "--config", self.write("c.toml", "store.nodes = 1"))
        self.succeed("down")
        file = self.dir / "cluster.toml"
        quota = f"[cluster]\nstore_quota_bytes = {64 << 20}\n"
        text = re.sub(r"store_quota_bytes = .*\n", "", file.read_text())
        file.write_text(text.replace("[cluster]\n", quota))
        self.succeed("up")
        self.add_query("precious")
        for i in range(40):
            ask_etcd(self.dir, "kv/put", key=b"ballast/%d" % i, value=bytes(1 << 20)).close()
        with ask_etcd(self.dir, "maintenance/snapshot"):
            log = self.dir / "logs" / "etcd-0.log"
            eventually(lambda: "as if a backup had stalled" in log.read_text())
        self.assert_runs("precious")
        self.succeed("backup", self.folder / "saved")


class EtcdProgramTest(ClusterTestCase):
    """A script stands between the program and etcd."""

    def replay_with_etcd(self, script):
        program = Path(os.environ["NEEDLEPOINT"])
        etcd = shutil.which("etcd", path=f"{program.parent}:{os.environ['PATH']}")
        self.write("etcd", f"#!/bin/bash\nreal={etcd}\n{script}").chmod(0o755)
        copy = shutil.copy(program, self.folder)
        with unittest.mock.patch.dict(os.environ, NEEDLEPOINT=copy):
            return needlepoint("run", "--scenario", DEMO, "--windows", 2)

    def test_a_replay_ends_with_the_error_of_an_etcd_that_cannot_start(self):
        done = self.replay_with_etcd("echo flag provided but not defined >&2; exit 2")
        self.assertEqual(done.returncode, 1)
        self.assertIn("flag provided but not defined", done.stderr)
        self.assertIn("etcd cannot start", done.stderr)

    def test_a_flag_that_is_no_longer_experimental_goes_by_its_new_name(self):
        done = self.replay_with_etcd("""
            old=--experimental-backend-bbolt new=--backend-bbolt
            help=$($real --help 2>&1)
            [[ $1 == --help ]] && echo "${help//$old/$new}" && exit
            [[ $* == *$old* ]] && exit 2
            [[ $help == *$old* ]] && exec $real "${@//$new/$old}"
            exec $real "$@"
        """)
        self.assertEqual(done.returncode, 0, done.stderr)


class SettingsTest(ClusterTestCase):
    def test_each_kind_of_node_refuses_an_edited_window(self):
        self.succeed("up", "--scenario", DEMO)
        text = (self.dir / "cluster.toml").read_text()
        edited = self.dir / "edited.toml"
        edited.write_text(text.replace('window = "3s"', 'window = "1s"'))
        for role in "switch", "stream", "planner":
            name = self.processes(role)[1]["id"]
            self.kill(role, 1)
            node = self.background(role, "--id", name, "--cluster", edited)
            self.assertEqual(node.wait(PATIENCE_SECONDS), 2)
            self.assertIn(b"was begun with window 3s", node.stderr.read())
        self.assertIn("was begun with window 3s", str(self.status("--cluster", edited)["problems"]))

    def test_an_empty_config_is_refused(self):
        for text in ("\n", "\ufeff"):
            done = needlepoint("run", "--scenario", DEMO, "--config", self.write("no.toml", text))
            self.assertEqual(done.returncode, 2)
            self.assertIn("is empty", done.stderr)
