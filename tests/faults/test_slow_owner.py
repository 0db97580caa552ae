"""A machine with a slow link gives its pieces' ownership away, and no bit changes."""

import shutil

import pytest

from samestep.core.entries import View
from samestep.core.shards.placement import holders

from .test_full_links import Narrow
from .test_sharded import Sharded, unbroken  # noqa: F401

pytestmark = [pytest.mark.slow, pytest.mark.skipif(not shutil.which("tc"), reason="needs tc")]


class NarrowSharded(Narrow, Sharded):
    pass


@pytest.mark.parametrize("options", [{}, {"balance": True}])
def test_a_slow_link_owns_less(make, unbroken, options):  # noqa: F811
    program = {"steps": 5, "slots": 12}
    job = make(NarrowSharded, machines=4, program=program | options)
    job.narrow("agent-1", "8mbit", "100k")
    slow = job.host("agent-1")
    assert job.start().result() == unbroken(**program)
    assert not job.went_back_to()
    view = [each for each in job.ledger(View) if "their links" in each.reason][-1]
    owners = [view.machines[places[0]].address for places in holders(view.shards.placement)]
    assert not view.piece_sources
    assert sum(each.startswith(f"{slow}:") for each in owners) < len(owners) / 8
