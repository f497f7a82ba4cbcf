"""A deployment on this machine, in a network of its own, whose nodes can be harmed one by one."""

import contextlib
import json
import os
import re
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from faults.deployment import DIE_WITH_PARENT, Deployment

from .traffic import ROUTER, SECONDS

SFLOW_PORT = 6343
WEBHOOK_PORT = 7300
ROUTER_ADDRESS = "127.0.0.1:7399"
SETTINGS = f"""
[store]
retention = "60s"
[alerts]
webhooks = ["http://127.0.0.1:{WEBHOOK_PORT}/"]
[stream]
nodes = 5
spare_zone = false
"""
AMPLE = "budget = 100_000"
TIGHT = "budget = 20_000\n[switch]\nregister_bits_per_stage = 100_000"  # The surges overrun both.
ROUTER_ENTRY = f"""
[[cluster.nodes.switch]]
name = "{ROUTER}"
address = "{ROUTER_ADDRESS}"
sflow = "127.0.0.1:{SFLOW_PORT}"
exporter = "127.0.0.1"
threads = 1
"""


def sleep_until(window: float) -> None:
    time.sleep(max(0, window * SECONDS - time.time()))


def present() -> int:
    return int(time.time() / SECONDS)


class Lab:
    def __init__(self, program: Path, folder: Path, network: Any, tight: bool) -> None:
        """The captures in `traces` are dated by the wall clock, which the router needs."""
        self._program, self._folder, self.network = program, folder, network
        self._file = folder / "cluster.toml"
        (folder / "logs").mkdir()
        (folder / "settings.toml").write_text(SETTINGS + (TIGHT if tight else AMPLE))
        hosts = [f"--{role}-hosts=127.0.0.1" for role in ("switch", "stream", "planner", "etcd")]
        inputs = ["--traces", folder / "traces", "--config", folder / "settings.toml"]
        init = [program, "init", "--out", self._file, *inputs, *hosts]
        subprocess.run(init, check=True, stdout=subprocess.DEVNULL)
        text = re.sub(r"\[\[cluster.timeline]][^[]*", "", self._file.read_text())
        self._file.write_text(text)
        self._router_file = folder / "router.toml"  # It joins later, so only its own file has it.
        self._router_file.write_text(text + ROUTER_ENTRY)
        self.api = Deployment(self._router_file)
        self.nodes = list(self.api.addresses)
        network.attach(self.api.addresses)
        self.running: dict[str, subprocess.Popen[bytes]] = {}
        self._parent = ThreadPoolExecutor(1)  # A child dies with the thread that started it.

    def of_role(self, role: str) -> list[str]:
        return [node for node in self.nodes if node.startswith(role)]

    def spawn(self, log: str, *words: object, **options: Any) -> subprocess.Popen[bytes]:
        cluster = self._router_file if log == f"switch-{ROUTER}" else self._file
        command = [*DIE_WITH_PARENT, self._program, *map(str, words), "--cluster", cluster]
        with open(self._folder / "logs" / f"{log}.log", "a") as file:
            options = {"stdout": file, "stderr": file, "start_new_session": True} | options
            return self._parent.submit(subprocess.Popen, command, **options).result()

    def command(self, *words: object) -> tuple[int, list[Any]]:
        """Gives the exit status, and the lines of JSON."""
        process = self.spawn("commands", *words, "--json", stdout=subprocess.PIPE)
        lines = process.communicate()[0].splitlines()
        return process.returncode, [json.loads(line) for line in lines]

    def _disk(self, node: str) -> Path:
        return self._folder / "disks" / node.replace("/", "-")

    def start(self, node: str) -> None:
        role, name = node.split("/")
        words = role, f"--id={name}", "--dir", self._disk(node)
        self.running[node] = self.spawn(f"{role}-{name}", *words, group=self.network.groups[node])

    def signal(self, node: str, number: int) -> None:
        """An etcd server is its guard's child, and shares its fate."""
        pids = [self.running[node].pid]
        for children in Path(f"/proc/{pids[0]}/task").glob("*/children"):
            with contextlib.suppress(OSError):
                pids += map(int, children.read_text().split())
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)

    def kill(self, node: str) -> None:
        self.signal(node, signal.SIGKILL)
        self.running.pop(node).wait()

    def wipe(self, node: str) -> None:
        shutil.rmtree(self._disk(node), ignore_errors=True)

    def await_up(self, role: str = "", seconds: float = 60) -> bool:
        give_up = time.time() + seconds
        while time.time() < give_up:
            status = self.spawn("commands", "status", "--json", stdout=subprocess.PIPE)
            nodes = json.loads(status.communicate()[0])["processes"]
            if all(node["state"] == "up" for node in nodes if role in node["role"]):
                return True
            time.sleep(0.3)
        return False

    def close(self) -> None:
        for node in list(self.running):
            self.kill(node)
        for name in "disks", "traces":
            shutil.rmtree(self._folder / name, ignore_errors=True)
