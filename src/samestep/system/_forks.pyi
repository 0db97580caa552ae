def count() -> int:
    """How many forks this process has begun. A `vfork` or a spawn copies no memory, and is none."""

def keep_at_fork(address: int, size: int, /) -> None:
    """Before each fork, these pages of a private mapping are copied, and so stop showing its file.

    It replaces the range of the last call.
    """
