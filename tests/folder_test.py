"""No command deletes, replaces or signals what is not its own."""

import subprocess
import sys

from local_cluster import DEMO, ClusterTestCase, eventually, needlepoint, processes_using

HOLD_A_LOCK = """
import fcntl, sys
with open(sys.argv[1], "w") as file:
    fcntl.lockf(file, fcntl.LOCK_EX)
    print(flush=True)
    sys.stdin.read()
"""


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
