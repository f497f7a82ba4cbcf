"""python3 -m faults COMMAND. promises.md explains each."""

import argparse
import contextlib
import os
import random
import sys
import time
from pathlib import Path
from typing import NamedTuple

from . import (
    checker,
    churn,
    live,
    mixed,
    nemesis,
    network,
    steadiness,
    truth,
    twin,
    upgrade,
    witness,
)
from .clocks import Clocks
from .cluster import Cluster, scenario_inputs
from .deployment import Deployment
from .distance import Distance
from .history import History
from .members import Members
from .mixed_checker import MixedChecker
from .record import Record, read_lines
from .recorder import Recorder

HERE = Path(__file__).resolve().parent
ROUND_TRIP_OF_ZONES_MS = 30


class Form(NamedTuple):
    rounds: int  # Of every fault, five minutes each. With none, the short plan.
    burst_gap_seconds: int = 100
    switch_threads: int = 1
    greedy: bool = False
    zones: bool = False  # Then the rounds are of their losses.
    hold_seconds: tuple = nemesis.HOLD_SECONDS
    mixed: bool = False  # Then it has the faults and the further clients of mixed.py.


FORMS = {
    "short": Form(rounds=0, burst_gap_seconds=30),
    "full": Form(rounds=2),
    "crowded": Form(rounds=1, switch_threads=3, greedy=True),
    "ample": Form(rounds=0, burst_gap_seconds=30),
    "zones": Form(rounds=1, burst_gap_seconds=30, zones=True),
    "zones-full": Form(rounds=2, zones=True, hold_seconds=(10, 30)),
    "mixed": Form(rounds=0, mixed=True),
}


def run(options):
    own_network = network.enter()
    form = FORMS[options.form]
    distance = None
    if form.zones:
        options.round_trip, options.everywhere = options.round_trip or ROUND_TRIP_OF_ZONES_MS, True
    if options.round_trip or options.loss:
        if not own_network:
            sys.exit("Zones, --round-trip and --loss need root, nft and ip.")
        distance = Distance(
            options.round_trip / 1000, options.loss / 100, options.everywhere, form.zones
        )
    if form.mixed and (not own_network or options.members or options.clocks or options.restarts):
        sys.exit("`mixed` needs root, nft and ip, and takes no --members, --clocks or --restarts.")
    if not own_network:
        print("Pauses stand in for cuts, which need root, nft and ip.", file=sys.stderr)
    plan = nemesis.full_plan(options.seed, form.rounds) or nemesis.SHORT_PLAN
    if form.zones:
        plan = nemesis.ZONES_PLAN * form.rounds
    if form.mixed:
        plan = mixed.plan(options.seed)
    if options.restarts:
        plan = nemesis.RESTARTS_PLAN
    options.out.mkdir(parents=True, exist_ok=True)
    clocks = None
    if options.clocks:
        plan, clocks = nemesis.with_clock_errors(plan), Clocks(options.out)
    options.cluster = options.out / "cluster.toml"
    options.faults = options.out / "faults.jsonl"
    events = Record(options.out / "record.jsonl")
    inputs = scenario_inputs(HERE / f"{options.form}.toml", form.switch_threads, distance)
    link = options.program
    if options.upgrade_to:
        link = options.out.resolve() / "needlepoint"
        upgrade.install(options.program, link)
    with Cluster(link, inputs, options.out, own_network, distance, clocks) as cluster:
        cluster.start(cluster.nodes)
        cluster.await_ready()
        clients = options.seed, form.burst_gap_seconds, form.greedy
        members = Members(cluster, events, options.seed) if options.members else None
        staff = mixed.Staff(cluster.deployment, events, options.seed) if form.mixed else None
        breaker = mixed.OverlappingNemesis if form.mixed else nemesis.Nemesis
        recorder = Recorder(options.program, cluster.deployment, events, *clients)
        with recorder, staff or contextlib.nullcontext():
            if options.upgrade_to:
                plan = []
                upgrade.run(cluster, link, options.program, options.upgrade_to, options.faults)
            breaker(cluster, events, options.faults, options.seed, members).run(
                plan, form.hold_seconds
            )
        cluster.await_ready()
        if staff:
            staff.read_all_history()
        if options.upgrade_to:
            upgrade.note_stored_texts(cluster.deployment, events)
    return check(options)


def twins(options):
    folders = [options.out / "alone", options.out / "greedy"]
    with contextlib.ExitStack() as running:
        for folder in folders:
            folder.mkdir(parents=True)
            cluster = Cluster(options.program, scenario_inputs(HERE / "twins.toml"), folder)
            running.enter_context(cluster).start(cluster.nodes)
            cluster.await_ready()
            events, deployment = Record(folder / "record.jsonl"), cluster.deployment
            greedy = folder == folders[-1]
            recorder = Recorder(options.program, deployment, events, options.seed, None, greedy)
            running.enter_context(recorder)
        surge, begun = deployment.surge(), time.monotonic()
        window_seconds = deployment.get("/v1/status")["window_seconds"]
        twin.add_until_refused(deployment, events, random.Random(options.seed))
        end = begun + (surge["start_window"] + surge["windows"]) * window_seconds
        time.sleep(max(0, end - time.monotonic()))
    alone, crowded = (twin.first_queries_results(read_lines(f / "record.jsonl")) for f in folders)
    report = checker.Report()
    twin.check(report, crowded, alone)
    print(report, flush=True)
    options.out, options.cluster, options.faults = folder, deployment.file, None
    return check(options) or (1 if report.failures else 0)


def interfaces(options):
    own_network = network.enter()
    if not own_network:
        sys.exit("Virtual links need root, nft and ip.")
    options.out.mkdir(parents=True, exist_ok=True)
    record_file, faults_file = options.out / "record.jsonl", options.out / "faults.jsonl"
    events = Record(record_file)
    with Cluster(
        options.program, live.make_links(options.out), options.out, own_network
    ) as cluster:
        cluster.start(cluster.nodes)
        cluster.await_ready()
        deployment = cluster.deployment
        sender = live.Sender(events, deployment.get("/v1/status")["window_seconds"])
        burst_gap_seconds = FORMS["short"].burst_gap_seconds
        with sender, Recorder(options.program, deployment, events, options.seed, burst_gap_seconds):
            churn.submit(deployment, events, {live.NAME: live.QUERY}, random.Random(options.seed))
            plan = nemesis.RESTARTS_PLAN[:1] if options.restarts else live.PLAN
            nemesis.Nemesis(cluster, events, faults_file, options.seed).run(plan)
    report = checker.check(read_lines(record_file), read_lines(faults_file), None, [])
    live.check(report, read_lines(record_file))
    print(report)
    return 1 if report.failures else 0


def beacon(options):
    witness.serve_beacon(options.port)


def record(options):
    options.out.mkdir(parents=True, exist_ok=True)
    events = Record(options.out / "record.jsonl")
    deployment = Deployment(options.cluster)
    with contextlib.ExitStack() as running:
        if options.beacons:
            seen = options.out / "faults.jsonl"
            running.enter_context(witness.Witness(options.program, deployment, options.port, seen))
        running.enter_context(Recorder(options.program, deployment, events, options.seed))
        time.sleep(options.seconds)
    return 0


def check(options):
    events = read_lines(options.out / "record.jsonl")
    faults = read_lines(options.faults) if options.faults else []
    history, deployment = History(events), Deployment(options.cluster)
    traffic = deployment.traffic_options()
    kept = options.out / f"truth-{options.sample}.jsonl"
    control = options.out / "control.jsonl"
    partial = options.out / "partial.jsonl"
    if not control.exists():
        threads = ["--threads", str(deployment.switch_threads)]
        steadiness.run_control(options.program, traffic + threads, history.begin, partial)
        partial.rename(control)
    if not kept.exists():
        truth.evaluate(
            options.program, deployment, options.threads, history, partial, options.sample
        )
        partial.rename(kept)
    evidence = events, faults, truth.read(kept), read_lines(control)
    if any(event["event"] == "probe" for event in events):
        counts = truth.count(options.program, deployment, options.threads, history)
        report = MixedChecker(*evidence, counts).run()
    else:
        report = checker.check(*evidence)
    print(report)
    return 1 if report.failures else 0


def parse_options():
    parser = argparse.ArgumentParser(prog="python3 -m faults")
    commands = parser.add_subparsers(required=True)

    def command(action, description):
        added = commands.add_parser(action.__name__, help=description)
        added.set_defaults(action=action)
        program = os.environ.get("NEEDLEPOINT", HERE.parents[1] / "build" / "needlepoint")
        added.add_argument("--program", default=program, help="the needlepoint program")
        added.add_argument("--out", type=Path, required=True, help="the record's folder")
        return added

    running = command(run, "start a cluster here, record it through faults, and check")
    pairing = command(twins, "compare a cluster that gets greedy queries with one that does not")
    feeding = command(interfaces, "feed switches through virtual links, and count the packets")
    recording = command(record, "record a running cluster, while something else breaks it")
    checking = command(check, "check a record")
    answering = commands.add_parser("beacon", help="let a recorder see this host's faults")
    answering.set_defaults(action=beacon)
    running.add_argument("form", choices=FORMS)
    running.add_argument("--members", action="store_true", help="add and remove nodes in faults")
    running.add_argument("--clocks", action="store_true", help="step nodes' clocks too")
    running.add_argument("--upgrade-to", metavar="PROGRAM", help="in place of the faults")
    path = running.add_argument_group("the path between the switches and the other nodes")
    path.add_argument("--round-trip", type=float, default=0, metavar="MS")
    path.add_argument("--loss", type=float, default=0, metavar="PERCENT", help="each way")
    path.add_argument("--everywhere", action="store_true", help="between all nodes and clients")
    recording.add_argument("--seconds", type=float, required=True)
    recording.add_argument("--beacons", action="store_true", help="list the hosts' faults")
    for each in answering, recording:
        each.add_argument("--port", type=int, default=witness.DEFAULT_PORT, help="the beacons'")
    checking.add_argument("--faults", type=Path, help="what was broken when, as JSON Lines")
    for each in running, pairing, feeding, recording:
        each.add_argument("--seed", type=int, default=1)
    for each in running, feeding:
        each.add_argument("--restarts", action="store_true", help="of switches, and no faults")
    for each in recording, checking:
        each.add_argument("--cluster", type=Path, required=True, help="the cluster file")
    for each in running, pairing, checking:
        each.add_argument("--threads", type=int, default=os.cpu_count(), help="for the reference")
        each.add_argument("--sample", type=int, default=100, help="percent of queries to evaluate")
    return parser.parse_args()


if __name__ == "__main__":
    chosen = parse_options()
    sys.exit(chosen.action(chosen))
