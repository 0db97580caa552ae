"""A worker that builds another first state than the job's gets the job's in `join`."""

import pytest

from tests.interface.small_jobs import result, run, write
from tests.interface.test_carried_data import edit, with_preamble

pytestmark = pytest.mark.slow
UNSEEDED = "state['own'] = np.frombuffer(os.urandom(8), np.int64).copy()"
PREAMBLE = "k, name, first = int(state['own'][0]), str(state['own'][0]), job.first_step"
USE = "if n == 9: state['w'] += 100 * (k == int(name) == state['own'][0]) * (first <= n)\n"


def write_unseeded(shell, loop=""):
    write(shell, before=UNSEEDED, loop=USE + loop)
    with_preamble(shell, PREAMBLE)


def test_a_resume_has_the_jobs_first_weights(shell):
    write_unseeded(shell)
    run(shell, "--keep-every", 2, "--until", 6, workers=1, code=75)
    assert result(run(shell, workers=1)) == 112


@pytest.mark.parametrize("balance", [False, True])
def test_a_machine_without_the_first_checkpoint_gets_it_from_another(shell, balance):
    write_unseeded(shell, "if (n, job.rank) == (5, 4): die_once()")
    edit(shell, "slots=4", f"slots=5, balance={balance}")
    assert result(run(shell, "--machines", 5, workers=1)) == 112
    assert not list(shell.folder.glob("run/agent-4/checkpoints/step-000000000-*"))


def test_without_that_checkpoint_what_came_of_other_weights_is_refused_by_name(shell):
    write_unseeded(shell)
    run(shell, "--machines", 2, "--keep-every", 2, "--until", 6, workers=1, code=75)
    for path in shell.folder.glob("run/**/step-000000000-*"):
        path.unlink()
    assert "`k`, `name` other values" in run(shell, "--machines", 2, workers=1, code=2).err


MODEL = """
import copy, torch, samestep, samestep.torch

model = torch.nn.Sequential(torch.nn.Linear(2, 2), torch.nn.Dropout(), torch.nn.Linear(2, 2))
model[2].weight = model[0].weight
model.register_buffer("first", model[0].weight.detach().clone())
optimizer = torch.optim.AdamW(model.parameters())
state = {"model": model, "optimizer": optimizer}
data = samestep.Manifest.from_counts([32])
with samestep.join(data, seed=1, global_batch=4, slots=4, state=state) as job:
    text, loss = repr(model[0].weight.tolist()), lambda part: model(torch.ones(2)).sum()
    for step, _ in samestep.torch.train(job, model, optimizer, loss, shard=SHARD):
        pass
print("alike", job.first_step > 0, text == repr(model.first.tolist()))
"""


@pytest.mark.parametrize("shard", [False, True])
def test_so_has_a_model_with_no_seed(shell, shard):
    pytest.importorskip("torch")
    (shell.folder / "train.py").write_text(MODEL.replace("SHARD", str(shard)))
    run(shell, "--keep-every", 2, "--until", 5, code=75)
    for _ in "a resume", "the finished job":
        out = run(shell).out
        assert "alike True True" in out and "False" not in out
