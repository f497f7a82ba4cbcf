"""The true answers for a record, from `needlepoint reference`."""

import hashlib
import itertools
import subprocess
import tempfile
from pathlib import Path

from . import probes, queries
from .record import read_lines


def name_of(text):
    return "q" + hashlib.sha256(queries.definition(text).encode()).hexdigest()[:16]


def evaluate(program, deployment, threads, history, out, sample_percent=100):
    """Evaluates each definition that ran, and its lead, once over all the windows."""
    texts = {name_of(text): text for text in history.texts() if not probes.is_probe(text)}
    canaries = {name_of(text) for text in queries.CANARIES.values()}
    with tempfile.TemporaryDirectory() as folder:
        for name, text in texts.items():
            if name in canaries or int(name[1:], 16) % 100 < sample_percent:
                for own in {text, queries.lead_of(text)}:
                    Path(folder, f"{name_of(own)}.npq").write_text(
                        queries.renamed(own, name_of(own))
                    )
        first = history.begin["traffic_window"]
        command = [program, "reference", "--queries", folder, "--threads", str(threads)]
        command += ["--first-window", str(first)]
        stretches = itertools.groupby(range(first, history.windows.stop), history.absent_switches)
        with open(out, "w") as lines:
            for absent, stretch in stretches:
                windows = [window - first for window in stretch]
                scenario = _scenario_without(absent, deployment.scenario, Path(folder))
                options = ["--from", str(windows[0]), "--windows", str(windows[-1] + 1)]
                options += deployment.traffic_options(scenario)
                subprocess.run(command + options, stdout=lines, check=True)


def count(program, deployment, threads, history):
    """What the probes' answers are worked out from."""
    first = history.begin["traffic_window"]
    with tempfile.TemporaryDirectory() as folder:
        query, out = Path(folder, "counts.npq"), Path(folder, "counts.jsonl")
        query.write_text(probes.COUNTS_QUERY)
        command = [program, "reference", "--queries", query, "--threads", str(threads)]
        command += ["--first-window", str(first), "--windows", str(history.windows.stop - first)]
        subprocess.run([*command, "--out", out, *deployment.traffic_options()], check=True)
        return probes.Counts(read_lines(out))


def _scenario_without(switches, scenario, folder):
    """A scenario's packets all enter at port 0, and those of a core port are not counted."""
    if not switches:
        return scenario
    ports = "".join(f"{switch.removeprefix('switch/')} = [0]\n" for switch in switches)
    (folder / "scenario.toml").write_text(f'base = "{scenario}"\n[core_ports]\n{ports}')
    return folder / "scenario.toml"


def read(path):
    """Gives the results by `name_of` their text, and then by window."""
    truth = {}
    for result in read_lines(path):
        truth.setdefault(result["query"], {})[result["window"]] = result
    return truth
