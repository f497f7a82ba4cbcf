"""Three etcd members of a deployment, without other nodes, while links break and members hang."""

import base64
import contextlib
import http.client
import json
import os
import re
import signal
import ssl
import subprocess
import time
import tomllib
from pathlib import Path

from faults import network
from known_bug import known_bug
from local_cluster import DEMO, ClusterTestCase, command, eventually, needlepoint
from schedule import needs
from slow_ports import SlowPorts

MEMBERS = range(3)
ELECTION_SECONDS = 0.1
REMOVAL_SECONDS = 240 * ELECTION_SECONDS  # At the latest.
KEY = base64.b64encode(b"precious").decode()


@needs(seconds=60, disk=True)
class ThreeMembersTest(ClusterTestCase):
    def setUp(self):
        super().setUp()
        self.network = network.enter()
        if not self.network:
            self.skipTest("this user cannot have a network of its own")
        self.file = self.folder / "cluster.toml"
        hosts = [f"--{role}-hosts=127.0.0.1" for role in ("switch", "stream", "planner")]
        hosts += ["--etcd-hosts=127.0.0.1,127.0.0.2,127.0.0.3"]
        timeout = "--election-timeout", round(1000 * ELECTION_SECONDS)
        init = "init", "--out", self.file, "--scenario", DEMO
        needlepoint(*init, *hosts, *timeout).check_returncode()
        ports = iter(range(10_000, 11_000))  # Links are cut by port.
        text = re.sub(
            r"(127\.0\.0\.\d):\d+", lambda ip: f"{ip[1]}:{next(ports)}", self.file.read_text()
        )
        self.file.write_text(text)
        self.entries = tomllib.loads(text)["cluster"]["nodes"]["etcd"]
        self.network.attach({member: self.entries[member].values() for member in MEMBERS})
        keys = self.folder / "credentials"
        self.tls = ssl.create_default_context(cafile=keys / "ca.pem")
        self.tls.load_cert_chain(keys / "node.pem", keys / "node-key.pem")
        self.guards = {}
        for member in MEMBERS:
            self.start(member)
        eventually(lambda: self.ask(0, "kv/put", key=KEY))
        self.await_serving(*MEMBERS)

    def start(self, member, place=None):
        folder = self.folder / f"host-{member}"
        folder.mkdir(exist_ok=True)
        options = (
            "--cluster",
            self.file,
            "--dir",
            folder,
            "--id",
            member if place is None else place,
        )
        with open(self.folder / "guards.log", "a") as log:
            guard = self.guards[member] = subprocess.Popen(
                command("etcd", *options), stderr=log, group=self.network.groups[member]
            )
        self.addCleanup(guard.wait)
        self.addCleanup(guard.kill)

    def stop(self, *members):
        for member in members:
            self.guards[member].kill()
        for member in members:
            self.guards[member].wait()

    def server(self, member):
        guard = self.guards[member].pid
        return int(Path(f"/proc/{guard}/task/{guard}/children").read_text())

    def log(self):
        return (self.folder / "guards.log").read_text()

    def ask(self, member, path, **fields):
        link = http.client.HTTPSConnection(
            self.entries[member]["address"], timeout=2, context=self.tls
        )
        with contextlib.closing(link), contextlib.suppress(OSError, http.client.HTTPException):
            link.request("POST", f"/v3/{path}", json.dumps(fields))
            response = link.getresponse()
            if response.status == http.HTTPStatus.OK:
                return json.load(response)
        return {}

    def await_serving(self, *members, **patience):
        for member in members:
            eventually(lambda at=member: "kvs" in self.ask(at, "kv/range", key=KEY), **patience)

    def leader_first(self):
        def order():
            for member in MEMBERS:
                status = self.ask(member, "maintenance/status")
                if "leader" in status and status["leader"] == status["header"]["member_id"]:
                    return [(member + step) % len(MEMBERS) for step in MEMBERS]
            return None

        return eventually(order)

    def cut(self, member, *others):
        self.network.block([member], others)
        self.network.block(others, [member])

    def test_the_leader_may_lose_its_links_one_after_the_other(self):
        leader, first, second = self.leader_first()
        self.cut(leader, first)
        time.sleep(REMOVAL_SECONDS + 5)
        self.assertNotIn("is lost", self.log())
        self.await_serving(*MEMBERS)
        self.cut(leader, second)
        self.await_serving(first, second)

    def test_the_member_between_two_that_cannot_hear_each_other_may_restart(self):
        self.cut(0, 1)
        self.await_serving(2)
        for _ in range(3):
            self.stop(2)
            self.start(2)
            eventually(lambda: self.ask(2, "kv/put", key=KEY))

    def test_the_longest_log_starts_with_a_member_that_it_can_reach(self):
        leader, *others = self.leader_first()
        self.stop(*others)
        self.ask(leader, "kv/put", key=KEY)
        self.stop(leader)
        self.cut(leader, min(others))
        for member in MEMBERS:
            self.start(member)
        eventually(lambda: self.ask(max(others), "kv/put", key=KEY))

    def test_a_damaged_disk_with_the_longest_log_holds_nobody_up(self):
        leader, *others = self.leader_first()
        self.stop(*others)
        self.ask(leader, "kv/put", key=KEY)
        self.stop(leader)
        folder = self.folder / f"host-{leader}" / f"etcd-{leader}"
        (folder / "data" / "member" / "snap" / "db").write_bytes(b"x" * 100_000)
        for member in MEMBERS:
            self.start(member)
        self.await_serving(*MEMBERS)

    def test_members_whose_disks_were_swapped_found_no_new_store(self):
        self.stop(*MEMBERS)
        for member in MEMBERS:
            name = f"etcd-{member}"
            (self.folder / f"host-{member}" / name).rename(
                self.folder / f"host-{(member + 1) % 3}" / name
            )
        for member in MEMBERS:
            self.start(member)
        eventually(
            lambda: "no disk has an intact log" in self.log() or self.ask(0, "kv/range", key=KEY)
        )
        self.assertEqual(self.ask(0, "kv/range", key=KEY), {})
        self.assertIn("holds another member's data", self.log())

    def test_a_firewall_that_refuses_is_not_taken_for_a_guard_that_ended(self):
        leader, first, second = self.leader_first()
        time.sleep(3)  # Each guard has then heard the others.
        self.network.refuse([leader, second], [first])
        self.network.refuse([first], [leader, second])
        time.sleep(5)
        self.network.heal()
        self.cut(leader, first, second)
        self.assertNotIn("is lost", self.log())
        self.await_serving(first, second)

    def test_a_leader_whose_large_packets_are_lost_gives_way(self):
        leader, *others = self.leader_first()
        self.network.block([leader], others, over_bytes=1_450)
        value = base64.b64encode(bytes(20_000)).decode()
        eventually(lambda: self.ask(others[0], "kv/put", key=KEY, value=value), seconds=30)

    def test_a_leader_that_was_elected_while_its_large_packets_were_lost_gives_way(self):
        leader, first, second = self.leader_first()
        guard, servers = self.guards[leader], (self.server(first), self.server(second))
        guard.send_signal(signal.SIGSTOP)  # So that it sees nothing of the term before.
        self.network.block([leader], [first, second], over_bytes=1_450)
        for server in servers:
            os.kill(server, signal.SIGSTOP)
        value = base64.b64encode(bytes(20_000)).decode()
        self.ask(leader, "kv/put", key=KEY, value=value)  # It steps down, with the longest log.
        for server in servers:
            os.kill(server, signal.SIGCONT)
            time.sleep(10 * ELECTION_SECONDS)
        guard.send_signal(signal.SIGCONT)
        eventually(lambda: self.ask(first, "kv/put", key=KEY, value=value))

    def test_a_leader_behind_slow_links_gives_way(self):
        self.stop(*MEMBERS)
        ports = [[entry["address"], entry["peer"]] for entry in self.entries]
        links = SlowPorts([address for ours in ports for address in ours])
        for member in MEMBERS:
            self.start(member)
        self.await_serving(*MEMBERS)
        leader, *others = self.leader_first()
        for step in range(1, 21):  # As a queue builds up, so that no heartbeat is missed.
            links.delays.update(dict.fromkeys(ports[leader], step * 0.01))
            time.sleep(ELECTION_SECONDS)
        eventually(lambda: self.leader_first()[0] in others, seconds=30)
        self.await_serving(*MEMBERS)
        self.assertNotIn("is lost", self.log())

    def test_a_member_that_hangs_is_removed_so_that_another_may_restart(self):
        server = self.server(0)
        time.sleep(3)  # Its guard has then seen it serve.
        os.kill(server, signal.SIGSTOP)
        eventually(lambda: "member 0 is lost" in self.log())
        self.stop(1)
        self.start(1)
        self.await_serving(1, 2)

    def test_a_read_only_disk_holds_nobody_up(self):
        time.sleep(1)
        self.stop(0)
        time.sleep(ELECTION_SECONDS / 2)  # The other logs then go as far, and mostly no further.
        self.stop(1, 2)
        disk = self.folder / "host-0"
        if subprocess.run(["mount", "--bind", "-o", "ro", disk, disk], check=False).returncode != 0:
            self.skipTest("this user cannot mount a disk")
        self.addCleanup(subprocess.run, ["umount", "--lazy", disk], check=True)
        for member in MEMBERS:
            self.start(member)
        self.await_serving(1, 2)

    def test_members_whose_entries_were_reordered_found_no_new_store(self):
        self.stop(*MEMBERS)
        text = self.file.read_text()
        entries = re.findall(r"\[\[cluster.nodes.etcd]]\n(?:.+\n)+\n", text)
        self.file.write_text(text.replace("".join(entries), "".join(entries[1:] + entries[:1])))
        places = {0: 2, 1: 0, 2: 1}
        for member, place in places.items():
            self.start(member, place)
        guards = self.guards.values()
        eventually(lambda: all(g.poll() for g in guards) or self.ask(0, "kv/range", key=KEY))
        self.assertEqual([guard.poll() for guard in guards], [2, 2, 2])
        for member, place in places.items():
            self.assertIn(f"rename that folder to etcd-{place}", self.log())
            folder = self.folder / f"host-{member}"
            (folder / f"etcd-{member}").rename(folder / f"etcd-{place}")
            self.start(member, place)
        self.await_serving(*MEMBERS)

    def test_KnownBug_a_long_cut_may_move_to_another_member(self):
        self.cut(0, 1, 2)
        eventually(lambda: "member 0 is lost" in self.log())
        self.guards[0].send_signal(signal.SIGSTOP)  # So that it cannot rejoin between the two.
        self.network.heal()
        self.cut(1, 0, 2)
        self.guards[0].send_signal(signal.SIGCONT)
        with known_bug():
            self.await_serving(0, 2, seconds=10)

    def test_KnownBug_a_member_may_restart_just_after_another_is_lost(self):
        self.cut(0, 1, 2)
        self.stop(1)
        self.start(1)
        with known_bug():
            self.await_serving(1, 2, seconds=10)
