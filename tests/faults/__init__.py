"""Faults on real processes. Each is confirmed to have fired, and must leave the same bits."""
