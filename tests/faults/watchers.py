"""Clients that follow all results, and note when each arrives."""

import contextlib
import itertools
import json
import subprocess
import threading
import time

from .deployment import DIE_WITH_PARENT, NETWORK_ERRORS

RECONNECT_GAP_SECONDS = 0.05
QUIET_SECONDS = 5


class Watcher:
    """A subclass has `follow`, which returns once `stop` is set."""

    def __init__(self, name, deployment, record, first_window):
        self.name = name
        self.latest_window = 0
        self._deployment = deployment
        self._record = record
        self._first_window = first_window

    def _deliver(self, line):
        self._record.note("result", watcher=self.name, line=line)
        with contextlib.suppress(ValueError, KeyError):  # The checker reports a malformed one.
            self.latest_window = max(self.latest_window, json.loads(line)["window"])


class CommandWatcher(Watcher):
    """Reads the output of `needlepoint watch`."""

    def follow(self, stop, program):
        command = [*DIE_WITH_PARENT, program, "watch", "--cluster", self._deployment.file, "--json"]
        command += ["--from", str(self._first_window)]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as watch:
            threading.Thread(target=lambda: (stop.wait(), watch.kill()), daemon=True).start()
            for line in watch.stdout:
                if line.endswith("\n"):
                    self._deliver(line[:-1])
        if not stop.is_set():
            self._record.note("watch_failed", watcher=self.name, why=f"exit {watch.returncode}")


class StreamWatcher(Watcher):
    """Reads server-sent events, and resumes at the next planner."""

    _last_id = None

    def follow(self, stop, results_per_connection):
        for planner in itertools.count(1):
            try:
                self._read(planner, stop, results_per_connection())
            except NETWORK_ERRORS as error:
                self._record.note("reconnect", watcher=self.name, why=repr(error))
            if stop.wait(RECONNECT_GAP_SECONDS):
                return

    def _read(self, planner, stop, results_wanted):
        path = f"/v1/results?from={self._first_window}"
        headers = {"Last-Event-ID": self._last_id} if self._last_id else {}
        with contextlib.closing(self._deployment.send(planner, path, None, headers)) as connection:
            for event in _stream(connection):
                self._last_id = event.get("id", self._last_id)
                if event.get("event") == "result":
                    self._deliver(event["data"])
                    results_wanted -= 1
                if results_wanted == 0 or stop.is_set():
                    return


def stored_alerts(deployment, until_window):
    """Every alert event until one of that window comes, or the stream falls quiet."""
    alerts = []
    with contextlib.closing(deployment.send(0, "/v1/events?from=oldest")) as connection:
        latest = time.monotonic()
        for event in _stream(connection):
            if event.get("event") == "alert":
                alerts.append(json.loads(event["data"]))
                latest = time.monotonic()
                if alerts[-1]["window"] >= until_window:
                    return alerts
            elif time.monotonic() - latest > QUIET_SECONDS:
                return alerts
    raise ConnectionError("the stream of alert events ended")


def _stream(connection):
    """The events of an answer. A refusal or a failure is raised, with the planner's reason."""
    response = connection.getresponse()
    if response.status != 200:
        raise ConnectionError(f"HTTP {response.status}: {response.read()!r}")
    for event in _events(response):
        if event.get("event") == "failure":
            raise ConnectionError(event["data"])
        yield event


def _events(response):
    """An event that the connection cuts short is dropped."""
    event = {}
    for line in response:
        if line == b"\n":
            yield event
            event = {}
        elif line.endswith(b"\n"):
            field, _, value = line[:-1].decode().partition(": ")
            event[field] = value
