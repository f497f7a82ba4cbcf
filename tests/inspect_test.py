"""One attack, from its alert through `inspect` and a rule in GoBGP to its history."""

import contextlib
import json
import os
import re
import runpy
import shutil
import signal
import subprocess
import time
import unittest
from collections import Counter
from ipaddress import ip_network
from pathlib import Path

from known_bug import known_bug
from local_cluster import ClusterTestCase, eventually, needlepoint
from tutorial import ROOT, TutorialTestCase

EXAMPLES = ROOT / "examples"
FIELDS = """frame.len ip.src ip.dst ip.len ip.ttl ip.frag_offset ipv6.src ipv6.dst ipv6.plen
    tcp.srcport tcp.dstport tcp.flags udp.srcport udp.dstport udp.payload icmp.type""".split()


def output_of(*command):
    return subprocess.run(command, capture_output=True, text=True, check=True).stdout


def packets_in(capture, *more_fields):
    fields = [word for field in (*more_fields, *FIELDS) for word in ("-e", field)]
    return output_of("tshark", "-r", capture, "-T", "fields", *fields).splitlines()


def attack(query, victim):
    return f'[[attack]]\nquery = "{query}"\nvictim = "{victim}"\nseconds = 3_600\n'


def alert(victim, event="start", certainty="certain", block="TCP SYN", query="syn_flood"):
    labels = {"block": block} if block else {}
    key = {"net": victim} if "/" in victim else {"net.dst": victim, "net": "a table's text"}
    fields = {"id": victim, "key": key, "labels": labels, "certainty": certainty}
    return json.dumps({"event": event, "query": query, **fields}) + "\n"


@unittest.skipUnless(shutil.which("gobgpd") and shutil.which("tshark"), "needs gobgpd and tshark")
class AttackTutorialTest(TutorialTestCase):
    def stop_what_the_page_started(self):
        for file in self.folder.glob("*.pid"):
            with contextlib.suppress(ProcessLookupError):
                os.killpg(int(file.read_text()), signal.SIGTERM)

    def test_the_page_works_as_written(self):
        (self.folder / "examples").symlink_to(EXAMPLES)
        self.addCleanup(self.stop_what_the_page_started)
        outputs = self.follow("attack.md")

        def lines_of(words):
            (output,) = (output for block, output in outputs.items() if words in block)
            return [json.loads(line) for line in output.splitlines() if line.startswith("{")]

        (start,) = lines_of("--count 1")
        self.assertEqual(lines_of("history --events")[0], start)
        windows = [result["window"] for result in lines_of("history syn_flood")]
        self.assertEqual(windows, list(range(windows[0], windows[-1] + 1)))
        self.assertIn(start["window"], windows)


class InspectTest(ClusterTestCase):
    def start(self, more=""):
        self.scenario = self.write("s.toml", (EXAMPLES / "attack.toml").read_text() + more)
        self.succeed("up", "--scenario", self.scenario)

    def exact_report(self, *arguments):
        def attempt():
            report = json.loads(self.succeed("inspect", *arguments, "--json"))
            return report["exact"] and report["sample"]["whole"] and report

        return eventually(attempt)

    def test_the_counts_and_the_sample_are_those_of_the_traffic(self):
        self.start()
        first = json.loads(self.succeed("watch", "--from=oldest", "--count=1"))["window"]
        secret = self.succeed("token", "add", "noc", "--write", "--label", "team=noc", "--net=all")
        token = ("--token-file", self.write("token", secret))
        pcap = self.folder / "sample.pcapng"
        report = self.exact_report("0.0.0.0/0", "--pcap", pcap, "--label", "team=noc", *token)
        for bad in (["192.0.2.1/24"], ["victim"], ["::1", "--label", "team"]):
            self.assertEqual(needlepoint("inspect", *bad, "--dir", self.dir).returncode, 2)
        unlabelled = needlepoint("inspect", "::1", *token, "--dir", self.dir)
        self.assertIn("team", unlabelled.stderr)
        self.succeed("down")

        # The same traffic, as files.
        span = ("--first-window", first, "--windows", report["window"] - first + 1)
        made = needlepoint("gen", "--scenario", self.scenario, *span, "--out", self.folder / "gen")
        self.assertEqual(made.returncode, 0, made.stderr)
        truth, counts = Counter(), {}
        for capture in (self.folder / "gen" / "traces").iterdir():
            last = self.folder / "last.pcap"
            output_of("editcap", "-A", report["start"], capture, last)
            name = capture.name.split(".")[0]
            packets = [f"{name}:0\t{line}" for line in packets_in(last) if line.split("\t")[1]]
            truth.update(packets)
            counts[name] = len(packets)
        self.assertEqual({one["switch"]: one["packets"] for one in report["switches"]}, counts)
        sample = Counter(packets_in(pcap, "frame.interface_name"))
        self.assertEqual(sample - truth, Counter())
        self.assertEqual(sample.total(), report["sample"]["packets"])
        self.assertGreater(sample.total(), 100)

    def test_a_sampled_switchs_packets_have_their_share(self):
        sampled = "switch-1"
        self.start(f'[sampling.one_in]\n"{sampled}" = 4\n')

        def attempt():
            report = json.loads(self.succeed("inspect", "0.0.0.0/0", "--json", "--pcap", pcap))
            return report["sample"]["whole"] and not report["warnings"] and report

        pcap = self.folder / "sample.pcapng"
        report = eventually(attempt)
        self.assertGreater(report["estimate"]["packets"], report["packets"])
        (own,) = (one for one in report["switches"] if one["switch"] == sampled)
        taken = sum(p.startswith(f"{sampled}:") for p in packets_in(pcap, "frame.interface_name"))
        expected = own["estimate"]["packets"] / report["sample"]["one_in"]
        self.assertAlmostEqual(taken, expected, delta=6 * expected**0.5)
        self.assertGreater(expected, 64)  # Or a fourth as many would pass.
        self.assertIsNotNone(report["kinds"][0]["flowspec"])

    def test_it_gives_up_when_the_cluster_stops(self):
        self.start()
        self.succeed("watch", "--count=1")
        for process in self.processes("stream"):
            os.kill(process["pid"], signal.SIGSTOP)
        waiting = self.background("inspect", "198.51.100.7", "--timeout=3", "--dir", self.dir)
        eventually(lambda: "run_" in self.succeed("query", "ls") or waiting.poll() is not None)
        for process in self.processes("planner") + self.processes("stream"):
            os.kill(process["pid"], signal.SIGKILL)
        self.assertNotEqual(waiting.wait(timeout=40), 0)

    def test_the_manuals_blocker_hears_of_an_alert_that_is_already_open(self):
        self.start()
        self.add_query("steady")
        start = self.succeed("watch", "steady", "--events", "--from=oldest", "--count=1")
        manual = (ROOT / "docs" / "operations" / "inspect.md").read_text()
        (watch,) = re.findall(r"^needlepoint (.*) \| examples/block_with", manual, re.MULTILINE)
        heard = self.folder / "heard"
        self.background(*watch.split(), "--out", heard, "--dir", self.dir)
        eventually(lambda: heard.exists() and start in heard.read_text())

    def test_the_blocker_keeps_to_its_list_its_cap_and_certain_alerts(self):
        never, suspected, unlabelled, other, first, third = (f"198.51.100.{i}" for i in range(1, 7))
        second = "2001:db8::7"
        self.start(
            "".join(attack("syn_flood", f"198.51.100.{i}") for i in range(1, 7))
            + '[[query]]\nname = "dns"\nkind = "dns_reflection"\nipv6 = true\nthreshold = 500_000\n'
            + attack("dns", second)
        )
        target = f"unix://{self.folder}/gobgp"
        programs = Path(os.environ["NEEDLEPOINT"]).absolute().parent
        environment = {"PATH": f"{programs}:{os.environ['PATH']}", "NEEDLEPOINT_DIR": str(self.dir)}
        log = self.folder / "log"

        def start(*command):
            with log.open("a") as out:
                process = subprocess.Popen(
                    command, stdin=subprocess.PIPE, stdout=out, stderr=out, env=environment
                )
            self.addCleanup(process.communicate)
            self.addCleanup(process.kill)
            return process

        def rules():
            rib = ("gobgp", "--target", target, "--json", "global", "rib", "-a")
            return [rule for v in "46" for rule in json.loads(output_of(*rib, f"ipv{v}-flowspec"))]

        def send(event, until):
            blocker.stdin.write(event.encode())
            blocker.stdin.flush()
            with contextlib.suppress(AssertionError):
                eventually(lambda: until in log.read_text())
            self.assertIn(until, log.read_text())

        start("gobgpd", "-f", EXAMPLES / "gobgpd.toml", "--api-hosts", target, "--pprof-disable")
        options = ("--never-block", self.write("never", f"{never}  # ours\n"), "--max-rules=2")
        blocker = start(EXAMPLES / "block_with_gobgp.py", "--gobgp", target, *options)
        send(alert(unlabelled, block=None) + alert(never), f"{never}/32: it is on the never")
        send(alert("198.51.100.0/24"), "/24: it is on the never")
        send(alert("10.0.0.0/8"), "no single victim")
        send(alert(suspected, certainty="suspected"), "only suspected")
        send(alert(other, block="UDP"), "no flood of UDP")
        # That query has no row for it, as in a pause between pulses.
        send(alert(other, "end") + alert(other, query="dns"), "no attack in the inspected window")
        dns_alert = alert(second, block="UDP fragments, UDP from port 53", query="dns")
        send(alert(other, "end") + dns_alert, f"blocked destination {second}")
        send(alert(first) + alert(third), f"over the cap: destination {first}")
        syn, dns = rules()
        self.assertRegex(syn, rf"{first}/32..protocol: ==tcp.*tcp-flags: =S&!FRPAU")
        self.assertRegex(dns, rf"{second}/128.*protocol: ==udp..source-port: ==53")

        send(alert(first, "end"), f"blocked destination {third}")
        self.assertEqual(rules(), [syn.replace(first, third), dns])
        send(alert(third, block="UDP"), f"unblocked destination {third}")
        self.assertEqual(rules(), [dns])
        blocker.terminate()
        while blocker.poll() is None:  # A terminal that closes sends more than one signal.
            time.sleep(0.002)
            blocker.send_signal(signal.SIGHUP)
        self.assertEqual(rules(), [])

        blocker = start("nohup", EXAMPLES / "block_with_gobgp.py", "--gobgp", target, *options)
        send(alert("11.0.0.0/8"), "11.0.0.0/8")
        blocker.send_signal(signal.SIGHUP)
        send(alert(suspected), f"blocked destination {suspected}")

    def test_a_carpet_attack_is_one_alert_and_one_inspection(self):
        labels = '[group_alerts_by = "", block = "UDP"]'
        rows = "filter ip.proto == 17 and ip.len > 1400 and udp.srcport in {123, 389, 1900, 11211}"
        victims = "reduce n = count() by ip.dst | filter n > 10"
        self.start(
            '[surge]\nkind = "udp_amplification"\nstart_window = 0\nwindows = 3_600\n'
            "prefixes = 64\nhosts = 4\nsites = 2\n"
            f"[queries]\ntext = 'query carpet {labels} {{ packets | {rows} | {victims} }}'\n"
        )
        heard = self.folder / "heard"
        watch = ("watch", "carpet", "--events", "--from=oldest", "--out", heard)
        self.background(*watch, "--dir", self.dir)

        def event_with_all_nets():
            for line in heard.read_text().split("\n")[:-1] if heard.exists() else []:
                prefixes = json.loads(line).get("prefixes", {}).get("ip.dst", [])
                if sum(max(ip_network(one).num_addresses // 256, 1) for one in prefixes) == 64:
                    return line
            return None

        event = eventually(event_with_all_nets)
        target = f"unix://{self.folder}/gobgp"
        programs = Path(os.environ["NEEDLEPOINT"]).absolute().parent
        environment = {"PATH": f"{programs}:{os.environ['PATH']}", "NEEDLEPOINT_DIR": str(self.dir)}
        options = ("--gobgp", target, "--never-block", self.write("never", ""), "--max-rules=999")
        for command in (
            ("gobgpd", "-f", EXAMPLES / "gobgpd.toml", "--api-hosts", target, "--pprof-disable"),
            (EXAMPLES / "block_with_gobgp.py", *options),
        ):
            process = subprocess.Popen(
                command, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, env=environment
            )
            self.addCleanup(process.communicate)
            self.addCleanup(process.kill)
        process.stdin.write(f"{event}\n".encode())
        process.stdin.flush()
        rib = ("gobgp", "--target", target, "--json", "global", "rib", "-a", "ipv4-flowspec")
        listed = set(json.loads(event)["prefixes"]["ip.dst"])

        def rules():
            found = subprocess.run(rib, capture_output=True, text=True).stdout
            return re.findall(r'"\[destination: (.*?)\](.*?)"', found)

        eventually(lambda: {destination for destination, _ in rules()} == listed)
        for _, match in rules():
            self.assertRegex(match, r"protocol: ==udp..source-port: ==\d+")


class BlockerTest(unittest.TestCase):
    def test_a_wide_prefix_loses_only_the_nets_on_the_never_block_list(self):
        program = runpy.run_path(EXAMPLES / "block_with_gobgp.py")
        blocker = program["Blocker"]([ip_network("100.70.1.9")], 9, "")
        event = {"event": "start", "id": "a", "query": "q", "labels": {"block": "UDP"}, "key": {}}
        blocker.take({**event, "prefixes": {"ip.dst": ["100.70.0.0/22"]}})
        victims = [str(victim) for victim in blocker.attacks["a"].victims]
        self.assertEqual(victims, ["100.70.0.0/24", "100.70.2.0/23"])

    def test_known_bug_a_groups_small_victim_gets_a_rule_for_its_own_flood(self):
        program = runpy.run_path(EXAMPLES / "block_with_gobgp.py")
        floods = {"192.0.2.1/32": (53, 7_000), "203.0.113.9/32": (123, 500)}

        def answer(*command):
            if "inspect" not in command:
                return json.dumps({"start": 0, "rows": [{"ip.dst": net} for net in floods]})
            seen = [floods[net] for net in command if net in floods]
            kinds = [
                {"name": "UDP", "share": n / sum(dict(seen).values()), "flowspec": ["", "", port]}
                for port, n in seen
            ]
            return json.dumps({"window": 0, "start": 0, "flowspec_family": "", "kinds": kinds})

        program["inspect"].__globals__["output_of"] = answer
        attack = program["Attack"]("q", "UDP", [ip_network(net) for net in floods])
        for _ in floods:
            program["inspect"](attack)
        ports = {rule[2]: rule[3] for rule in attack.wanted_rules()}
        self.assertEqual(ports["192.0.2.1/32"], 53)
        with known_bug():
            self.assertEqual(ports["203.0.113.9/32"], 123)

    def test_a_rule_that_gobgp_refuses_keeps_no_other_victim_waiting(self):
        blocker = runpy.run_path(EXAMPLES / "block_with_gobgp.py")["Blocker"]([], 1, "")
        blocker.change = lambda verb, rule: rule != ("ipv4", "bad")
        blocker.announce_only([("ipv4", "bad")])
        self.assertEqual(blocker.over_cap, set())
        blocker.announce_only([("ipv4", "first"), ("ipv4", "second")])
        self.assertEqual(blocker.over_cap, {("ipv4", "second")})
