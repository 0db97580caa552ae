"""A review's checkpoint trails the job, and neither it nor their number may fall behind or grow."""

import pytest

from samestep.core.entries import (
    Audited,
    Checkpoint,
    Commit,
    Machine,
    Policy,
    StateCheck,
    StateSource,
    Timing,
    View,
)
from samestep.protocol.history import History


@pytest.mark.parametrize("audit_every", [2, 10])
def test_a_recent_checkpoint_from_before_the_last_audits_is_kept(audit_every):
    history, machines = History(), tuple(Machine(x, f"a{x}", 1, f"a{x}") for x in range(3))

    def apply(entry):
        history.apply(history.length, entry)

    apply(View(1, machines, 0, StateSource.FRESH, None, (), (), (), "", 1.0, policy=Policy(3)))
    for step in range(2000):
        if not step % 10:
            apply(Checkpoint(step, step, 1.0))
        audited = Audited(0, passed=() if step % audit_every else (1, 1, 1))
        state = StateCheck(0, b"", ())
        apply(Commit(step, 6, 6, 0, 0, 0, (), b"", {}, Timing(), 1.0, state, audited=audited))
        kept, sound_at = history.retention.kept, history.audits.sound_at
        assert len(kept) <= 6
        assert sound_at - max(each for each in kept if each <= sound_at) <= 32 * audit_every
    assert 0 < sound_at < 1950
