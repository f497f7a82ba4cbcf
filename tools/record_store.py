#!/usr/bin/python3
"""Records what a release stores in etcd, and what it showed its clients, for the upgrade test.

Usage: record_store.py NEEDLEPOINT > src/sim/testdata/NAME.json
"""

import json
import ssl
import subprocess
import sys
import tempfile
import urllib.request
from pathlib import Path
from typing import Any

DEMO = Path(__file__).parent.parent / "scenarios" / "demo.toml"
FIRST_WINDOW = 599_999_985  # The recording ends before the simulator's traffic begins.
COUNT = "query total { packets | reduce n = count() }"
CHANGES = {
    "add-total": COUNT,
    "add-gone": "query gone { packets | filter ip.proto == 17 | reduce n = count() }",
    "add-sizes": "query sizes { packets | reduce n = count() by ip.proto }",
    "replace-sizes": "query sizes { let now = packets | reduce n = count() by ip.proto;"
    " previous(now) }",
}


def stored_entries(address: str, credentials: Path) -> list[dict[str, Any]]:
    tls = ssl.create_default_context(cafile=credentials / "ca.pem")
    tls.load_cert_chain(credentials / "node.pem", credentials / "node-key.pem")
    everything = json.dumps({"key": "AA==", "range_end": "AA=="}).encode()
    with urllib.request.urlopen(f"https://{address}/v3/kv/range", everything, context=tls) as reply:
        return [
            {"key": pair["key"], "value": pair["value"], "modified": int(pair["mod_revision"])}
            for pair in json.load(reply)["kvs"]
        ]


def record(program: str, folder: str) -> dict[str, Any]:
    def run(*arguments: object, text: str = "") -> str:
        command = [program, *map(str, arguments), "--dir", folder]
        return subprocess.run(
            command, input=text, text=True, stdout=subprocess.PIPE, check=True
        ).stdout

    def await_window(offset: int) -> None:
        run("watch", "total", "--from", FIRST_WINDOW + offset, "--count", 1)

    run("up", "--scenario", DEMO, "--first-window", FIRST_WINDOW)
    try:
        for request, text in CHANGES.items():
            run("query", "add", "-", "--request-id", request, text=text)
            if request == "add-sizes":
                await_window(1)
        run("query", "rm", "gone")
        processes = json.loads(run("status", "--json"))["processes"]
        switches = [process["id"] for process in processes if process["role"] == "switch"]
        run("drain", switches[-1])
        await_window(7)
        store = next(process["address"] for process in processes if process["role"] == "etcd")
        entries = stored_entries(store, Path(folder) / "store-credentials")
        return {
            "first_window": FIRST_WINDOW,
            "switches": switches,
            "queries": json.loads(run("query", "ls", "--json")),
            "results": run("watch", "--from", "oldest", "--count", 36, "--json").splitlines(),
            "events": run(
                "watch", "--events", "--from", "oldest", "--count", 6, "--json"
            ).splitlines(),
            "entries": entries,
        }
    finally:
        run("down")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        print(json.dumps(record(sys.argv[1], f"{scratch}/cluster"), indent=1))
