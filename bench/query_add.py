#!/usr/bin/env python3
"""Times `needlepoint query add`, process start included, on a cluster that is up.

Usage: bench/query_add.py PROGRAM DIR [CHANGES]
"""

import json
import statistics
import subprocess
import sys
import time

KINDS = ["syn_flood", "incomplete_flows", "dns_reflection", "port_scan", "former_slow_connections"]
NAMES = 10  # Later adds replace the first ones, so that the load stays level.
PAUSE_SECONDS = 0.1


def main(program: str, folder: str, changes: int) -> None:
    def call(*arguments: str, source: str = "") -> str:
        command = [program, "query", *arguments, "--dir", folder, "--json"]
        return subprocess.run(command, input=source, stdout=subprocess.PIPE, text=True).stdout

    running = len(json.loads(call("ls"))["queries"])
    seconds = []
    verdicts: dict[str, int] = {}
    for i in range(changes):
        kind = KINDS[i % len(KINDS)]
        source = f"query timed_{i % NAMES} = {kind}(100.{i % 256}.0.0/16, n = {5_000 + i});"
        start = time.monotonic()
        answer = call("add", "-", source=source)
        seconds.append(time.monotonic() - start)
        verdict = json.loads(answer)["verdicts"][0]["kind"]
        verdicts[verdict] = verdicts.get(verdict, 0) + 1
        time.sleep(PAUSE_SECONDS)
    call("rm", *(f"timed_{i}" for i in range(min(NAMES, changes))))
    cuts = statistics.quantiles(seconds, n=100, method="inclusive")
    print(f"{changes} adds with {running} queries running: {verdicts}")
    print(f"p50 {cuts[49]:.3f} s, p99 {cuts[98]:.3f} s, worst {max(seconds):.3f} s")


if __name__ == "__main__":
    main(sys.argv[1], sys.argv[2], int(sys.argv[3]) if len(sys.argv) > 3 else 200)
