"""The promises hold on real processes, through surge, churn and faults."""

import os
import shutil
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

from schedule import needs


def has_network_namespaces():
    if os.geteuid() != 0 or not all(map(shutil.which, ("nft", "ip", "unshare"))):
        return False
    return subprocess.run(["unshare", "--net", "true"], check=False).returncode == 0


@needs(cores=8, seconds=120, disk=True)
class FaultsTest(unittest.TestCase):
    def assert_promises_hold(self, *arguments):
        """Returns the nodes' logs."""
        folder = tempfile.mkdtemp(prefix="needlepoint-faults-")
        # In a process of its own, since it moves to a new network namespace.
        command = [sys.executable, "-m", "faults", *arguments, "--out", folder]
        run = subprocess.run(command, cwd=Path(__file__).parent, check=False)
        self.assertEqual(run.returncode, 0, f"the record and the logs are in {folder}")
        logs = {
            log.stem: log.read_text(errors="replace") for log in Path(folder).glob("logs/*.log")
        }
        shutil.rmtree(folder)
        return logs

    def test_promises_hold(self):
        self.assert_promises_hold("run", "short")

    @needs(cores=4, seconds=130)
    def test_an_upgrade_that_is_rolled_back_halfway_and_then_completed(self):
        later = os.environ["NEEDLEPOINT"] + "_next"
        logs = self.assert_promises_hold("run", "ample", "--upgrade-to", later)
        for role, grown in ("switch", "Program"), ("switch", "Pull"), ("stream", "Report"):
            own = [log for node, log in logs.items() if node.startswith(role)]
            self.assertEqual(len(own), 4)
            for log in own:
                self.assertRegex(log, f"read the new field of .*{grown}")

    @needs(cores=16, seconds=500)
    @unittest.skipIf(len(os.sched_getaffinity(0)) < 8, "needs 8 cores")
    def test_with_more_queries_than_fit(self):
        self.assert_promises_hold("run", "crowded", "--seed", "1")

    @unittest.skipUnless(has_network_namespaces(), "needs root, nft and ip")
    def test_on_live_interfaces(self):
        self.assert_promises_hold("interfaces")

    @needs(cores=4, seconds=60)
    @unittest.skipUnless(has_network_namespaces(), "needs root, nft and ip")
    def test_restarts_on_live_interfaces(self):
        self.assert_promises_hold("interfaces", "--restarts")

    @needs(cores=4, seconds=80)
    @unittest.skipUnless(has_network_namespaces(), "needs root, nft and ip")
    @unittest.skipUnless(Path("/dev/net/tun").exists(), "needs a tunnel for the distance")
    def test_the_loss_of_a_zone_in_a_surge(self):
        self.assert_promises_hold("run", "zones")
