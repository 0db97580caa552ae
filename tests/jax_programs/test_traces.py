"""A trace that has kept a value which has changed since is refused, at its next call."""

from itertools import count

import pytest

from samestep.core.errors import UsageError
from samestep.worker.compilers import forget_history

jax = pytest.importorskip("jax")
nnx = pytest.importorskip("flax.nnx")
jnp = jax.numpy

STALE = {
    "an array": lambda state: jax.jit(lambda x: x + state["w"]),
    "a number": lambda state: jax.jit(lambda x: x * state["rate"]),
    "a gradient": lambda state: jax.jit(jax.grad(lambda x: (x * state["w"]).sum())),
    "a model": lambda state: jax.jit(lambda x: state["model"](x)),
    "under nnx": lambda state: nnx.jit(lambda x: x + state["w"]),
    "nested": lambda state: jax.jit(lambda x, f=jax.jit(lambda: state["w"]): x + f()),  # noqa: B008
}


def steps(make):
    state = {"w": jnp.ones(2), "rate": 1.0, "table": jnp.arange(2.0)}
    state["model"] = nnx.Linear(2, 2, rngs=nnx.Rngs(0))
    function = make(state)
    for _ in range(3):
        forget_history()
        yield [function(jnp.ones(2)).tolist() for _ in range(2)][-1]
        state["w"], state["rate"] = state["w"] + 1, state["rate"] / 2
        state["model"].bias[...] += 1


@pytest.mark.parametrize("name", STALE)
def test_a_stale_trace_is_refused(name):
    next(calls := steps(STALE[name]))
    with pytest.raises(UsageError, match="'<lambda>' with a global or a closure that has changed"):
        next(calls)


def test_a_function_may_read_what_stays_the_same():
    def make(state):
        return jax.jit(
            lambda x: jax.lax.scan(lambda a, b: (a, jax.nn.relu(b)), x, state["table"])[1]
        )

    assert list(steps(make)) == [[0, 1]] * 3


def test_a_function_that_is_made_in_each_step_may_read_anything():
    kept = []

    def make(state):
        return lambda x: kept.append(jax.jit(lambda: x + state["w"])) or kept[-1]()

    assert list(steps(make)) == [[2, 2], [3, 3], [4, 4]]


def test_what_a_function_does_not_read_costs_one_trace_and_hides_no_other_change():
    state, traces = {"w": jnp.ones(2), "rate": 1.0}, count()

    @jax.jit
    def scaled(x):
        next(traces)
        return x * state["rate"]

    for _ in range(9):
        forget_history()
        state["w"] = scaled(state["w"]) + 1
    assert next(traces) == 2
    state["rate"] = 0.5
    forget_history()
    with pytest.raises(UsageError, match="JAX traced 'scaled'"):
        scaled(state["w"])
