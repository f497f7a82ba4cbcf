"""The true answers for a record, from `needlepoint reference`."""

import hashlib
import subprocess
import tempfile
from pathlib import Path

from . import queries
from .record import read_lines


def name_of(text):
    return "q" + hashlib.sha256(queries.definition(text).encode()).hexdigest()[:16]


def evaluate(program, traffic_options, history, out, sample_percent=100):
    """Evaluates each definition that ran once, whatever its names, over all the windows."""
    texts = {name_of(text): text for text in history.texts()}
    canaries = {name_of(text) for text in queries.CANARIES.values()}
    with tempfile.TemporaryDirectory() as folder:
        for name, text in texts.items():
            if name in canaries or int(name[1:], 16) % 100 < sample_percent:
                Path(folder, f"{name}.npq").write_text(queries.renamed(text, name))
        first = history.begin["traffic_window"]
        windows = ["--first-window", str(first), "--windows", str(history.windows.stop - first)]
        command = [program, "reference", *traffic_options, *windows]
        subprocess.run([*command, "--queries", folder, "--out", out], check=True)


def read(path):
    """Gives the results by `name_of` their text, and then by window."""
    truth = {}
    for result in read_lines(path):
        truth.setdefault(result["query"], {})[result["window"]] = result
    return truth
