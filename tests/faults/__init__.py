"""Checks a running cluster's promises from the outside. promises.md is the manual."""
