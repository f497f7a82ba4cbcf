"""Lists the faults that something else inflicts on whole hosts, from what their beacons answer.

A beacon shares its host's fate. After a silence, a new beacon means a kill, the answer to an old
ping a pause, and anything else a cut.
"""

import contextlib
import json
import os
import socket
import struct
import subprocess
import threading
import time

DEFAULT_PORT = 7399  # Just below the nodes'.
PING = struct.Struct("!dQ")  # When it was sent, and which beacon answered.
PING_GAP_SECONDS = 0.02
LEAST_SILENCE_SECONDS = 1  # Less is no fault, and excuses nothing.
STATUS_GAP_SECONDS = 0.2


def serve_beacon(port):
    life = int.from_bytes(os.urandom(8))
    with socket.socket(type=socket.SOCK_DGRAM) as beacon:
        beacon.bind(("", port))
        while True:
            ping, sender = beacon.recvfrom(PING.size)
            with contextlib.suppress(struct.error, OSError):
                beacon.sendto(PING.pack(PING.unpack(ping)[0], life), sender)


class Silences:
    """Turns one beacon's answers into faults."""

    def __init__(self):
        self._heard = self._life = None

    def hear(self, now, sent, life):
        heard, self._heard = self._heard, now
        former, self._life = self._life, life
        if heard is None or (life == former and now - heard < LEAST_SILENCE_SECONDS):
            return None
        waited = now - sent > (now - heard) / 2
        kind = "kill" if life != former else "pause" if waited else "cut"
        return {"kind": kind, "start": heard, "end": now}


class Witness:
    """Writes the faults to `path` while its `with` block runs."""

    def __init__(self, program, deployment, port, path):
        self._status = [program, "status", "--json", "--cluster", deployment.file]
        self._node_hosts = deployment.hosts
        self._hosts = {socket.gethostbyname(host): host for host in self._node_hosts.values()}
        self._port = port
        self._path = path
        self._silences = {}
        self._stop = threading.Event()
        self._writers = []

    def __enter__(self):
        self._path.touch(exist_ok=False)
        self._listener = threading.Thread(target=self._listen, daemon=True)
        self._listener.start()
        time.sleep(LEAST_SILENCE_SECONDS)
        if silent := [name for host, name in self._hosts.items() if host not in self._silences]:
            raise ConnectionError(f"no beacon answers at port {self._port} of {', '.join(silent)}")
        return self

    def __exit__(self, *_):
        self._stop.set()
        for thread in [self._listener, *self._writers]:
            thread.join()

    def _listen(self):
        with socket.socket(type=socket.SOCK_DGRAM) as pings:
            while not self._stop.is_set():
                for host in self._hosts:
                    with contextlib.suppress(OSError):
                        pings.sendto(PING.pack(time.time(), 0), (host, self._port))
                due = time.monotonic() + PING_GAP_SECONDS
                while (left := due - time.monotonic()) > 0:
                    pings.settimeout(left)
                    with contextlib.suppress(struct.error, OSError):
                        self._hear(*pings.recvfrom(PING.size))

    def _hear(self, answer, sender):
        silences = self._silences.setdefault(sender[0], Silences())
        if fault := silences.hear(time.time(), *PING.unpack(answer)):
            fault["nodes"] = [self._hosts[sender[0]]]
            self._writers.append(threading.Thread(target=self._write, args=[fault], daemon=True))
            self._writers[-1].start()

    def _write(self, fault):
        while fault["kind"] == "kill" and not self._stop.wait(STATUS_GAP_SECONDS):
            fault["ready"] = time.time()
            if self._runs(*fault["nodes"]):
                break
        with open(self._path, "a") as faults:
            faults.write(json.dumps(fault) + "\n")

    def _runs(self, host):
        status = subprocess.run(self._status, capture_output=True, check=False).stdout
        processes = json.loads(status)["processes"]
        ours = [p for p in processes if self._node_hosts[f"{p['role']}/{p['id']}"] == host]
        return all(process["state"] == "up" for process in ours)
