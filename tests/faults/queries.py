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

# These have no threshold, so they need room and tuples for all their keys. Each gives one row.
GREEDY = [
    f"query greedy {{ packets | filter tcp.dstport == 8080 and frame.len > {size}"
    f" | reduce seen = count() by {keys} | filter seen % 2 == 0 | reduce evens = count() }}\n"
    for size in range(40, 1_400, 200)
    for keys in ("ip.src", "ip.dst", "ip.src, ip.dst", "ipv6.src, ipv6.dst")
]

# The stock queries whose filters pass no SYN to a web port, which is all that a surge sends.
KINDS_MISSED_BY_SURGE = {
    "dns_reflection",
    "dns_tunnelling",
    "fragment_flood",
    "ssh_brute_force",
    "telnet_payload_after_brute_force",
    "udp_amplification",
}

# The stock queries that also read the window before.
KINDS_THAT_LOOK_BACK = {"suddenly_popular", "telnet_payload_after_brute_force"}

# A planner copies a revised stock template into the text that it stores. Without that copy, a
# stored text has the meaning that the template had at first.
_COPIED_TEMPLATE = re.compile(r"^# The stock template\.\ntemplate (\w+).*?^}\n\n", re.M | re.S)


# Later packets can refute the rows of these stock templates. Both begin by counting SYNs.
_REFUTABLE = re.compile(r"= (?:syn_flood|incomplete_flows)(?=(?:_v6|_dual)?\([^)]*\bn = )")


def lead_of(text):
    """A query for the keys that pass its first threshold. Of most, that is the query itself."""
    return _REFUTABLE.sub("= new_tcp_connections", text)


def as_sent(stored_text):
    return definition(_COPIED_TEMPLATE.sub("", stored_text))


def looks_back_further(stored_text):
    """By so many windows, than the first stock templates did."""
    return _COPIED_TEMPLATE.findall(stored_text).count("suddenly_popular")


def renamed(text, name):
    return re.sub(r"^query \w+", f"query {name}", text, count=1, flags=re.MULTILINE)


def definition(text):
    """The same for all queries that differ only in name, or in how they refer to a table."""
    return re.sub(r'^table (\w+) from "[^"]*"(.*;)\s*', r"table \1\2", renamed(text, "_").strip())


def period(text, window_seconds):
    every = re.search(r"\bevery (\d+)s", text)
    return round(int(every[1]) / window_seconds) if every else 1


def with_threshold_scaled(text, factor):
    def scale(match):
        return f"n = {max(1, round(int(match[1]) * factor))}"

    return re.sub(r"\bn = (\d[\d_]*)", scale, text)
