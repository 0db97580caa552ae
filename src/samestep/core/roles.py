"""What a member of a view is to the job. `protocol.leader.membership.roles` moves it on."""

from enum import IntEnum


class Role(IntEnum):
    """In the order in which a new machine passes through them, though it may skip some."""

    UNHEARD = 0  # It is behind, and has yet to say whether its workers have a state.
    STARTING = 1  # They have none, and have yet to call `join`.
    READY = 2  # They wait in `join`, for the end of the step that runs.
    LOADING = 3  # The step awaits its vote, for which it may first have to get the state.
    FOLLOWING = 4  # It has no slot and no vote, and applies the committed results.
    VOTING = 5
    HOLDING = 6  # It votes, and pieces of sharded state may be placed on it.

    @property
    def is_held_back(self) -> bool:
        """Whether it may not take a state yet. So the leader can know that it has none."""
        return self < Role.LOADING
