"""What a pass writes is restored, also where a library's class or object stands in between."""

from importlib.util import find_spec

import pytest

from tests.interface.small_jobs import run, write
from tests.state.test_restored_data import program

__all__ = ["program"]

EXTRA = """
class Net(torch.nn.Module):
    def __init__(self): super().__init__(); self.labels, self.losses = ['a'], []
    def get_extra_state(self): return list(self.labels)
    def set_extra_state(self, labels): self.labels = labels
x = state['x'] = Net()
"""
MODEL = """
class Stop(pydantic.BaseModel, extra='allow'):
    _bad: int = 0
x = Stop()
"""
WRITTEN = {
    "beside an extra state": ("torch", EXTRA, "x.losses.append(n); see(x.losses)"),
    "a criterion's setting": ("torch", "x = torch.nn.HuberLoss()", "x.delta += 1; see(x.delta)"),
    "a private list": (
        *("torch", "x = state['x'] = torch.nn.Identity(); x._best = []"),
        "x._best.append(n); see(x._best)",
    ),
    "a subset": (
        *("torch", "x = torch.utils.data.Subset([], [0])"),
        "x.indices.append(n); see(x.indices)",
    ),
    "a sampler's weights": (
        *("torch", "x = torch.utils.data.WeightedRandomSampler([1.0] * 9, 1)"),
        "x.weights[n] = n; see(x.weights)",
    ),
    "a private attribute": ("pydantic", MODEL, "x._bad += 1; see(x._bad)"),
    "an extra field": ("pydantic", MODEL, "setattr(x, f'k{n}', n); see(x.model_dump())"),
    "a configuration": (
        *("omegaconf", "x = omegaconf.OmegaConf.create({'optim': {'lr': 1.0}})"),
        "x.optim.lr *= 0.5; see(x.optim.lr)",
    ),
}


@pytest.mark.parametrize("case", WRITTEN)
def test_it_is_restored(program, case):
    package, before, inside = WRITTEN[case]
    pytest.importorskip(package)
    program.write(f"import {package}\n{before}", inside).assert_resumes()


@pytest.mark.parametrize(
    "joined", ["", "job.function = lambda: len(rows)"], ids=["a pass", "a step"]
)
def test_a_new_rank_gets_the_records_that_differ_only_in_their_timings(program, joined):
    inside = "rows.append({'n': n, 'at': time.perf_counter()}); see(len(rows))"
    program.write("rows = []", inside, joined=joined)
    old = [program.run(rank=rank, size=2) for rank in range(2)]
    new = program.run(old[0], 3, saved=[each.data[3] for each in old], rank=2, size=3)
    assert new.seen[8] == old[0].seen[8]


BEST = {
    "a TrainState": (
        "from flax.training.train_state import TrainState; import optax\n"
        "state['t'] = TrainState.create(apply_fn=abs, params=dict(a=jnp.ones(1)), tx=optax.sgd(1))",
        "state['t'] = state['t'].apply_gradients(grads=dict(a=jnp.ones(1)))\n"
        "if n == 1: best = state['t']",
    ),
    "a state of nnx": (
        "from flax import nnx; model = state['m'] = nnx.Linear(1, 1, rngs=nnx.Rngs(0))",
        "if n == 1: best = jax.tree.map(jnp.copy, nnx.state(model))",
    ),
}


@pytest.mark.slow
@pytest.mark.parametrize("case", BEST)
def test_flaxs_best_model_is_restored(shell, case):
    if not find_spec("flax"):
        pytest.skip("flax is not installed")
    before, loop = BEST[case]
    before = f"import jax, jax.numpy as jnp; best = None\n{before}"
    write(shell, before=before, loop=loop, after="print('leaves', len(jax.tree.leaves(best)))")
    run(shell, "--until", 6, workers=1, code=75)
    assert "leaves 2" in run(shell, "--recover", "lossy", workers=1).out
