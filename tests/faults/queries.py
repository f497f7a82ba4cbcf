"""Query texts: the canaries, and variants of a cluster's own queries."""

import re

# Every packet counts in these, and their keys are so few that only a missing switch may degrade
# them. A packet that is lost or counted twice shows here, whatever the other queries filter.
CANARIES = {
    name: f"query {name} {{ packets | {steps} }}\n"
    for name, steps in {
        "canary_total": "reduce seen = count(), bytes = sum(frame.len)",
        "canary_switches": "reduce seen = count() by switch",
        "canary_protocols": "reduce seen = count() by net.proto",
    }.items()
}


def renamed(text, name):
    return re.sub(r"^query \w+", f"query {name}", text, count=1, flags=re.MULTILINE)


def definition(text):
    """The same for all queries that differ only in name."""
    return renamed(text, "_").strip()


def with_threshold_scaled(text, factor):
    def scale(match):
        return f"n = {max(1, round(int(match[1]) * factor))}"

    return re.sub(r"\bn = (\d[\d_]*)", scale, text)
