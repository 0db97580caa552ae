import itertools
import struct
import subprocess
import sys
from collections import Counter, OrderedDict, defaultdict, deque
from types import SimpleNamespace

import ml_dtypes
import numpy as np
import pytest
import safetensors.numpy
from hypothesis import given, settings
from hypothesis import strategies as st
from hypothesis.extra import numpy as arrays

from samestep.core.errors import DataError, UsageError
from samestep.state.digest import digests
from samestep.state.state import State, decode


def snapshot(state, fill=0xAB):
    return state.snapshot(lambda nbytes: np.full(nbytes, fill, np.uint8))


def exactly(value):
    """A form that is equal only for the same types, order and bits."""
    if isinstance(value, np.ndarray | np.generic):
        return type(value), value.dtype, value.shape, value.tobytes()
    if isinstance(value, dict):
        return type(value), [(exactly(key), exactly(item)) for key, item in value.items()]
    if isinstance(value, list | tuple | deque):
        return type(value), [exactly(item) for item in value]
    return type(value), struct.pack("d", value) if isinstance(value, float) else value


keys = st.text(max_size=3) | st.integers() | st.binary(max_size=2) | st.tuples(st.booleans())
leaves = (
    keys
    | st.none()
    | st.floats()
    | st.sets(keys, max_size=3)
    | arrays.arrays(arrays.scalar_dtypes(), arrays.array_shapes(min_dims=0, min_side=0, max_side=3))
)
values = st.recursive(
    leaves,
    lambda inner: st.lists(inner) | st.tuples(inner) | st.dictionaries(keys, inner),
    max_leaves=8,
)


@settings(derandomize=True, deadline=None, max_examples=150)
@given(values, values)
def test_any_value_replaces_any_other(saved, overwritten):
    donor, joiner = State({"x": None}), State({"x": None})
    donor.values["x"], joiner.values["x"] = saved, overwritten
    joiner.restore(snapshot(donor))
    assert exactly(joiner.values) == exactly({"x": saved})
    assert bytes(snapshot(joiner, fill=0)) == bytes(snapshot(donor))
    assert digests(joiner.values) == digests(donor.values)


def test_rare_types_survive():
    values = {
        "big": -(7**9000),
        "scalars": [np.float32(0.1), np.bool_(True), ml_dtypes.bfloat16(3), np.str_("é"), 1 + 2j],
        "containers": [OrderedDict(b=1, a=2), Counter("aab"), frozenset({1}), bytearray(b"x")],
        "recent": deque([1, 2], maxlen=2),
        "lists": defaultdict(list, a=[1]),
        "a.b": np.ones(2, ml_dtypes.bfloat16),
        "a": {"b": np.arange(6).reshape(2, 3).T},
        "__metadata__": np.array(["text"]),
        "generator": np.random.default_rng(1).bit_generator.state,
    }
    decoded = decode(snapshot(State(values)))
    assert exactly(decoded) == exactly(values)
    assert decoded["recent"].maxlen == 2
    assert decoded["lists"]["new"] == []


def test_the_safetensors_library_opens_a_snapshot():
    values = {"flag": np.ones(3, bool), "layer": {"w": np.eye(3)}, "none": np.ones((0, 2)), "n": 1}
    loaded = safetensors.numpy.load(bytes(snapshot(State(values))))
    assert loaded.keys() == {"flag", "layer.w", "none"}
    assert exactly(loaded["layer.w"]) == exactly(np.eye(3))


def test_a_restore_goes_back_in_place_and_lets_go_of_the_buffer():
    weights, losses = np.zeros(3), []
    values = {"layers": [weights], "losses": losses, "seen": np.zeros(0), "steps": 0}
    state = State(values)
    before = snapshot(state)
    weights += 1
    losses.append(0.5)
    values.update(seen=np.ones(4), steps=1, momentum=np.ones(3))
    after = snapshot(state)

    state.restore(before)
    assert values["layers"][0] is weights and not weights.any()
    assert values["losses"] is losses and not losses
    assert "momentum" not in values

    state.restore(after)
    expected = bytes(after)
    after[:] = 0
    assert bytes(snapshot(state)) == expected


def test_names_that_began_as_one_value_may_part():
    def start():
        weights, log = np.zeros(3), []
        return {"weights": weights, "best": weights, "train": log, "test": log}

    donor, joiner = State(start()), State(start())
    donor.values.update(best=np.ones(3), test=[1])
    joiner.restore(snapshot(donor))
    assert exactly(joiner.values) == exactly(donor.values)


def test_a_read_only_array_is_replaced():
    state = State({"w": np.broadcast_to(0.0, 3)})
    state.restore(snapshot(State({"w": np.ones(3)})))
    assert state.values["w"].tolist() == [1, 1, 1]


@pytest.mark.parametrize(
    ("other", "message"),
    [
        ({"net": {"w": np.ones(4)}}, r"'net.w' is float64\[4\] .* was float64\[3\]"),
        ({"net": {"w": np.ones(3, "f4")}}, "'net.w' is float32"),
        ({"net": {}}, "'net.w' is absent"),
        ({"net": {"w": np.ones(3)}, "extra": 1}, "'extra' .* was absent"),
    ],
)
def test_another_program_is_refused_by_name(other, message):
    with pytest.raises(UsageError, match=message):
        State(other).restore(snapshot(State({"net": {"w": np.zeros(3)}})))


@pytest.mark.parametrize(
    "value", [object(), print, np.array([None]), np.ma.array([1]), defaultdict(lambda: 1)]
)
def test_what_cannot_be_saved_is_refused_at_once(value):
    with pytest.raises(UsageError, match=r"'outer\.0'"):
        State({"outer": [value]})


def test_a_cycle_is_refused():
    values = {}
    values["self"] = values
    with pytest.raises(UsageError, match="contains itself"):
        State(values)


def test_an_object_that_forgets_part_of_its_state_is_caught():
    class Forgetful:
        count = 0

        def state_dict(self):
            return {"count": self.count}

        def load_state_dict(self, saved):
            pass

    donor = Forgetful()
    donor.count = 5
    with pytest.raises(UsageError, match="'tracker' differs"):
        State({"tracker": Forgetful()}).restore(snapshot(State({"tracker": donor})))


def test_a_damaged_or_newer_snapshot_is_refused():
    whole = bytes(snapshot(State({"w": np.ones(100)})))
    newer = whole.replace(b'version":"3"', b'version":"4"')
    for broken in (b"", whole[:20], whole[:-8], newer):
        with pytest.raises(DataError):
            decode(broken)


def drift(left, right):
    ours, theirs = digests(left), digests(right)
    return {name for name in ours.keys() & theirs.keys() if ours[name] != theirs[name]}


@pytest.mark.parametrize("index", [0, 16_383, 16_384, 49_999])
def test_digests_reach_every_element(index):
    left, right = ({"n": 1, "net": [np.zeros(50_000), np.zeros(2)]} for _ in range(2))
    assert not drift(left, right)
    right["net"][0][index] = -0.0
    assert drift(left, right) == {"net.0"}


def test_other_keys_and_plain_values_are_drift():
    assert drift({"a": 1}, {"a": 1, "b": 1})
    assert drift({"a": {"x": 1}}, {"a": {"y": 1}})
    assert drift({"a": [1, 2]}, {"a": [1, 2.0]})


def test_torch_is_never_imported():
    program = """if True:
        import sys, numpy as np
        from samestep.state import state, tensors
        from samestep.worker import seeding
        from samestep.worker.start import environment
        s = state.State({"w": tensors.as_array(1.0)})
        s.restore(s.snapshot(lambda n: np.empty(n, np.uint8)))
        seeding.seed_generators(1)
        s.begin_loop()
        s.end_pass()
        print("torch" in sys.modules, sorted(environment.describe()))"""
    output = subprocess.check_output([sys.executable, "-c", program], text=True)
    assert output == "False ['cpu', 'hash seed', 'numpy', 'python', 'threads']\n"


@pytest.mark.parametrize(("check_s", "period"), [(0.004, 1), (0.03, 8), (0.035, 8), (0.05, 16)])
def test_ranks_whose_checks_cost_differently_still_check_at_the_same_steps(
    monkeypatch, check_s, period
):
    wall, cpu, checked = itertools.count(), itertools.count(0, check_s), []
    clocks = SimpleNamespace(monotonic=lambda: next(wall), thread_time=lambda: next(cpu))
    monkeypatch.setattr("samestep.state.state.time", clocks)
    state = State({"w": np.zeros(3)})
    state.check()
    monkeypatch.setattr(state, "_check_surroundings", lambda _: checked.append(step))
    for step in range(1, 50):
        state.end_pass(step)
    assert checked == list(range(period, 50, period))
