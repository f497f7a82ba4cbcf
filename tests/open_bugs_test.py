"""Open bugs in changing queries and keeping secrets. docs/known-issues.md describes them."""

import json

from keys_test import DeploymentTestCase
from known_bug import known_bug


class SharedKeyTest(DeploymentTestCase):
    def test_a_stream_nodes_key_cannot_act_as_a_switch(self):
        self.stop("b")
        (self.keys / "for-switches").rename(self.folder / "elsewhere")
        first = json.loads(self.call("status", "--json").stdout)["window"] + 1
        self.start("b", "switch", "b", self.file)
        lines = self.call("watch", "q", "--from", first, "--count=12", "--json").stdout.splitlines()
        self.assertEqual(len(lines), 12)
        with known_bug():
            self.assertNotIn("exact", [json.loads(line)["status"] for line in lines])
