"""`backup` and `restore` bring back the queries and results of one moment."""

import hashlib
import json
import os
import shutil
import signal
import stat
import unittest
from pathlib import Path

from local_cluster import DEMO, ClusterTestCase, eventually, needlepoint

NOBODY = 65534


class BackupTest(ClusterTestCase):
    def setUp(self) -> None:
        super().setUp()
        self.succeed("up", "--scenario", DEMO)
        self.add_query("precious")
        self.first_result = self.oldest_result()
        self.file = self.folder / "saved.backup"
        self.succeed("backup", self.file)
        self.add_query("forgotten")

    def oldest_result(self) -> str:
        return self.succeed("watch", "precious", "--json", "--from=oldest", "--count=1")

    def assert_restored(self) -> None:
        self.assert_runs("precious")
        self.assertNotIn("forgotten", self.succeed("query", "ls"))
        self.assertEqual(self.oldest_result(), self.first_result)
        first = json.loads(self.first_result)["window"]
        count = self.status()["window"] + 4 - first
        lines = self.succeed("watch", "precious", "--json", "--from=oldest", "--count", count)
        results = [json.loads(line) for line in lines.splitlines()]
        self.assertEqual([r["window"] for r in results], list(range(first, first + count)))
        self.assertEqual(results[-1]["status"], "exact")
        self.add_query("later")

    def assert_refused(self, file: Path, status: int, words: str, *options: object) -> None:
        done = needlepoint("restore", file, "--dir", self.dir, *options)
        self.assertEqual(done.returncode, status, done.stderr)
        self.assertIn(words, done.stderr)

    def test_a_cluster_comes_back_from_the_file_alone(self) -> None:
        self.assertEqual(stat.S_IMODE(self.file.stat().st_mode), 0o600)
        self.succeed("down")
        shutil.rmtree(self.dir)
        self.succeed("restore", self.file)
        self.kill("etcd", 0)  # The other two have only what they copied from it.
        self.assert_restored()

    def test_a_restore_outranks_the_newer_disks_of_a_running_cluster(self) -> None:
        cluster_file = self.dir / "cluster.toml"
        edited = cluster_file.read_text() + "# Edited since the backup.\n"
        cluster_file.write_text(edited)
        self.succeed("restore", self.file)
        self.assertEqual(cluster_file.read_text(), edited)
        self.assert_restored()
        self.succeed("down")
        self.succeed("up")
        self.assert_runs("later")

    def test_the_other_nodes_of_a_deployment_need_no_restart(self) -> None:
        cluster = "--cluster", self.dir / "cluster.toml", "--id", 1
        self.assert_refused(self.file, 1, "stop every member", *cluster)
        self.succeed("watch", "forgotten", "--count=1")
        nodes = self.processes("stream") + self.processes("switch") + self.processes("planner")
        self.kill("etcd", 0, 1, 2)
        self.succeed("restore", self.file, *cluster)
        for member in 1, 0, 2:
            self.background("etcd", "--id", member, "--dir", self.dir)
        eventually(lambda: all(p["state"] == "up" for p in self.processes("etcd")))
        self.assert_restored()
        after = self.processes("stream") + self.processes("switch") + self.processes("planner")
        self.assertEqual([p["pid"] for p in after], [p["pid"] for p in nodes])

    def states(self) -> list[str]:
        return [process["state"] for process in self.processes("etcd")]

    def stop_member_0_first(self) -> None:
        logs = [self.dir / "logs" / f"etcd-{member}.log" for member in (1, 2)]
        self.kill("etcd", 0)
        eventually(lambda: any("member 0 is lost" in log.read_text() for log in logs))
        self.kill("etcd", 1, 2)

    def overtake_a_restore(self, stop: bool) -> None:
        self.stop_member_0_first()
        self.succeed("restore", self.file, "--cluster", self.dir / "cluster.toml", "--id", 0)
        pair = [self.background("etcd", "--id", member, "--dir", self.dir) for member in (1, 2)]
        eventually(lambda: self.states() == ["down", "up", "up"])
        for guard in pair if stop else []:
            guard.send_signal(signal.SIGSTOP)  # So that only etcd's log shows the change.
        self.add_query("acknowledged")
        for guard in pair if stop else []:
            guard.kill()
            guard.wait()
        restored = self.background("etcd", "--id", 0, "--dir", self.dir)
        for member in (1, 2) if stop else ():
            self.background("etcd", "--id", member, "--dir", self.dir)
        eventually(lambda: restored.poll() or self.states()[0] == "up")
        self.assertEqual(restored.poll(), 2)
        again = needlepoint("etcd", "--id", 0, "--dir", self.dir)
        self.assertIn("acknowledged a change since", again.stderr)
        eventually(lambda: self.states() == ["down", "up", "up"])
        self.assert_runs("acknowledged")

    def test_a_restore_drops_no_later_change_and_can_be_called_off(self) -> None:
        self.overtake_a_restore(stop=False)
        shutil.rmtree(self.dir / "etcd-0" / "data")
        self.background("etcd", "--id", 0, "--dir", self.dir)
        eventually(lambda: self.states() == ["up"] * 3)
        self.assert_runs("acknowledged")

    def test_a_restore_drops_a_stopped_pairs_later_change_only_if_it_is_repeated(self) -> None:
        self.overtake_a_restore(stop=True)
        self.kill("etcd", 1, 2)
        earlier_data = (self.dir / "etcd-0" / "replaced").stat().st_ino
        self.succeed("restore", self.file, "--cluster", self.dir / "cluster.toml", "--id", 0)
        self.assertEqual((self.dir / "etcd-0" / "replaced").stat().st_ino, earlier_data)
        self.succeed("up")
        self.assertNotIn("acknowledged", self.succeed("query", "ls"))
        self.assert_runs("precious")

    def test_a_clock_that_was_set_back_does_not_stop_a_restore(self) -> None:
        mark = self.dir / "etcd-1" / "data" / "changed"
        self.succeed("watch", "forgotten", "--count=2")  # The guard has then seen the change.
        self.succeed("down")
        time, rest = mark.read_text().split(" ", 1)
        mark.write_text(f"{int(time) + 3_600 * 10**9} {rest}")
        self.succeed("restore", self.file, "--cluster", self.dir / "cluster.toml", "--id", 0)
        self.succeed("up")
        self.assertNotIn("forgotten", self.succeed("query", "ls"))

    def test_a_restore_keeps_data_that_has_served_though_it_still_has_its_mark(self) -> None:
        restore = "restore", self.file, "--cluster", self.dir / "cluster.toml", "--id", 0
        data = self.dir / "etcd-0" / "data"
        self.succeed("down")
        self.succeed(*restore)
        mark = (data / "restored").read_text()
        self.succeed("up")
        self.succeed("down")
        (data / "restored").write_text(mark)  # As an earlier release's guard leaves it.
        self.succeed(*restore)
        self.assertTrue((data.with_name("replaced") / "restored").exists())

    def test_a_restore_outranks_a_pair_that_serves_and_belongs_to_the_folders_owner(self) -> None:
        self.stop_member_0_first()
        disk = self.dir / "etcd-0"
        if os.geteuid() == 0:
            os.chown(disk, NOBODY, NOBODY)
        self.succeed("restore", self.file, "--cluster", self.dir / "cluster.toml", "--id", 0)
        self.assertEqual({path.stat().st_uid for path in disk.rglob("*")}, {disk.stat().st_uid})
        for member in 1, 2:
            self.background("etcd", "--id", member, "--dir", self.dir)
        eventually(lambda: self.states() == ["down", "up", "up"])
        self.background("etcd", "--id", 0, "--dir", self.dir)
        eventually(lambda: self.states() == ["up"] * 3)
        eventually(lambda: "forgotten" not in self.succeed("query", "ls"))
        self.assert_runs("precious")
        self.assertEqual(len(list(self.dir.glob("etcd-*/replaced"))), 3)

    def test_a_restore_where_the_member_does_not_run_is_refused(self) -> None:
        cluster = "--cluster", self.dir / "cluster.toml", "--id=0"
        self.succeed("down")
        (self.folder / "host-1" / "etcd-1").mkdir(parents=True)
        (self.folder / "wrong").mkdir()
        for name in "mistyped", "host-1", "wrong":
            place = self.folder / name
            done = needlepoint("restore", self.file, *cluster, "--dir", place)
            self.assertEqual(done.returncode, 2, done.stdout)
            self.assertIn("has not run in", done.stderr)
            self.assertFalse((place / "etcd-0").exists())
        (place / "etcd-0").mkdir()
        self.assertEqual(needlepoint("restore", self.file, *cluster, "--dir", place).returncode, 0)

    @unittest.skipUnless(os.geteuid() == 0, "needs root")
    def test_a_member_that_root_runs_in_a_users_folder_stays_roots(self) -> None:
        self.succeed("down")
        os.chown(self.dir, NOBODY, NOBODY)
        self.succeed("restore", self.file, "--cluster", self.dir / "cluster.toml")
        self.assertEqual((self.dir / "etcd-0").stat().st_uid, 0)

    def test_a_restore_that_fails_leaves_no_copy_behind(self) -> None:
        header = self.file.read_bytes().partition(b"\n")[0]
        body = header + b"\n" + bytes(100_000)
        self.file.write_bytes(body + hashlib.sha256(body).digest())
        self.assert_refused(self.file, 2, "a kind that is not known")
        self.assertEqual(list(self.dir.glob("etcd-*/restoring")), [])
        self.succeed("up")
        self.assert_runs("forgotten")

    def test_a_bad_file_changes_nothing(self) -> None:
        whole = self.file.read_bytes()
        middle = len(whole) // 2
        flipped = whole[:middle] + bytes([whole[middle] ^ 1]) + whole[middle + 1 :]
        bad = self.folder / "bad.backup"
        self.assert_refused(bad, 2, "cannot read")
        for content, words in (b"", "is not from"), (whole[:-1], "damaged"), (flipped, "damaged"):
            bad.write_bytes(content)
            self.assert_refused(bad, 2, words)
        self.assert_runs("forgotten")

        self.kill("etcd", 1, 2)
        self.assertEqual(needlepoint("backup", self.file, "--dir", self.dir).returncode, 1)
        self.assertEqual(self.file.read_bytes(), whole)

        self.succeed("down", "--purge")
        self.succeed("up", "--scenario", DEMO)
        self.assert_refused(self.file, 2, "another cluster")
