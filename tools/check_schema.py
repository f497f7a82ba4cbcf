#!/usr/bin/env python3
"""check_schema.py OLD NEW: whether releases with these `needlepoint schema`s can run together."""

import re
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

ROOT = "cli_Roots"
FIXED = "cli_Fixed"


class Field(NamedTuple):
    label: str
    type: str
    name: str
    options: str
    values: str  # An enum's, or the word `packed`.


class Schema:
    def __init__(self, text: str) -> None:
        self.level = int(text.split()[2])
        packed = r"optional bytes (\w+ = \d+;) // Packed: (.*)"
        text = re.sub(packed, r"\2 \1 packed", text)
        field = r"(?m)^  (\w+) (\w+) (\w+) = \d+(.*);(.*)"
        self.messages = {
            name: [Field(*found) for found in re.findall(field, body)]
            for name, body in re.findall(r"message (\w+) \{([^}]*)\}", text)
        }

    def within(self, name: str) -> list[str]:
        found = [name]
        for each in found:
            found += {f.type for f in self.messages[each]} & self.messages.keys() - set(found)
        return found


def _moved(old: list[str], new: list[str]) -> list[str]:
    return [name for place, name in enumerate(old) if name in new and new.index(name) != place]


def faults(old: Schema, new: Schema) -> Iterator[str]:
    if new.level - old.level not in (0, 1):
        yield f"level {new.level} cannot follow level {old.level}"
    pairs = [(ROOT, ROOT)]
    fixed = new.within(FIXED)
    for old_name, name in pairs:
        before, after = old.messages[old_name], new.messages[name]
        grown = len(after) > len(before)
        if len(after) < len(before):
            yield f"{name} has lost a field"
        if any(field.label == "required" for field in after[len(before) :]):
            yield f"{name} has a new field that is always sent: make it optional"
        for moved in _moved([f.name for f in before], [f.name for f in after]):
            yield f"{name}.{moved} has moved"
        for one, other in zip(before, after, strict=False):
            nested = one.type in old.messages and other.type in new.messages
            if nested and (one.type, other.type) not in pairs:
                pairs.append((one.type, other.type))
            same_type = (nested or one.type == other.type) and other.values.startswith(one.values)
            if not same_type or (one.label, one.options) != (other.label, other.options):
                yield f"{name}.{other.name} has another type or default"
            if (one.values == " packed") != (other.values == " packed"):
                yield f"{name}.{other.name} is packed in only one"
            grown |= one.values != other.values
        if len(after) > len(before) and name in fixed:
            yield f"{name} is also written without tags, so it can take no new field"
        if grown and new.level == old.level:
            yield f"{name} has grown, so the level must rise"


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    sys.exit("\n".join(faults(*(Schema(Path(file).read_text()) for file in sys.argv[1:]))) or 0)
