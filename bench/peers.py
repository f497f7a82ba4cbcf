"""Compares the switch emulator with DuckDB, and a stream node with Apache Flink, for each core.

It runs in a conda environment that has both; docs/internals/benchmarks.md has the commands.
"""

import argparse
import sys
import tempfile
from pathlib import Path

from harness.process import Failure, find_program
from harness.scenario import ROOT
from harness.table import machine, save
from rivals import duck, flink

PEERS = {"duckdb": duck.compare, "flink": flink.compare}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--only", choices=list(PEERS))
    parser.add_argument("--repeats", type=int, default=3, metavar="N")
    parser.add_argument("--out", type=Path, default=ROOT / "build" / "bench-results", metavar="DIR")
    given = parser.parse_args()
    given.out.mkdir(parents=True, exist_ok=True)
    for name in [given.only] if given.only else PEERS:
        try:
            with tempfile.TemporaryDirectory() as folder:
                table = PEERS[name](find_program(), Path(folder), given.repeats)
        except Failure as failure:
            print(f"{name}: {failure}", file=sys.stderr)
            return 1
        print(table.markdown(), flush=True)
        save(given.out / name, machine(), [table])
    return 0


if __name__ == "__main__":
    sys.exit(main())
