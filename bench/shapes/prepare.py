"""Turns a workload and a seed into queries, thresholds, a budget and register sizes."""

import json
import random
import shutil
import subprocess
import tomllib
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path
from string import Template
from typing import Any

from captures import WINDOW_SECONDS, Network, write_captures
from kinds import KINDS, Table
from workloads import Workload

WINDOWS = 12
STAGES = 16
NETWORK_WIDE_ROWS = 40

Rows = list[dict[str, Any]]


@dataclass(frozen=True)
class Query:
    name: str
    kind: str
    nets: tuple[str, ...]  # Empty for the whole network.
    rows: int


def filtered(table: Table, nets: tuple[str, ...]) -> str:
    steps = ["packets"]
    if nets:
        steps.append("filter $dst in {" + ", ".join(nets) + "}")
    if table.where:
        steps.append(f"filter {table.where}")
    return " | ".join(steps)


def body(query: Query, rest: str, n: int = 0, high: int = 0) -> str:
    kind = KINDS[query.kind]
    tables = {name: filtered(t, query.nets) for name, t in zip("ab", kind.tables, strict=False)}
    return Template(f"{kind.measure} {rest}").safe_substitute(
        tables, n=n, high=high, rows=query.rows
    )


class Preparation:
    def __init__(self, workload: Workload, seed: int, folder: Path, program: Path) -> None:
        self.workload, self.seed, self.folder, self.program = workload, seed, folder, program

    def inputs(self, name: str) -> list[str]:
        """The options that run the queries in NAME.npq on this workload's traffic."""
        if isinstance(self.workload.traffic, Network):
            source = [f"--queries={name}.npq", "--traces=traces", "--train=train"]
        else:
            source = [f"--scenario={name}.toml"]
        return [*source, "--config=config.toml"]

    def write_queries(self, name: str, bodies: dict[str, str]) -> None:
        ip = self.workload.fields
        net = "prefix(ip.dst, 24)" if ip == "ip" else "prefix(net.dst, 24, 48)"
        text = Template("".join(f"query {head} {{\n  {b}\n}}\n" for head, b in bodies.items()))
        (self.folder / f"{name}.npq").write_text(
            text.substitute(dst=f"{ip}.dst", src=f"{ip}.src", len=f"{ip}.len", net=net)
        )
        if not isinstance(self.workload.traffic, Network):
            (self.folder / f"{name}.toml").write_text(
                f'base = "{self.workload.traffic}"\nseed = {self.seed}\nwindows = {WINDOWS}\n'
                f'[queries]\nfile = "{name}.npq"\n'
            )

    def measure(self, name: str, bodies: dict[str, str], windows: int) -> dict[str, Rows]:
        """Each query's true rows in the first windows, all together."""
        self.write_queries(name, bodies)
        command = [str(self.program), "reference", *self.inputs(name), f"--windows={windows}"]
        output = subprocess.check_output([*command, "--threads=2"], cwd=self.folder)
        rows: dict[str, Rows] = defaultdict(list)
        for result in map(json.loads, output.splitlines()):
            rows[result["query"]] += result["rows"]
        return rows

    def write_traffic(self) -> int:
        """Returns the number of switches."""
        traffic, sites = self.workload.traffic, ""
        if isinstance(traffic, Network):
            write_captures(traffic, self.seed, WINDOWS, self.folder)
            names = sorted(file.stem for file in (self.folder / "traces").iterdir())
            sites = "[sites]\n" + "".join(f"site-{i} = {names[i::4]}\n" for i in range(4))
            switches = traffic.switches
        else:
            scenario = Path(__file__).with_name(traffic)
            shutil.copy(scenario, self.folder)
            switches = tomllib.loads(scenario.read_text())["network"]["switches"]
        (self.folder / "config.toml").write_text(f'window = "{WINDOW_SECONDS}s"\n{sites}')
        return switches

    def busiest_nets(self, length: int, count: int) -> list[str]:
        lengths = f"{length}" + (", 46" if self.workload.fields == "net" else "")
        busiest = (
            f"packets | reduce v = count() by net = prefix($dst, {lengths}) | top {count} by v"
        )
        return sorted(row["net"] for row in self.measure("nets", {"nets": busiest}, 1)["nets"])

    def draw_queries(self) -> list[Query]:
        workload, rng = self.workload, random.Random(self.seed)
        nets = self.busiest_nets(workload.prefix_length, 2 * workload.customers)
        rng.shuffle(nets)
        owned = [nets[i :: workload.customers] for i in range(min(workload.customers, len(nets)))]
        for tier, length in enumerate(workload.reseller_lengths, 1):
            owned += [[net] for net in self.busiest_nets(length, workload.customers >> tier)]
        queries = [Query(f"all_{k}", k, (), NETWORK_WIDE_ROWS) for k in workload.network_wide]
        for kind, count in workload.per_customer.items():
            for i in rng.sample(range(len(owned)), count):
                queries.append(
                    Query(f"c{i}_{kind}", kind, tuple(owned[i]), rng.randint(*workload.rows))
                )
        return queries

    def set_thresholds(self, queries: list[Query]) -> None:
        tops = {q.name: body(q, f"| top {q.rows + 1} by v") for q in queries}
        rows = self.measure("thresholds", tops, 1)
        bodies = {}
        for query in queries:
            values = sorted((row["v"] for row in rows[query.name]), reverse=True) or [1]
            # Two significant digits, as a person would choose.
            n, high = (int(float(f"{v:.2g}")) for v in (values[-1], values[len(values) // 4]))
            label = query.kind if query.nets else query.name
            bodies[f'{query.name} [kind = "{label}"]'] = body(
                query, KINDS[query.kind].rest, n, max(high, 2 * n)
            )
        self.write_queries("queries", bodies)

    def count_keys(self, queries: list[Query]) -> dict[str, int]:
        """The tuples a window that sending every key from every switch takes, by table.

        Queries with the same filter and keys count once, whatever they aggregate. If the
        destination is a key, so do all their customers together.
        """
        scopes: dict[Table, set[tuple[str, ...]]] = defaultdict(set)
        for query in queries:
            for table in KINDS[query.kind].tables:
                scopes[table].add(query.nets)
        bodies: dict[str, str] = {}
        titles: dict[str, str] = {}
        for table, scope in scopes.items():
            if "$dst" in table.keys:
                scope = {()} if () in scope else {tuple(sorted(set().union(*scope)))}
            for nets in sorted(scope):
                name = f"keys_{len(bodies)}"
                bodies[name] = (
                    f"{filtered(table, nets)} | distinct switch, {table.keys} | reduce v = count()"
                )
                titles[name] = f"{table.where or 'packets'} by {table.keys}".replace("$", "")
        rows = self.measure("keys", bodies, WINDOWS)
        keys: dict[str, int] = defaultdict(int)
        for name, title in titles.items():
            keys[title] += sum(row["v"] for row in rows[name]) // WINDOWS
        return keys

    def write(self) -> str:
        """Writes all inputs, and returns how the budget and the registers were worked out."""
        switches = self.write_traffic()
        queries = self.draw_queries()
        self.set_thresholds(queries)
        keys = self.count_keys(queries)
        total = sum(keys.values())
        budget = total // 2 // WINDOW_SECONDS
        bits = total * self.workload.register_bits_per_key // switches // STAGES
        with (self.folder / "config.toml").open("a") as config:
            config.write(
                f"[switch]\nstages = {STAGES}\nregister_bits_per_stage = {bits}\n"
                f"[stream]\nnodes = 4\nbudget = {budget}\n[planner]\nnodes = 1\n"
            )
        lines = [f"{switches} switches. Every key from every switch, in the mean window:"]
        lines += [f"  {count:9,}  {title}" for title, count in keys.items()]
        lines.append(f"  {total:9,}  in all; half is {budget:,} tuples a second")
        lines.append(f"Registers: {bits:,} bits in each of {STAGES} stages")
        return "\n".join(lines)
