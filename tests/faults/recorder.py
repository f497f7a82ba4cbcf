"""Runs the clients against a cluster, and writes down all that they send and get."""

import math
import os
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from . import churn, queries
from .watchers import CommandWatcher, StreamWatcher, stored_alerts

SAMPLE_GAP_SECONDS = 1
MAX_RESULTS_BEFORE_HOP = 300
WINDOWS_AFTER_LAST_CHANGE = 3
WINDOWS_TO_SETTLE = 3  # After the last that is checked, for late and doubled results to show.
MAX_SETTLE_SECONDS = 60
REQUESTS_AT_ONCE = 16  # One at a time, listing takes over a minute on a long path.


class Recorder:
    """Records while its `with` block runs. Nobody else may change queries meanwhile.

    With no `burst_gap_seconds`, it adds only the canaries.
    """

    def __init__(self, program, deployment, record, seed=1, burst_gap_seconds=120, greedy=False):
        self._program = program
        self._deployment = deployment
        self._record = record
        self._seed = seed
        self._burst_gap_seconds = burst_gap_seconds
        self._greedy = greedy
        self._stop_changing = threading.Event()
        self._stop_watching = threading.Event()
        self._threads = []

    def __enter__(self):
        deployment, record = self._deployment, self._record
        status = deployment.get("/v1/status")
        self._window_seconds = status["window_seconds"]
        running = self._list_queries()
        first_windows = [query["first_window"] for query in running.values()]
        first_window = max(first_windows)
        command = CommandWatcher("command", deployment, record, first_window)
        steady = StreamWatcher("steady", deployment, record, first_window)
        hopping = StreamWatcher("hopping", deployment, record, first_window)
        self._watchers = [command, steady, hopping]
        record.note(
            "begin",
            watchers=[watcher.name for watcher in self._watchers],
            hosts=deployment.hosts,
            zones=deployment.zones,
            window_seconds=self._window_seconds,
            budget=status["budget_tuples_per_second"],
            traffic_window=min(first_windows),
            first_window=first_window,
            queries=running,
            surge=deployment.surge(),
            greedy=self._greedy,
        )
        dice = random.Random(self._seed)
        stop = self._stop_watching
        self._spawn(command.follow, stop, self._program)
        self._spawn(steady.follow, stop, lambda: math.inf)
        self._spawn(hopping.follow, stop, lambda: dice.randint(1, MAX_RESULTS_BEFORE_HOP))
        for planner in range(len(deployment.apis)):
            self._spawn(self._sample_usage, planner)
        self._spawn(self._sample_load)
        churn.submit(deployment, record, queries.CANARIES, random.Random(self._seed))
        texts = {name: running[name]["text"] for name in running.keys() - queries.CANARIES.keys()}
        changes = churn.Churn(deployment, record, texts, self._seed, self._greedy)
        gap = self._burst_gap_seconds
        self._changer = gap and self._spawn(changes.run, self._stop_changing, gap)
        return self

    def __exit__(self, error_type, *_):
        self._stop_changing.set()
        try:
            if error_type is None:
                self._settle()
        finally:
            self._stop_watching.set()
        if error_type is None:
            for thread in self._threads:
                thread.join()
            window = int(time.time() / self._window_seconds)
            self._record.note("alerts", events=stored_alerts(self._deployment, window))

    def _settle(self):
        if self._changer:
            self._changer.join()
        last_window = int(time.time() / self._window_seconds) + WINDOWS_AFTER_LAST_CHANGE
        settled = last_window + WINDOWS_TO_SETTLE
        give_up = (settled + 1) * self._window_seconds + MAX_SETTLE_SECONDS
        while time.time() < give_up and any(w.latest_window < settled for w in self._watchers):
            time.sleep(0.1)
        self._record.note("end", last_window=last_window, queries=self._list_queries())

    def _spawn(self, target, *arguments):
        self._threads.append(threading.Thread(target=target, args=arguments, daemon=True))
        self._threads[-1].start()
        return self._threads[-1]

    def _list_queries(self):
        listed = self._deployment.get("/v1/queries")["queries"]
        names = [query["name"] for query in listed if query["last_window"] is None]
        with ThreadPoolExecutor(REQUESTS_AT_ONCE) as pool:
            return dict(zip(names, pool.map(self._show_query, names), strict=True))

    def _show_query(self, name):
        shown = self._deployment.get(f"/v1/queries/{name}")
        return {key: shown[key] for key in ("version", "first_window", "text", "coarse")}

    def _sample_usage(self, planner):
        while not self._stop_watching.wait(SAMPLE_GAP_SECONDS):
            status, answer = self._deployment.call(planner, "/v1/status")
            if status == 200:
                peaks = {
                    f"stream/{node['id']}": node["peak_tuples_per_second"]
                    for node in answer["stream_nodes"]
                }
                self._record.note("usage", peaks=peaks)

    def _sample_load(self):
        """For a reader who must tell a late cluster from an overloaded machine."""
        while not self._stop_watching.wait(SAMPLE_GAP_SECONDS):
            self._record.note("load", per_core=os.getloadavg()[0] / os.cpu_count())
