"""Frozen, mapped and lazy weights, and optimizers whose state the program reads."""

import numpy as np
import pytest

from samestep.core.errors import UsageError
from samestep.core.past import Past
from samestep.state.digest import digests
from samestep.state.state import State, decode

torch = pytest.importorskip("torch")
nn, optim = torch.nn, torch.optim
pytestmark = pytest.mark.filterwarnings("ignore:The given (NumPy array|buffer) is not writable")
FLOAT8 = [name for name in dir(torch) if name.startswith("float8_")]


def snapshot(state):
    return bytes(state.snapshot(lambda nbytes: np.empty(nbytes, np.uint8)))


@pytest.mark.parametrize("size", [4, 1 << 20])
@pytest.mark.parametrize("name", FLOAT8)
def test_eight_bit_floats_are_restored_and_decoded(name, size):
    def start(value):
        model = nn.Module()
        weight = torch.full((size,), value).to(getattr(torch, name))
        model.weight = nn.Parameter(weight, requires_grad=False)
        return State({"model": model, "array": np.full(2, value).astype(name)})

    saved, joiner = snapshot(start(2.0)), start(4.0)
    joiner.restore(saved)
    assert snapshot(joiner) == saved
    for weight in joiner.values["model"].weight, decode(saved)["model"]["weight"]:
        assert weight.dtype == getattr(torch, name) and (weight.float() == 2).all()


def test_the_safetensors_library_reads_eight_bit_floats():
    library = pytest.importorskip("safetensors.torch")
    saved = snapshot(State({"w": torch.ones(2).to(torch.float8_e4m3fn)}))
    assert library.load(saved)["w"].float().tolist() == [1, 1]


def mapped(path, mode):
    table = torch.from_numpy(np.load(path, mmap_mode=mode))
    model = nn.Sequential(nn.Embedding.from_pretrained(table), nn.Linear(4, 1))
    model.register_buffer("first_rows", table[:2])
    return State({"model": model, "table": table, "column": table[:, 1]})


@pytest.mark.parametrize("mode", ["r", "r+", "c"])
def test_a_restore_does_not_write_to_a_mapped_weight(tmp_path, mode):
    np.save(path := tmp_path / "table.npy", np.arange(400, dtype=np.float32).reshape(100, 4))
    saved, joiner, written = snapshot(mapped(path, mode)), mapped(path, mode), path.stat()
    joiner.restore(saved)
    assert snapshot(joiner) == saved
    assert path.stat().st_mtime_ns == written.st_mtime_ns


def test_a_read_only_weight_that_differs_is_named(tmp_path):
    for name, last in ("a.npy", 0), ("b.npy", 1):
        np.save(tmp_path / name, np.append(np.zeros(399), last).reshape(100, 4))
    with pytest.raises(UsageError, match=r"'model\.0\.weight' lies in read-only memory"):
        mapped(tmp_path / "b.npy", "r").restore(snapshot(mapped(tmp_path / "a.npy", "r")))


@pytest.mark.parametrize(
    "layer", [lambda: nn.LazyLinear(1), lambda: nn.LazyBatchNorm1d(affine=False)]
)
def test_a_lazy_layer_needs_a_dry_run(layer):
    model = nn.Sequential(nn.Tanh(), layer())
    with pytest.raises(UsageError, match=r"'model\.1\..* lazy layer.* run the model once"):
        State({"model": model})
    model(torch.ones(2, 3))
    assert decode(snapshot(State({"model": model})))["model"].keys() == model.state_dict().keys()


def history(kind, *, reads, saved=None, start=0, tidy_from=0):
    """The first parameter has a gradient from step 2 on, and the last never has."""
    weights = nn.ParameterList(torch.ones(2) for _ in range(4))
    optimizer = kind([{"params": [weights[0], weights[2]]}, {"params": [weights[1], weights[3]]}])
    state, seen = State({"weights": weights, "optimizer": optimizer}), []
    if saved:
        state.restore(saved)
    state.admitted(start, Past(tidy_from))
    state.begin_loop()
    for step in range(start, 4):
        seen.append((snapshot(state), digests(state.values)))
        optimizer.zero_grad()
        sum(weights[step < 2 : 3]).sum().backward()
        for each in weights if reads else ():
            optimizer.state[each].get("exp_avg")
        optimizer.step()
        state.end_pass(step + 1)
    return seen


@pytest.mark.parametrize("kind", [optim.Adam, optim.SGD])
def test_reading_an_optimizer_s_state_changes_no_snapshot_or_digest(kind):
    plain = history(kind, reads=False)
    for start, (saved, _) in enumerate(plain):
        assert history(kind, reads=True, saved=saved, start=start) == plain[start:]
    assert list(decode(plain[3][0])["optimizer"]["state"]) == [1, 2, 0] * (kind is optim.Adam)


def test_the_steps_that_an_earlier_release_recorded_keep_their_empty_entries():
    seen = history(optim.Adam, reads=True, tidy_from=3)
    entries = [list(decode(saved)["optimizer"]["state"]) for saved, _ in seen]
    assert entries == [[], [0, 2, 1, 3], [0, 2, 1, 3], [0, 2, 1]]
    for start, (saved, _) in enumerate(seen):
        again = history(optim.Adam, reads=True, saved=saved, start=start, tidy_from=3)
        assert again == seen[start:]
