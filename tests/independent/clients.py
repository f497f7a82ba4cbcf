"""The cluster's users. They note all that they send and get back, and judge nothing."""

import contextlib
import http.server
import itertools
import json
import random
import subprocess
import time
import uuid
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from faults.deployment import NETWORK_ERRORS

from .lab import ROUTER_ADDRESS, WEBHOOK_PORT, Lab, present, sleep_until
from .questions import STANDING, Query, draw_query
from .record import Recorder
from .traffic import ROUTER, SECONDS, TAPS, WINDOWS

EDITED = ["syn", "flood", "limits", "limits", "usage", "crowd", "volume", "newcomers", "hosts"]
ASKED = ["total", "syn", "flood", "half_open", "limits", "usage", "crowd", "top", "newcomers"]
ROUTER_JOINS = 19
ROUTER_DRAINS = {26: "drain", 31: "undrain", 38: "drain", 43: "undrain", 48: "drain"}
LAST_CHANGE = WINDOWS - 9
STEP = 4  # Windows.
PERCENTILE = 80


class Clients:
    def __init__(self, lab: Lab, recorder: Recorder, seed: int, first: int) -> None:
        self._lab, self._note, self._seed, self._first = lab, recorder.note, seed, first
        self._names = set(STANDING)

    def readers(self) -> list[Callable[[], None]]:
        """They never end."""
        streams = [
            lambda read=read, what=what: read(what)
            for read in (self._watch, self._hop)
            for what in ("result", "event")
        ]
        return [*streams, self._webhook, self._load, self._stalls]

    def writers(self) -> list[Callable[[], None]]:
        editors = [lambda team=team: self._edit(team) for team in "ab"]
        return [*editors, self._race, self._drain, self._router, self._ask]

    def set_up(self) -> None:
        for name, query in STANDING.items():
            self._change(query.request(name), name, query)

    def _call(self, planner: int, path: str, body: Any = None) -> tuple[int | None, Any, int]:
        """Tries the planners in turn, and also gives the one that answered."""
        for tried in itertools.count(planner):
            status, answer = self._lab.api.call(tried, path, body)
            if status not in (None, 429, 503) or tried > planner + 300:
                break
            time.sleep(0.1)
        return status, answer, tried

    def _change(self, body: Any, name: str = "", query: Query | None = None, at: int = 0) -> Any:
        """Sends it twice, as a client does that has missed the answer."""
        body, sent = body | {"id": uuid.uuid4().hex}, time.time()
        status, answer, planner = self._call(at, "/v1/changes", body)
        self._names.add(name)
        change = {"id": body["id"], "name": name, "query": query, "request": body, "sent": sent}
        self._note("change", **change, status=status, answer=answer)
        if status == 200:
            status, again, _ = self._call(planner + 1, "/v1/changes", body)
            self._note("retry", id=body["id"], status=status, answer=again)
        return answer

    def _turns(self, draw: random.Random, least: float, most: float) -> Iterator[None]:
        sleep_until(self._first + 2)
        while present() < self._first + LAST_CHANGE:
            yield
            time.sleep(draw.uniform(least, most))

    def _edit(self, team: str) -> None:
        draw = random.Random(f"{self._seed} {team}")
        slots = [(shape, draw.choice([1, 1, 2, 3])) for shape in draw.sample(EDITED, 5)]
        for _ in self._turns(draw, 2, 6):
            slot = draw.randrange(len(slots))
            name, query = f"{team}{slot}", draw_query(draw, *slots[slot])
            if draw.random() < 0.25:
                self._change({"remove": [name]}, name, at=slot)
            else:
                self._change(query.request(name), name, query, at=slot)

    def _race(self) -> None:
        draw, version = random.Random(f"{self._seed} race"), 0
        for _ in self._turns(draw, 8, 16):
            with ThreadPoolExecutor() as racers:
                edits = []
                for planner in draw.sample(range(3), 2):
                    query = draw_query(draw, "syn", 1)
                    body = query.request("raced") | {"replaces": {"raced": version}}
                    edits.append(racers.submit(self._change, body, "raced", query, planner))
            verdicts = [v for edit in edits for v in edit.result().get("verdicts", [])]
            version = max([version, *(verdict["version"] for verdict in verdicts)])

    def _drain(self) -> None:
        draw = random.Random(f"{self._seed} drain")
        for _ in self._turns(draw, 12, 25):
            switch = draw.choice(TAPS)
            self._change({"drain": [switch]}, at=draw.randrange(3))
            time.sleep(draw.uniform(2, 10))
            self._change({"undrain": [switch]}, at=draw.randrange(3))

    def _router(self) -> None:
        """It serves only at times, as no result is exact while it does."""
        sleep_until(self._first + ROUTER_JOINS - 1)
        self._change({"add_nodes": [{"role": "switch", "id": ROUTER, "address": ROUTER_ADDRESS}]})
        self._lab.start(f"switch/{ROUTER}")
        for window, verb in ROUTER_DRAINS.items():
            sleep_until(self._first + window - 1)
            self._change({verb: [ROUTER]})

    def _ask(self) -> None:
        draw = random.Random(f"{self._seed} past")
        for _ in self._turns(draw, 1, 3):
            query = draw_query(draw, draw.choice(ASKED), draw.choice([1, 1, 2]))
            low = draw.randint(self._first, present() - 1) // query.every * query.every
            high = low + query.every * draw.randint(1, 5) - 1
            total = query.reach == 1 and draw.random() < 0.3
            if high >= present():
                continue
            path = f"/v1/past?from={low}&to={high}&total={str(total).lower()}"
            status, page, planner = self._call(draw.randrange(3), path, query.request("asked"))
            items, question, after = [], page, 0
            while status == 200 and after is not None:
                path = f"/v1/past/{question['id']}?after={after}"
                status, page = self._lab.api.call(planner, path)
                items, after = items + page.get("items", []), page.get("next")
            asked = {"query": query, "low": low, "high": high, "total": total}
            self._note("past", **asked, status=status, error=page.get("error"), items=items)

    def _watch(self, what: str) -> None:
        words = ["watch", "--json", "--from", "oldest"] + (["--events"] if what == "event" else [])
        watch = self._lab.spawn("watch", *words, stdout=subprocess.PIPE)
        for line in watch.stdout or ():
            self._note(what, client="watch", item=json.loads(line))
        self._note("ended", who=f"watch of {what}s", status=watch.wait())

    def _hop(self, what: str) -> None:
        """Reads for a while from each planner in turn, and resumes by the last id."""
        resume: dict[str, str] = {}
        for planner in itertools.count():
            leave, event = time.time() + 5, {}
            with contextlib.suppress(*NETWORK_ERRORS):
                link = self._lab.api.send(planner, f"/v1/{what}s?from=oldest", headers=resume)
                with contextlib.closing(link), link.getresponse() as reply:
                    if reply.status not in (200, 429, 503):
                        self._note("ended", who=f"stream of {what}s", status=reply.status)
                    while reply.status == 200 and time.time() < leave:
                        line = reply.readline().decode()
                        if not line.endswith("\n"):
                            break
                        field, _, text = line.rstrip("\n").partition(": ")
                        event[field] = text
                        if line == "\n":
                            if "data" in event and event.get("event") != "failure":
                                self._note(what, client="hopper", item=json.loads(event["data"]))
                            resume = {"Last-Event-ID": event["id"]} if "id" in event else resume
                            event = {}
            time.sleep(0.1)

    def _webhook(self) -> None:
        note = self._note

        class Receiver(http.server.BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                with contextlib.suppress(OSError, ValueError):  # Its sender was killed.
                    body = self.rfile.read(int(self.headers["Content-Length"]))
                    note("event", client="webhook", item=json.loads(body))
                    self.send_response_only(204)
                    self.end_headers()

        http.server.ThreadingHTTPServer(("127.0.0.1", WEBHOOK_PORT), Receiver).serve_forever()

    def _load(self) -> None:
        for planner in itertools.count():
            status, answer = self._lab.api.call(planner, "/v1/status")
            for node in answer.get("stream_nodes", []) if status == 200 else []:
                share, peak = node["budget_tuples_per_second"], node["peak_tuples_per_second"]
                self._note("load", node=node["id"], share=share, peak=peak)
            time.sleep(SECONDS)

    def _stalls(self) -> None:
        """Shows when the machine itself was short of CPU."""
        while True:
            before = time.time()
            time.sleep(0.02)
            if (seconds := time.time() - before) > 0.2:
                self._note("stall", seconds=seconds)

    def read_back(self, last: int) -> None:
        span = "--from", self._first, "--to", last
        for name in sorted(self._names - {""}):
            for item in self._lab.command("history", name, *span)[1]:
                self._note("result", client="history", item=item)
        for item in self._lab.command("history", "--events", "--from", self._first - 9)[1]:
            self._note("event", client="history", item=item)
        for name in "usage", "total", "long_usage":
            steps = "history", name, *span, "--step", f"{STEP * SECONDS}s"
            ranked = self._lab.command(*steps, "--percentile", PERCENTILE)[1]
            self._note("steps", name=name, items=self._lab.command(*steps)[1], ranked=ranked)
        self._note("listed", answer=self._call(0, "/v1/queries")[1])
        after = ""
        while after is not None:
            page = self._call(0, "/v1/change-log" + (after and f"?after={after}"))[1]
            for item in page["items"]:
                self._note("logged", item=item)
            after = page["next"]
