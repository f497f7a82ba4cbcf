"""A cluster as a client sees it: its cluster file and its HTTP API."""

import http.client
import json
import ssl
import tomllib
from pathlib import Path

SILENCE_SECONDS = 2  # Then a client moves on to the next planner, as the commands do.
NETWORK_ERRORS = (OSError, http.client.HTTPException)
DIE_WITH_PARENT = ("setpriv", "--pdeathsig", "KILL")  # So that a killed test leaves nothing.


def _read_toml(file):
    return tomllib.loads(file.read_text(encoding="utf-8-sig"))


def _inherited(file, table):
    scenario = _read_toml(file)
    base = _inherited(file.parent / scenario["base"], table) if "base" in scenario else {}
    return base | scenario.get(table, {})


class Deployment:
    def __init__(self, cluster_file):
        self.file = Path(cluster_file).resolve()
        self._cluster = _read_toml(self.file)["cluster"]
        if self._cluster.get("speed", 1) != 1 or self._cluster.get("timeline"):
            raise ValueError("the cluster must run on the wall clock, at speed 1")
        nodes = self._cluster["nodes"]
        self.apis = [planner["api"] for planner in nodes["planner"]]
        self.addresses = {f"stream/{i}": [address] for i, address in enumerate(nodes["stream"])}
        self.addresses |= {f"switch/{node['name']}": [node["address"]] for node in nodes["switch"]}
        for role, keys in ("planner", ["address", "api"]), ("etcd", ["address", "peer", "guard"]):
            for index, node in enumerate(nodes[role]):
                self.addresses[f"{role}/{index}"] = [node[key] for key in keys]
        self._tls = None
        self._headers = {"Content-Type": "application/json"}
        if self.credentials:
            self._tls = ssl.create_default_context(cafile=self.credentials / "ca.pem")
            token = (self.credentials / "write.token").read_text().strip()
            self._headers["Authorization"] = f"Bearer {token}"

    @property
    def credentials(self):
        folder = self._cluster.get("credentials")
        return folder and self.file.parent / folder

    @property
    def hosts(self):
        return {node: ours[0].rpartition(":")[0] for node, ours in self.addresses.items()}

    @property
    def zones(self):
        """The nodes of each."""
        zones = self._cluster.get("zone", [])
        return [[node for node, host in self.hosts.items() if host in z["hosts"]] for z in zones]

    @property
    def switch_threads(self):
        return max(node.get("threads", 1) for node in self._cluster["nodes"]["switch"])

    @property
    def scenario(self):
        return self.file.parent / self._cluster["inputs"]["scenario"]

    def traffic_options(self, scenario=None):
        """The options that make `reference` or `run` generate this cluster's packets."""
        inputs = self._cluster["inputs"]
        seed = ["--seed", str(inputs["seed"])] if "seed" in inputs else []
        return ["--scenario", str(scenario or self.scenario), *seed]

    def surge(self):
        """The scenario's `[surge]` table, with what it inherits."""
        surge = {"start_window": 5, "windows": 0}
        generated = "scenario" in self._cluster["inputs"]
        return surge | (_inherited(self.scenario, "surge") if generated else {})

    def send(self, planner, path, body=None, headers=None, timeout=SILENCE_SECONDS):
        """Sends a request to a planner, counted round the list. The caller closes the result."""
        address = self.apis[planner % len(self.apis)]
        if self._tls:
            connection = http.client.HTTPSConnection(address, timeout=timeout, context=self._tls)
        else:
            connection = http.client.HTTPConnection(address, timeout=timeout)
        try:
            method, text = ("GET", None) if body is None else ("POST", json.dumps(body))
            connection.request(method, path, text, self._headers | (headers or {}))
        except NETWORK_ERRORS:
            connection.close()
            raise
        return connection

    def call(self, planner, path, body=None, timeout=SILENCE_SECONDS):
        """Gives the HTTP status, or None if there was no answer, and the JSON."""
        connection = None
        try:
            connection = self.send(planner, path, body, timeout=timeout)
            response = connection.getresponse()
            return response.status, json.loads(response.read())
        except NETWORK_ERRORS as error:
            return None, {"error": repr(error)}
        finally:
            if connection:
                connection.close()

    def get(self, path):
        for planner in range(len(self.apis)):
            status, answer = self.call(planner, path)
            if status == 200:
                return answer
        raise ConnectionError(f"no planner answers {path}: {answer['error']}")
