"""Runs the commands of a page in docs/tutorials, and compares what they print with the page.

Each `sh` block runs in a shell of its own, in one folder, and must succeed. A `text` block after it
shows some lines of its output: numbers and spacing may differ, and `...` stands for any text.
Blocks of other kinds, such as `console`, are not run.
"""

import os
import re
import shlex
import subprocess
from pathlib import Path

from local_cluster import PATIENCE_SECONDS, ClusterTestCase, needlepoint
from schedule import needs

ROOT = Path(__file__).resolve().parent.parent
TERMINAL_CODE = re.compile(r"\x1b\[[0-9;]*[A-Za-z]")


def shows(shown: str, output: str) -> bool:
    """Whether the output has a line like the one that a page shows."""

    def plain(line: str) -> str:
        return re.sub(r"\d+(,\d{3})*", "0", " ".join(line.split()))

    pattern = ".*".join(re.escape(part.strip()) for part in plain(shown).split("..."))
    return any(re.fullmatch(pattern, plain(line)) for line in output.splitlines())


@needs(label="tutorial")
class TutorialTestCase(ClusterTestCase):
    """Has a folder with the checkout's queries and scenarios, and stops the cluster in it."""

    def setUp(self) -> None:
        super().setUp()
        self.dir = self.folder / ".needlepoint"
        self.addCleanup(needlepoint, "down", "--dir", self.dir)
        for name in ("queries", "scenarios"):
            (self.folder / name).symlink_to(ROOT / name)

    def shell(self, commands: str) -> str:
        """Gives what the commands print on a terminal, which `script` provides."""
        programs = Path(os.environ["NEEDLEPOINT"]).absolute().parent
        bash = shlex.join(["bash", "-euo", "pipefail", "-c", commands])
        done = subprocess.run(
            ["script", "--quiet", "--return", "--command", bash, os.devnull],
            cwd=self.folder,
            env=os.environ | {"PATH": f"{programs}:{os.environ['PATH']}", "SHELL": "/bin/sh"},
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            check=False,
            timeout=2 * PATIENCE_SECONDS,
        )
        self.assertEqual(done.returncode, 0, commands + done.stdout + done.stderr)
        return TERMINAL_CODE.sub("", done.stdout)

    def follow(self, page: str) -> dict[str, str]:
        """Runs a whole page, and gives the latest output of each block by its text."""
        outputs, output = {}, ""
        text = (ROOT / "docs" / "tutorials" / page).read_text()
        for kind, block in re.findall(r"^```(\w*)\n(.*?)^```$", text, re.MULTILINE | re.DOTALL):
            if kind == "sh":
                outputs[block] = output = self.shell(block)
            elif kind == "text":
                for line in filter(str.strip, block.splitlines()):
                    self.assertTrue(shows(line, output), f"{line!r} is not in:\n{output}")
        self.assertTrue(outputs, "the page has no commands")
        return outputs
