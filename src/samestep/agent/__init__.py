"""The process that starts a machine's workers and moves their data."""
