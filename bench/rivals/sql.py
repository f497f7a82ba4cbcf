"""The stock queries as DuckDB's SQL, from the steps that rival_bench prints.

An absent value is NULL, and an address is an integer.
"""

import ipaddress
from typing import Any

Node = dict[str, Any]  # A step or an expression.

INFIX = ("or", "and", "=", "<>", "<", "<=", ">", ">=", "+", "-", "*", "&")


def quoted(name: str) -> str:
    return f'"{name}"'


def address_bits(column: Node) -> int:
    return {"ip": 32, "ipv6": 128}[column["column"].partition(".")[0]]


def address(value: int, column: Node) -> str:
    return f"{value}::{'UINTEGER' if address_bits(column) == 32 else 'UHUGEINT'}"


def literal(value: int | str) -> str:
    return str(value) if isinstance(value, int) else "'" + value.replace("'", "''") + "'"


def scope_tests(condition: Node) -> list[str]:
    """For `address in prefixes`, tests that exclude each other. For anything else, none."""
    if condition["op"] != "in" or isinstance(condition["literals"][0], int):
        return []
    column = condition["args"][0]
    networks: list[Any] = [ipaddress.ip_network(text) for text in condition["literals"]]
    return [
        f"{expression(column)} IS NOT NULL"
        if net.prefixlen == 0
        else f"{expression(column)} BETWEEN {address(int(net[0]), column)} "
        f"AND {address(int(net[-1]), column)}"
        for net in ipaddress.collapse_addresses(networks)
    ]


def expression(node: Node) -> str:
    op, literals = node["op"], node["literals"]
    args = [expression(arg) for arg in node["args"]]
    match op:
        case "column":
            return quoted(node["column"])
        case "literal":
            return literal(literals[0])
        case "not":
            return f"({args[0]} IS NOT TRUE)"
        case "in":
            tests = scope_tests(node) or [f"{args[0]} IN ({', '.join(map(literal, literals))})"]
            return f"({' OR '.join(tests)})"
        case "contains":
            return f"contains({args[0]}, {args[1]})"
        case "len":
            return f"strlen({args[0]})"
        case "prefix":
            bits = address_bits(node["args"][0])
            mask = 2**bits - 2 ** (bits - literals[bits == 128])
            return f"({args[0]} & {address(mask, node['args'][0])})"
        case _ if op in INFIX:
            return f"({f' {op} '.join(args)})"
    raise NotImplementedError(f"no stock query uses `{op}`")


class Translation:
    """One query over the table `packets`.

    With `by_range`, each prefix of the query's scope is a scan of its own, which skips most of a
    table that is sorted by address.
    """

    def __init__(self, name: str, steps: list[Node], by_range: bool = False) -> None:
        self._name = name
        self._steps = steps
        self._by_range = by_range

    def select(self) -> str:
        return self._up_to(len(self._steps) - 1, "packets")

    def keep_previous(self, packets: str) -> list[str]:
        """Statements that store what `previous` will read, from the window before."""
        return [
            f"CREATE TABLE {self._kept(step)} AS {self._up_to(step['inputs'][0], packets)}"
            for step in self._steps
            if step["kind"] == "previous"
        ]

    def _kept(self, step: Node) -> str:
        return f"{self._name}_before_{step['inputs'][0]}"

    def _up_to(self, last: int, packets: str) -> str:
        parts = []
        reduced: set[int] = set()
        for index, step in enumerate(self._steps[: last + 1]):
            if step["kind"] == "reduce" or reduced.intersection(step["inputs"]):
                reduced.add(index)
            # Scanning packets again costs less than copying them.
            hint = "" if index in reduced else "NOT MATERIALIZED"
            parts.append(f"s{index} AS {hint} ({self._step(step, packets)})")
        return f"WITH {', '.join(parts)} SELECT * FROM s{last}"

    def _step(self, step: Node, packets: str) -> str:
        inputs = [f"s{index}" for index in step["inputs"]]
        match step["kind"]:
            case "packets":
                return f"SELECT * FROM {packets}"
            case "previous":
                return f"SELECT * FROM {self._kept(step)}"
            case "filter":
                ranges = scope_tests(step["condition"]) if self._by_range else []
                tests = ranges or [expression(step["condition"])]
                return " UNION ALL ".join(f"SELECT * FROM {inputs[0]} WHERE {t}" for t in tests)
            case "map" | "distinct" | "reduce":
                return self._project(step, inputs[0])
            case "join" | "left join" | "anti join":
                return self._join(step, *inputs)
        raise NotImplementedError(f"no stock query uses `{step['kind']}`")

    def _project(self, step: Node, source: str) -> str:
        items = [expression(item) for item in step["items"]]
        folds = [(each["fold"], expression(each["argument"])) for each in step["aggregates"]]
        values = items + [
            "count(*)" if fold == "count" else f"{fold}({argument})" for fold, argument in folds
        ]
        named = [f"{v} AS {quoted(n)}" for v, n in zip(values, step["columns"], strict=True)]
        used = items + [argument for _, argument in folds]
        present = " AND ".join(f"{value} IS NOT NULL" for value in used)
        grouping = "" if step["kind"] == "map" else " GROUP BY ALL"
        return f"SELECT {', '.join(named)} FROM {source} WHERE {present}{grouping}"

    def _join(self, step: Node, left: str, right: str) -> str:
        added = step["columns"][len(self._steps[step["inputs"][0]]["columns"]) :]
        columns = [f"{left}.*", *(f"coalesce({right}.{n}, 0) AS {n}" for n in map(quoted, added))]
        keys = ", ".join(map(quoted, step["on"]))
        return f"SELECT {', '.join(columns)} FROM {left} {step['kind']} {right} USING ({keys})"
