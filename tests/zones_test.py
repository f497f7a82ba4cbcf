"""`init` and `status` with zones. The fault test loses one under load."""

import http.client
import json
import os
import random
import re
import signal
import ssl
import unittest

from local_cluster import DEMO, ClusterTestCase, eventually, needlepoint


class ZonesTest(ClusterTestCase):
    def setUp(self):
        super().setUp()
        network = random.randrange(1, 255)
        self.hosts = {zone: f"127.0.{network}.{i + 1}" for i, zone in enumerate("abc")}
        self.file = self.folder / "site" / "cluster.toml"

    def init(self, zones):
        hosts = ",".join(self.hosts.values())
        options = [f"--{role}-hosts={hosts}" for role in ("switch", "stream", "planner", "etcd")]
        options += [f"--zone={zone}={own}" for zone, own in zones.items()]
        options += ["--config", self.write("c.toml", "[stream]\nnodes = 3\nspare_zone = true\n")]
        return needlepoint("init", "--out", self.file, "--scenario", DEMO, *options)

    def start(self, zone, file):
        place = "--name", self.hosts[zone], "--dir", self.folder / zone
        return self.background("host", "--cluster", file, *place)

    def status(self):
        return super().status("--cluster", self.file)

    def harms(self):
        return {zone["name"]: zone["why_not"] for zone in self.status()["zones"] if zone["why_not"]}

    def ask_planner(self, path):
        token = next(self.file.parent.rglob("read.token"))
        trust = ssl.create_default_context(cafile=token.with_name("ca.pem"))
        connection = http.client.HTTPSConnection(self.processes("planner")[2]["api"], context=trust)
        self.addCleanup(connection.close)
        connection.request(
            "GET", path, headers={"Authorization": f"Bearer {token.read_text().strip()}"}
        )
        return connection.getresponse().read().decode()

    def test_init_refuses_zones_that_would_not_help(self):
        a, b, c = self.hosts.values()
        for zones, why in (
            ({}, "`spare_zone` needs --zone"),
            ({"a": a, "b": ""}, "is not NAME=HOST"),
            ({"a": a, "b": b}, f"{c} is in no zone"),
            ({"a": a, "b": f"{b},{c}"}, "loss of zone a: the store would have no quorum"),
        ):
            done = self.init(zones)
            self.assertEqual((done.returncode, self.file.parent.exists()), (2, False))
            self.assertIn(why, done.stderr)

    def test_a_running_cluster_gets_zones_and_status_says_which_it_can_lose(self):
        self.init(self.hosts).check_returncode()
        plain = self.file.with_name("plain.toml")
        zone_entry = r"(?s)\[\[cluster\.zone\]\].*?name = .\w+."
        plain.write_text(re.sub(zone_entry, "", self.file.read_text()))
        running = {zone: self.start(zone, plain) for zone in self.hosts}
        nowhere = dict.fromkeys(self.hosts, ["no stream node would be left"])
        eventually(lambda: self.harms() == nowhere)
        eventually(lambda: all(p["pid"] for p in self.processes("stream")))

        plain.write_text(self.file.read_text())
        for process in self.processes("stream"):
            os.kill(process["pid"], signal.SIGKILL)
        eventually(lambda: (now := self.status())["window"] and not now["problems"])
        said = needlepoint("status", "--cluster", plain).stdout
        self.assertIn("The cluster would survive the loss of zone c.", said)

        before = self.processes("planner")[2]["pid"]
        os.kill(before, signal.SIGKILL)  # So that it reads the zones too.
        eventually(lambda: self.processes("planner")[2]["pid"] not in (None, before))
        eventually(lambda: not self.status()["problems"])

        running["a"].terminate()
        no_quorum = dict.fromkeys("bc", ["the store would have no quorum"])
        eventually(lambda: self.harms() == no_quorum)
        problems = " ".join(self.status()["problems"])
        self.assertIn("would not survive the loss of zone b", problems)

        def harms_in_api():
            health = json.loads(self.ask_planner("/v1/status"))["health"]
            named = "would not survive the loss of zone b" in " ".join(health["problems"])
            return named and {z["name"]: z["why_not"] for z in health["zones"] if z["why_not"]}

        eventually(lambda: harms_in_api() == no_quorum)
        self.assertIn('survives_zone_loss{zone="b"} 0', self.ask_planner("/metrics"))


if __name__ == "__main__":
    unittest.main()
