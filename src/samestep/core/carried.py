"""The names of the data that a program carries outside its state."""

from collections.abc import Iterable

HARMLESS = "~"  # Version 0.4 put it before the names that a job could go on without.
MOST_NAMED = 8
COPY = "(copy)"  # Among the names if the state was copied after `join`. It sorts before the others.
READ = "(read)"  # Among them if the step function can reach data that a pass has changed.
ALL_STEPS = 2**63 - 1  # For data that lacks what every pass so far has done.
# A worker that has carried nothing gives this, and the step at which it began, in decimal.
NOTHING_SINCE = b"nothing since "


def listed(names: Iterable[str]) -> str:
    names = (name for name in names if name != READ)
    names = ("what it copied from `state` after `join`" if x == COPY else x for x in names)
    return ", ".join(name if name.startswith(("the ", "what ")) else f"`{name}`" for name in names)
