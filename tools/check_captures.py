#!/usr/bin/env python3
"""Replays each capture of a folder alone, and requires every result to be true.

Each capture runs under three sets of queries, with default limits and no training. One that the
rule of docs/operations/captures.md refuses or degrades runs again with every frame taken for a
packet. Results must then be exact, unless a warning says that the capture lacks packets.
"""

import argparse
import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path

STOCK = Path(__file__).resolve().parent.parent / "queries"
EVERY_FRAME = ["--ports=all", "--mtu=1048576", "--repeats=count"]
ASKS_FOR_A_SETTING = "under [captures."
WITHOUT_THRESHOLDS = {
    "totals": "reduce n = count(), bytes = sum(frame.len), longest = max(frame.len)",
    "pairs": "reduce n = count(), shortest = min(net.len) by net.src, net.dst",
    "networks": "reduce bytes = sum(net.len) by net = prefix(net.dst, 24, 48)",
    "connections": "distinct net.src, net.dst, tcp.srcport, tcp.dstport",
    "sources": "distinct net.dst, net.src | reduce n = count() by net.dst",
    "busiest": "reduce n = count() by net.dst | top 3 by n",
    "vlans": "reduce n = count() by vlan.id",
    "names": "reduce n = count() by dns.qry.name",
    "payload_requests": 'filter payload contains "GET " | map net.src, tcp.len',
}


def query_sets(threshold: int) -> dict[str, str]:
    files = sorted(STOCK.glob("*.npq"))
    detectors = [file.stem for file in files if f"template {file.stem}_v6(" in file.read_text()]
    templates = [name + version for name in detectors for version in ("", "_v6")]
    return {
        "stock": "\n".join(file.read_text() for file in files),
        "low": "\n".join(f"query {name} = {name}(n = {threshold});" for name in templates),
        "free": "\n".join(
            f"query {name} {{ packets | {steps} }}" for name, steps in WITHOUT_THRESHOLDS.items()
        ),
    }


def replay(program: Path, inputs: list[str], folder: Path) -> tuple[bool, str]:
    """Returns whether the capture passed, and a line that says how it went."""
    out = folder / "results.jsonl"
    began = time.monotonic()
    run = subprocess.run([program, "run", *inputs, "--out", out], capture_output=True, text=True)
    seconds = time.monotonic() - began
    asks = ASKS_FOR_A_SETTING in run.stderr and EVERY_FRAME[0] not in inputs
    if run.returncode == 0:
        passed, line = judge(program, inputs, out, run.stderr)
        line += f"; {seconds:.2f} s"
    elif asks and run.returncode == 2:
        passed, line = True, "refused"
    else:
        passed, line = False, f"`run` exited with {run.returncode}:\n{run.stderr}"
    if passed and asks:
        passed, again = replay(program, inputs + EVERY_FRAME, folder)
        line += f"\n    with every frame: {again}"
    return passed, line


def judge(program: Path, inputs: list[str], out: Path, warnings: str) -> tuple[bool, str]:
    check = subprocess.run([program, "check", out, *inputs], capture_output=True, text=True)
    if check.returncode != 0:
        return False, f"`check` exited with {check.returncode}:\n{check.stdout}{check.stderr}"

    results = [json.loads(line) for line in out.read_text().splitlines()]
    degraded = [result["query"] for result in results if result["status"] != "exact"]
    line = f"{len(results) - len(degraded)} of {len(results)} exact"
    if degraded:
        reasons = {entry["reason"] for result in results for entry in result["affected"]}
        # Many captures keep only headers, so a cut payload gets no warning.
        explained = "degraded" in warnings or all("payload" in name for name in degraded)
        lacks_packets = reasons == {"switch_missing"} and explained
        return lacks_packets, f"{line}; degraded: {' '.join(sorted(set(degraded)))}"
    with_rows = sorted({result["query"] for result in results if result["rows"]})
    return True, f"{line}; rows in: {' '.join(with_rows) or 'none'}"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--program", type=Path, default=Path("build/needlepoint"))
    parser.add_argument("--threshold", type=int, default=2, help="every `n` of the low set")
    arguments = parser.parse_args()

    outcomes = []
    for capture in sorted(arguments.folder.glob("*.pcap*")):
        print(capture.name)
        for name, queries in query_sets(arguments.threshold).items():
            with tempfile.TemporaryDirectory() as folder:
                Path(folder, "queries.npq").write_text(queries)
                inputs = ["--queries", f"{folder}/queries.npq", "--traces", str(capture)]
                passed, line = replay(arguments.program, inputs, Path(folder))
            outcomes.append(passed)
            print(f"  {name}: {line}", flush=True)
    print(f"{sum(outcomes)} of {len(outcomes)} replays passed")
    return 0 if outcomes and all(outcomes) else 1


if __name__ == "__main__":
    sys.exit(main())
