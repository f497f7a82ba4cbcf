"""Tells CTest of each test in *_test.py, so that they run side by side on cores of their own."""

import importlib
import sys
import unittest
from pathlib import Path

HERE = Path(__file__).resolve().parent
USUAL_CORES = 4


def needs(cores=USUAL_CORES, seconds=0):
    """Marks a test or a class that needs other than the usual cores, or takes a minute or more.

    `seconds` is a rough figure that only orders the tests.
    """

    def mark(test):
        test.needs = cores, seconds
        return test

    return mark


def cases(suite):
    for test in suite:
        yield from cases(test) if isinstance(test, unittest.TestSuite) else [test]


def entries(module_name):
    """Gives what a module's tests need, by the names that `python3 -m unittest` takes."""
    usual = USUAL_CORES, 0
    try:
        module = importlib.import_module(module_name)
    except Exception:
        return {module_name: usual}  # Running it fails too, and shows why.
    found = {}
    for case in cases(unittest.defaultTestLoader.loadTestsFromModule(module)):
        class_name, _, method = case.id().rpartition(".")
        of_class = getattr(case, "needs", usual)
        if case.setUpClass.__func__ is not unittest.TestCase.setUpClass.__func__:
            found[class_name] = of_class  # Its tests share what it sets up.
        else:
            found[case.id()] = getattr(getattr(case, method), "needs", of_class)
    return found


def main(out):
    with open(out, "w") as calls:
        for path in sorted(HERE.glob("*_test.py")):
            for name, (cores, seconds) in entries(path.stem).items():
                # Wide tests go first: later, narrow ones would take each core that comes free.
                cost = seconds + (10_000 * cores if cores > USUAL_CORES else 0)
                print(f"python_test([[{name}]] {cores} {cost})", file=calls)


if __name__ == "__main__":
    main(sys.argv[1])
