#!/usr/bin/env python3
"""One host's part of a run. It is copied into the run's folder, and needs only Python.

host start NAME STATE      starts this host's work, and returns
host wait NAME STATE       returns once the client has all results, or the true answers are made
host stop NAME STATE OUT   ends the work, and packs its records into OUT/NAME.tar.xz
"""

import argparse
import fcntl
import json
import os
import resource
import signal
import subprocess
import sys
import tarfile
import threading
import time
from pathlib import Path
from typing import Any

FOLDER = Path(__file__).resolve().parent
SAMPLE_SECONDS = 0.05
NAMING_BYTES = 400  # A result's query and window are within so many of its first.


class Host:
    def __init__(self, name: str, state: Path) -> None:
        self.name = name
        self.state = state
        self.records = state / "records"
        self.run: dict[str, Any] = json.loads((FOLDER / "run.json").read_text())
        self.children: list[subprocess.Popen[bytes]] = []
        self.cluster = ["--cluster", FOLDER / "cluster.toml"]

    def launch(self, log: str, *arguments: object, pipe: bool = False) -> subprocess.Popen[bytes]:
        environment = os.environ | {
            "PATH": f"{FOLDER / 'bin'}:{os.environ['PATH']}",
            "LD_LIBRARY_PATH": str(FOLDER / "lib"),
        }
        with (self.records / f"{log}.log").open("a") as errors:
            child = subprocess.Popen(
                [FOLDER / "bin" / "needlepoint", *map(str, arguments)],
                stdout=subprocess.PIPE if pipe else errors,
                stderr=errors,
                env=environment,
            )
        self.children.append(child)
        return child

    def work(self) -> None:
        """Runs until SIGTERM. It locks `running` so long, and `busy` while it has a job."""
        signal.signal(signal.SIGTERM, lambda *_: sys.exit())
        _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
        with (self.state / "running").open("w") as running:
            fcntl.flock(running, fcntl.LOCK_EX)
            try:
                with (self.state / "busy").open("w") as busy:
                    fcntl.flock(busy, fcntl.LOCK_EX)
                    print(os.getpid(), file=running, flush=True)
                    print("started", flush=True)
                    self.do_jobs()
                signal.pause()
            finally:
                for child in self.children:
                    child.terminate()
                for child in self.children:
                    child.wait()

    def do_jobs(self) -> None:
        threading.Thread(target=self.sample_cpu, daemon=True).start()
        if any(self.name in names for names in self.run["hosts"].values()):
            nodes = self.state / "nodes"
            nodes.mkdir()
            (self.records / "logs").mkdir()
            (nodes / "logs").symlink_to(self.records / "logs")
            self.launch("host", "host", *self.cluster, "--name", self.name, "--dir", nodes)
        if self.name == self.run["client"]:
            self.be_client()
        for window in self.run["truth"].get(self.name, []):
            self.compute_truth(window)

    def sample_cpu(self) -> None:
        """Each line has the time, and the ticks of /proc/stat from `user` to `steal`."""
        with (self.records / "cpu.txt").open("w", buffering=1) as out:
            while True:
                with open("/proc/stat") as stat:
                    print(f"{time.time():.3f}", *stat.readline().split()[1:9], file=out)
                time.sleep(SAMPLE_SECONDS - time.time() % SAMPLE_SECONDS)

    def be_client(self) -> None:
        files = {"out": "results.jsonl", "stats": "stats.json", "timeline": "timeline.jsonl"}
        outputs = [f"--{option}={self.records / name}" for option, name in files.items()]
        collect = self.launch("collect", "collect", *self.cluster, *outputs)
        watch = ["watch", *self.cluster, "--json", "--from=oldest", "--timeout=600"]
        for name, command, kept in (
            ("arrivals", watch, NAMING_BYTES),
            ("events", [*watch, "--events"], None),
        ):
            child = self.launch(name, *command, pipe=True)
            threading.Thread(target=self.stamp, args=(child, name, kept), daemon=True).start()
        collect.wait()
        time.sleep(self.run["window_seconds"])  # The planners may be behind the store.

    def stamp(self, child: subprocess.Popen[bytes], name: str, kept: int | None) -> None:
        with (self.records / f"{name}.txt").open("wb", buffering=0) as out:
            for line in child.stdout or ():
                out.write(b"%.3f %s\n" % (time.time(), line.rstrip()[:kept]))

    def compute_truth(self, window: int) -> None:
        part = self.state / "unfinished-truth"
        inputs = ["--scenario", FOLDER / "scenario.toml", "--sample", self.run["sample_percent"]]
        shard = ["--shard", f"{window}/{self.run['windows']}", "--out", part]
        if self.launch("truth", "reference", *inputs, *shard).wait() == 0:
            part.rename(self.records / f"truth-{window}.jsonl")

    def start(self) -> None:
        if self.records.exists():
            sys.exit(f"{self.state} holds an earlier run: give a new folder")
        self.records.mkdir(parents=True)
        with (self.records / "work.log").open("w") as errors:
            worker = subprocess.Popen(
                [sys.executable, __file__, "work", self.name, self.state],
                stdin=subprocess.DEVNULL,
                stdout=subprocess.PIPE,
                stderr=errors,
            )
        if not worker.stdout or not worker.stdout.readline():
            sys.exit((self.records / "work.log").read_text())

    def wait_for(self, lock: str) -> None:
        with (self.state / lock).open() as file:
            fcntl.flock(file, fcntl.LOCK_SH)

    def stop(self, out: Path) -> None:
        with (self.state / "running").open() as running:
            try:
                fcntl.flock(running, fcntl.LOCK_SH | fcntl.LOCK_NB)
            except BlockingIOError:
                os.kill(int(running.read()), signal.SIGTERM)
        self.wait_for("running")
        (self.records / "cores.txt").write_text(f"{os.cpu_count()}\n")
        out.mkdir(parents=True, exist_ok=True)
        with tarfile.open(out / f"{self.name}.tar.xz", "w:xz") as archive:
            archive.add(self.records, self.name)


def main() -> None:
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("step", choices=("start", "work", "wait", "stop"))
    parser.add_argument("name")
    parser.add_argument("state", type=Path)
    parser.add_argument("out", type=Path, nargs="?")
    given = parser.parse_args()
    host = Host(given.name, given.state.resolve())
    if given.step == "start":
        host.start()
    elif not host.records.exists():
        parser.error(f"nothing was started in {given.state}")
    elif given.step == "work":
        host.work()
    elif given.step == "wait":
        host.wait_for("busy")
    else:
        host.stop(given.out or parser.error("`stop` needs a folder for the records"))


if __name__ == "__main__":
    main()
