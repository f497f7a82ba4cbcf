"""Floods one reader through a veth pair, and prints a JSON line for each rate. Needs root.

It moves into a network namespace of its own first, so no frame can leave.
"""

import argparse
import ctypes
import http.client
import json
import os
import re
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from harness.process import Failure, execute, find_program
from harness.scenario import ROOT, WINDOW_SECONDS, stock_queries

CLONE_NEWNET = 0x40000000
SCENARIO = ROOT / "scenarios" / "kestrel-calm.toml"
LINK_PROGRAM = Path(os.environ.get("LIVE_LINK", find_program().with_name("live_link")))
TOTAL = "query total { packets | reduce n = count() }\n"
PATIENCE_SECONDS = 60
FASTNETMON = """
disable_usage_report = on
enable_ban = off
enable_ban_ipv6 = off
enable_api = off
prometheus = on
prometheus_host = 127.0.0.1
prometheus_port = 26209
process_incoming_traffic = on
process_outgoing_traffic = on
mirror_afpacket = on
interfaces = near
enable_connection_tracking = {tracking}
networks_list_path = {folder}/networks
cli_stats_file_path = {folder}/screen
cli_stats_ipv6_file_path = {folder}/screen6
"""


@dataclass(frozen=True)
class Reader:
    pid: int
    # The packets that it counted from one window to another, and whether it vouches for that.
    count: Callable[[int, int], tuple[int, bool]] | None = None


@contextmanager
def started(*command: object) -> Iterator[int]:
    with (
        open("log", "a") as log,
        subprocess.Popen(list(map(str, command)), stdout=log, stderr=log) as process,
    ):
        try:
            yield process.pid
        finally:
            process.terminate()


def make_link(queues: int) -> None:
    if ctypes.CDLL(None).unshare(CLONE_NEWNET) != 0:
        raise Failure("a network namespace needs root")
    Path("/proc/sys/net/ipv6/conf/default/disable_ipv6").write_text("1")
    each = f"numtxqueues {queues} numrxqueues {queues}"
    execute(f"ip link add near {each} type veth peer name far {each}".split())
    for link in ("lo", "near", "far"):
        execute(["ip", "link", "set", link, "up"])
    execute(["ethtool", "-K", "near", "rxvlan", "off"])
    execute(["ethtool", "-K", "far", "txvlan", "off", "tx-vlan-stag-hw-insert", "off"])


@contextmanager
def needlepoint(given: argparse.Namespace) -> Iterator[Reader]:
    program = find_program()
    Path("q.npq").write_text(stock_queries() + TOTAL)
    Path("c.toml").write_text("[stream]\nnodes = 1\n[planner]\nnodes = 1\n[store]\nnodes = 1\n")
    hosts = [f"--{role}-hosts=127.0.0.1" for role in ("stream", "planner", "etcd")]
    inputs = ["--switch=tap=127.0.0.1/near", "--queries=q.npq", "--config=c.toml"]
    inputs += ["--xdp"] if given.reader == "xdp" else []
    execute([program, "init", "--out=cluster.toml", f"--threads={given.threads}", *hosts, *inputs])
    cluster = "--cluster=cluster.toml"

    def watch(*options: str) -> tuple[int, bool]:
        lines = execute([program, "watch", cluster, "--json", "total", *options], PATIENCE_SECONDS)
        results = [json.loads(line) for line in lines.output.splitlines()]
        counted = sum(row["n"] or 0 for result in results for row in result["rows"])
        return counted, all(result["status"] == "exact" for result in results)

    with (
        started(program, "etcd", cluster, "--dir=state", "--id=0"),
        started(program, "planner", cluster, "--dir=state", "--id=0"),
        started(program, "stream", cluster, "--dir=state", "--id=0"),
        started(program, "switch", cluster, "--dir=state", "--id=tap") as pid,
    ):
        end = time.monotonic() + PATIENCE_SECONDS
        time.sleep(2 * WINDOW_SECONDS)
        while not watch("--count=1")[1]:
            if time.monotonic() > end:
                raise Failure("no result of an idle link was exact")
        yield Reader(
            pid, lambda first, last: watch(f"--from={first}", f"--count={last - first + 1}")
        )


@contextmanager
def fastnetmon(given: argparse.Namespace) -> Iterator[Reader]:
    tracking = "on" if given.reader == "fastnetmon" else "off"
    Path("networks").write_text("198.18.0.0/15\n2001:db8::/32\n")
    Path("f.conf").write_text(FASTNETMON.format(tracking=tracking, folder=Path.cwd()))
    options = ["--configuration_file=f.conf", "--log_file=f.log", "--disable_pid_logic"]
    totals = [0]

    def count(_first: int, _last: int) -> tuple[int, bool]:
        time.sleep(WINDOW_SECONDS)
        connection = http.client.HTTPConnection("127.0.0.1:26209")
        connection.request("GET", "/metrics")
        page = connection.getresponse().read().decode()
        totals.append(int(re.findall(r"total_simple_packets_processed (\d+)", page)[0]))
        return totals[-1] - totals[-2], False

    with started("fastnetmon", *options) as pid:
        time.sleep(10)
        yield Reader(pid, count)


@contextmanager
def bare(_: argparse.Namespace) -> Iterator[Reader]:
    with started(LINK_PROGRAM, "read", "near", 3_600) as pid:
        time.sleep(1)
        yield Reader(pid)


READERS = {
    "rings": needlepoint,
    "xdp": needlepoint,
    "fastnetmon": fastnetmon,
    "fastnetmon-untracked": fastnetmon,
    "bare": bare,
}


def cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def flood(
    reader: Reader, given: argparse.Namespace, rate: int, cores: list[int]
) -> dict[str, object]:
    first, cpu_before = int(time.time() // WINDOW_SECONDS), cpu_seconds(reader.pid)
    sender = [LINK_PROGRAM, "send", "far", SCENARIO, given.frames, rate, given.seconds, *cores]
    sent = int(execute(sender).output)
    time.sleep(0.3)
    nanoseconds = (cpu_seconds(reader.pid) - cpu_before) / sent * 1e9
    figures: dict[str, object] = {"rate": sent // given.seconds, "ns": round(nanoseconds)}
    if reader.count:
        counted, exact = reader.count(first, int(time.time() // WINDOW_SECONDS))
        if counted > sent or (exact and counted < sent):
            raise Failure(f"{counted:,} packets were counted, but {sent:,} were sent")
        figures |= {"lost": sent - counted, "exact": exact}
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("reader", choices=READERS)
    parser.add_argument("rates", type=float, nargs="+", metavar="RATE", help="packets a second")
    parser.add_argument("--frames", choices=["short", "whole"], default="short")
    parser.add_argument("--threads", type=int, default=1, help="the reader's, each with a core")
    parser.add_argument("--senders", type=int, default=1, help="each has a core too")
    parser.add_argument("--seconds", type=int, default=6)
    given = parser.parse_args()
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) < given.threads + given.senders:
        raise Failure(f"it needs {given.threads + given.senders} cores")
    make_link(given.senders)
    with tempfile.TemporaryDirectory() as folder:
        os.chdir(folder)
        with READERS[given.reader](given) as reader:
            for thread in Path(f"/proc/{reader.pid}/task").iterdir():
                os.sched_setaffinity(int(thread.name), cores[: given.threads])
            for rate in given.rates:
                figures = flood(reader, given, int(rate), cores[-given.senders :])
                print(json.dumps(figures), flush=True)


if __name__ == "__main__":
    try:
        main()
    except Failure as failure:
        raise SystemExit(str(failure)) from None
