"""Holds each program of the corpus to the verdict that it had in version 0.6.0.

The corpus is what the tests run through `Program`. The verdicts come from those very runs, so they
cost no time, and do not depend on what a test expects. See journal/ratchet.md.
"""
