"""No command deletes, replaces or signals what is not its own."""

import fcntl
import os
import re
import subprocess
import sys
import time
import unittest

from local_cluster import DEMO, ClusterTestCase, eventually, needlepoint, processes_using

HOLD_A_LOCK = """
import fcntl, sys
with open(sys.argv[1], "w") as file:
    fcntl.lockf(file, fcntl.LOCK_EX)
    print(flush=True)
    sys.stdin.read()
"""
NOBODY = 65534
LONGER_THAN_THE_FIRST_WAIT_FOR_THE_STORE = 17


class FolderTest(ClusterTestCase):
    def put(self, name, text="precious"):
        path = self.dir / name
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(text)
        return path

    def files(self):
        return {path: path.read_bytes() for path in self.dir.rglob("*") if path.is_file()}

    def assert_refused(self, words, *arguments):
        before = self.files()
        done = needlepoint(*arguments, "--dir", self.dir)
        self.assertEqual(done.returncode, 2, done.stderr)
        self.assertIn(words, done.stderr)
        self.assertEqual(self.files(), before)

    def test_a_new_cluster_leaves_a_stopped_deployments_disk_alone(self):
        self.put("etcd-2/data/member/snap/db")
        self.assert_refused("cannot tell whose store", "up", "--scenario", DEMO)
        self.put("etcd-2/cluster-id", "other")
        for command in "up", "run", "run":
            self.assert_refused("another cluster's store", command, "--scenario", DEMO)

    def test_a_deployments_cluster_file_is_not_purged(self):
        hosts = [f"--{role}-hosts=a" for role in ("switch", "stream", "planner", "etcd")]
        needlepoint("init", "--out", self.dir / "cluster.toml", "--scenario", DEMO, *hosts)
        self.assert_refused("deployment", "down", "--purge")

    def test_a_deployment_on_loopback_is_not_purged_either(self):
        hosts = [f"--{role}-hosts=127.0.0.1" for role in ("switch", "stream", "planner", "etcd")]
        needlepoint("init", "--out", self.dir / "cluster.toml", "--scenario", DEMO, *hosts)
        self.assert_refused("deployment", "down", "--purge")
        self.assert_refused("deployment", "down")
        self.assert_refused("deployment", "up")

    def test_nor_is_one_without_credentials(self):
        hosts = [f"--{role}-hosts=127.0.0.1" for role in ("switch", "stream", "planner", "etcd")]
        file = self.dir / "cluster.toml"
        needlepoint("init", "--out", file, "--scenario", DEMO, *hosts)
        file.write_text(re.sub(r"(?m)^credentials = .*$", "", file.read_text()))
        self.assert_refused("deployment's cluster file", "down", "--purge")

    def test_down_signals_no_other_program(self):
        for lock in "locks/nightly-job", "locks/stream-0", "etcd-0/lock":
            with subprocess.Popen(
                [sys.executable, "-c", HOLD_A_LOCK, self.put(lock)],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
            ) as stranger:
                stranger.stdout.readline()
                done = needlepoint("down", "--purge", "--dir", self.dir)
            self.assertEqual(stranger.returncode, 0, lock)
            self.assertNotIn("Stopped", done.stdout)

    @unittest.skipUnless(os.geteuid() == 0, "needs root")
    def test_root_starts_no_node_in_another_users_cluster(self):
        self.succeed("up", "--scenario", DEMO)
        backup = self.folder / "saved.backup"
        self.succeed("backup", backup)
        self.succeed("down")
        for path in self.dir, *self.dir.rglob("*"):
            os.chown(path, NOBODY, NOBODY)
        by_hand = [["etcd", "--id", 0, flag] for flag in ("--start-alone", "--trust-disk")]
        by_hand.append(["etcd", "--id", 0])
        for command in ["up"], ["restore", backup], ["node", "add", "stream"], *by_hand:
            self.assert_refused(f"user {NOBODY}", *command)
        self.assertEqual(processes_using(self.dir), [])
        self.succeed("down")

    @unittest.skipUnless(os.geteuid() == 0, "needs root")
    def test_root_starts_no_guard_on_another_users_disk(self):
        hosts = [f"--{role}-hosts=127.0.0.1" for role in ("switch", "stream", "planner", "etcd")]
        needlepoint("init", "--out", self.dir / "cluster.toml", "--scenario", DEMO, *hosts)
        os.chown(self.put("etcd-0/cluster-id").parent, NOBODY, NOBODY)
        self.assert_refused(f"user {NOBODY}", "etcd", "--id", 0)

    def test_locks_that_any_user_can_take_hold_up_nothing(self):
        self.succeed("up", "--scenario", DEMO)
        self.succeed("down")
        folder = os.open(self.dir, os.O_RDONLY)
        self.addCleanup(os.close, folder)
        fcntl.flock(folder, fcntl.LOCK_EX)
        for lock in "etcd-0/lock", "locks/stream-0":
            fcntl.lockf(self.enterContext((self.dir / lock).open()), fcntl.LOCK_SH)
        for command in "up", "down":
            self.assertEqual(self.background(command, "--dir", self.dir).wait(60), 0)
        self.assertEqual(processes_using(self.dir), [])

    def test_up_starts_the_members_of_a_store_that_is_slow(self):
        self.succeed("up", "--scenario", DEMO)
        founders = [process["id"] for process in self.processes("stream")]
        self.succeed("node", "add", "stream")
        self.succeed("node", "rm", "stream", *founders)
        self.succeed("down")
        held = [self.enterContext(lock.open("w")) for lock in self.dir.glob("etcd-*/lock")]
        for lock in held:
            fcntl.lockf(lock, fcntl.LOCK_EX)
        up = self.background("up", "--dir", self.dir)
        time.sleep(LONGER_THAN_THE_FIRST_WAIT_FOR_THE_STORE)
        for lock in held:
            lock.close()
        self.assertEqual(up.wait(), 0)
        self.assertEqual([process["state"] for process in self.processes("stream")], ["up"])

    def test_the_commands_of_a_local_cluster_keep_to_their_own(self):
        self.succeed("up", "--scenario", DEMO)
        notes = self.write("notes.txt", "precious")
        self.assertEqual(needlepoint("backup", notes, "--dir", self.dir).returncode, 2)
        self.assertEqual(notes.read_text(), "precious")
        backup = self.write("saved.backup", "")
        for _ in range(2):
            self.succeed("backup", backup)

        self.succeed("down")
        up = self.background("up", "--dir", self.dir)
        eventually(lambda: len(processes_using(self.dir)) > 1)
        self.succeed("down")
        self.assertEqual(up.wait(), 0)
        self.assertEqual(processes_using(self.dir), [])

        text = (self.dir / "cluster.toml").read_text()
        self.put("cluster.toml", "a file of another program")
        self.assert_refused("move it away", "restore", backup)
        self.put("cluster.toml", text)

        self.put("etcd-1/cluster-id", "other")
        self.assert_refused("another cluster's store", "restore", backup)
        self.succeed("down", "--purge")
        self.assertEqual([path.parent.name for path in self.dir.glob("etcd-*/data")], ["etcd-1"])
