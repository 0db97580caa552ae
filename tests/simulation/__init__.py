"""Seeded simulations of the production protocol code. `python -m tests.simulation -h` runs them."""
