"""A long job under random faults: `python -m tests.soak`."""
