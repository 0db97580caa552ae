"""Sharded state gives the bits of the plain program, on any machines and through any fault."""

from pathlib import Path

import numpy as np
import pytest

from samestep import load_sharded, load_state
from samestep.core.entries import StateSource, View
from samestep.core.errors import Exit

from .cluster import Cluster

slow = pytest.mark.slow
PROGRAM = Path(__file__).with_name("sharded_program.py")


class Sharded(Cluster):
    def __init__(self, folder, **options):
        super().__init__(folder, **{"coordinators": 1} | options)
        self.script = PROGRAM

    def went_back_to(self):
        """The steps from which it has replayed. Call it once the job has ended."""
        self.close()
        return [view.start for view in self.ledger(View)[1:] if view.source is not StateSource.LIVE]


@pytest.fixture(scope="session")
def unbroken(tmp_path_factory, cached):
    @cached
    def sharded_run(**program):
        cluster = Sharded(tmp_path_factory.mktemp("unbroken"), machines=1, program=program)
        try:
            return cluster.start().result()
        finally:
            cluster.close()

    return sharded_run


def test_the_model_is_the_plain_programs(unbroken):
    assert unbroken().model == unbroken(plain=True).model


def test_a_tensor_is_updated_whole_though_no_window_reaches_some_pieces(make, unbroken):
    job = make(Sharded, machines=3, program={"copies": 2, "narrow": True})
    assert job.start().result().model == unbroken(narrow=True, plain=True).model


@pytest.mark.parametrize(
    ("machines", "workers", "program"),
    [
        (1, 3, {}),
        (4, 1, {"copies": 2}),
        (2, 1, {"copies": 2, "hands": 3}),
        pytest.param(2, 2, {"copies": 1, "hands": 3, "fast": True}, marks=slow),
        pytest.param(5, 2, {}, marks=slow),  # One machine has no slot.
        pytest.param(3, 2, {"copies": 1, "balance": True}, marks=slow),
    ],
)
def test_machines_and_copies_change_no_bit(make, unbroken, machines, workers, program):
    job = make(Sharded, machines=machines, workers=workers, program=program)
    assert job.start().result() == unbroken()
    assert len(set(job.passed("writing", 5))) == machines * workers or program["copies"] == 1
    assert len(set(job.passed("crowded" if machines > 1 else "alone", 0))) == machines * workers


@pytest.mark.parametrize(
    ("point", "step"),
    [
        ("written", 5),
        *(pytest.param(x, 5, marks=slow) for x in ("computing", "contributed", "tried")),
        pytest.param("building", 0, marks=slow),
    ],
)
def test_a_killed_worker_costs_no_replay(make, unbroken, point, step):
    job = make(Sharded, machines=3, workers=2, program={"copies": 2})
    job.kill(job.hold(point, step, 2).pid)
    assert job.result() == unbroken()
    assert job.went_back_to() == []


@pytest.mark.parametrize("is_flipped", [False, True])
def test_a_worker_with_half_of_the_new_weights_fetches_them_whole(make, unbroken, is_flipped):
    """Weights that were decoded before the commit would only overwrite the flipped bit."""
    job = make(Sharded, machines=3, program={"copies": 2, "coded": is_flipped or None})
    trap = job.hold("applying", 5, 1)
    if is_flipped:
        (job.folder / f"flip.{trap.pid}").touch()
        trap.release()
    else:
        job.kill(trap.pid)
    assert job.result() == unbroken()
    assert job.went_back_to() == []
    assert ("step 5: this rank cannot take the new weights" in job.log()) == is_flipped


@pytest.mark.parametrize("has_bug", [False, pytest.param(True, marks=slow)])
def test_no_difference_from_a_wrong_base_is_committed(make, unbroken, has_bug):
    """Bits of an owner's weights flip after the ranks' digests are taken, and before its trials."""
    job = make(Sharded, machines=3, program={"copies": 1, "unchecked": has_bug or None})
    trap = job.hold("trying", 5, 1)
    (job.folder / f"rot.{trap.pid}").touch()
    trap.release()
    if has_bug:
        job.logs("step 5: this rank cannot take the new weights")
        return
    assert job.result() == unbroken()
    assert job.went_back_to() == []
    assert "step 5: this rank cannot make the new weights" in job.log()
    assert "cannot take" not in job.log()


@slow
@pytest.mark.parametrize("point", ["computing", "tried", "written"])
@pytest.mark.parametrize("balance", [None, True])
def test_a_lost_machine_costs_no_replay(make, unbroken, point, balance):
    job = make(Sharded, machines=4, program={"copies": 2, "balance": balance})
    first, second = job.trap(point, 3, 1), job.trap(point, 6, 0)
    job.restart(job.start().parent_of(job.caught(first)))
    job.restart(job.parent_of(job.caught(second)))  # The first's successor has the only copies.
    assert job.result() == unbroken()
    assert job.went_back_to() == []


@slow
def test_machines_that_leave_hand_their_only_copies_over(make, unbroken):
    job = make(Sharded, machines=4, program={"copies": 1})
    later = job.trap("computing", 7, 0)
    trap = job.hold("computing", 2, 0)
    job.resize(2)
    job.reviewed()
    trap.release()
    job.caught(later)
    job.until(lambda: len(job.agents) == 2, "two machines to leave")
    later.release()
    assert job.result() == unbroken()
    assert job.went_back_to() == []


@pytest.mark.parametrize("point", ["written", pytest.param("computing", marks=slow)])
def test_a_piece_with_no_holder_left_is_made_again(make, unbroken, point):
    job = make(Sharded, machines=3, program={"copies": 1})
    pid = job.hold(point, 5, 1).pid
    job.kill(pid) if point == "written" else job.restart(job.parent_of(pid))
    job.recovers_from("has no copy left")
    assert job.result() == unbroken()
    assert job.went_back_to() == [0]


def folder_of(tmp_path, is_shared):
    return tmp_path / "shared" if is_shared else None


@pytest.mark.parametrize("is_shared", [False, pytest.param(True, marks=slow)])
def test_a_lost_piece_comes_back_from_a_checkpoint(make, unbroken, tmp_path, is_shared):
    options = {"keep_every": 3, "checkpoint_dir": folder_of(tmp_path, is_shared)}
    job = make(Sharded, machines=4, program={"copies": 1}, **options)
    job.restart(job.parent_of(job.hold("computing", 8, 1).pid))
    assert job.result() == unbroken()
    assert job.went_back_to() == [6]


@slow
@pytest.mark.parametrize("balance", [None, True])
def test_a_lost_piece_of_a_saved_step_costs_no_replay(make, unbroken, tmp_path, balance):
    options = {"program": {"copies": 1, "balance": balance}, "checkpoint_dir": tmp_path / "shared"}
    job = make(Sharded, machines=3, until=6, **options)
    job.start().ends(Exit.STOPPED)
    job.options["until"] = None
    job.restart(job.parent_of(job.hold("computing", 6, 1).pid))
    assert job.result() == unbroken()
    assert job.went_back_to() == [5]  # That was the resume.
    assert any(view.shards and view.shards.saved for view in job.ledger(View))


@slow
@pytest.mark.parametrize("is_shared", [False, True])
def test_a_stopped_job_resumes_at_another_size(make, unbroken, tmp_path, is_shared):
    options = {"checkpoint_every": 0.01, "checkpoint_dir": folder_of(tmp_path, is_shared)}
    job = make(Sharded, machines=2, until=6, program={"copies": 1}, **options)
    job.start().ends(Exit.STOPPED)
    job.machines, job.options["until"], job.program["copies"] = 5, None, 2
    assert job.start().result() == unbroken()
    assert job.went_back_to() == [5]
    assert job.ledger(View)[-1].shards.placement.copies == 2


@slow
def test_a_damaged_piece_is_found_and_an_older_checkpoint_serves(make, unbroken, tmp_path):
    job = make(Sharded, machines=2, until=6, keep_every=3, checkpoint_dir=tmp_path / "shared")
    job.start().ends(Exit.STOPPED)
    blocks = (tmp_path / "shared").glob("**/blocks/*.5.*")
    block = next(
        each for each in blocks if b"wide" in each.read_bytes()[:999].partition(b"stretches")[2]
    )
    block.write_bytes(block.read_bytes()[:-4] + b"oops")
    job.options["until"] = None
    assert job.start().result() == unbroken()
    assert job.went_back_to()[-1] == 3


@slow
def test_the_tools_work_on_a_sharded_run(shell):
    def run(folder, *options, machines):
        layout = "--coordinators", 1, "--machines", machines
        program = PROGRAM, "--copies=2", "--named=4", *options
        shell.run("run", "--dir", folder, *layout, *program, env=traps)
        return (shell.folder / "model-0.json").read_text()

    traps = {"FAULT_FOLDER": str(shell.folder)}
    run("plain", "--plain", "--steps=5", machines=1)
    model = run("run", machines=4)
    loaded, plain = (
        load_sharded(shell.folder / "run", "best"),
        np.load(shell.folder / "moments.npz"),
    )
    assert {f"{name}.{key}" for name, each in loaded.items() for key in each} == set(plain)
    for label, right in plain.items():
        name, key = label.split(".")
        assert np.all(loaded[name][key] == right), label
    assert load_sharded(shell.folder / "run", names=["half"]).keys() == {"half"}
    weights = (load_state(shell.folder / each, "best")["weights"] for each in ("run", "plain"))
    np.testing.assert_equal(*weights)

    shell.run("verify", "--dir", "run")
    shell.run("replay", "--dir", "run", "--step", 7, env=traps)
    for step in 5, 8:  # The second has no checkpoint.
        shell.run("fork", "run", "--at", step, "--dir", f"fork-{step}", env=traps)
        assert run(f"fork-{step}", machines=2) == model
