"""Sharded state: how it is cut into pieces, where those lie, and the order of their norm."""
