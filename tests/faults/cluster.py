"""A cluster on this machine, with TLS, whose nodes the test starts and signals one by one."""

import contextlib
import http.client
import itertools
import json
import os
import random
import re
import shutil
import socket
import ssl
import subprocess
import time
from pathlib import Path

from .deployment import DIE_WITH_PARENT, NETWORK_ERRORS, SILENCE_SECONDS, Deployment
from .distance import FAR, NEAR, ZONE_HOSTS
from .record import of_role

LOOPBACK = "127.0.0.1"
PORTS_NEEDED = 100
PORT_BASES = range(10_000, 16_000, PORTS_NEEDED)  # Below those that `up` and the kernel pick.
READY_SECONDS = 90
ELECTION_ROUND_TRIPS = 10  # As docs/operations/deployment.md advises.


def _free_base_port():
    for base in random.sample(PORT_BASES, len(PORT_BASES)):
        with contextlib.suppress(OSError):
            for port in range(base, base + PORTS_NEEDED):
                socket.create_server((LOOPBACK, port)).close()
            return base
    raise OSError("no range of ports is free")


def scenario_inputs(scenario, threads=1, distance=None):
    hosts = FAR if distance else LOOPBACK
    return ["--scenario", scenario, "--threads", str(threads), "--switch-hosts", hosts]


def _placement(distance):
    options, hosts = [], FAR if distance else LOOPBACK
    if distance and distance.zones:
        options = [f"--zone={zone}={host}" for zone, host in ZONE_HOSTS.items()]
        hosts = ",".join(ZONE_HOSTS.values())
    for role in "stream", "planner", "etcd":
        options += [f"--{role}-hosts", hosts]
    if distance and distance.everywhere:
        election_ms = round(ELECTION_ROUND_TRIPS * distance.round_trip_seconds * 1000)
        options += ["--election-timeout", str(election_ms)]
    return options


def _number_ports(file, base):
    """All of its hosts are this machine, so no two may use the same port."""
    ports = itertools.count(base)
    address = r"(\d+\.\d+\.\d+\.\d+):\d+"
    file.write_text(re.sub(address, lambda found: f"{found[1]}:{next(ports)}", file.read_text()))


class Cluster:
    def __init__(self, program, inputs, folder, network=None, distance=None, clocks=None):
        self._program = program
        self._folder = folder
        self._processes = {}
        self._pids = {}  # As `status` last gave them. An etcd server is its node's child.
        self.network = network
        self.clocks = clocks
        command = [program, "init", "--out", folder / "cluster.toml", *inputs]
        base_port = _free_base_port()
        command += [*_placement(distance), "--base-port", str(base_port)]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        if distance and distance.zones:
            _number_ports(folder / "cluster.toml", base_port)
        if distance:
            distance.open_tunnel()
        self._switches_file = folder / "switches.toml"
        text = (folder / "cluster.toml").read_text()
        lesser, found = re.subn(r"(?m)^(credentials = .credentials)", r"\1/for-switches", text)
        assert found == 1
        self._switches_file.write_text(lesser)
        self.deployment = Deployment(folder / "cluster.toml")
        if distance and not distance.everywhere:
            self._bring_near()
        self.nodes = list(self.deployment.addresses)
        self._place = ["--cluster", self.deployment.file, "--dir", folder]
        (folder / "logs").mkdir()
        if network:
            network.attach(self.deployment.addresses)

    def _bring_near(self):
        """In the file that all but the switches read, only the switches stay far."""
        renew = [self._program, "certs", "--out", self.deployment.credentials, NEAR, FAR]
        subprocess.run(renew, check=True, stdout=subprocess.DEVNULL)
        text = self.deployment.file.read_text()
        for node, addresses in self.deployment.addresses.items():
            for address in [] if node.startswith("switch/") else addresses:
                text = text.replace(address, address.replace(FAR, NEAR))
        self.deployment.file.write_text(text)
        self.deployment = Deployment(self.deployment.file)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.kill(list(self._processes))
        for disk in self._folder.glob("etcd-*"):
            shutil.rmtree(disk, ignore_errors=True)

    def give_address(self, node):
        """For a stream node that the cluster file lacks: the next port, beside the others."""
        addresses = self.deployment.addresses
        port = 1 + max(int(a.rpartition(":")[2]) for ours in addresses.values() for a in ours)
        addresses[node] = [f"{self.deployment.hosts['stream/0']}:{port}"]
        if self.network:
            self.network.add_node(node, addresses[node])

    def start(self, nodes):
        for node in nodes:
            role, _, name = node.partition("/")
            file = self._switches_file if role == "switch" else self.deployment.file
            command = [*DIE_WITH_PARENT, self._program, role, f"--id={name}", "--cluster", file]
            with open(self._folder / "logs" / f"{role}-{name}.log", "a") as log:
                self._processes[node] = subprocess.Popen(
                    [*command, "--dir", self._folder],
                    stdout=log,
                    stderr=log,
                    env=self.clocks and self.clocks.environment(node),
                    group=self.network and self.network.groups[node],
                    start_new_session=True,  # A shell hangs up on a job with a paused process.
                )

    def kill(self, nodes):
        """As a power cut does: an etcd server dies with its guard."""
        for node in nodes:
            self._processes[node].kill()
        for node in nodes:
            self._processes.pop(node).wait()
            self._pids.pop(node, None)

    def restart_switches(self, which="--all"):
        subprocess.run([self._program, "node", "restart", which, *self._place], check=True)

    def signal(self, nodes, number):
        for node in nodes:
            for pid in {self._processes[node].pid, self._pids[node]}:
                os.kill(pid, number)

    def status(self):
        command = [self._program, "status", "--json", *self._place]
        return json.loads(subprocess.run(command, capture_output=True, check=False).stdout)

    def await_ready(self):
        give_up = time.monotonic() + READY_SECONDS
        while True:
            for node, process in list(self._processes.items()):
                retired = process.poll() == 0 and node not in self.nodes
                if process.returncode is not None and not retired:
                    raise RuntimeError(f"{node} ended by itself, with status {process.returncode}")
            listed = {f"{p['role']}/{p['id']}": p for p in self.status()["processes"]}
            behind = [node for node, process in listed.items() if process["state"] != "up"]
            if not behind:
                self._pids = {node: process["pid"] for node, process in listed.items()}
                return
            if time.monotonic() > give_up:
                raise TimeoutError(f"{behind} did not recover in {READY_SECONDS} s")
            time.sleep(0.2)

    def peak_memory(self):
        """Bytes, for each node since it last started."""
        peaks = {}
        for node, pid in self._pids.items():
            status = Path(f"/proc/{pid}/status").read_text()
            peaks[node] = int(re.search(r"VmHWM:\s*(\d+) kB", status)[1]) * 1024
        return peaks

    def disk(self, member):
        return self._folder / member.replace("/", "-")

    def leading_planner(self):
        for index in range(len(self.deployment.apis)):
            status, answer = self.deployment.call(index, "/v1/status")
            if status == 200 and answer["planner"]["leading"]:
                return f"planner/{index}"
        return None

    def busiest_stream_node(self):
        nodes = self.deployment.get("/v1/status")["stream_nodes"]
        return f"stream/{max(nodes, key=lambda node: node['reserved_tuples_per_second'])['id']}"

    def etcd_leader(self):
        credentials = self.deployment.credentials
        tls = ssl.create_default_context(cafile=credentials / "ca.pem")
        tls.load_cert_chain(credentials / "node.pem", credentials / "node-key.pem")
        for member in of_role(self.nodes, "etcd"):
            address = self.deployment.addresses[member][0]
            connection = http.client.HTTPSConnection(address, timeout=SILENCE_SECONDS, context=tls)
            with contextlib.closing(connection), contextlib.suppress(*NETWORK_ERRORS):
                connection.request("POST", "/v3/maintenance/status", "{}")
                status = json.load(connection.getresponse())
                if "leader" in status and status["leader"] == status["header"]["member_id"]:
                    return member
        return None
