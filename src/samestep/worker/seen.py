"""How far this process has seen its own job come. A copy of the history may lag behind that."""

from dataclasses import dataclass


@dataclass
class Seen:
    job: int = 0  # Its id. Zero in a process that has joined none.
    steps: int = 0  # So many are committed.
    finished: bool = False


seen = Seen()
