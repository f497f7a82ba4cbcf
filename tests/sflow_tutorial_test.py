"""Follows docs/tutorials/sflow.md, in a network namespace of its own."""

import contextlib
import os
import shutil
import signal
import unittest

from first_alert_test import enter_network_namespace
from tutorial import TutorialTestCase


@unittest.skipUnless(
    shutil.which("ovs-vswitchd") and os.geteuid() == 0, "needs Open vSwitch, and root"
)
class SflowTutorialTest(TutorialTestCase):
    def stop_router(self):
        for path in self.folder.glob("ovs*.pid"):
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                os.kill(int(path.read_text()), signal.SIGKILL)

    def test_the_commands_do_what_the_page_shows(self):
        if not enter_network_namespace():
            self.skipTest("needs a network namespace")
        self.addCleanup(self.stop_router)
        self.shell("ip link set lo up")
        printed = "".join(self.follow("sflow.md").values())
        self.assertRegex(printed, r"start +udp_flood +ip\.dst=198\.51\.100\.7 ")


if __name__ == "__main__":
    unittest.main()
