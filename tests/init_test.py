"""The defaults that `init` writes into a cluster file."""

import tomllib
import unittest

from local_cluster import DEMO, ClusterTestCase, needlepoint


class InitTest(ClusterTestCase):
    def spares_zone(self, name, *options):
        file = self.folder / name / "cluster.toml"
        roles = "switch", "stream", "planner", "etcd"
        hosts = [f"--{role}-hosts=127.0.0.1,127.0.0.2,127.0.0.3" for role in roles]
        needlepoint("init", "--out", file, "--scenario", DEMO, *hosts, *options).check_returncode()
        return tomllib.loads(file.read_text())["stream"]["spare_zone"]

    def test_a_cluster_with_zones_leaves_room_for_the_loss_of_one_unless_told_not_to(self):
        zones = [f"--zone=z{i}=127.0.0.{i}" for i in (1, 2, 3)]
        other = self.write("other.toml", "[stream]\nnodes = 3\n")
        off = self.write("off.toml", "[stream]\nspare_zone = false\n")
        self.assertTrue(self.spares_zone("default", *zones))
        self.assertTrue(self.spares_zone("other", *zones, "--config", other))
        self.assertFalse(self.spares_zone("off", *zones, "--config", off))

    def test_so_will_one_that_gets_zones_later(self):
        self.assertTrue(self.spares_zone("plain"))

    def test_two_etcd_hosts_are_refused_as_one_would_be_a_quorum(self):
        hosts = [f"--{role}-hosts=127.0.0.1,127.0.0.2" for role in ("switch", "stream", "planner")]
        init = "init", "--out", self.folder / "site" / "cluster.toml", "--scenario", DEMO, *hosts
        refused = needlepoint(*init, "--etcd-hosts=127.0.0.1,127.0.0.2")
        self.assertEqual(refused.returncode, 2)
        self.assertIn("give three hosts", refused.stderr)
        self.assertEqual(needlepoint(*init, "--etcd-hosts=127.0.0.1").returncode, 0)


if __name__ == "__main__":
    unittest.main()
