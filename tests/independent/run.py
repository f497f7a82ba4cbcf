"""Makes one record: starts a cluster, its users and its faults, and reads the history back."""

import multiprocessing
import threading
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from functools import partial
from pathlib import Path

from faults import network

from . import wire
from .clients import Clients
from .harm import Harm
from .lab import SFLOW_PORT, Lab, present, sleep_until
from .record import Recorder
from .traffic import ROUTER, TAPS, WINDOWS

LEAD_WINDOWS = 9  # To start the cluster and its standing queries before the first packet.


def _write_captures(folder: Path, seed: int) -> int:
    """Gives their first window."""
    folder.mkdir(parents=True)
    with ProcessPoolExecutor(len(TAPS)) as pool:
        captures = list(pool.map(partial(wire.draw_capture, seed), TAPS))
    first = present() + LEAD_WINDOWS
    for switch, capture in zip(TAPS, captures, strict=True):
        wire.write_capture(folder / f"{switch}.pcap", capture, first)
    return first


def make_record(program: Path, seed: int, file: Path) -> None:
    private = network.enter()
    if not private:
        raise SystemExit("This needs root, `ip` and `nft`.")
    first = _write_captures(file.parent / "traces", seed)
    last = first + WINDOWS - 1
    router = (SFLOW_PORT, seed, first)
    multiprocessing.Process(target=wire.export_sflow, args=router, daemon=True).start()
    recorder, lab = Recorder(file), Lab(program, file.parent, private, tight=seed % 2 == 1)
    try:
        for node in set(lab.nodes) - {f"switch/{ROUTER}"}:
            lab.start(node)
        if not lab.await_up():
            raise SystemExit("The cluster did not start.")
        clients = Clients(lab, recorder, seed, first)
        clients.set_up()
        if present() >= first - 2:
            raise SystemExit("The machine is too busy: the cluster started after its traffic.")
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
