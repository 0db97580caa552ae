"""Wrong results with no error. Each reason names the bug's file in journal/bugs."""

from copy import deepcopy

import numpy as np
import pytest

from samestep.state.state import State, decode
from tests.interface.small_jobs import result, run, status, write
from tests.launcher.hosts import Hosts
from tests.state.test_carried import BOX, names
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


@pytest.mark.xfail(reason="first-best-called-carried", strict=True)
def test_a_first_list_of_objects_that_is_never_read_again_is_not_named(tmp_path):
    before = f"{BOX}a = state['a'] = [Box(np.ones(2))]"
    inside = "state['a'] = [Box(np.zeros(2))]"
    assert not names(tmp_path, before, inside, in_function=False)


@pytest.mark.xfail(reason="state-dict-metadata-lost", strict=True)
def test_the_model_of_step_0_has_its_layers_versions():
    model = pytest.importorskip("torch").nn.BatchNorm1d(1)
    assert hasattr(decode(snapshot(State({"model": model})))["model"], "_metadata")


@pytest.mark.xfail(reason="range-around-next-lost-at-resume", strict=True)
def test_the_count_of_a_for_around_next_is_named(tmp_path):
    before = "held = steps(state)"
    assert names(tmp_path, before, "next(held)", loop="_ in range(5)", in_function=True)


@pytest.mark.xfail(reason="pass-local-variable-called-carried", strict=True)
def test_a_variable_that_is_set_and_read_under_one_condition_is_not_named(tmp_path):
    inside = "if n % 2: x = n\nif n % 2: state['w'] += x"
    assert not names(tmp_path, "", inside, in_function=True)


@pytest.mark.xfail(reason="copy-after-join-is-restored-state", strict=True)
def test_a_first_value_that_is_read_after_join_is_kept_or_refused(shell):
    write(shell, loop="if n == 9: state['w'] += base")
    script, loop = shell.folder / "train.py", "for step, total in"
    script.write_text(script.read_text().replace(loop, f"base = state['w'][0] + 100\n    {loop}"))
    run(shell, "--until", 6, workers=1, code=75)
    assert 5 in status(shell)["checkpoints"]  # A replay from step 0 would hide the bug.
    job = shell.start("run", "--dir", "run", "train.py")
    assert job.process.wait(120) in (2, 4) or result(job) == 112
