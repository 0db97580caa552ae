"""The names of data that a program carries outside its state, as workers and the ledger give them.

A mark says that the data cannot change the state. It sorts after the letters, so such names are
the first to go when a list is cut. Releases up to 0.3 marked none.
"""

_MARK = "~"


def as_harmless(name: str) -> str:
    return _MARK + name


def is_needed(name: str) -> bool:
    """Whether training may depend on it."""
    return not name.startswith(_MARK)


def unmarked(name: str) -> str:
    return name.removeprefix(_MARK)
