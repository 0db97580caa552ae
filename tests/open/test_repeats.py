"""Work that is done twice. Each reason names the bug's file in journal/bugs."""

import signal

import pytest

from samestep.core.messages.agents import StopRequest
from tests.interface.small_jobs import run, status, write
from tests.launcher.test_slurm_script import requeues, running, submit

pytestmark = [pytest.mark.slow, pytest.mark.usefixtures("leave_nothing")]

OBSERVED = """
import torch, samestep

observer = torch.ao.quantization.PerChannelMinMaxObserver()
model = torch.nn.Sequential(torch.nn.Linear(2, 2), observer)
optimizer = torch.optim.SGD(model.parameters(), lr=1)

def loss(part):
    print("called", flush=True)
    return model(torch.ones(2, 2)).sum()

data, state = samestep.Manifest.from_counts([8]), {"model": model, "optimizer": optimizer}
with samestep.join(data, seed=1, global_batch=4, slots=4, state=state) as job:
    list(samestep.torch.train(job, model, optimizer, loss))
"""


@pytest.mark.xfail(reason="calls-repeated-without-fault", strict=False)
def test_an_observer_gets_its_shape_with_one_call_for_each_slot(shell):
    pytest.importorskip("torch")
    (shell.folder / "train.py").write_text(OBSERVED)
    assert run(shell, workers=2).out.count("called") == 8


@pytest.mark.xfail(reason="ninth-evaluation-not-stored", strict=False)
def test_a_replay_computes_none_of_nine_ranks_different_sums(shell):
    before = """
        def measure(part):
            if not once(f"measured-{job.rank}"): once("again")
            return {"rank": job.rank}
    """
    loop = """
        if n == 1: job.evaluate(data, measure, batch=48)
        if n == 4: die_once(f"died-{job.rank}")
    """
    write(shell, before=before, loop=loop)
    script = shell.folder / "train.py"
    script.write_text(script.read_text().replace("batch=4, slots=4", "batch=9, slots=9, steps=6"))
    run(shell, workers=9)
    assert not (shell.folder / "again").exists()


@pytest.mark.xfail(reason="silent-work-taken-for-hang", strict=False)
def test_a_pass_that_sleeps_for_over_30_deadlines_runs_once(shell):
    write(shell, before="if not once('started'): once('again')", loop="if n == 5: time.sleep(5)")
    run(shell, "--deadline", 0.1, workers=1)
    assert not (shell.folder / "again").exists()


@pytest.mark.xfail(reason="lost-pass-counts-as-replayed", strict=False)
def test_a_replay_makes_up_for_a_guarded_write_that_was_lost(shell):
    loop = """
        if (n, job.rank) == (3, 0): die_once()
        if job.rank == 0 and not step.replayed: once(f"logged-{n}")
    """
    write(shell, loop=loop)
    run(shell, "--until", 10, workers=3, code=75)
    run(shell, "--recover", "origin", workers=3)
    assert (shell.folder / "logged-3").exists()


@pytest.mark.xfail(reason="slurm-requeues-a-users-stop", strict=False)
def test_a_users_stop_that_follows_slurms_warning_is_not_undone(shell):
    script = submit(shell, "--deadline", 600, *shell.endless, "--gate", "open", then="exit 75")
    target = running(shell, script)
    shell.status_when(lambda now: now.committed_steps == 10, target)
    script.signal(signal.SIGUSR1)
    shell.until((shell.folder / "signalled").exists)
    target.request(StopRequest(), 120)
    (shell.folder / "open").touch()
    script.ends_with(75)
    assert requeues(shell) == []


@pytest.mark.xfail(reason="late-rank-stop-omits-step-before", strict=False)
def test_a_stop_that_meets_a_late_rank_saves_the_step_before_too(shell):
    loop = """
        if n == 30:
            once("now")
            time.sleep(1.5 + 3 * job.rank)
    """
    before = 'gradient = lambda part: time.sleep(0.03) or {"g": np.ones(2)}'
    write(shell, before=before, loop=loop, steps=600)
    script = shell.folder / "train.py"
    script.write_text(script.read_text().replace("slots=4", "slots=4, balance=True"))
    job = shell.start("run", "--dir", "run", "--machines", 2, "train.py")
    shell.until((shell.folder / "now").exists)
    job.signal(signal.SIGTERM)
    job.ends_with(75)
    stopped = status(shell)
    assert stopped["committed_steps"] - 1 in stopped["checkpoints"]
