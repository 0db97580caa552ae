"""A replay's state is compared with the ledger's, whichever ranks have digested it."""

from samestep.core.messages.agents import Findings
from samestep.protocol.history import History
from samestep.protocol.leader.steps.commits import state_check, state_mismatch
from samestep.protocol.tally import Tally


def tally_of(state, *, checked):
    tally = Tally(1, 4)
    tally.findings, tally.checked = Findings(state=state), checked
    return tally


def test_a_follower_keeps_a_state_from_being_recorded_but_not_from_being_compared():
    history = History()
    recorded = state_check(tally_of({"w": 1}, checked=True), history)
    same, other = (tally_of({"w": digest}, checked=False) for digest in (1, 2))
    assert state_check(same, history) is None
    assert state_mismatch(history, recorded, same) == ""
    assert "key 'w' is not what it was" in state_mismatch(history, recorded, other)
    assert state_mismatch(history, recorded, tally_of({}, checked=False)) == ""
