"""A bit that flips on one etcd member's disk is named, never spreads, and is repaired."""

import base64
import json
import unittest

from local_cluster import DEMO, ClusterTestCase, eventually, needlepoint
from schedule import needs
from store_test import ask_etcd

# Their records are never written again while a test runs.
LASTING = (b"start", b"epoch", b"tokens/", b"requests/", b"tables/", b"results/", b"ballast")
BALLAST = b"an earlier release wrote no checksum"


@needs(cores=3, seconds=70)
class FlippedBitTest(ClusterTestCase):
    def setUp(self):
        super().setUp()
        self.succeed("up", "--scenario", DEMO)
        self.succeed("token", "add", "reader")
        table = self.write("nets.csv", "net,limit\n198.51.100.0/24,5\n")
        query = self.write(
            "precious.npq",
            f'table nets from "{table}" by net;\n'
            "query precious { packets | lookup nets on ip.dst | reduce n = count() }",
        )
        self.succeed("query", "add", query)
        self.first_result = self.succeed("watch", "precious", "--json", "--count", 1)
        ask_etcd(self.dir, "kv/put", key=b"ballast", value=BALLAST).close()
        # From now on a member that rejoins is sent the leader's file, as in any store of some age.
        self.succeed("backup", self.folder / "backup")
        self.succeed("restore", self.folder / "backup")
        self.wait_until_healthy()

    def wait_until_healthy(self):
        eventually(lambda: needlepoint("status", "--dir", self.dir).returncode == 0)

    def leader(self):
        with ask_etcd(self.dir, "cluster/member/list") as listed:
            names = {one["ID"]: one["name"] for one in json.load(listed)["members"]}
        with ask_etcd(self.dir, "maintenance/status") as status:
            return int(names[json.load(status)["leader"]].removeprefix("etcd-"))

    def records(self, member, first=b"\0", end=b"\0"):
        with ask_etcd(self.dir, "kv/range", member, key=first, range_end=end) as read:
            pairs = json.load(read).get("kvs", [])
        decode = base64.b64decode
        return {decode(pair["key"]): decode(pair.get("value", "")) for pair in pairs}

    def flip(self, member, value):
        """In each place where the running member's file has the value."""
        with (self.dir / f"etcd-{member}/data/member/snap/db").open("r+b", buffering=0) as file:
            content = file.read()
            at = content.find(value)
            while at >= 0:
                file.seek(at + len(value) // 2)
                file.write(bytes([value[len(value) // 2] ^ 1]))
                at = content.find(value, at + 1)

    def flip_for_good(self, member, key, value):
        """etcd may be moving the record to another page just then."""

        def shows():
            self.flip(member, value)
            return self.records(member, key, b"") != {key: value}

        eventually(shows)

    def one_of_each_kind(self, member):
        kinds = {}
        for key, value in self.records(member).items():
            words = key.split(b"/")
            kind = (words[0], *(word for word in words[1:-1] if word.isalpha()))
            if len(value) > 8:
                kinds.setdefault(kind, (key, value))
        return dict(kinds.values())

    def restart_in_turn(self, members):
        for member in members:
            self.kill("etcd", member)
            self.succeed("up")
            self.wait_until_healthy()

    def assert_nothing_is_lost(self, sound):
        for member in range(3):
            records = self.records(member)
            for key, value in sound.items():
                if key.startswith((*LASTING, b"plans/")) and key in records:
                    self.assertEqual(records[key], value, (member, key))
            self.assertEqual([k for k in sound if k.startswith(LASTING) and k not in records], [])
        self.assert_runs("precious")
        self.assertIn("reader", self.succeed("token", "ls"))
        window = json.loads(self.first_result)["window"]
        again = self.succeed("watch", "precious", "--json", "--from", window, "--count", 1)
        self.assertEqual(again, self.first_result)

    def damage_all_kinds_and_restart(self, damaged):
        sound = self.one_of_each_kind(damaged)
        for prefix in (*LASTING, b"plans/head/", b"plans/body/", b"cursors/"):
            self.assertTrue(any(key.startswith(prefix) for key in sound), prefix)
        for value in sound.values():
            self.flip(damaged, value)
        self.restart_in_turn([(damaged + 1) % 3, (damaged + 2) % 3, damaged])
        self.assert_nothing_is_lost(sound)

    def test_each_kind_of_record_outlasts_damage_on_the_leader(self):
        self.damage_all_kinds_and_restart(self.leader())

    def test_each_kind_of_record_outlasts_damage_on_a_follower(self):
        self.damage_all_kinds_and_restart((self.leader() + 1) % 3)

    def test_a_stopped_members_disk_decides_on_a_record_without_a_checksum(self):
        leader = self.leader()
        self.kill("etcd", (leader + 1) % 3)
        self.flip_for_good(leader, b"ballast", BALLAST)
        named = f"etcd {leader} is damaged at ballast"
        eventually(lambda: named in needlepoint("status", "--dir", self.dir).stderr)
        self.succeed("up")
        eventually(lambda: "another's is sound" in self.log(leader))
        self.wait_until_healthy()
        self.assert_nothing_is_lost({b"ballast": BALLAST})

    def test_clients_and_a_backup_get_a_sound_copy_while_the_damage_stays(self):
        self.kill("etcd", 2)
        sound = {k: v for k, v in self.records(0).items() if b"/precious" in k or b"/catalog/" in k}
        window = json.loads(self.first_result)["window"]
        for key, value in sound.items():
            if key.startswith(b"plans/") or str(window).encode() in key:
                self.flip(0, value)
        for _ in range(6):
            again = self.succeed("watch", "precious", "--json", "--from", window, "--count", 1)
            self.assertEqual(again, self.first_result)
        self.succeed("backup", self.folder / "later")
        self.succeed("restore", self.folder / "later")
        self.wait_until_healthy()
        self.assert_nothing_is_lost(sound)

    def log(self, member):
        return (self.dir / "logs" / f"etcd-{member}.log").read_text()


class EarlierReleaseTest(ClusterTestCase):
    def test_the_record_that_it_reads_first_gets_a_checksum_so_that_it_exits(self):
        def start():
            with ask_etcd(self.dir, "kv/range", key=b"start") as read:
                return base64.b64decode(json.load(read)["kvs"][0]["value"])

        self.succeed("up", "--scenario", DEMO)
        whole = start()
        self.kill("planner", *range(len(self.processes("planner"))))
        plain, checksum = whole.split(b"-crc32-")
        self.assertTrue(json.loads(plain) and checksum)
        ask_etcd(self.dir, "kv/put", key=b"start", value=plain).close()
        self.succeed("up")
        eventually(lambda: start() == whole)


if __name__ == "__main__":
    unittest.main()
