"""What a machine that comes to a job with `balance` costs the others."""

from collections import Counter

import pytest

from .test_pass_stories import finishes, job_at, known
from .test_survivor_stories import grow
from .worker import Worker


class ComputedTwice(Exception):
    pass


OPEN = pytest.mark.xfail(
    reason="named-checkpoint-retries-an-arrival", strict=True, raises=ComputedTwice
)


@pytest.mark.parametrize("is_named", [False, pytest.param(True, marks=OPEN)])
def test_no_slot_is_computed_twice_while_a_new_machine_catches_up(monkeypatch, is_named):
    job, computed, contribute = job_at(10, balance=True), Counter(), Worker._contribute
    world, history = job.world, job.referee.history
    grow(job, 3)
    new = world.processes["new0"]

    def counted(worker, key, slots):
        if key == "grad" and worker.agent is not new:  # That may repeat a slot as its proof.
            computed.update((worker.step, slot) for slot in slots)
        contribute(worker, key, slots)

    assert world.run(20, lambda: new.member.context.follows and known(new).step)
    monkeypatch.setattr(Worker, "_contribute", counted)
    new.local_workers[0].pause(3)
    step = history.cursor + 2
    job.habits.names_at = step if is_named else None
    assert world.run(3, lambda: history.cursor == step) and new.member.context.follows
    assert finishes(job) and history.named == ({"best": step} if is_named else {})
    counts = [computed[step, slot] for slot in range(4)]
    if max(counts) > 1:
        raise ComputedTwice(counts)
    assert counts == [1] * 4
