"""A state on a device has the digests, the snapshot and the layout that it has on the host."""

import numpy as np
import pytest
import torch
from torch import nn

from samestep.device import arrays, cuda, scan
from samestep.state import safetensors_file
from samestep.state.bulk import scan_all
from samestep.state.digest import digests, survey
from samestep.state.state import State, decode
from samestep.state.tensors import as_array
from tests.device.conftest import needs_gpu


def snapshot(state):
    return state.snapshot(lambda size: np.empty(size, np.uint8))


@pytest.mark.parametrize("dtype", [*safetensors_file.DTYPE_NAMES, np.dtype(complex)], ids=str)
def test_a_device_scans_to_the_hosts_answers(place, monkeypatch, dtype):
    monkeypatch.setattr(scan, "_BATCH_BYTES", 256)
    random = np.random.default_rng(0)
    host = [
        random.integers(0, top, 3 * length * dtype.itemsize, np.uint8).view(dtype).reshape(3, -1)
        for length in (1, 5, 5, 5, 128, 700)
        for top in ([2] if dtype == np.bool_ else [64, 256])
    ]
    device = [arrays.copy_of(each, device=True) for each in host]
    for view in (lambda x: x), (lambda x: x.T), (lambda x: x[1:, ::2]), (lambda x: x[0, 0, ...]):
        assert scan_all(list(map(view, device))) == scan_all(list(map(view, host)))


def make(place, seed):
    torch.manual_seed(seed)
    model = nn.Sequential(nn.Conv2d(3, 4, 2), nn.BatchNorm2d(4))
    model.to(place, memory_format=torch.channels_last)
    flat = torch.rand(12, device=place)
    return {
        "model": model,
        "optimizer": torch.optim.Adam(model.parameters()),
        "flat": flat,
        "window": flat[2:8].view(2, 3).T,
        "repeated": torch.rand(1, device=place).expand(5),
        "complex": torch.rand(2, 3, device=place, dtype=torch.complex128).T,
        "empty": torch.empty(0, 2, device=place),
        "array": np.full(3, seed),
        "later": [],
    }


def train(values, place):
    values["model"](torch.rand(2, 3, 4, 4, device=place)).square().sum().backward()
    values["optimizer"].step()
    block = torch.rand(8, device=place, dtype=torch.bfloat16)
    values["later"] += [block[:5], block[3:], torch.rand(2, 3, device=place).T]


def test_a_restore_keeps_places_layouts_and_shared_memory(place):
    old, new = make(place, 1), make(place, 2)
    first, second = State(old), State(new)
    flat, weight = new["flat"], new["model"][0].weight
    train(old, place)
    second.restore(saved := snapshot(first))
    assert digests(new) == digests(old)
    assert snapshot(second).tobytes() == saved.tobytes()
    assert new["flat"] is flat and new["model"][0].weight is weight
    average = new["optimizer"].state[weight]["exp_avg"]
    assert all(map(cuda.holds, [average, *new["later"]]))
    assert average.stride() == weight.stride() and new["later"][2].stride() == (1, 3)
    flat[2] = new["later"][0][3] = 9
    assert new["window"][0, 0] == new["later"][1][0] == 9
    assert as_array(decode(saved)["flat"]).tolist() == old["flat"].tolist()


@needs_gpu
def test_a_snapshot_from_a_gpu_restores_where_there_is_none(monkeypatch):
    old, new = make("cuda", 1), make("cpu", 2)
    first = State(old)
    train(old, "cuda")
    saved, wanted = snapshot(first), digests(old)
    monkeypatch.setattr(cuda, "_has_device", lambda: False)
    State(new).restore(saved)
    assert digests(new) == wanted
    assert new["later"][0].is_cpu and decode(saved)["flat"].is_cpu


@needs_gpu
def test_a_model_that_moved_to_the_gpu_after_join_is_restored_there():
    old, new = make("cpu", 1), make("cpu", 2)
    first, second = State(old), State(new)
    old["model"].cuda()
    train(old, "cuda")
    second.restore(snapshot(first))
    assert digests(new) == digests(old)
    train(new, "cuda")


@needs_gpu
def test_a_generator_on_the_gpu_is_saved():
    old, new = ({"own": torch.Generator("cuda").manual_seed(seed)} for seed in (1, 2))
    torch.rand(5, device="cuda", generator=old["own"])
    State(new).restore(snapshot(State(old)))
    assert torch.equal(*(torch.rand(5, device="cuda", generator=x["own"]) for x in (old, new)))


def test_weights_that_view_one_vector_are_restored_at_their_alignment(place):
    """cuBLAS chooses its kernel by the alignment of each operand, up to 256 bytes."""

    def skews(model):
        return [x.storage_offset() * x.itemsize % 256 for x in model.parameters()]

    trained, new = (nn.Linear(7, 3, device=place) for _ in range(2))
    kept = State({"model": trained})
    nn.utils.vector_to_parameters(torch.arange(24.0, device=place), trained.parameters())
    State({"model": new}).restore(snapshot(kept))
    assert skews(new) == skews(trained) == [0, 84]
    assert all(map(torch.equal, new.parameters(), trained.parameters()))


@pytest.mark.parametrize("dtype", [torch.complex128, torch.float8_e5m2], ids=str)
def test_a_nan_is_found_in_a_type_that_the_scan_does_not_know(place, dtype):
    values = {"sound": 1.0, "spoilt": float("nan")}
    state = {key: torch.full((3,), x).to(place, dtype) for key, x in values.items()}
    assert survey(state).nans == ("spoilt",)
