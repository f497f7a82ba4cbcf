"""Runs a program to its end, and measures it."""

import os
import signal
import subprocess
import tempfile
import time
from collections.abc import Container, Sequence
from dataclasses import dataclass
from pathlib import Path

from harness.scenario import ROOT


class Failure(Exception):
    """A program failed or took too long. A benchmark reports that, and goes on."""


@dataclass(frozen=True)
class Finished:
    output: str
    wall_seconds: float
    cpu_seconds: float
    peak_memory_bytes: int  # Of the largest process.


def find_program() -> Path:
    program = Path(os.environ.get("NEEDLEPOINT", ROOT / "build" / "needlepoint"))
    if not program.is_file():
        raise SystemExit(f"{program} is not there: run `make`, or set NEEDLEPOINT")
    return program.resolve()


def children(pid: int) -> list[int]:
    tasks = Path(f"/proc/{pid}/task").glob("*/children")
    return [int(child) for task in tasks for child in task.read_text().split()]


def cpu_seconds(pid: int) -> float:
    """Of the process and its children."""
    user, system = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13]
    own = (int(user) + int(system)) / os.sysconf("SC_CLK_TCK")
    return own + sum(map(cpu_seconds, children(pid)))


def execute(
    command: Sequence[object], timeout: float | None = None, statuses: Container[int] = (0,)
) -> Finished:
    words = [str(word) for word in command]
    name = " ".join([Path(words[0]).name, *words[1:2]])
    with tempfile.NamedTemporaryFile("r") as usage:
        start = time.monotonic()
        # A child of this process would inherit its peak memory; a child of `time` does not.
        with subprocess.Popen(
            ["time", "--quiet", "--format=%U %S %M", f"--output={usage.name}", *words],
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
            process_group=0,
        ) as process:
            try:
                output, errors = process.communicate(timeout=timeout)
            except subprocess.TimeoutExpired:
                raise Failure(f"`{name}` did not finish in {timeout:,.0f} s") from None
            finally:
                if process.poll() is None:
                    os.killpg(process.pid, signal.SIGTERM)
                    process.communicate()
        wall_seconds = time.monotonic() - start
        if process.returncode not in statuses:
            last_line = errors.strip().rpartition("\n")[2]
            raise Failure(f"`{name}` exited with {process.returncode}: {last_line}")
        user, system, kibibytes = usage.read().split()
    return Finished(output, wall_seconds, float(user) + float(system), int(kibibytes) * 1024)
