"""Runs the program on scenarios, and reports on it."""
