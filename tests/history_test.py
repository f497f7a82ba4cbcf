"""What a watcher was given live comes back from the archive, whatever happens to a disk."""

import json
import shutil
import subprocess
import urllib.error

from local_cluster import DEMO, ClusterTestCase, eventually, fetch, needlepoint

BRIEF = '[store]\nretention = "3s"\nnodes = 1\n[planner]\nnodes = 3\n[history]\nkeep = "7d"\n'
VICTIM = "198.51.100.7"
WINDOWS = 9


class HistoryTest(ClusterTestCase):
    def start(self):
        self.succeed("up", "--scenario", DEMO, "--speed", 3, "--config", self.write("c", BRIEF))

    def watch(self, *arguments):
        return self.succeed("watch", "syn_flood", *arguments).splitlines()

    def history(self, *arguments):
        return self.succeed("history", *self.span, *arguments).splitlines()

    def record_an_attack(self):
        """Ends once the attack has left the store."""
        self.results = self.watch("--from=oldest", "--count", WINDOWS)
        self.events = self.watch("--from=oldest", "--events", "--count", 1)
        self.first, self.last = (json.loads(self.results[i]) for i in (0, -1))
        self.span = ("--from", self.first["start"], "--to", self.last["start"])
        collect = ("collect", "--windows", WINDOWS, "--dir", self.dir)  # It reads only the store.
        eventually(lambda: "the oldest kept is" in needlepoint(*collect).stderr)

    def results_at(self, address):
        """None while that planner catches up."""
        query = f"query=syn_flood&from=1d&to={self.last['window']}"
        try:
            page = json.loads(fetch(address, f"/v1/history/results?{query}"))
        except urllib.error.HTTPError as error:
            self.assertEqual(error.code, 503)
            return None
        self.assertEqual((page["next"], page["lost"]), (None, []))
        return page

    def assert_whole(self):
        for planner in self.processes("planner"):
            page = eventually(lambda address=planner["api"]: self.results_at(address))
            self.assertEqual(page["items"], list(map(json.loads, self.results)))
        self.assertEqual(self.history("syn_flood"), self.results)
        self.assertEqual(self.history("syn_flood", "--events")[:1], self.events)
        count = self.status()["window"] - self.first["window"]
        watched = self.watch("--from", self.first["window"], "--count", count)
        self.assertEqual(watched[:WINDOWS], self.results)
        windows = [json.loads(line)["window"] - self.first["window"] for line in watched]
        self.assertEqual(windows, list(range(count)))

    def assert_bad_input(self, words, *arguments):
        done = needlepoint("history", *arguments, "--dir", self.dir)
        self.assertEqual(done.returncode, 2, done.stderr)
        self.assertIn(words, done.stderr)

    def test_an_attack_is_looked_up_after_a_stop_and_a_lost_disk(self):
        self.start()
        self.record_an_attack()
        self.succeed("down")
        shutil.rmtree(self.dir / "history-0")
        self.succeed("up")
        self.assert_whole()

        syns = [sum(row["syns"] for row in json.loads(line)["rows"]) for line in self.results]
        (ranked,) = map(json.loads, self.history("syn_flood", "--step=3s", "--percentile=100"))
        self.assertEqual([row["syns"] for row in ranked["rows"]], [max(syns)])
        self.assert_bad_input("no whole step", "syn_flood", *self.span, "--step=1h")
        self.assert_bad_input("multiple of", "syn_flood", *self.span, "--step=4s")

        self.assertEqual(self.history("syn_flood", "--key", VICTIM), self.results)
        self.assertNotIn(VICTIM, "".join(self.history("syn_flood", "--key", "192.0.2.1")))
        events = self.history("--events")
        self.assertIn("203.0.113.80", "".join(events))
        own = [event for event in events if VICTIM in event]
        self.assertEqual(self.history("--events", "--key", VICTIM), own)
        window = json.loads(self.events[0])["since_window"]
        why = self.succeed("query", "why", "syn_flood", VICTIM, "--window", window, "--json")
        self.assertEqual(json.loads(why)["answer"], "present")

        self.assert_bad_input("did you mean `syn_flood`", "syn_flod", "--from", "1h")
        self.assert_bad_input("is not a time", "syn_flood", "--from", "yesterday")
        self.assert_bad_input("later than", "syn_flood", "--from", "1h", "--to", "2h")
        self.assert_bad_input("nonsense", "syn_flood", "--from", "1h", "--key", "nonsense")
        typo = self.background("watch", "syn_flod", "--dir", self.dir)
        self.assertIn(b"no query is named `syn_flod`", typo.stderr.readline())

        self.succeed("query", "rm", "syn_flood")
        self.assertEqual(self.history("syn_flood"), self.results)

    def test_a_backup_alone_brings_the_history_back(self):
        self.start()
        self.record_an_attack()
        backup = self.folder / "saved.backup"
        self.assertIn("the history", self.succeed("backup", backup))
        elsewhere = self.folder / "other host"
        elsewhere.mkdir()
        planner = ("--cluster", self.dir / "cluster.toml", "--planner", 2, "--dir", elsewhere)
        shutil.copytree(self.dir / "history-1", elsewhere / "history-1")
        self.assertIn("planner 2 has not run", needlepoint("restore", backup, *planner).stderr)
        (elsewhere / "history-2").mkdir()
        self.assertEqual(needlepoint("restore", backup, *planner).returncode, 0)
        self.assertTrue(list(elsewhere.glob("history-2/*.segment")))
        self.succeed("down", "--purge")
        self.assertEqual(list(self.dir.glob("history-*")), [])
        (self.dir / "history-0").touch()  # So that the restore fails halfway.
        self.assertNotEqual(needlepoint("restore", backup, "--dir", self.dir).returncode, 0)
        (self.dir / "history-0").unlink()
        self.assertIn("is unfinished", needlepoint("up", "--dir", self.dir).stderr)
        self.succeed("restore", backup)
        self.assert_whole()

    def test_a_backup_never_replaces_the_last_copy_of_some_history(self):
        alone = self.write("c", BRIEF.replace("nodes = 3", "nodes = 1"))
        self.succeed("up", "--scenario", DEMO, "--speed", 3, "--config", alone)
        self.record_an_attack()
        backup = self.folder / "nightly.backup"
        self.succeed("backup", backup)
        saved = backup.read_bytes()
        self.succeed("backup", shutil.copy(backup, self.folder / "spare.backup"), "--no-history")
        min(self.dir.glob("history-0/*.segment")).write_bytes(b"damaged")
        for options in ([], ["--no-history"]):
            refused = needlepoint("backup", backup, *options, "--dir", self.dir)
            self.assertNotEqual(refused.returncode, 0)
            self.assertIn("has history that the planners have lost", refused.stderr)
            self.assertEqual(backup.read_bytes(), saved)
        self.succeed("backup", self.folder / "other.backup")

    def test_nor_one_that_it_has_only_in_its_store(self):
        alone = self.write("c", BRIEF.replace("nodes = 3", "nodes = 1"))
        self.succeed("up", "--scenario", DEMO, "--speed", 3, "--config", alone)
        self.watch("--count", 2)
        backup = self.folder / "nightly.backup"
        self.succeed("backup", backup, "--no-history")
        saved = backup.read_bytes()
        self.record_an_attack()
        self.succeed("down")
        for segment in self.dir.glob("history-0/*.segment"):
            segment.unlink()
        self.succeed("up")
        other = "backup", self.folder / "other.backup", "--dir", self.dir
        eventually(lambda: "No planner has" in needlepoint(*other).stderr)
        for options in ([], ["--no-history"]):
            refused = needlepoint("backup", backup, *options, "--dir", self.dir)
            self.assertIn("in its copy of the store", refused.stderr)
            self.assertEqual(backup.read_bytes(), saved)

    def test_a_backup_keeps_the_last_copy_of_undone_history_and_of_a_lost_store(self):
        alone = self.write("c", BRIEF.replace("nodes = 3", "nodes = 1"))
        up = "up", "--scenario", DEMO, "--speed", 3, "--config", alone
        early, nightly = self.folder / "early.backup", self.folder / "nightly.backup"
        self.succeed(*up)
        self.succeed("backup", early, "--no-history")
        self.record_an_attack()
        undone = list(self.dir.glob("history-0/*.segment"))
        self.succeed("restore", early)
        self.watch("--count", 2)
        for _ in range(2):
            self.assertIn("the history", self.succeed("backup", nightly))
        saved = nightly.read_bytes()

        def assert_refused(words):
            refused = needlepoint("backup", nightly, "--dir", self.dir)
            self.assertNotEqual(refused.returncode, 0)
            self.assertIn(words, refused.stderr)
            self.assertEqual(nightly.read_bytes(), saved)

        self.succeed("down")
        max(undone, key=lambda file: file.stat().st_mtime).unlink()
        self.succeed("up")
        self.watch("--count", 2)
        assert_refused("has history that the planners have lost")
        self.succeed("down", "--purge")
        self.succeed(*up)
        assert_refused("the history of another store")

    def test_a_new_store_replaces_no_backup_that_lacks_history(self):
        backup = self.folder / "nightly.backup"
        self.start()
        self.succeed("backup", backup, "--no-history")
        self.succeed("down", "--purge")
        self.start()
        replaced = needlepoint("backup", backup, "--no-history", "--dir", self.dir)
        self.assertNotEqual(replaced.returncode, 0)
        self.assertIn("of another store", replaced.stderr)

    def test_a_large_disk_with_3_gb_free_keeps_history_up_to_a_tenth_of_that(self):
        image, disk = self.folder / "image", self.folder / "disk"
        disk.mkdir()
        script = """truncate -s 100G "$0" && mkfs.ext4 -q -T largefile4 -O ^has_journal "$0" &&
                    mount -o loop,noinit_itable "$0" "$1" """
        made = subprocess.run(["sh", "-c", script, image, disk], capture_output=True, check=False)
        if made.returncode != 0:
            self.skipTest("this user cannot mount a disk image")
        self.addCleanup(subprocess.run, ["umount", "--lazy", disk], check=True)

        def fill(path, size):  # It writes nothing, so the image stays small.
            subprocess.run(["fallocate", "--length", str(size), path], check=True)

        fill(disk / "filler", shutil.disk_usage(disk).free - 3 * 10**9)
        self.dir = disk / "cluster"
        self.addCleanup(needlepoint, "down", "--dir", self.dir)
        self.start()
        self.record_an_attack()
        self.assert_whole()
        self.succeed("status")

        fill(self.dir / "history-0" / "large.segment", 400 * 10**6)
        problems = eventually(lambda: self.status()["problems"])
        self.assertRegex(" ".join(problems), "Planner 0 cannot archive.* is full")
        self.assertNotRegex(" ".join(problems), "Planner [12]")

    def test_a_full_disk_is_an_alarm_and_stops_nothing(self):
        disk = self.dir / "history-0"
        disk.mkdir(parents=True)
        mount = ["mount", "-t", "tmpfs", "-o", "size=4m", "tmpfs", disk]
        if subprocess.run(mount, capture_output=True, check=False).returncode != 0:
            self.skipTest("this user cannot mount a small disk")
        self.addCleanup(subprocess.run, ["umount", "--lazy", disk], check=True)
        (disk / "filler").write_bytes(bytes(3_900_000))  # A tenth is left to the store.
        self.start()
        self.record_an_attack()
        self.assertRegex(" ".join(self.status()["problems"]), "Planner 0 cannot archive.* is full")
        self.assertIn("is full", (self.dir / "logs" / "planner-0.log").read_text())
        metrics = fetch(self.processes("planner")[0]["api"], "/metrics")
        self.assertIn("needlepoint_history_disk_failing 1", metrics)
        self.assertEqual(self.history("syn_flood"), self.results)
        eventually((disk / "open-alerts").exists)  # A restore needs it to end the alerts.
        (disk / "filler").unlink()
        self.assert_whole()
        eventually(lambda: not self.status()["problems"])
