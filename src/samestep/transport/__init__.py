"""Encrypted links and shared memory."""
