#!/usr/bin/env python3
"""Drops attacks with Flowspec rules in GoBGP, for as long as their alerts last.

    needlepoint watch --events --from oldest | block_with_gobgp.py --never-block never.txt

It acts only on certain alerts of queries with a label such as `block = "TCP SYN"`. It inspects
an alert's victims together, and announces a rule for each of their prefixes and each kind of
traffic whose name begins with those words.
When it stops, it withdraws its rules. `inspect` finds the cluster by the environment.
"""

import argparse
import json
import logging
import signal
import subprocess
import sys
import threading
import time
from dataclasses import dataclass, field
from ipaddress import IPv4Network, IPv6Network, ip_network
from pathlib import Path
from typing import Any

Network = IPv4Network | IPv6Network
Rule = tuple[str, ...]  # The address family, and the words of the match.

VICTIM_COLUMNS = ("ip.dst", "ipv6.dst", "net.dst", "net")
SHORTEST_PREFIX = {4: 24, 6: 48}
LEAST_SHARE = 0.1  # Of the victim's packets, for a kind to be blocked.
RETRY_SECONDS = 30
MOST_INSPECTED = 256  # Prefixes, at once.
STOP_SIGNALS = (signal.SIGINT, signal.SIGTERM, signal.SIGHUP, signal.SIGQUIT)


@dataclass
class Attack:
    query: str
    kinds: str  # With commas between.
    victims: list[Network] = field(default_factory=list)
    rules: dict[Network, list[Rule]] = field(default_factory=dict)
    inspected: set[Network] = field(default_factory=set)  # Others have borrowed their rules.
    tried: dict[Network, float] = field(default_factory=dict)  # When each last was.
    at_once: int = MOST_INSPECTED
    next_try: float = 0

    def uninspected(self) -> list[Network]:
        left = (victim for victim in self.victims if victim not in self.inspected)
        return sorted(left, key=lambda victim: self.tried.get(victim, 0))

    def wanted_rules(self) -> list[Rule]:
        """A prefix that has grown keeps the rules of its parts until it has its own."""
        current = {victim for victim in self.victims if victim in self.rules}
        return [
            rule
            for victim, rules in self.rules.items()
            if victim in current or current.isdisjoint(around(victim))
            for rule in rules
        ]


def output_of(*command: str) -> str | None:
    # In a session of its own, so that a closing terminal does not stop a withdrawal.
    done = subprocess.run(
        command, stdin=subprocess.DEVNULL, capture_output=True, text=True, start_new_session=True
    )
    if done.returncode != 0:
        logging.error("%s failed: %s", command[0], (done.stderr + done.stdout).strip())
    return done.stdout if done.returncode == 0 else None


def victim_in(key: dict[str, Any]) -> Network | None:
    try:
        return next((ip_network(str(key[name])) for name in VICTIM_COLUMNS if name in key), None)
    except ValueError:
        return None


def around(net: Network) -> list[Network]:
    return [net.supernet(new_prefix=length) for length in range(net.prefixlen + 1)]


def leading_bits(net: Network, length: int) -> tuple[int, int, int]:
    """Like a supernet, but quick enough for each of a carpet's rows."""
    return net.version, length, int(net.network_address) >> (net.max_prefixlen - length)


def victims_of(event: dict[str, Any]) -> list[Network]:
    """A group's prefixes hold no net without a victim, so they may be wider than a key may."""
    listed = event.get("prefixes", {})
    for column in VICTIM_COLUMNS:
        if column in listed:
            return [ip_network(prefix) for prefix in listed[column]]
    victim = victim_in(event["key"] or {})
    return [victim] if victim and victim.prefixlen >= SHORTEST_PREFIX[victim.version] else []


def blockable_parts(victim: Network, never: list[Network]) -> list[Network]:
    near = [net for net in never if net.version == victim.version and net.overlaps(victim)]
    if not near:
        return [victim]
    is_all_listed = any(net.prefixlen <= victim.prefixlen for net in near)
    if is_all_listed or victim.prefixlen >= SHORTEST_PREFIX[victim.version]:
        logging.info("sparing %s: it is on the never-block list", victim)
        return []
    return [part for half in victim.subnets() for part in blockable_parts(half, near)]


def attacked_in(attack: Attack, report: dict[str, Any]) -> list[Network]:
    """The victims that the query names in the inspected window, which may be a pause."""
    watch = (
        "needlepoint",
        "watch",
        attack.query,
        f"--from={report['window']}",
        "--count=1",
        "--json",
    )
    result = json.loads(output_of("timeout", "10", *watch) or "{}")
    if result.get("start") != report["start"]:
        return []
    named = {net for net in map(victim_in, result["rows"]) if net}
    lengths = {victim.prefixlen for victim in attack.victims}
    inside = {leading_bits(net, n) for n in lengths for net in named if n <= net.prefixlen}
    return [
        victim
        for victim in attack.victims
        if leading_bits(victim, victim.prefixlen) in inside or not named.isdisjoint(around(victim))
    ]


def find_rules(attack: Attack, report: dict[str, Any], victim: Network) -> list[Rule]:
    wanted = tuple(f"{kind.strip()} " for kind in attack.kinds.split(","))
    return [
        (report["flowspec_family"], "destination", str(victim), *kind["flowspec"][2:])
        for kind in report["kinds"]
        if kind["flowspec"]
        and kind["share"] >= LEAST_SHARE
        and f"{kind['name']} ".startswith(wanted)
    ]


def inspect(attack: Attack) -> None:
    waiting = attack.uninspected()
    if not waiting:  # An event has just changed them.
        return
    chosen = [victim for victim in waiting if victim.version == waiting[0].version]
    chosen = chosen[: attack.at_once]
    attack.tried.update(dict.fromkeys(chosen, time.monotonic()))
    name = f"{chosen[0]} and {len(chosen) - 1} more" if len(chosen) > 1 else chosen[0]
    output = output_of("needlepoint", "inspect", *map(str, chosen), "--quick", "--json")
    attack.next_try = time.monotonic()
    if not output and len(chosen) > 1:  # The switches keep room for only one prefix.
        attack.at_once = 1
        return
    report = json.loads(output or '{"kinds": []}')
    attacked = attacked_in(attack, report) if output else chosen
    if not any(victim.overlaps(one) for victim in chosen for one in attacked):
        logging.info("sparing %s for now: no attack in the inspected window", name)
    elif find_rules(attack, report, chosen[0]):
        for victim in attacked:
            if victim in chosen or (
                victim.version == chosen[0].version and victim not in attack.rules
            ):
                attack.rules[victim] = find_rules(attack, report, victim)
        attack.inspected.update(victim for victim in attacked if victim in chosen)
    else:
        attack.next_try += RETRY_SECONDS
        logging.info("sparing %s for now: no flood of %s was found", name, attack.kinds)


class Blocker:
    def __init__(self, never: list[Network], max_rules: int, gobgp: str) -> None:
        self.never = never
        self.max_rules = max_rules
        self.gobgp = gobgp
        self.attacks: dict[str, Attack] = {}  # By the alert's id, the oldest first.
        self.announced: set[Rule] = set()
        self.over_cap: set[Rule] = set()

    def read_events(self) -> None:
        with open(0, closefd=False) as lines:
            for line in lines:
                self.take(json.loads(line))

    def take(self, event: dict[str, Any]) -> None:
        kind = event.get("labels", {}).get("block")
        is_over = event["event"] == "end" or not kind
        if event["id"] in self.attacks and (is_over or self.attacks[event["id"]].kinds != kind):
            del self.attacks[event["id"]]
        if is_over:
            return
        victims = victims_of(event)
        if event.get("certainty", "certain") != "certain":
            logging.info("sparing %s: its alert is only suspected", event["key"])
        elif not victims:
            logging.info("sparing %s: it is no single victim or net", event["key"])
        else:
            parts = [part for victim in victims for part in blockable_parts(victim, self.never)]
            self.attacks.setdefault(event["id"], Attack(event["query"], kind)).victims = parts

    def change(self, verb: str, rule: Rule) -> bool:
        family, *match = rule
        rib = ("gobgp", "--target", self.gobgp, "global", "rib", "-a", family)
        done = output_of(*rib, verb, "match", *match, "then", "discard") is not None
        if done:
            logging.info("%s %s", "blocked" if verb == "add" else "unblocked", " ".join(match))
        return done

    def announce_only(self, wanted: list[Rule]) -> None:
        for rule in self.announced - set(wanted):
            if self.change("del", rule):
                self.announced.remove(rule)
        reported, self.over_cap = self.over_cap, set()
        for rule in wanted:
            if rule in self.announced:
                continue
            if len(self.announced) < self.max_rules:
                self.announced.add(rule)  # First, so that a stop in between withdraws it.
                if not self.change("add", rule):
                    self.announced.remove(rule)
            else:
                self.over_cap.add(rule)
        for rule in self.over_cap - reported:
            logging.warning("over the cap: %s", " ".join(rule[1:]))

    def step(self) -> None:
        attacks = list(self.attacks.values())
        self.announce_only([rule for attack in attacks for rule in attack.wanted_rules()])
        due = [one for one in attacks if one.uninspected() and one.next_try <= time.monotonic()]
        if due and not self.over_cap:
            inspect(min(due, key=lambda one: one.next_try))
        else:
            time.sleep(0.1)


def read_networks(path: str) -> list[Network]:
    try:
        lines = (line.partition("#")[0].strip() for line in Path(path).read_text().splitlines())
        return [ip_network(line) for line in lines if line]
    except (OSError, ValueError) as error:
        raise argparse.ArgumentTypeError(error) from error


def stop(*_: object) -> None:
    for number in STOP_SIGNALS:  # A second one must not interrupt the withdrawal.
        signal.signal(number, signal.SIG_IGN)
    sys.exit()


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("--never-block", type=read_networks, required=True, help="a file with a prefix a line")
    add("--max-rules", type=int, default=10, help="the most rules at once (%(default)s)")
    add("--gobgp", default="127.0.0.1:50051", help="the API of gobgpd (%(default)s)")
    options = parser.parse_args()
    logging.basicConfig(level=logging.INFO, format="%(message)s")
    for number in STOP_SIGNALS:
        if number != signal.SIGHUP or signal.getsignal(number) != signal.SIG_IGN:  # As by nohup.
            signal.signal(number, stop)

    blocker = Blocker(options.never_block, options.max_rules, options.gobgp)
    # Events are read during an inspection too, so an alert that ends meanwhile gets no rule.
    reader = threading.Thread(target=blocker.read_events, daemon=True)
    reader.start()
    try:
        while reader.is_alive():
            blocker.step()
    finally:
        blocker.announce_only([])


if __name__ == "__main__":
    main()
