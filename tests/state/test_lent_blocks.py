"""Lent blocks are those of a snapshot, and a copy says whether the arrays have changed."""

import ml_dtypes
import numpy as np
import pytest

from samestep.core import blocks, listing
from samestep.state import safetensors_file
from samestep.state.lent_blocks import LentBlocks

METADATA = {"long": "x" * 700}


@pytest.fixture(autouse=True)
def small_blocks(monkeypatch):
    monkeypatch.setattr(blocks, "BLOCK_BYTES", 256)
    monkeypatch.setattr(blocks, "SHARES_BELOW", 64)
    monkeypatch.setattr(listing, "WHOLE_BYTES", 40)


def arrays():
    def draw(*shape, dtype="f4"):
        return np.asarray(random.normal(size=shape) * 50).astype(dtype)

    random = np.random.default_rng(0)
    odd = {"turned": draw(9, 5, 7).transpose(2, 0, 1), "gaps": draw(300, dtype="i2")[::2]}
    small = {f"small {n}": draw(n, dtype="f8") for n in range(8)}
    return odd | small | {"one": draw(), "half": draw(333, dtype=ml_dtypes.bfloat16)}


def copies(lent):
    into = [np.empty(each.size, np.uint8) for each in lent.blocks]
    return into, [lent.copy(index, each) for index, each in enumerate(into)]


@pytest.mark.parametrize("share", [(0, 1), (0, 3), (1, 3), (2, 3), (17, 50)])
def test_they_are_the_bytes_of_a_snapshot(share):
    file = safetensors_file.write(arrays(), METADATA, lambda n: np.empty(n, np.uint8), share=share)
    parts, are_right = copies(lent := LentBlocks(arrays(), METADATA, share))
    assert all(are_right) and np.array_equal(np.concatenate(parts), file)
    assert sum(map(len, parts[lent.heads :])) == len(safetensors_file.split(file)[1])
    if share == listing.ALL:
        assert tuple(map(len, parts)) == safetensors_file.block_sizes(file)


@pytest.mark.parametrize(("name", "wrong"), [("half", 1), ("turned", 1), ("one", 0)])
def test_only_a_block_that_has_changed_is_refused_and_only_meanwhile(name, wrong):
    lent = LentBlocks(state := arrays(), METADATA, listing.ALL)
    last = (-1,) * state[name].ndim
    old, state[name][last] = state[name][last], 12345
    assert copies(lent)[1].count(False) == wrong  # The smallest were copied.
    state[name][last] = old
    assert all(copies(lent)[1])
