"""Tells, from the source, which data a rank alone may come to change. See journal/foresight.md."""
