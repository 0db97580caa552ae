"""Authenticated links and shared memory."""
