"""Partial sums that leave while later slots compute change no bit, in any memory and fault."""

import pytest

from samestep.core.errors import Exit

from .test_sharded import Sharded, unbroken  # noqa: F401

pytestmark = pytest.mark.slow
PROGRAM = {"slots": 37, "steps": 4, "finish": True}


def in_memory(make, monkeypatch, mib, *, machines, workers=1, **program):
    """Its weights take 1.8 MiB, and their state three times that."""
    monkeypatch.setenv("SAMESTEP_MEMORY_MIB", str(mib))
    program = PROGRAM | {"copies": 2} | program
    return make(Sharded, machines=machines, workers=workers, program=program)


def test_rounding_at_every_node_is_what_numpy_gives(unbroken):  # noqa: F811
    rounded = unbroken(round_sums=True, **PROGRAM).model
    assert rounded == unbroken(round_sums=True, plain=True, **PROGRAM).model
    assert rounded["half"] != unbroken(**PROGRAM).model["half"]


@pytest.mark.parametrize(
    ("mib", "layout"),
    [
        (11, {"machines": 4, "balance": True}),
        (18, {"machines": 3, "balance": True, "round_sums": True}),
        (16, {"machines": 3, "workers": 2, "balance": True, "finish": None}),
        (24, {"machines": 3, "workers": 2, "round_sums": True}),
    ],
)
def test_memory_changes_no_bit(make, unbroken, monkeypatch, mib, layout):  # noqa: F811
    right = unbroken(**{"round_sums": True} if "round_sums" in layout else {}, **PROGRAM)
    assert in_memory(make, monkeypatch, mib, **layout).start().result() == right


@pytest.mark.parametrize("loses_machine", [False, True])
def test_a_fault_while_the_others_wait_for_room(make, unbroken, monkeypatch, loses_machine):  # noqa: F811
    right = unbroken(**PROGRAM)
    job = in_memory(make, monkeypatch, 11, machines=4, balance=True)
    pid = job.hold("given", 2, "slot5").pid
    job.until(lambda: len(job.passed("given", 2)) >= 10, "the others to go on")
    job.waits_for("ranks")
    assert len(job.passed("given", 2)) < 24  # With no limit they would give 30.
    job.restart(job.parent_of(pid)) if loses_machine else job.kill(pid)
    assert job.result() == right
    assert job.went_back_to() == []


def test_a_resume_cannot_change_the_rounding(make, unbroken):  # noqa: F811
    job = make(Sharded, machines=2, until=2, program=PROGRAM | {"round_sums": True})
    job.start().ends(Exit.STOPPED)
    job.options["until"], job.program["round_sums"] = None, None
    job.start().ends(Exit.USAGE, "`round_sums`")
    job.program["round_sums"] = True
    assert job.start().result() == unbroken(round_sums=True, **PROGRAM)


def test_a_job_whose_partial_sums_cannot_fit_says_so(make, monkeypatch):
    job = in_memory(make, monkeypatch, 11, machines=4)
    job.start().ends(Exit.USAGE, "for partial sums")
    assert "`balance`" in job.log() and not job.passed("computing")
