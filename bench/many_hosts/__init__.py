"""One wall-clock run on many hosts: its folder, what each host does, and its tables."""
