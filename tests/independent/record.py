"""The record of a run: one line of JSON for each thing that was sent, received or done."""

import json
import threading
import time
from collections import defaultdict
from pathlib import Path
from typing import Any

Entry = dict[str, Any]
Record = dict[str, list[Entry]]  # By kind, in the order of their times.


class Recorder:
    def __init__(self, path: Path) -> None:
        self._file, self._lock = path.open("w", buffering=1), threading.Lock()

    def note(self, kind: str, **fields: Any) -> None:
        line = json.dumps({"kind": kind, "time": time.time(), **fields})
        with self._lock:
            if not self._file.closed:
                self._file.write(line + "\n")

    def close(self) -> None:
        with self._lock:
            self._file.close()


def read(path: Path) -> Record:
    record = defaultdict(list)
    for entry in map(json.loads, path.read_text().splitlines()):
        record[entry["kind"]].append(entry)
    return record
