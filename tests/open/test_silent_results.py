"""Wrong results with no error. Each reason names the bug's file in journal/bugs."""

from copy import deepcopy

import numpy as np
import pytest

from samestep.state.state import State, decode
from tests.state.test_identities import Holder
from tests.state.test_older_snapshots import snapshot

pytestmark = [pytest.mark.slow, pytest.mark.usefixtures("leave_nothing")]
RUN = "run", "--coordinators", 1, "--dir"


@pytest.mark.xfail(reason="upgrade-joins-equal-lists", strict=True)
def test_an_objects_equal_list_in_an_older_checkpoint_stays_apart():
    def made(copy):
        log = [1]
        return {"log": log, "inside": Holder(copy(log))}

    State(values := made(lambda each: each)).restore(snapshot(State(made(deepcopy))))
    assert values["log"] is not values["inside"].held


@pytest.mark.xfail(reason="later-ranks-first-array", strict=True)
def test_a_first_array_that_only_an_added_rank_keeps_outlives_its_restore():
    donor, values = State({"w": np.ones(1)}), {"w": np.ones(1)}
    first = values["w"]
    donor.values["w"] = donor.values["w"] + 1
    State(values).restore(snapshot(donor))
    assert first.item() == 1


@pytest.mark.xfail(reason="first-object-overwritten", strict=True)
def test_a_first_object_that_the_program_keeps_outlives_a_restore():
    donor, first = State({"box": Holder(np.ones(1))}), Holder(np.ones(1))
    donor.values["box"] = Holder(np.zeros(1))
    State({"box": first}).restore(snapshot(donor))
    assert first.held.item() == 1


@pytest.mark.xfail(reason="state-dict-metadata-lost", strict=True)
def test_the_model_of_step_0_has_its_layers_versions():
    model = pytest.importorskip("torch").nn.BatchNorm1d(1)
    assert hasattr(decode(snapshot(State({"model": model})))["model"], "_metadata")
