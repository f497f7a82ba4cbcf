"""Tells CTest of each test in *_test.py, so that they run side by side on cores of their own."""

import importlib
import sys
import unittest
from pathlib import Path
from typing import NamedTuple

HERE = Path(__file__).resolve().parent


class Needs(NamedTuple):
    cores: int = 2  # A small cluster keeps over half of one busy: see journal/ci-time.md.
    seconds: int = 0  # Given if it is a minute or more. It only orders the tests.
    disk: bool = False  # Its files belong on the real disk, and not in memory.
    label: str = "end_to_end"

    def cost(self):
        """Wide tests go first: later, narrow ones would take each core that comes free."""
        return 10_000 * (self.cores - 1) + self.seconds


def needs(**unusual):
    """Marks a test or a class with those of its `Needs` that differ from its class's or base's."""

    def mark(test):
        test.needs = getattr(test, "needs", {}) | unusual
        return test

    return mark


# For tests that open no socket and wait for nothing. They share cores, also with a build.
without_deadlines = needs(cores=1, label="unit")


def cases(suite):
    for test in suite:
        yield from cases(test) if isinstance(test, unittest.TestSuite) else [test]


def entries(module_name):
    """Gives what a module's tests need, by the names that `python3 -m unittest` takes."""
    try:
        module = importlib.import_module(module_name)
    except Exception:
        return {module_name: Needs()}  # Running it fails too, and shows why.
    found = {}
    for case in cases(unittest.defaultTestLoader.loadTestsFromModule(module)):
        class_name, _, method = case.id().rpartition(".")
        of_class = getattr(case, "needs", {})
        if case.setUpClass.__func__ is not unittest.TestCase.setUpClass.__func__:
            found[class_name] = Needs(**of_class)  # Its tests share what it sets up.
        else:
            found[case.id()] = Needs(**of_class | getattr(getattr(case, method), "needs", {}))
    return found


def main(out):
    with open(out, "w") as calls:
        for path in sorted(HERE.glob("*_test.py")):
            for name, its in entries(path.stem).items():
                files = "disk" if its.disk else "memory"
                arguments = f"[[{name}]] {its.label} {its.cores} {files} {its.cost()}"
                print(f"python_test({arguments})", file=calls)


if __name__ == "__main__":
    main(sys.argv[1])
