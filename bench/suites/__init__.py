"""Each suite runs scenarios in a lab, and yields tables."""
