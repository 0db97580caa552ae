"""The arena grows ahead of a dense program's gradients, and hardly for a sparse one's."""

from unittest.mock import Mock

from samestep.core.entries import Budget, Machine, Sharding, StateSource, View
from samestep.protocol.layout import MachineLayout
from samestep.protocol.member.shards.arena_ahead import ArenaAhead

PIECE, VECTOR = 2000, 200_000


def test_it_leads_the_use_up_to_the_stack_and_leaves_room_for_a_copy_of_the_weights():
    machines = tuple(Machine(at, "", 1, "") for at in range(3))
    view = View(1, machines, 0, StateSource.FRESH, None, (), (), (), "", 0)
    slotless, arena = MachineLayout(view, 2, 27, (14, 13, 0), width=4), Mock()
    sharding = Sharding(1, (1000,) * 100, bytes([3]) * 100, 2, True)
    ahead = ArenaAhead(arena, sharding, slotless, Budget(4, 2 * VECTOR + 7, 0, 0, 0, 0))

    def expected(pieces, holds=0, *, has_copy=False):
        ahead.note_gradients(pieces)
        ahead.review(holds, has_copy=has_copy)
        return arena.prepare.call_args.args[0]

    assert expected([5]) == expected([5]) == 4 * PIECE
    assert expected([], holds=10 * PIECE) == 40 * PIECE
    assert expected(range(100), has_copy=True) == VECTOR + 7
    assert expected([]) == 2 * VECTOR
