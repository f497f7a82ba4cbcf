"""A standing local cluster, for benchmarks that call its API."""

import http.client
import json
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from harness.process import execute, find_program
from harness.scenario import WINDOW_SECONDS

PATIENCE_SECONDS = 300


@dataclass(frozen=True)
class Cluster:
    planners: list[dict[str, Any]]  # As `status --json` gives them.

    def connect(self, planner: int) -> http.client.HTTPConnection:
        return http.client.HTTPConnection(self.planners[planner]["api"], timeout=PATIENCE_SECONDS)

    def call(self, planner: int, path: str, body: object = None) -> tuple[int, Any]:
        connection = self.connect(planner)
        try:
            text = None if body is None else json.dumps(body)
            headers = {"Content-Type": "application/json"}
            connection.request("POST" if text else "GET", path, text, headers)
            response = connection.getresponse()
            return response.status, json.load(response)
        finally:
            connection.close()

    def clock_offset(self) -> float:
        """What to add to the wall clock for the cluster's, found at a window's boundary."""
        first = self.call(0, "/v1/status")[1]["window"]
        while (window := self.call(0, "/v1/status")[1]["window"]) == first:
            time.sleep(0.01)
        return float(window * WINDOW_SECONDS - time.time())

    def leader(self) -> int:
        states = (self.call(i, "/v1/status")[1]["planner"] for i in range(len(self.planners)))
        return int(next(state["id"] for state in states if state["leading"]))


@contextmanager
def standing(folder: Path, *inputs: object) -> Iterator[Cluster]:
    program = find_program()
    try:
        execute([program, "up", "--dir", folder, *inputs])
        status = execute([program, "status", "--json", "--dir", folder], statuses=(0, 1)).output
        yield Cluster([p for p in json.loads(status)["processes"] if p["role"] == "planner"])
    finally:
        execute([program, "down", "--dir", folder])
