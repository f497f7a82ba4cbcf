"""Marks the assertion that shows an open bug."""

from contextlib import contextmanager


@contextmanager
def known_bug():
    """An assertion in the block must fail. A failure anywhere else still fails the test."""
    try:
        yield
    except AssertionError:
        return
    raise AssertionError("This known bug no longer shows.")
