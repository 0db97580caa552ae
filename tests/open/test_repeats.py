"""Work that is done twice. Each reason names the bug's file in journal/bugs."""

import pytest

from tests.interface.small_jobs import run, write
from tests.simulation.test_checkpoint_stories import stop_as_a_machine_dies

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


@pytest.mark.xfail(reason="calls-repeated-without-fault", raises=AssertionError)
def test_an_observer_gets_its_shape_with_one_call_for_each_slot(shell):
    pytest.importorskip("torch")
    (shell.folder / "train.py").write_text(OBSERVED)
    assert run(shell, workers=2).out.count("called") == 8


@pytest.mark.xfail(reason="ninth-evaluation-not-stored", raises=AssertionError)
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


@pytest.mark.xfail(reason="silent-work-taken-for-hang", raises=AssertionError)
def test_a_pass_that_sleeps_for_over_30_deadlines_runs_once(shell):
    loop = "if n == 5 and once('slept'): time.sleep(20)"
    write(shell, before="if not once('started'): once('again')", loop=loop)
    run(shell, "--deadline", 0.1, workers=1)
    assert not (shell.folder / "again").exists()


@pytest.mark.xfail(reason="late-rank-stop-omits-step-before", strict=True)
def test_a_stop_that_lacks_a_machine_saves_the_step_before_too():
    job = stop_as_a_machine_dies((1, 1, 1), 10, spares=0)
    history = job.referee.history
    assert job.world.run(20, lambda: history.halt)
    assert history.cursor - 1 in history.checkpoints


SLOW_TRANSFER = """
import socket
ours, theirs = socket.socketpair()
for _ in range(200):
    ours.sendall(bytes(50_000)), theirs.recv(50_000, socket.MSG_WAITALL), time.sleep(0.1)
"""


@pytest.mark.xfail(reason="socket-upload-not-at-work", raises=AssertionError)
def test_a_pass_with_a_slow_transfer_on_a_unix_socket_runs_once(shell):
    loop = f"if n == 5 and once('sent'): exec({SLOW_TRANSFER!r})"
    write(shell, before="if not once('started'): once('again')", loop=loop)
    run(shell, "--deadline", 0.1, workers=1)
    assert not (shell.folder / "again").exists()
