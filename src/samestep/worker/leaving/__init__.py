"""Notices when the program leaves its loop early, and whether it meant to."""
