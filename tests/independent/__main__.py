"""Records a cluster's users under faults, and checks the record against each promise.

It takes about four minutes and needs root. It exits with 1 if a promise is broken.
An odd seed has few registers and a small budget, which its surges overrun.

    cd tests && python3 -m independent ../build/needlepoint --seed 1 --out /tmp/check-1
"""

import argparse
import sys
from collections import Counter
from pathlib import Path

from . import alerts, plants, promises
from .record import Record, read
from .run import make_record
from .traffic import SECONDS
from .truth import Truth

SHOWN = 5


def describe(record: Record, truth: Truth) -> None:
    results = [result for result, _, _ in promises.judged(record, truth)]
    past = [result for asked in record["past"] for result in asked["items"]]
    events = promises.items(record, "event")
    early = [e for e in record["event"] if e["client"] == "watch" and e["item"].get("early")]
    before_close = sum(e["time"] < (e["item"]["last_window"] + 1) * SECONDS for e in early)
    stall = max((entry["seconds"] for entry in record["stall"]), default=0)
    print(f"Seed {truth.seed}, with {len(record['change'])} changes.")
    print("Faults:", dict(Counter(fault["how"] for fault in record["fault"])))
    for name, some in ("Results", results), ("Results about the past", past):
        reasons = Counter(reason for r in some for reason in {e["reason"] for e in r["affected"]})
        exact = sum(result["status"] == "exact" for result in some)
        print(f"{name}: {len(some)}, of which {exact} exact. In doubt: {dict(reasons)}")
    print(f"Events: {len(events)}, of which {len(early)} early, {before_close} before the close.")
    print(f"The recorder's longest stall for lack of CPU: {stall:.1f} s.")


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("program", type=Path, help="`needlepoint`, with `etcd` beside it")
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--out", type=Path, required=True, help="for the record and the logs")
    parser.add_argument("--again", action="store_true", help="only check the record in --out")
    options = parser.parse_args()
    file = options.out.resolve() / "record.jsonl"
    if not options.again:
        make_record(options.program.resolve(), options.seed, file)
    record = read(file)
    truth, held = Truth(record), True
    describe(record, truth)
    for promise in *promises.PROMISES, *alerts.PROMISES, plants.planted_errors_are_caught:
        broken = list(promise(record, truth))
        print(f"BROKEN {len(broken)}x" if broken else "held", promise.__name__.replace("_", " "))
        for case in broken[:SHOWN]:
            print(f"    {case:.400}")
        held &= not broken
    return 0 if held else 1


sys.exit(main())
