"""Gives each node a wall clock of its own, which the test can step."""

import os
import struct
import subprocess
from pathlib import Path

NANOSECONDS = struct.Struct("q")


class Clocks:
    def __init__(self, folder):
        self._folder = folder.resolve() / "clocks"
        self._folder.mkdir()
        self._library = self._folder / "clock_error.so"
        source = Path(__file__).with_name("clock_error.c")
        subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", self._library, source], check=True)

    def environment(self, node):
        if not self._file(node).exists():
            self._file(node).write_bytes(NANOSECONDS.pack(0))
        return os.environ | {"LD_PRELOAD": self._library, "CLOCK_ERROR": self._file(node)}

    def set_error(self, nodes, seconds):
        for node in nodes:
            with open(self._file(node), "r+b") as file:
                file.write(NANOSECONDS.pack(round(seconds * 1e9)))

    def _file(self, node):
        return self._folder / node.replace("/", "-")
