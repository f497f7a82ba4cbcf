"""A scenario file of the project with some of its values replaced."""

import json
import re
import tomllib
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parents[2]
FOLDER = ROOT / "scenarios"

# What the program assumes for the keys that benchmarks read.
DEFAULTS = {
    "limit": [],
    "network.rare_packets_per_second": 0,
    "queries.count": 0,
    "queries.file": "",
    "queries.text": "",
    "stream.budget": 2_000_000,
    "switch.register_bits_per_stage": 8_000_000,
}
# Settings that change how the cluster works, but not the true results.
CLUSTER_KEYS = ("strategy", "levers.", "stream.", "switch.")
WINDOW_SECONDS = 3
CONSTANT = re.compile(r"(?<== )[0-9_]+(?=;)")


def read_values(path: Path) -> dict[str, Any]:
    """The file's values over those of its base, by dotted key."""
    values: dict[str, Any] = {}
    for name, value in tomllib.loads(path.read_text()).items():
        if isinstance(value, dict):
            values |= {f"{name}.{key}": each for key, each in value.items()}
        else:
            values[name] = value
    base = values.pop("base", None)
    return (read_values(path.parent / base) if base else DEFAULTS) | values


@dataclass(frozen=True)
class Scenario:
    name: str
    changes: dict[str, Any] = field(default_factory=dict)  # By dotted key.

    @property
    def base(self) -> Path:
        return FOLDER / f"{self.name}.toml"

    def __getitem__(self, key: str) -> Any:
        return (read_values(self.base) | self.changes)[key]

    def __or__(self, changes: dict[str, Any]) -> "Scenario":
        return Scenario(self.name, self.changes | changes)

    def at_rate(self, packets_per_second: float) -> "Scenario":
        """Rare traffic stays, up to a thousandth of the packets. Constants follow the rate."""
        rare = min(self["network.rare_packets_per_second"], packets_per_second / 1_000)
        changes: dict[str, Any] = {
            "network.packets_per_second": packets_per_second,
            "network.rare_packets_per_second": rare,
        }
        if text := self["queries.text"]:
            factor = packets_per_second / self["network.packets_per_second"]
            changes["queries.text"] = CONSTANT.sub(lambda n: str(round(int(n[0]) * factor)), text)
        return self | changes

    def filed_queries(self) -> list[str]:
        """The names of those in the scenario's file of queries."""
        file = self["queries.file"]
        return re.findall(r"^query (\w+)", (FOLDER / file).read_text(), re.M) if file else []

    def traffic_only(self) -> "Scenario":
        kept = {k: v for k, v in self.changes.items() if not k.startswith(CLUSTER_KEYS)}
        return Scenario(self.name, kept)

    def identity(self) -> tuple[object, ...]:
        """Unlike `text`, it is the same wherever the project lies."""
        return self.name, *sorted(self.changes.items())

    def text(self, folder: Path = FOLDER) -> str:
        """`folder` holds the project's scenarios, as seen from the file."""
        values = {"base": str(folder / self.base.name)} | dict(sorted(self.changes.items()))
        return "".join(
            f"{key} = {json.dumps(value, ensure_ascii=False)}\n" for key, value in values.items()
        )

    def query_count(self) -> int:
        listed = read_values(self.base).get("query", [])
        return int(self["queries.count"]) + len(listed) + len(self.filed_queries())

    def describe(self) -> str:
        return (
            f"`{self.name}`: switches {self['network.switches']:,}, "
            f"queries {self.query_count():,}, windows {self['windows']}, "
            f"{self['network.packets_per_second']:,.0f} packets a second, "
            f"a budget of {self['stream.budget']:,} tuples a second"
        )


def stock_queries() -> str:
    """The files of queries/, with the templates that all published figures were measured with."""
    text = "".join(path.read_text() for path in sorted((ROOT / "queries").glob("*.npq")))
    for revised in ("slow_connections", "suddenly_popular"):
        text = text.replace(f"= {revised}", f"= former_{revised}")
    return text
