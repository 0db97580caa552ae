"""How large a job is."""

from typing import NamedTuple


class Crew(NamedTuple):
    """The job's size."""

    world_size: int
    machines: int
    slots: int
    balance: bool

    @property
    def workers(self) -> int:
        return max(self.world_size // self.machines, 1)
