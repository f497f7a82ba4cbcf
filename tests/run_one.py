"""run_one.py NAME: runs a test or a class for CTest, and says what surrounded its first failure."""

import os
import re
import shutil
import sys
import tempfile
import unittest
from pathlib import Path

SKIPPED = 77
COMPLAINT = re.compile(r"\[(warning|error|critical)\]|\"level\":\"(warn|error|fatal|panic)\"")
LINES_PER_LOG = 3
MOST_LINES = 40


def complaints(folder):
    """The last warnings and errors of each log."""
    for parent, _, names in sorted(os.walk(folder)):
        for log in (Path(parent, name) for name in sorted(names) if name.endswith(".log")):
            if log.is_file():
                lines = filter(COMPLAINT.search, log.read_text(errors="replace").splitlines())
                yield from (f"{log.name}: {line:.300}" for line in list(lines)[-LINES_PER_LOG:])


def surroundings():
    folder = tempfile.gettempdir()
    lines = [f"{shutil.disk_usage(folder).free / 1e9:.1f} GB were free in {folder}."]
    for file in sorted(Path("/proc/pressure").glob("*")):
        lines.append(f"Pressure on {file.name}: {file.read_text().splitlines()[0]}")
    if os.environ.get("TEST_TMPDIR") == folder:
        lines += list(complaints(folder))[:MOST_LINES]
    return "\n".join(lines)


class Result(unittest.TextTestResult):
    """Looks at the logs at once, as the test's cleanups delete them."""

    seen = None

    def look(self):
        try:
            self.seen = self.seen or surroundings()
        except OSError as error:
            self.seen = f"The logs could not be read: {error}"

    def addError(self, test, err):
        self.look()
        super().addError(test, err)

    def addFailure(self, test, err):
        self.look()
        super().addFailure(test, err)

    def addSubTest(self, test, subtest, err):
        if err:
            self.look()
        super().addSubTest(test, subtest, err)


def main(name):
    suite = unittest.defaultTestLoader.loadTestsFromName(name)
    result = unittest.TextTestRunner(verbosity=2, resultclass=Result).run(suite)
    if result.seen:
        print(result.seen, file=sys.stderr)
    if not result.wasSuccessful():
        return 1
    return SKIPPED if len(result.skipped) >= max(1, result.testsRun) else 0


if __name__ == "__main__":
    sys.exit(main(sys.argv[1]))
