"""A check of the manual's promises whose packets and true answers owe nothing to the product."""
