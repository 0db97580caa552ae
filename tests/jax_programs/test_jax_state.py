"""JAX's arrays and trees in the state, and as a step function's results."""

import gc
import json
import weakref
from collections import OrderedDict, defaultdict
from typing import NamedTuple

import numpy as np
import pytest

from samestep.core.errors import UsageError
from samestep.state.digest import survey
from samestep.state.jax import outlines
from samestep.state.jax.values import array_from
from samestep.state.outside.parts import kind_of
from samestep.state.outside.saved import Saved
from samestep.state.state import State, decode
from samestep.worker import evaluation

jax = pytest.importorskip("jax")
optax = pytest.importorskip("optax")
nnx = pytest.importorskip("flax.nnx")
TrainState = pytest.importorskip("flax.training.train_state").TrainState
FrozenDict = pytest.importorskip("flax.core").FrozenDict
jnp = jax.numpy


class Pair(NamedTuple):
    left: object
    right: object


@jax.tree_util.register_pytree_node_class
class Box:
    def __init__(self, value, label="box"):
        self.value, self.label = value, label

    def tree_flatten(self):
        return (self.value,), self.label

    @classmethod
    def tree_unflatten(cls, label, children):
        return cls(*children, label)


def snapshot(state):
    return state.snapshot(lambda size: np.empty(size, np.uint8))


def described(tree):
    """All that a jitted function could tell apart, but for static fields."""
    leaves = jax.tree.leaves_with_path(tree)
    bits = jax.random.key_data
    return [
        (
            path,
            type(x),
            repr(jax.typeof(x)),
            np.asarray(bits(x) if "key<" in repr(x) else x).tobytes(),
        )
        for path, x in leaves
    ]


def train_state():
    params = {"z": jnp.ones((2, 3), jnp.bfloat16), "a": FrozenDict(b=jnp.ones(3))}
    tx = optax.MultiSteps(optax.inject_hyperparams(optax.adamw)(0.1), 2).gradient_transformation()
    return TrainState.create(apply_fn=lambda x: x, params=params, tx=tx)


KINDS = {
    "array": (lambda: jnp.zeros(3), lambda x: x + 1),
    "grown": (lambda: jnp.zeros(0), lambda x: jnp.append(x, 2.0)),
    "weak": (lambda: 0, jax.jit(lambda x: x + 1)),
    "weak array": (lambda: jnp.full(3, 0.0), lambda x: -x - 0.1),
    "key": (lambda: jax.random.key(0), lambda x: jax.random.split(x)[0]),
    "other key": (lambda: jax.random.key(0, impl="rbg"), lambda x: jax.random.split(x)[0]),
    "pair": (lambda: Pair(jnp.zeros(2), None), lambda x: Pair([x.left], 3)),
    "class": (lambda: Box(jnp.zeros(2)), lambda x: Box(x.value + 1)),
    "moved": (lambda: [Box(1, "a"), Box(2, "b"), None], lambda x: [x[2], x[0], x[1]]),
    "adam": (
        lambda: optax.adam(0.1).init(jnp.ones(2)),
        lambda x: optax.adam(0.1).update(jnp.ones(2), x)[1],
    ),
    "train state": (
        lambda: TrainState.create(apply_fn=id, params={"w": jnp.ones(2)}, tx=optax.adamw(0.1)),
        jax.jit(lambda x: x.apply_gradients(grads=x.params)),
    ),
    "mixed train state": (train_state, lambda x: x.apply_gradients(grads=x.params)),
}


@pytest.mark.parametrize("steps", [0, 2])
@pytest.mark.parametrize("kind", KINDS)
def test_a_restored_value_is_the_saved_one_and_goes_on_alike(kind, steps):
    make, update = KINDS[kind]
    donor, new = State({"x": make()}), State({"x": make()})
    for step in range(steps):
        donor.values["x"] = update(donor.values["x"])
        donor.end_pass(step + 1)
    new.restore(saved := snapshot(donor))
    assert snapshot(new).tobytes() == saved.tobytes()
    assert described(update(new.values["x"])) == described(update(donor.values["x"]))
    if kind == "moved":
        labels = [[x and x.label for x in each.values["x"]] for each in (donor, new)]
        assert labels[0] == labels[1]


def test_a_restore_keeps_what_is_equal_already():
    frozen = Box({"w": jnp.ones(3)})
    (new := State({"frozen": frozen})).restore(snapshot(State({"frozen": Box({"w": jnp.ones(3)})})))
    assert new.values["frozen"] is frozen


def layers(activation=jax.nn.relu):
    """Equinox's modules have functions among their leaves."""
    return Box([jnp.ones(2), activation, Box(abs)])


def test_functions_in_a_tree_stay_the_programs_own_wherever_the_tree_goes():
    donor, new = (State({"model": layers(), "best": None}) for _ in range(2))
    weights, *functions = donor.values["model"].value
    donor.values.update(best=donor.values["model"], model=Box([weights + 1, *functions]))
    new.restore(snapshot(donor))
    for key, expected in ("best", 1), ("model", 2):
        weights, activation, inner = new.values[key].value
        assert (weights.tolist(), activation, inner.value) == ([expected] * 2, jax.nn.relu, abs)
    assert decode(snapshot(new))["model"]["0"][0].tolist() == [2, 2]
    new.values["model"] = layers(jax.nn.gelu)
    with pytest.raises(UsageError, match=r"'model.0.1' became a function"):
        snapshot(new)


def test_the_first_arrays_are_freed_once_training_has_replaced_them():
    make, update = KINDS["train state"]
    state = State({"train": make(), "deep": {"er": {"w": jnp.zeros(2)}}})
    state.first_values()  # The loop begins.
    firsts = [weakref.ref(x) for x in jax.tree.leaves(state.values) if isinstance(x, jax.Array)]
    deep = jax.tree.map(jnp.cos, state.values["deep"])
    state.values.update(train=update(state.values["train"]), deep=deep)
    state.end_pass()
    gc.collect()
    assert [each() for each in firsts] == [None] * 5


def nnx_state():
    rngs = nnx.Rngs(0)
    model = nnx.Sequential(nnx.Linear(2, 2, rngs=rngs), nnx.Dropout(0.5, rngs=rngs))
    return {"model": model, "optimizer": nnx.Optimizer(model, optax.adam(0.1), wrt=nnx.Param)}


def nnx_step(model, optimizer):
    optimizer.update(model, nnx.grad(lambda model: model(jnp.ones(2)).sum())(model))


def test_objects_of_nnx_are_restored_in_place():
    donor, new = State(nnx_state()), State(nnx_state())
    own = dict(new.values)
    nnx_step(**donor.values)
    new.restore(snapshot(donor))
    nnx_step(**donor.values)
    nnx_step(**own)
    assert described([*map(nnx.state, own.values())]) == described(
        [*map(nnx.state, donor.values.values())]
    )


def test_an_object_of_nnx_that_changes_outside_the_state_is_refused_unless_it_is_scratch():
    values, metric = nnx_state(), nnx.MultiMetric(loss=nnx.metrics.Average())
    average, sharer = nnx.clone(values["model"]), nnx.Sequential(values["model"])
    metric.samestep_scratch = True
    (state := State(values)).begin_loop()
    nnx_step(sharer.layers[0], values["optimizer"])
    metric.update(values=1.0)
    state.check()
    nnx.update(average, nnx.state(values["model"], nnx.Param))
    with pytest.raises(UsageError, match=r"Sequential is not in .* average}.* instead$"):
        state.check()


def test_what_nnx_keeps_for_itself_in_a_module_is_not_the_programs_data():
    class Net(nnx.Module):
        def __init__(self):
            self.layer, self.width = nnx.Linear(1, 1, rngs=nnx.Rngs(0)), 1

    assert set(kind_of(net := Net()).read(net, Saved({})).values) == {"layer", "width"}


def in_place(values):
    values["box"].value += 1


def donate(values):
    values["box"].value.delete()


@pytest.mark.parametrize(
    ("change", "words"),
    [
        (lambda x: x.update(train=x["train"].replace(tx=optax.sgd(0.2))), "whose static fields"),
        (lambda x: x.update(box=Box(1, "other")), "'box' became a Box"),
        (lambda x: x.update(new=Pair(1, 2)), "'new' became a Pair"),
        (lambda x: x["model"].eval(), "'model' became a Sequential"),
        (lambda x: x.update(model=nnx.clone(x["model"])), "'model' became a Sequential"),
        (in_place, "'box' is a Box that was changed in place"),
        (donate, "was donated"),
    ],
)
def test_what_a_restore_could_not_make_is_refused_by_name(change, words):
    train = TrainState.create(apply_fn=id, params={}, tx=optax.sgd(0.1))
    state = State({"train": train, "box": Box(jnp.zeros(2))} | nnx_state())
    change(state.values)
    with pytest.raises(UsageError, match=words):
        snapshot(state)


def test_a_saved_tree_reads_as_dicts_and_a_nan_is_named():
    values = {"train": train_state(), "x": Pair(jnp.array([1, jnp.nan]), 2)}
    read = decode(snapshot(State(values)), ["train"])["train"]
    assert described(read["params"]["z"]) == described(values["train"].params["z"])
    assert survey(values).nans == ("x.left",)


def test_a_rank_with_only_the_outline_builds_the_returned_tree():
    values = nnx_state() | {"train": train_state(), "box": Box(1)}
    gradients = nnx.grad(lambda model: model(jnp.ones(2)).sum())(values["model"])
    tree = [gradients, values["train"].params, (Box(jnp.ones(2)), None, {3: jnp.ones(1)})]
    tree += [OrderedDict(b=jnp.ones(1), a=jnp.zeros(1)), defaultdict(dict, a=jnp.ones(1))]
    leaves = {}
    outline = outlines.taken_apart(tree, "g", State(values).forms, leaves)
    assert outlines.keys_in(outline) == list(leaves)
    other = State(nnx_state() | {"train": train_state(), "box": Box(1)})
    built = outlines.put_together(
        json.loads(json.dumps(outline)), other.forms, lambda key: np.asarray(leaves[key])
    )
    assert jax.tree.structure(built) == jax.tree.structure(tree)
    assert described(built) == described(tree)


def test_a_returned_node_that_no_other_rank_could_make_is_refused():
    with pytest.raises(UsageError, match="'g/0' is a Pair, and the state had none like it"):
        outlines.taken_apart([Pair(jnp.ones(1), 2)], "g", State({}).forms, {})


def test_a_tree_that_an_evaluation_returns_is_refused_by_its_key():
    with pytest.raises(UsageError, match="key 'scores' is a tree"):
        evaluation._leaf({"scores": {"loss": jnp.ones(1)}}, ())


@pytest.mark.parametrize("value", [1 / 3, 5_000_000_000, 1j / 3])
def test_an_array_of_64_bits_is_never_narrowed(value):
    saved = np.array([value])
    read = array_from(saved, False)
    assert (read.dtype, read.tolist()) == (saved.dtype, [value])


def test_a_gradient_may_have_the_class_of_an_nnx_module():
    def made():
        return nnx.Sequential(nnx.Linear(2, 1, rngs=nnx.Rngs(0)), nnx.gelu)

    tree, leaves = jax.grad(lambda model: model(jnp.ones(2)).sum())(model := made()), {}
    outline = outlines.taken_apart(tree, "g", State({"model": model}).forms, leaves)
    built = outlines.put_together(outline, State({"model": made()}).forms, leaves.get)
    assert type(built) is nnx.Sequential
    assert described(built) == described(tree)


def test_saving_nnxs_rngs_draws_no_key():
    ours, other, plain = nnx.Rngs(3), nnx.Rngs(3), nnx.Rngs(3)
    assert ours() == plain()
    State({"rngs": other}).restore(snapshot(State({"rngs": ours})))
    assert ours() == other() == plain()
