"""Follows docs/tutorials/first-alert.md, in a network namespace of its own."""

import ctypes
import unittest

from live_test import CLONE_NEWNET
from tutorial import TutorialTestCase


class FirstAlertTest(TutorialTestCase):
    def test_the_commands_do_what_the_page_shows(self):
        if ctypes.CDLL(None).unshare(CLONE_NEWNET) != 0:
            self.skipTest("needs a network namespace")
        self.shell("ip link set lo up")
        printed = "".join(self.follow("first-alert.md").values())
        self.assertRegex(printed, r"start +udp_flood +ip\.dst=198\.51\.100\.7 ")
        self.assertRegex(printed, r"end +udp_flood +ip\.dst=198\.51\.100\.7 +cleared")
        self.assertFalse((self.dir / "cluster.toml").exists())


if __name__ == "__main__":
    unittest.main()
