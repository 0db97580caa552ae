"""Moves blocks between machines. Start with `swarm.py`."""
