"""What only some ranks refer to does not stop a job whose states are equal."""

import pytest

from samestep.storage.run_files import RunFiles

from .small_jobs import result, run, write

KEPT = {
    "the first weights": ("first = state['w']", "pass"),
    "the previous weights": ("previous = state['w']", "previous = state['w']"),
}


@pytest.mark.slow
@pytest.mark.parametrize("kept", KEPT)
def test_rank_zero_may_keep_a_reference_to_an_array_of_the_state(shell, kept):
    before, each_pass = KEPT[kept]
    loop = f"state['w'] = state['w'] + 1\nif job.rank == 0: {each_pass}"
    write(shell, before=f"if os.environ['RANK'] == '0': {before}", loop=loop)
    run(shell, "--machines", 2, "--until", 6, workers=1, code=75)
    assert result(run(shell, "--machines", 2, workers=1)) == 24


@pytest.mark.slow
@pytest.mark.parametrize("library", ["numpy", "torch"])
def test_rank_zero_may_keep_an_array_of_which_the_state_has_come_to_hold_a_view(shell, library):
    pytest.importorskip(library)
    before = f"""
        import {library}
        state["v"] = {library}.arange(20.0)
        if os.environ["RANK"] == "0": first = state["v"]
    """
    write(
        shell, before=before, loop="state['v'] = state['v'][1:]; state['w'] += float(state['v'][0])"
    )
    run(shell, "--machines", 2, "--until", 6, workers=1, code=75)
    assert result(run(shell, "--machines", 2, workers=1)) == 12 + sum(range(13))


DROPOUT = """
import torch
state["model"] = model = torch.nn.Sequential(torch.nn.Dropout(0.1), torch.nn.Tanh())
"""
SETTING = "what the loop did to the layers or their settings differs between rank 0 and rank 1"
DRIFTS = {
    "a layer's setting": (DROPOUT, "if (n, job.rank) == (3, 0): model[0].p = 0.5", SETTING),
    "a layer's class": (DROPOUT, "if (n, job.rank) == (3, 0): model[1] = torch.nn.ELU()", SETTING),
    "a setting before the loop": (
        DROPOUT
        + "join = samestep.join\n"
        + "def joined(*a, **k):\n"
        + "    job = join(*a, **k)\n"
        + "    model[0].p = job.rank / 2\n"
        + "    return job\n"
        + "samestep.join = joined",
        "",
        "what the code before the loop did to the layers",
    ),
    "a large state, for one step": (
        "state['large'] = np.zeros(3_000_000)",
        "state['large'][0] = 99 * ((n, job.rank) == (8, 0))",
        "before step 9: the state's key 'large' differs between rank 0 and rank 1",
    ),
}


@pytest.mark.slow
@pytest.mark.parametrize("writers", ["two", "one machine", "one sound disk"])
@pytest.mark.parametrize("drift", DRIFTS)
def test_no_checkpoint_of_a_drifted_state_counts(shell, drift, writers):
    before, loop, told = DRIFTS[drift]
    if "torch" in before:
        pytest.importorskip("torch")
    if writers == "one sound disk":
        (shell.folder / "run/agent-1").mkdir(parents=True)
        (shell.folder / "run/agent-1/checkpoints").touch()
    write(shell, before=before, loop=loop, steps=20)
    machines = 1 if writers == "one machine" else 2
    stopped = run(shell, "--machines", machines, "--until", 10, workers=2 // machines, code=4)
    assert told in stopped.err
    assert set(RunFiles(shell.folder / "run").history().checkpoints) <= {0}


@pytest.mark.slow
@pytest.mark.parametrize("loop", ["", "model[0].p = 0.5"])
def test_a_step_s_function_may_set_a_layer_to_suit_its_records(shell, loop):
    pytest.importorskip("torch")
    before = f"""{DROPOUT}
def gradient(part):
    model[0].p = 1 / (2 + int(part.ids[0]) % 3)
    return {{"g": np.ones(2) * len(part.ids)}}
"""
    write(shell, before=before, loop=loop)  # Some records have left 0.5 there already.
    run(shell, "--machines", 2, "--until", 6, workers=1, code=75)
    assert result(run(shell, "--machines", 2, workers=1)) == 12


@pytest.mark.slow
@pytest.mark.parametrize("machines", [1, 2])
@pytest.mark.parametrize("ranks", ["[0]", "[0, 1]"])
def test_no_fork_takes_the_mode_in_which_one_rank_ended(shell, ranks, machines):
    pytest.importorskip("torch")
    write(shell, before=DROPOUT, loop=f"if n == 11 and job.rank in {ranks}: model.eval()")
    assert result(run(shell, "--machines", machines, workers=2 // machines)) == 12
    if ranks == "[0]":
        refusal = shell.run("fork", "run", "--at", 12, "--dir", "new", code=2).err
        assert "different train or eval modes" in refusal
    shell.run("fork", "run", "--at", 11 if ranks == "[0]" else 12, "--dir", "new")


@pytest.mark.slow
def test_ranks_that_began_in_different_modes_and_now_agree_can_be_forked(shell):
    pytest.importorskip("torch")
    before = """
        import torch
        model = state["model"] = torch.nn.Dropout()
        def gradient(part):
            model.train()
            return {"g": np.ones(2) * len(part.ids)}
    """
    write(shell, before=before)
    script, loop = shell.folder / "train.py", "    for step, total in"
    script.write_text(script.read_text().replace(loop, f"    model.train(job.rank > 0)\n{loop}"))
    run(shell, "--until", 6, code=75)
    shell.run("fork", "run", "--at", 6, "--dir", "new")
    assert result(run(shell, folder="new")) == 12
