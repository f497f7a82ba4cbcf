#!/usr/bin/env python3
"""Compares what a switch reads in sFlow datagrams with what tshark reads.

Each file is a capture, or with the ending .bin, one UDP payload. A datagram may also be refused,
if tshark finds it malformed or takes it for no sFlow of version 5.
"""

import argparse
import collections
import json
import struct
import subprocess
import sys
from pathlib import Path
from xml.etree import ElementTree

NO_SINGLE_PORT = 0x3FFFFFFF
FLOW = "sflow.flow_sample."


def tshark(*arguments: object, given: bytes | None = None) -> bytes:
    command = ["tshark", *map(str, arguments)]
    return subprocess.run(command, input=given, capture_output=True, check=True).stdout


def payloads(path: Path) -> list[bytes]:
    if path.suffix == ".bin":
        return [path.read_bytes()]
    lines = tshark("-r", path, "-T", "fields", "-e", "udp.payload", "-E", "occurrence=f").split()
    return [bytes.fromhex(line.decode()) for line in lines]


def as_capture(datagrams: list[bytes]) -> bytes:
    capture = struct.pack("<IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, 65_535, 101)
    for payload in datagrams:
        ip = struct.pack("!BBHIBBHII", 0x45, 0, 28 + len(payload), 0, 64, 17, 0, 1, 2)
        packet = ip + struct.pack("!HHHH", 6343, 6343, 8 + len(payload), 0) + payload
        capture += struct.pack("<IIII", 0, 0, len(packet), len(packet)) + packet
    return capture


def shown(tree: ElementTree.Element, *names: str) -> list[str]:
    return [field.attrib["show"] for field in tree.iter("field") if field.get("name") in names]


def number(tree: ElementTree.Element, *names: str) -> int:
    return int(shown(tree, *names)[0], 0)


def port(sample: ElementTree.Element, side: str) -> int:
    name = f"{FLOW}{side}_interface"
    if any(int(text, 0) for text in shown(sample, f"{name}_format", f"{name}.format")):
        return NO_SINGLE_PORT
    return number(sample, name, f"{name}_value")


def flow_sample(sample: ElementTree.Element) -> list[object]:
    length = number(sample, "sflow_245.header.frame_length")
    length -= number(sample, "sflow_245.header.payload_stripped")
    kept = min(length, number(sample, "sflow_245.header.sampled_header_length"))
    return [
        number(sample, f"{FLOW}sequence_number"),
        number(sample, f"{FLOW}source_id_class", f"{FLOW}source_id_type"),
        number(sample, f"{FLOW}index", f"{FLOW}source_id_index"),
        number(sample, f"{FLOW}sampling_rate"),
        number(sample, f"{FLOW}dropped_packets"),
        port(sample, "input"),
        port(sample, "output"),
        length,
        shown(sample, "sflow_245.header")[0].replace(":", "")[: 2 * kept],
    ]


def expected(packet: ElementTree.Element) -> dict[str, object]:
    head = [
        number(packet, f"sflow_245.{n}") for n in ("sub_agent_id", "sequence_number", "sysuptime")
    ]
    samples = packet.findall("proto[@name='sflow']/field")
    names = ("ifindex", "ifinpkt", "ifinmcast", "ifinbcast")
    counters = zip(*(shown(packet, f"sflow_245.{name}") for name in names), strict=True)
    return {
        "head": [shown(packet, "sflow_245.agent", "sflow_245.agent.v6")[0], *head],
        "samples": [flow_sample(one) for one in samples if shown(one, f"{FLOW}sampling_rate")],
        "counters": [list(map(int, one)) for one in counters],
    }


def compare(path: Path, program: Path) -> bool:
    datagrams = payloads(path)
    lines = "".join(payload.hex() + "\n" for payload in datagrams)
    ours = subprocess.run(
        [program, "decode"], input=lines, capture_output=True, text=True, check=True
    )
    theirs = ElementTree.fromstring(tshark("-r", "-", "-T", "pdml", given=as_capture(datagrams)))
    outcomes: collections.Counter[str] = collections.Counter()
    for line, packet in zip(ours.stdout.splitlines(), theirs.iter("packet"), strict=True):
        read = json.loads(line)
        malformed = packet.find("proto[@name='_ws.malformed']") is not None
        is_sflow = shown(packet, "sflow_245.version") == ["5"]
        if "refused" in read and (malformed or not is_sflow):
            outcomes[f"refused as {read['refused']}"] += 1
        elif is_sflow and read == expected(packet):
            outcomes["equal"] += 1
        else:
            outcomes["DIFFERENT"] += 1
            print(f"ours: {read}\ntshark's: {expected(packet) if is_sflow else None}")
    print(f"{path.name}: " + "; ".join(f"{count} {what}" for what, count in outcomes.items()))
    return "DIFFERENT" not in outcomes


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", nargs="+", type=Path)
    parser.add_argument("--program", type=Path, default=Path("build/sflow_link"))
    given = parser.parse_args()
    outcomes = [compare(path, given.program) for path in given.files]
    return 0 if all(outcomes) else 1


if __name__ == "__main__":
    sys.exit(main())
