"""Ledger files and checkpoints."""
