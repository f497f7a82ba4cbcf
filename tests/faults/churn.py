"""Clients that add, replace and remove queries, and retry until they are answered."""

import contextlib
import itertools
import random
import threading
import time
import uuid

from . import queries
from .deployment import NETWORK_ERRORS

CHANGE_GAP_SECONDS = 3
BURST_SIZE = 100
SPARE_NAMES = 60  # With the cluster's own, enough for a burst.
THRESHOLD_FACTORS = (0.8, 1, 1.5)
GREEDY_WEIGHT = 15  # About three in four of the texts that are drawn.
REMOVAL_SHARE = 0.6  # Of the changes to a running query. It keeps about half the names in use.
HANG_UP_SHARE = 0.15  # Requests whose first answer is thrown away unread.
REPEAT_SHARE = 0.25  # Requests that are sent again after their answer.
ANSWER_SECONDS = 4
RETRY_GAP_SECONDS = 0.2
GIVE_UP_SECONDS = 120


def submit(deployment, record, changes, dice, **fields):
    """Makes `changes`, a text or None for each name. Gives the verdicts; none if it gave up."""
    body = {
        "sources": [{"path": name, "text": text} for name, text in changes.items() if text],
        "remove": [name for name, text in changes.items() if not text],
        **fields,
    }
    return send_until_answered(deployment, record, body, {"changes": changes}, dice)


def send_until_answered(deployment, record, body, note, dice):
    """The record's event for the request gets the fields of `note`."""
    request = uuid.uuid4().hex
    body = body | {"id": request}
    record.note("request", id=request, **note)
    planners = itertools.count(dice.randrange(len(deployment.apis)))
    if dice.random() < HANG_UP_SHARE:
        with contextlib.suppress(*NETWORK_ERRORS):
            deployment.send(next(planners), "/v1/changes", body).close()
        record.note("answer", id=request, status=None, body={"error": "the client hung up"})
    repeat = dice.random() < REPEAT_SHARE
    verdicts = []
    give_up = time.monotonic() + GIVE_UP_SECONDS
    while time.monotonic() < give_up:
        status, answer = deployment.call(next(planners), "/v1/changes", body, ANSWER_SECONDS)
        record.note("answer", id=request, status=status, body=answer)
        if status == 200:
            verdicts = answer["verdicts"]
            if not repeat:
                break
            repeat = False
        elif status not in (None, 429, 503):
            break
        time.sleep(RETRY_GAP_SECONDS)
    return verdicts


class Churn:
    """Changes every other query, and some new ones. A name has one request open at most."""

    def __init__(self, deployment, record, texts, seed, greedy):
        self._deployment = deployment
        self._record = record
        self._dice = random.Random(seed)
        self._lock = threading.Lock()
        self._clients = []
        self._running = {name: texts[name] for name in sorted(texts)[::2]}
        self._idle = set(self._running) | {f"churn_{i}" for i in range(SPARE_NAMES)}
        self._variants = [
            queries.with_threshold_scaled(text, factor)
            for text in self._running.values()
            for factor in THRESHOLD_FACTORS
        ]
        if greedy:
            self._variants += queries.GREEDY * GREEDY_WEIGHT

    def run(self, stop, burst_gap_seconds):
        """Returns once `stop` is set and every request has ended."""
        ticks_per_burst = round(burst_gap_seconds / CHANGE_GAP_SECONDS)
        burst_shapes = itertools.cycle([[1] * BURST_SIZE, [BURST_SIZE]])
        # The gaps vary, so that requests come at every point of a window.
        for tick in itertools.count(1):
            if stop.wait(CHANGE_GAP_SECONDS * self._dice.uniform(0.5, 1.5)):
                break
            bursts = tick % ticks_per_burst == ticks_per_burst // 2
            for size in next(burst_shapes) if bursts else [1]:
                self._start_request(size)
        for client in self._clients:
            client.join()

    def _start_request(self, size):
        with self._lock:
            names = self._dice.sample(sorted(self._idle), min(size, len(self._idle)))
            self._idle -= set(names)
            changes = {name: self._next_text(name) for name in names}
        if changes:
            dice = random.Random(self._dice.random())
            self._clients.append(threading.Thread(target=self._make, args=(changes, dice)))
            self._clients[-1].start()

    def _next_text(self, name):
        if name in self._running and self._dice.random() < REMOVAL_SHARE:
            return None
        return queries.renamed(self._dice.choice(self._variants), name)

    def _make(self, changes, dice):
        verdicts = submit(self._deployment, self._record, changes, dice)
        with self._lock:
            for verdict in verdicts:
                name = verdict["name"]
                self._idle.add(name)
                if verdict["kind"] == "removed":
                    self._running.pop(name, None)
                elif verdict["kind"] in ("admitted", "coarse"):
                    self._running[name] = changes[name]
