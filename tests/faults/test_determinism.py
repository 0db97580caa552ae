"""A program that breaks a rule of determinism is stopped, and told where."""

import shutil

import pytest

from samestep.core.errors import Exit

slow = pytest.mark.slow


@slow
@pytest.mark.parametrize("machines", [1, 2])
def test_a_retry_that_gives_other_bits(make, machines):
    job = make(machines=machines, workers=2, program={"flaw": "noise"})
    job.kill(job.hold("returning", 5, 0).pid)
    status = job.ends(Exit.NOT_REPRODUCIBLE, "step 5: a retry gave other bits for key")
    assert "mean" in status.last_halt.reason
    assert status.committed_steps == 5


def test_a_replay_that_gives_other_bits(make):
    job = make(machines=1, workers=2, program={"flaw": "noise"})
    job.hold("computing", 8, 0)
    before = job.status()
    job.restart(*job.agents)
    status = job.ends(Exit.NOT_REPRODUCIBLE, "step 5: the replay gave other bits for key")
    assert "'grad'" in status.last_halt.reason
    assert "'seen'" not in status.last_halt.reason
    assert (status.committed_steps, status.digest) == (8, before.digest)


@slow
@pytest.mark.parametrize("machines", [1, 2])
def test_a_state_that_drifts(make, machines):
    program = {"flaw": "drift", "steps": 100}
    job = make(machines=machines, workers=2 // machines, program=program)
    status = job.start().ends(Exit.NOT_REPRODUCIBLE, "'weights' differs between rank 0 and rank 1")
    assert status.committed_steps == 6


@slow
def test_a_state_that_drifts_in_the_last_step(make):
    job = make(machines=2, program={"flaw": "drift", "flaw_step": 11})
    job.start().ends(Exit.NOT_REPRODUCIBLE, "step 12: the state's key 'weights' differs")
    assert not job.passed("finished")


@slow
def test_an_optimizer_left_out_of_the_state(make):
    job = make(machines=3, program={"flaw": "forgotten"}, recover="lossy")
    job.kill(job.hold("computing", 5, 1).pid)
    assert job.ends(Exit.NOT_REPRODUCIBLE, "such as an optimizer").committed_steps == 6


@slow
@pytest.mark.parametrize(("machines", "recover"), [(3, "latest"), (2, "latest"), (2, "lossy")])
def test_a_replay_rebuilds_such_an_optimizer(make, fault_free, machines, recover):
    """Under `lossy`, that is the replay beside a lone survivor."""
    job = make(machines=machines, program={"flaw": "forgotten"}, recover=recover)
    job.kill(job.hold("computing", 5, 1).pid)
    job.recovers_from("at step 5")
    assert job.result() == fault_free(job)


@slow
def test_a_body_that_changes_the_state(make):
    job = make(machines=2, program={"flaw": "impure", "flaw_step": 0})
    status = job.start().ends(
        Exit.NOT_REPRODUCIBLE, "the step function changed the state's key 'weights'"
    )
    assert status.committed_steps == 0


@slow
def test_an_unseeded_model_replays_from_its_first_checkpoint_and_from_nothing_else(make):
    job = make(machines=2, program={"flaw": "unseeded"})
    job.hold("computing", 5, 0)
    job.kill(*job.agents)
    for name in "agent-0", "agent-1":
        shutil.move(job.folder / name, job.folder / f"away-{name}")
    job.start().ends(Exit.NOT_REPRODUCIBLE, "Bring back a machine or folder")
    shutil.rmtree(job.folder / "agent-1")
    shutil.move(job.folder / "away-agent-1", job.folder / "agent-1")
    job.start().result()
    assert len(job.passed("replayed", who=0)) == 5
