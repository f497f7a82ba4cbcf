#!/usr/bin/env python3
"""Compares every field of every packet in a folder of captures with tshark's value.

Both sides are reduced to bags of (window, value) per field, with windows of a second. The
frames that count are chosen here from what tshark says of their ports, by the rule in
docs/operations/captures.md. Where that leaves some out, all are then compared under `--ports all`.
"""

import argparse
import collections
import json
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from decimal import Decimal
from pathlib import Path
from typing import NamedTuple
from xml.etree import ElementTree

Bag = collections.Counter[tuple[int, str]]

FIELDS = """
    frame.len vlan.id ip.src ip.dst ip.proto ip.len ip.ttl ip.flags.mf ip.frag_offset
    ipv6.src ipv6.dst ipv6.nxt ipv6.plen ipv6.hlim
    tcp.srcport tcp.dstport tcp.flags tcp.flags.syn tcp.flags.ack tcp.flags.fin tcp.flags.reset
    tcp.flags.push tcp.len tcp.window_size_value udp.srcport udp.dstport udp.length
    icmp.type icmp.code icmpv6.type
    dns.flags.response dns.count.answers dns.qry.name dns.qry.type dns.a payload in_port
""".split()
RENAMED = {
    "frame.interface_id": "in_port",
    "sll.ifindex": "in_port",
    "ieee8021ad.id": "vlan.id",
    "ieee8021ad.svid": "vlan.id",
    "tcp.payload": "payload",
    "tcp.reset_cause": "payload",
    "udp.payload": "payload",
}
OPTIONS = ["ip.defragment:FALSE", "ipv6.defragment:FALSE", "tcp.desegment_tcp_streams:FALSE"]
LINK_LAYERS = set(
    """
    geninfo frame eth raw null sll ppp chdlc fr juniper nflog pflog enc ipnet ppi erf clip ipoib
    netanalyzer vlan ieee8021ad ieee8021ah ieee8021cb etag vntag cmd avsp hsr cfp isl trill macsec
    vmlab nsh llc pppoes mpls pwach pwethcw pwethnocw pwethheuristic pkt_comment
    """.split()
)


class Sighting(NamedTuple):
    port: int
    outgoing: bool
    loopback: bool
    hides_port: bool


def sightings(capture: Path) -> list[Sighting]:
    """Where each frame was seen."""
    names = "interface_id interface_name packet_flags_direction protocols".split()
    fields = [f"frame.{name}" for name in names] + ["sll.ifindex", "sll.pkttype", "sll.hatype"]
    command = ["tshark", "-n", "-r", str(capture), "-T", "fields", "-E", "occurrence=f"]
    command += [word for field in fields for word in ("-e", field)]
    seen = []
    for line in subprocess.run(command, capture_output=True, text=True).stdout.splitlines():
        interface, name, direction, protocols, index, kind, device = line.split("\t")
        loopback = device == "772" or name == "lo" or protocols.startswith("null")
        seen.append(
            Sighting(
                port=int(index or interface or 0),
                outgoing=kind == "4" or int(direction or "0", 0) == 2,
                loopback=loopback,
                hides_port=bool(kind) and not index and not loopback and name in ("", "any"),
            )
        )
    return seen


def counted_by_default(seen: list[Sighting]) -> list[bool] | None:
    """Whether each frame counts, or None if the capture must be refused."""
    if any(frame.hides_port for frame in seen):
        return None
    if len({frame.port for frame in seen if not frame.loopback}) <= 1:
        return [True] * len(seen)
    left = collections.Counter(f.port for f in seen if not f.loopback and not f.outgoing)
    busiest = max(sorted(left), key=lambda port: left[port], default=None)
    return [not frame.outgoing and (frame.loopback or frame.port == busiest) for frame in seen]


def outer_layers(packet: ElementTree.Element) -> Iterator[ElementTree.Element]:
    """The layers that queries can read: not those inside tunnels or ICMP errors."""
    allowed = LINK_LAYERS | {"ip", "ipv6"}
    for layer in packet.findall("proto"):
        name = layer.get("name")
        if name not in allowed:
            return
        yield layer
        if name in ("ip", "ipv6"):
            allowed = {"ah", "shim6", "tcp", "udp", "icmp", "icmpv6"}
        elif name == "udp":
            on_dns_port = layer.find("field[@name='udp.port'][@show='53']") is not None
            allowed = {"dns"} if on_dns_port else set()
        elif name not in LINK_LAYERS | {"ah", "shim6"}:
            return


def own_fields(element: ElementTree.Element) -> Iterator[ElementTree.Element]:
    for field in element.findall("field"):
        yield field
        yield from own_fields(field)


def tshark_value(name: str, field: ElementTree.Element) -> str:
    if name == "payload":
        return field.attrib["value"]
    shown = field.attrib["show"]
    return str(int(shown, 16)) if name == "tcp.flags" else shown


def packet_values(packet: ElementTree.Element) -> dict[str, str]:
    values: dict[str, str] = {}
    for layer in outer_layers(packet):
        for field in own_fields(layer):
            name = RENAMED.get(field.attrib["name"], field.attrib["name"])
            if name not in values and (name in FIELDS or name == "frame.time_epoch"):
                values[name] = tshark_value(name, field)
    return {"in_port": "0"} | values


def tshark_bags(capture: Path, counted: list[bool]) -> dict[str, Bag]:
    command = ["tshark", "-n", "-r", str(capture), "-T", "pdml"]
    command += [word for option in OPTIONS for word in ("-o", option)]
    bags: dict[str, Bag] = collections.defaultdict(collections.Counter)
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as tshark:
        assert tshark.stdout is not None
        packets = (e for _, e in ElementTree.iterparse(tshark.stdout) if e.tag == "packet")
        for element, counts in zip(packets, counted, strict=True):
            values = packet_values(element) if counts else {}
            window = int(Decimal(values.pop("frame.time_epoch", "0")))
            for name, value in values.items():
                bags[name][window, value] += 1
            element.clear()
    return bags


def our_value(name: str, value: str | int) -> str:
    if name != "payload":
        return str(value)
    first, *escaped = str(value).split("\\x")
    return first.encode().hex() + "".join(part[:2] + part[2:].encode().hex() for part in escaped)


def our_bags(command: list[str], folder: Path) -> dict[str, Bag] | None:
    """None if the capture is refused."""
    queries = [f"query q{i} {{ packets | map v = {name} }}" for i, name in enumerate(FIELDS)]
    (folder / "fields.npq").write_text("\n".join(queries))
    (folder / "config.toml").write_text('window = "1s"')
    command = [*command, "--queries", f"{folder}/fields.npq", "--config", f"{folder}/config.toml"]
    bags: dict[str, Bag] = collections.defaultdict(collections.Counter)
    with subprocess.Popen(command, stdout=subprocess.PIPE) as reference:
        assert reference.stdout is not None
        for line in reference.stdout:
            if b'"rows":[]' in line:
                continue
            result = json.loads(line)
            name = FIELDS[int(result["query"][1:])]
            # tshark has no field for an empty payload.
            for row in (row for row in result["rows"] if row["v"] != ""):
                bags[name][result["window"], our_value(name, row["v"])] += 1
    return None if reference.returncode == 2 else bags


def compare(command: list[str], capture: Path, counted: list[bool] | None) -> tuple[int, int]:
    """Gives the number of values compared, and of differences."""
    with tempfile.TemporaryDirectory() as folder:
        ours = our_bags(command, Path(folder))
    if ours is None or counted is None:
        agreed = ours is None and counted is None
        print("  refused, by the rule" if agreed else "  refused by only one side", flush=True)
        return 0, int(not agreed)
    theirs = tshark_bags(capture, counted)
    print(f"  {sum(counted)} of {len(counted)} frames count", flush=True)
    differences = 0
    for name in FIELDS:
        extras = {"us": ours[name] - theirs[name], "tshark": theirs[name] - ours[name]}
        for side, extra in extras.items():
            if extra:
                differences += extra.total()
                print(f"  {name}: {extra.total()} only from {side}: {min(extra)!s:.150}")
    return sum(theirs[name].total() for name in FIELDS), differences


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--program", type=Path, default=Path("build/needlepoint"))
    arguments = parser.parse_args()

    outcomes = []
    for capture in sorted(arguments.folder.glob("*.pcap*")):
        print(capture.name, flush=True)
        command = [str(arguments.program), "reference", "--traces", str(capture)]
        seen = sightings(capture)
        counted = counted_by_default(seen)
        outcomes.append(compare(command, capture, counted))
        if counted is None or not all(counted):
            outcomes.append(compare([*command, "--ports=all"], capture, [True] * len(seen)))
    compared = sum(values for values, _ in outcomes)
    differences = sum(wrong for _, wrong in outcomes)
    print(f"{compared} values compared, {differences} differences")
    return 0 if compared > 0 and differences == 0 else 1


if __name__ == "__main__":
    sys.exit(main())
