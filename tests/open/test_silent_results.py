"""Wrong results with no error. Each reason names the bug's file in journal/bugs."""

from copy import deepcopy

import pytest

from samestep.state.state import State, decode
from tests.launcher.hosts import Hosts
from tests.state.test_identities import Holder
from tests.state.test_older_snapshots import snapshot

pytestmark = [pytest.mark.slow, pytest.mark.usefixtures("leave_nothing")]
RUN = "run", "--coordinators", 1, "--dir"


@pytest.mark.xfail(reason="stopped-host-cannot-know", strict=False)
def test_a_host_that_was_dropped_after_a_stop_does_not_go_on_alone(shell):
    Hosts(shell, "AB", "--until", 3, shell.script).ends_with(75)
    Hosts(shell, "A", "--until", 9, shell.script).ends_with(75)
    Hosts(shell, "B", "--until", 6, shell.script).ends_with(2)


@pytest.mark.xfail(reason="upgrade-joins-equal-lists", strict=True)
def test_an_objects_equal_list_in_an_older_checkpoint_stays_apart():
    def made(copy):
        log = [1]
        return {"log": log, "inside": Holder(copy(log))}

    State(values := made(lambda each: each)).restore(snapshot(State(made(deepcopy))))
    assert values["log"] is not values["inside"].held


@pytest.mark.xfail(reason="later-ranks-first-array", strict=True)
def test_a_first_buffer_that_one_rank_keeps_outlives_a_restore_from_another():
    torch = pytest.importorskip("torch")
    theirs, ours = (torch.nn.BatchNorm1d(1) for _ in range(2))
    first = ours.running_var
    donor, keeper = State({"model": theirs}), State({"model": ours})
    for each in donor, keeper:
        each.follow(keeper.memory.unannounced())
    theirs.running_var = theirs.running_var + 1
    keeper.restore(snapshot(donor))
    assert first.item() == 1


@pytest.mark.xfail(reason="state-dict-metadata-lost", strict=True)
def test_a_loaded_model_has_its_layers_versions():
    model = pytest.importorskip("torch").nn.BatchNorm1d(1)
    assert hasattr(decode(snapshot(State({"model": model})))["model"], "_metadata")
