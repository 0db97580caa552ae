"""While a machine is late with its slots, the others send their last sums."""

import pytest

from samestep.protocol.member.shards.sums import Sums

from .planted import plant
from .slow_links import WiredJob, with_many_pieces

pytestmark = pytest.mark.slow


def first_step():
    """Returns its seconds, and the most of its room that any machine's partial sums have taken."""
    job, most = WiredJob(12, 48, vectors=5), 0
    for number in range(0, 12, 2):
        job.homes[f"a{number}"].slowness = 1.5 if number else 3
    job.cap(10, 0.4, ["out"])

    def watch():
        nonlocal most
        for context in (agent.member.context for agent in job.agents()):
            if context.attempt and context.attempt.shards._made:
                sums, budget = context.attempt.shards._made[0], context.pieces.budget
                most = max(most, (sums.held + sums._owned.held) / (budget.sending + budget.owning))
        return job.history.cursor

    assert job.world.run(1000, watch)
    return job.world.now, most


def test_those_after_a_late_machine_send_their_last_sums_meanwhile_within_the_budget():
    with with_many_pieces(96):
        took_s, most = first_step()
        with plant(Sums._has_room, "+ spare", ""):
            in_order_s, _ = first_step()
    assert took_s < in_order_s - 2 and most <= 1
