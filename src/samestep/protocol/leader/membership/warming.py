"""Where a worker's first slot takes long, as when it compiles, a sharded job's newcomers follow.

    The machine                           It is                   It has
    waits in `join`                       `behind`, and let go    a snapshot of a step's first state
    warms up, and repeats slot 0          `behind`                the steps' results and differences
    has caught up, or a step needs it     in the next view        slots, once it is proven

Each of those steps' differences must be kept, so the weights must be small beside the memory.
A wrong guess costs time, and no bit. See journal/warming-up.md.
"""

from samestep.core.entries import View
from samestep.core.messages.agents import Heartbeat, Trust
from samestep.core.shards.budget import for_followers
from samestep.protocol.history import History

_LEAST_S = 2.0  # A shorter wait costs less than the steps for which a follower has no slot.
_LEAST_VECTORS = 6  # A snapshot, and the differences of a few steps.


def room(history: History, view: View) -> int:
    """The bytes that each machine may keep for followers. 0 if that would be too few steps."""
    sizes, found = history.footprint, for_followers(view.machines)
    return found if sizes and found >= _LEAST_VECTORS * sizes.weights else 0


def takes_long(heard: list[Heartbeat], step_s: float) -> bool:
    """Whether the members' workers needed much more than a step to warm up."""
    return bool(step_s) and any(x.follower.warm_up_s > step_s + _LEAST_S for x in heard)


def has_followed(heartbeat: Heartbeat | None) -> bool:
    """Whether it keeps its workers in the next view, though they may lag. See `Follower`."""
    if heartbeat is None or not heartbeat.follower.followed:
        return False
    return min(heartbeat.trust, default=Trust.NO_STATE) > Trust.NO_STATE
