"""Makes one record: starts a cluster, its users and its faults, and reads the history back."""

import multiprocessing
import threading
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path

from faults import network

from . import wire
from .clients import Clients
from .harm import Harm
from .lab import SFLOW_PORT, Lab, present, sleep_until
from .record import Recorder
from .traffic import ROUTER, TAPS, WINDOWS

LEAD_WINDOWS = 8  # To write the captures and start the cluster.


def _write_captures(folder: Path, seed: int, first: int) -> None:
    folder.mkdir(parents=True)
    with ProcessPoolExecutor(len(TAPS)) as pool:
        jobs = [pool.submit(wire.write_capture, folder / f"{t}.pcap", seed, first) for t in TAPS]
    for job in jobs:
        job.result()


def make_record(program: Path, seed: int, file: Path) -> None:
    private = network.enter()
    if not private:
        raise SystemExit("This needs root, `ip` and `nft`.")
    first = present() + LEAD_WINDOWS
    last = first + WINDOWS - 1
    router = (SFLOW_PORT, seed, first)
    multiprocessing.Process(target=wire.export_sflow, args=router, daemon=True).start()
    _write_captures(file.parent / "traces", seed, first)
    recorder, lab = Recorder(file), Lab(program, file.parent, private, tight=seed % 2 == 1)
    try:
        for node in set(lab.nodes) - {f"switch/{ROUTER}"}:
            lab.start(node)
        if not lab.await_up():
            raise SystemExit("The cluster did not start.")
        clients = Clients(lab, recorder, seed, first)
        clients.set_up()
        for reader in clients.readers():
            threading.Thread(target=reader, daemon=True).start()
        jobs = clients.writers() + Harm(lab, recorder, seed, first).lanes()
        with ThreadPoolExecutor(len(jobs)) as pool:
            for job in [pool.submit(job) for job in jobs]:
                job.result()
        sleep_until(last + 3)
        clients.read_back(last)
        for node, process in lab.running.items():
            if process.poll() is not None:
                recorder.note("ended", who=node, status=process.returncode)
        time.sleep(1)
        recorder.note("run", seed=seed, first=first, last=last)
        recorder.close()
    finally:
        lab.close()
