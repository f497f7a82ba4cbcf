"""Follows docs/tutorials/first-alert.md, in a network namespace of its own."""

import ctypes
import os
import shutil
import unittest
from pathlib import Path

from live_test import CLONE_NEWNET
from schedule import needs
from tutorial import TutorialTestCase

CLONE_NEWUSER = 0x10000000


def enter_network_namespace():
    """Whether that worked. Another user than root becomes the root of a user namespace for it."""
    user, group = os.geteuid(), os.getegid()
    if ctypes.CDLL(None).unshare(CLONE_NEWNET | (CLONE_NEWUSER if user else 0)) != 0:
        return False
    if user:
        maps = {"uid_map": f"0 {user} 1", "setgroups": "deny", "gid_map": f"0 {group} 1"}
        for name, text in maps.items():
            Path("/proc/self", name).write_text(text)
    return True


@unittest.skipUnless(shutil.which("ip"), "needs iproute2")
class FirstAlertTest(TutorialTestCase):
    @needs(disk=True)
    def test_the_commands_do_what_the_page_shows(self):
        if not enter_network_namespace():
            self.skipTest("needs a network namespace")
        self.shell("ip link set lo up")
        printed = "".join(self.follow("first-alert.md").values())
        self.assertRegex(printed, r"start +udp_flood +ip\.dst=198\.51\.100\.7 ")
        self.assertRegex(printed, r"end +udp_flood +ip\.dst=198\.51\.100\.7 +cleared")
        self.assertFalse((self.dir / "cluster.toml").exists())


if __name__ == "__main__":
    unittest.main()
