#!/usr/bin/env python3
"""Packs a recording of bench/experiment.py, to play on many hosts. See docs/internals/rig.md."""

import sys
from pathlib import Path

from harness.bundle import ROLES, Bundle
from harness.process import Failure
from harness.rig import RigLab, RigOptions
from score import make_options, make_parser


def main() -> None:
    parser = make_parser(__doc__)
    add = parser.add_argument
    add("--recording", type=Path, metavar="DIR", help="in place of the one in the cache")
    add("--out", type=Path, metavar="DIR", required=True, help="a new folder")
    add("--base-port", type=int, default=RigOptions.base_port)
    for role in ROLES:
        add(f"--{role}-hosts", metavar="HOST,...", required=True)
    given = parser.parse_args()
    hosts = {role: getattr(given, f"{role}_hosts") for role in ROLES}
    switch_hosts, *others = (set(names.split(",")) for names in hosts.values())
    if any(switch_hosts & other for other in others):
        parser.error("a host with switches can have no other role")
    if given.out.exists():
        parser.error(f"{given.out} is there already")
    lab = RigLab(make_options(given), RigOptions([], given.recording))
    scenario = lab.scenario(given.scenario) | dict(given.set)
    bundle = Bundle(given.out, lab.options.program)
    try:
        bundle.write(scenario, lab.recording(scenario), hosts, given.base_port)
    except Failure as failure:
        sys.exit(str(failure))


if __name__ == "__main__":
    main()
