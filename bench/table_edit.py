#!/usr/bin/env python3
"""Times `needlepoint query add` after one row of a table has changed, on a cluster that is up.

Usage: bench/table_edit.py PROGRAM QUERIES.npq TABLE.csv [EDITS]
Each edit doubles the last number of another row of the table's file. NEEDLEPOINT_DIR or
NEEDLEPOINT_CLUSTER names the cluster, whose windows must be of 3 s.
"""

import json
import random
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

WINDOW_SECONDS = 3
PAUSE_WINDOWS = 3


def main(program: str, queries: str, table: Path, edits: int) -> None:
    def call(*arguments: str) -> Any:
        command = [program, *arguments, "--json"]
        return json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout)

    call("query", "add", queries)
    lines = table.read_text().splitlines()
    for row in random.sample(range(1, len(lines)), edits):
        cells, _, number = lines[row].rpartition(",")
        lines[row] = f"{cells},{2 * int(number)}"
        table.write_text("\n".join(lines) + "\n")
        time.sleep((PAUSE_WINDOWS + random.random()) * WINDOW_SECONDS)
        sent = time.time()
        answer = call("query", "add", queries)
        seconds = time.time() - sent
        kinds = sorted({verdict["kind"] for verdict in answer["verdicts"]})
        later = answer["from"] - int(sent / WINDOW_SECONDS)
        print(f"answered in {seconds:.2f} s, in force {later} windows later: {kinds}", flush=True)


if __name__ == "__main__":
    main(sys.argv[1], sys.argv[2], Path(sys.argv[3]), int(sys.argv[4]) if sys.argv[4:] else 5)
