"""The schema is valid, and this release can run beside the last."""

import re
import subprocess
import unittest
from pathlib import Path

from local_cluster import ClusterTestCase, needlepoint

ROOT = Path(__file__).parent.parent
RELEASED = ROOT / "packaging" / "released.proto"


class SchemaTest(ClusterTestCase):
    def setUp(self):
        super().setUp()
        self.text = needlepoint("schema").stdout

    def faults(self, old, new):
        files = self.write("old.proto", old), self.write("new.proto", new)
        check = [ROOT / "tools" / "check_schema.py", *files]
        return subprocess.run(check, capture_output=True, text=True, check=False).stderr

    def test_protoc_takes_it(self):
        self.write("own.proto", self.text)
        subprocess.run(["protoc", "-o", "own.pb", "own.proto"], cwd=self.folder, check=True)

    @unittest.skipUnless(RELEASED.exists(), "no release has had a schema yet")
    def test_it_can_follow_the_last_release(self):
        self.assertEqual(self.faults(RELEASED.read_text(), self.text), "")

    def test_only_renaming_and_appending_pass(self):
        last = r"(message protocol_Ping \{[^}]*)"
        more = r"\1  optional bool more = 99;\n"
        for pattern, replacement, fault in (
            ("counting_since", "since", "^$"),
            (last, more, "the level must rise"),
            (last, r"\1  required protocol_Load more = 99;\n", "always sent"),
            (r"  optional int64 counting_since.*\n", "", "lost a field"),
            (r"clock( = \d+;\n.*)counting_since", r"counting_since\1clock", "clock has moved"),
            (r"(counting_since = \d+)", r"\1 [default = 1]", "another type or default"),
            (r"(message program_Reading \{[^}]*)", more, "the level must rise"),
            (r"(message bounds_Bound \{[^}]*)", more, "can take no new field"),
            (r"optional bytes (sections = \d+;) // Packed: (.*)", r"\2 \1", "packed in only one"),
            ("0=kSwitch 1=kStream", "0=kStream 1=kSwitch", "another type"),
        ):
            changed = re.sub(pattern, replacement, self.text)
            self.assertNotEqual(changed, self.text)
            self.assertRegex(self.faults(self.text, changed), fault)
        raised = re.sub(r"Level (\d+)", lambda found: f"Level {int(found[1]) + 1}", self.text)
        self.assertEqual(self.faults(self.text, re.sub(last, more, raised)), "")


if __name__ == "__main__":
    unittest.main()
