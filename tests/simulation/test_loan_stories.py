"""A checkpoint of lent weights is whole, however slowly they are read."""

from unittest.mock import patch

import pytest

from samestep.core.errors import Exit
from samestep.protocol.member.shards.lent_saving import LentSaving

from .loans import Lender
from .shards import with_pieces
from .test_shard_stories import begin


def is_saved(memory):
    """Whether step 3 gets its checkpoint. The referee checks each one's bytes."""

    def slowly(lender):
        lender._worker.agent.after(0.1, lender._answer)

    job = begin(0, 2, copies=2, memory=memory)
    job.ledger.leaders()[0].leader.term.checkpoint_schedule.hasten()
    with patch.object(Lender, "_later", slowly):
        assert job.world.run(120, job.ended) and job.referee.ending.code is Exit.FINISHED
    assert len(job.referee.history.recent_views) == 1 and job.world.events["block lent"]
    return 3 in job.referee.history.checkpoints


@pytest.mark.parametrize("is_shared", [False, True])
@pytest.mark.parametrize("memory", [0, 10_000])
def test_the_commit_waits_for_a_checkpoints_unread_blocks(is_shared, memory):
    with with_pieces(is_shared=is_shared):
        assert is_saved(memory)
    with with_pieces(is_shared=is_shared), patch.object(LentSaving, "holds_vote", False):
        assert not is_saved(memory)
