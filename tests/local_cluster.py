"""Helpers for tests that drive `needlepoint` and a standing local cluster from outside."""

import contextlib
import inspect
import json
import os
import signal
import subprocess
import tempfile
import time
import unittest
import urllib.request
from collections import deque
from collections.abc import Callable
from pathlib import Path
from typing import Any

DEMO = Path(__file__).parent.parent / "scenarios" / "demo.toml"
PATIENCE_SECONDS = 90

# The latest commands and requests with their answers, which a wait that fails shows.
recent: deque[tuple[float, str, str]] = deque(maxlen=20)


def command(*arguments: object) -> list[str]:
    return [os.environ["NEEDLEPOINT"], *map(str, arguments)]


def needlepoint(*arguments: object) -> subprocess.CompletedProcess[str]:
    done = subprocess.run(
        command(*arguments), capture_output=True, text=True, check=False, timeout=600
    )
    answer = f"exit status {done.returncode}\n{done.stderr[-1_000:]}{done.stdout[-1_000:]}"
    recent.append((time.monotonic(), " ".join(["needlepoint", *map(str, arguments)]), answer))
    return done


def fetch(address: str, path: str, post: object = None) -> str:
    body = None if post is None else json.dumps(post).encode()
    headers = {"Content-Type": "application/json"} if body else {}
    request = urllib.request.Request(f"http://{address}{path}", body, headers)
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with direct.open(request, timeout=PATIENCE_SECONDS) as response:
        answer = str(response.read().decode())
    recent.append((time.monotonic(), request.full_url, answer[-1_000:]))
    return answer


def describe_wait(condition: Callable[[], object], value: object, asked: float) -> str:
    """Says what a condition saw when it was last tried, from the time `asked` on."""
    lines = [f"the condition never held, and last gave {value!r}"]
    if inspect.isfunction(condition):
        with contextlib.suppress(ValueError):  # A variable that has no value yet.
            used = inspect.getclosurevars(condition).nonlocals
            lines += [f"{name} = {seen!r:.500}" for name, seen in used.items() if name != "self"]
    lines += [f"{what}: {answer}" for when, what, answer in list(recent) if when >= asked]
    return "\n".join(lines)


def eventually(condition: Callable[[], object], seconds: float = PATIENCE_SECONDS) -> object:
    """Gives the condition's first true value."""
    asked = time.monotonic()
    deadline = asked + seconds
    while not (value := condition()):
        if time.monotonic() > deadline:
            raise AssertionError(describe_wait(condition, value, asked))
        time.sleep(0.05)
        asked = time.monotonic()
    return value


def processes_using(folder: Path) -> list[int]:
    """The live processes that have the folder on their command line."""
    found = []
    for path in Path("/proc").glob("[0-9]*"):
        try:
            if bytes(folder) in (path / "cmdline").read_bytes():
                found.append(int(path.name))
        except OSError:
            continue
    return found


class ClusterTestCase(unittest.TestCase):
    """Has a folder for a cluster, and stops the cluster afterwards."""

    def setUp(self) -> None:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.dir = self.folder / "cluster"
        self.addCleanup(needlepoint, "down", "--dir", self.dir)

    def write(self, name: str, text: str) -> Path:
        path = self.folder / name
        path.write_text(text)
        return path

    def succeed(self, *arguments: object) -> str:
        done = needlepoint(*arguments, "--dir", self.dir)
        self.assertEqual(done.returncode, 0, done.stderr)
        return done.stdout

    def background(self, *arguments: object) -> subprocess.Popen[bytes]:
        process = subprocess.Popen(
            command(*arguments), stdout=subprocess.DEVNULL, stderr=subprocess.PIPE
        )
        self.addCleanup(process.communicate)
        self.addCleanup(process.kill)
        return process

    def status(self, *arguments: object) -> dict[str, Any]:
        done = needlepoint("status", "--json", "--dir", self.dir, *arguments)
        self.assertTrue(done.stdout, done.stderr)
        status: dict[str, Any] = json.loads(done.stdout)
        self.assertEqual(done.returncode, 1 if status["problems"] else 0, done.stderr)
        return status

    def processes(self, role: str) -> list[dict[str, Any]]:
        return [process for process in self.status()["processes"] if process["role"] == role]

    def kill(self, role: str, *indexes: int) -> None:
        processes = self.processes(role)
        for index in indexes:
            os.kill(processes[index]["pid"], signal.SIGKILL)
        eventually(lambda: all(self.processes(role)[i]["state"] == "down" for i in indexes))

    def add_query(self, name: str) -> None:
        text = f"query {name} {{ packets | reduce n = count() }}"
        self.succeed("query", "add", self.write(f"{name}.npq", text))

    def assert_runs(self, name: str) -> None:
        self.assertIn(name, self.succeed("query", "ls"))
