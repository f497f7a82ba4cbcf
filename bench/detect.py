#!/usr/bin/env python3
"""Times flood detection by Needlepoint and by FastNetMon, in turns. Needs root and a C compiler.

It moves into network and mount namespaces of its own first, so no packet can leave.
Each flood has a victim of its own and starts at a random moment, so floods may overlap.
A time runs from the flood's first packet to the webhook's request, or to the notify script's start.
The exit status is 1 if a tool raises a false alarm, or Needlepoint misses a target.
The floor is when the packets of one aligned window first exceed the threshold's count.
"""

import argparse
import ctypes
import http.server
import json
import math
import os
import random
import shutil
import statistics
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import asdict, dataclass
from pathlib import Path

from harness.process import find_program
from harness.table import NOTHING, Table

CLONE_NEWNS, CLONE_NEWNET = 0x20000, 0x40000000
THRESHOLD_PPS = 1_000
BACKGROUND_PPS, BACKGROUND_HOSTS = 20_000, 4_096
SLOT_SECONDS = 3  # One flood of each kind starts somewhere in each slot.
# The multiple of the threshold, and the seconds for which it lasts.
ATTACKS = {
    "1.5x": (1.5, 9.0),
    "5x": (5, 5.0),
    "50x": (50, 4.0),
    "pulse-5x": (5, 0.4),
    "pulse-50x": (50, 0.4),
}
# The number is Needlepoint's window, or FastNetMon's averaging time, in seconds.
DEFAULTS = ["needlepoint:3", "fastnetmon:5"]
MOST_OVER_FLOOR_SECONDS = 0.25
MOST_OF_FASTNETMON = 0.5
PARTS = Path(__file__).resolve().with_name("detect_parts")

FASTNETMON = """
disable_usage_report = on
enable_api = off
prometheus = off
exabgp = off
gobgp = off
enable_ban = on
ban_time = 1900
ban_details_records_count = 20
ban_for_pps = on
threshold_pps = {threshold}
process_incoming_traffic = on
process_outgoing_traffic = on
enable_connection_tracking = on
mirror_afpacket = on
mirror_af_packet_fanout_mode = cpu
interfaces = near
check_period = 1
speed_calculation_delay = 1
average_calculation_time = {seconds:.0f}
notify_script_path = {folder}/notify
networks_list_path = {folder}/networks
cli_stats_file_path = {folder}/screen
cli_stats_ipv6_file_path = {folder}/screen6
"""
QUERY = f"""query flood {{
  packets | filter ip.dst in 198.18.0.0/16 | reduce n = count() by ip.dst
    | filter n > {THRESHOLD_PPS} pps
}}
"""

# Returns the time of each victim's first notification.
Notices = Callable[[], dict[str, float]]


@dataclass
class Trial:
    setup: str
    round: int
    attack: str
    first_packet: float
    sender_lag: float
    floor: float | None
    delay: float | None


def run(*command: object, text: str = "") -> str:
    done = subprocess.run(
        list(map(str, command)), input=text, capture_output=True, text=True, timeout=600
    )
    if done.returncode != 0:
        raise SystemExit(f"{command[0]} failed: {done.stdout}{done.stderr}")
    return done.stdout


def isolate(folder: Path) -> None:
    if ctypes.CDLL(None).unshare(CLONE_NEWNET | CLONE_NEWNS) != 0:
        raise SystemExit("namespaces need root")
    run("mount", "--make-rprivate", "/")
    run("mount", "--bind", folder, "/var/log")  # FastNetMon writes its reports there.
    Path("/proc/sys/net/ipv6/conf/default/disable_ipv6").write_text("1")
    run(*"ip link add near type veth peer name far".split())
    for link in ("lo", "near", "far"):
        run("ip", "link", "set", link, "up")


@contextmanager
def needlepoint(program: Path, seconds: float) -> Iterator[Notices]:
    notices: dict[str, float] = {}

    class Hook(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_POST(self) -> None:
            event = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
            if event["event"] == "start" and event["key"] and event["certainty"] == "certain":
                notices.setdefault(event["key"]["ip.dst"], time.time())
            self.send_response(204)
            self.end_headers()

        def log_message(self, *_: object) -> None:
            pass

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Hook) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        Path("q.npq").write_text(QUERY)
        Path("c.toml").write_text(
            f'window = "{round(seconds * 1000)}ms"\n'
            f'[alerts]\nwebhooks = ["http://127.0.0.1:{server.server_port}/"]\n'
        )
        try:
            run(program, "up", "--dir=np", "--interface=near", "--queries=q.npq", "--config=c.toml")
            for _ in range(40):
                line = run(program, "watch", "--dir=np", "--json", "--count=1", "flood")
                if json.loads(line)["status"] == "exact":
                    break
            else:
                raise SystemExit("no result of an idle link was exact")
            yield lambda: notices
        finally:
            subprocess.run([program, "down", "--dir=np", "--purge"], capture_output=True)
            server.shutdown()


@contextmanager
def fastnetmon(_: Path, seconds: float) -> Iterator[Notices]:
    folder = Path.cwd()
    Path("networks").write_text("198.18.0.0/16\n")
    Path("bans").write_text("")
    Path("notify").write_text(
        f'#!/bin/bash\n[ "$4" = ban ] && echo "$1 $EPOCHREALTIME" >> {folder}/bans\n'
        "cat > /dev/null\n"
    )
    Path("notify").chmod(0o755)
    Path("f.conf").write_text(
        FASTNETMON.format(threshold=THRESHOLD_PPS, seconds=seconds, folder=folder)
    )

    def notices() -> dict[str, float]:
        lines = reversed(Path("bans").read_text().splitlines())
        return {victim: float(at) for victim, at in map(str.split, lines)}

    options = ["--configuration_file=f.conf", "--log_file=f.log", "--disable_pid_logic"]
    environment = os.environ | {"LD_PRELOAD": str(folder / "few_cores.so"), "LC_ALL": "C"}
    with subprocess.Popen(
        ["fastnetmon", *options],
        env=environment,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.STDOUT,
    ) as process:
        try:
            time.sleep(3)
            yield notices
        finally:
            process.kill()


def floor(start: float, factor: float, lasts: float, window: float) -> float | None:
    needed, left = window / factor, window - start % window
    proved = needed if needed < left else left + needed
    return proved if proved < lasts else None


def measure(program: Path, setup: str, number: int, each: int, seed: int) -> Iterator[Trial]:
    tool, seconds = setup.split(":")[0], float(setup.split(":")[1])
    draw = random.Random(f"{seed} {number}")
    attacks = [(name, (i + draw.random()) * SLOT_SECONDS) for name in ATTACKS for i in range(each)]
    length = max(at + ATTACKS[name][1] for name, at in attacks) + 2
    base = 198 << 24 | 18 << 16
    with {"needlepoint": needlepoint, "fastnetmon": fastnetmon}[tool](program, seconds) as notices:
        zero = time.time() + 2
        plan = [f"{zero - 1.9} {length + 2} {BACKGROUND_PPS} {base + 256} {BACKGROUND_HOSTS}"]
        for host, (name, at) in enumerate(attacks, 1):
            factor, lasts = ATTACKS[name]
            plan.append(f"{zero + at} {lasts} {factor * THRESHOLD_PPS} {base + host} 1")
        sent = run("./sender", text="\n".join(plan)).splitlines()[1:]
        time.sleep(1.5)
        heard = dict(notices())
    for host, ((name, _), line) in enumerate(zip(attacks, sent, strict=True), 1):
        first, lag = map(float, line.split())
        alerted = heard.pop(f"198.18.0.{host}", None)
        least = floor(first, *ATTACKS[name], seconds) if tool == "needlepoint" else None
        yield Trial(
            setup, number, name, first, lag, least, None if alerted is None else alerted - first
        )
    if heard:
        raise SystemExit(f"{setup} raised false alarms: {sorted(heard)}")


def median(values: list[float | None]) -> float:
    return statistics.median(math.inf if value is None else value for value in values)


def spread(values: list[float | None]) -> str:
    known = [value for value in values if value is not None]
    return f"{median(values):.2f}, {max(known):.2f} ({len(known)})" if known else NOTHING


def report(trials: list[Trial], setups: list[str]) -> bool:
    """Whether the defaults have met their targets, as far as they were run."""
    cells = {
        (setup, name): [t for t in trials if (t.setup, t.attack) == (setup, name)]
        for setup in setups
        for name in ATTACKS
    }
    delays = {cell: [trial.delay for trial in some] for cell, some in cells.items()}
    floors = {cell: [trial.floor for trial in some] for cell, some in cells.items()}
    rows = []
    for setup in setups:
        rows.append([setup, *(spread(delays[setup, name]) for name in ATTACKS)])
        if setup.startswith("needlepoint"):
            rows.append(["its floor", *(spread(floors[setup, name]) for name in ATTACKS)])
    note = (
        "The median and worst seconds from a flood's first packet to its alert, and how many of "
        f"{len(trials) // len(cells)} were found. The sender was at most "
        f"{max(trial.sender_lag for trial in trials):.3f} s behind."
    )
    print(Table("Time to detect", note, ["setup", *ATTACKS], rows).markdown())
    ours, theirs = DEFAULTS
    met = True
    for name in (name for name in ATTACKS if ours in setups and not name.startswith("pulse")):
        target = median(floors[ours, name]) + MOST_OVER_FLOOR_SECONDS
        if theirs in setups:
            target = min(target, MOST_OF_FASTNETMON * median(delays[theirs, name]))
        met &= median(delays[ours, name]) <= target
        print(f"{name}: {median(delays[ours, name]):.2f} s, against a target of {target:.2f}")
    return met


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--setups", nargs="+", default=DEFAULTS, metavar="TOOL:SECONDS")
    parser.add_argument("--rounds", type=int, default=2)
    parser.add_argument(
        "--each",
        type=int,
        default=12,
        choices=range(1, 51),
        metavar="1..50",
        help="floods of each kind in a round",
    )
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--trials", type=Path, help="gets a JSON line for each flood")
    given = parser.parse_args()
    program, log = find_program(), given.trials and given.trials.resolve()
    setups = [s for s in given.setups if s.startswith("needlepoint") or shutil.which("fastnetmon")]
    trials: list[Trial] = []
    with tempfile.TemporaryDirectory() as folder:
        os.chdir(folder)
        isolate(Path(folder))
        cores = min(4, len(os.sched_getaffinity(0)))
        run("cc", "-O2", PARTS / "sender.c", "-o", "sender")
        run(*f"cc -shared -fPIC -DCORES={cores} -o few_cores.so".split(), PARTS / "few_cores.c")
        for number in range(given.rounds):
            for setup in setups:
                trials += measure(program, setup, number, given.each, given.seed)
                if log:
                    log.write_text("".join(json.dumps(asdict(trial)) + "\n" for trial in trials))
    raise SystemExit(0 if report(trials, setups) else 1)


if __name__ == "__main__":
    main()
