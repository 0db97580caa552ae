"""`device/cuda.py`, which the stand-in replaces, against mocks with the signatures of torch's."""

import subprocess
import sys
from unittest import mock

import pytest
import torch

from samestep.device import cuda


@pytest.fixture
def calls(monkeypatch):
    """Notes, in order, what is done to the program's stream, a side stream and the tensors."""
    calls = mock.Mock()
    for name in "own", "side":
        calls.attach_mock(mock.create_autospec(torch.cuda.Stream, instance=True), name)
    calls.attach_mock(mock.MagicMock(), "switch")
    monkeypatch.setattr(torch.cuda, "current_stream", lambda device: calls.own)
    monkeypatch.setattr(torch.cuda, "stream", calls.switch)
    monkeypatch.setattr(cuda, "_stream", lambda place, direction: calls.side)
    return calls


def names(calls):
    return [name for name, *_ in calls.mock_calls]


def test_a_copy_out_follows_the_programs_kernels_and_its_event_follows_the_copy(calls):
    cuda.copy_out(calls.target, calls.source)
    inside = ["switch", "switch().__enter__", "target.copy_", "switch().__exit__"]
    assert names(calls) == ["side.wait_stream", *inside, "side.record_event"]
    calls.side.wait_stream.assert_called_with(calls.own)
    calls.switch.assert_called_with(calls.side)


def test_the_programs_stream_waits_for_a_copy_in_only_when_it_is_handed_over(calls):
    tensor, event = cuda.copy_in(calls.source, "cuda")
    assert not calls.own.mock_calls
    cuda.hand_over(tensor, event)
    calls.own.wait_event.assert_called_with(calls.side.record_event.return_value)
    tensor.record_stream.assert_called_with(calls.own)


@pytest.mark.parametrize("warn_only", [False, True])
def test_kernels_become_deterministic_when_cuda_starts_and_not_before(monkeypatch, warn_only):
    queued = []
    monkeypatch.setattr(cuda, "_has_device", lambda: True)
    monkeypatch.setattr(torch.cuda, "is_initialized", lambda: False)
    monkeypatch.setattr(torch.cuda, "_lazy_call", queued.append)
    monkeypatch.setattr(torch.backends.cudnn, "benchmark", True)
    monkeypatch.setattr(torch.utils.deterministic, "fill_uninitialized_memory", True)
    monkeypatch.setenv("CUBLAS_WORKSPACE_CONFIG", ":16:8")
    try:
        torch.set_deterministic_debug_mode(int(warn_only))
        cuda.make_deterministic()
        assert torch.get_deterministic_debug_mode() == warn_only
        queued.pop()()
        assert torch.get_deterministic_debug_mode() == (1 if warn_only else 2)
        assert not torch.backends.cudnn.benchmark
    finally:
        torch.set_deterministic_debug_mode(0)


LATE_START = """
import sys, torch
from samestep.device import cuda
from samestep.worker.compilers import forget_history

if sys.argv[1] == "before":
    import torch._inductor.config
forget_history()  # As each step does.
cuda._choose_deterministic_kernels()  # As torch calls it, while CUDA is starting.
cuda.is_started = lambda: True
assert ("torch._inductor.config" in sys.modules) == (sys.argv[1] == "before")
import torch._inductor.config
assert getattr(torch._inductor.config, "deterministic", True)
"""


@pytest.mark.slow
@pytest.mark.parametrize("imported", ["before", "after"])
def test_inductor_becomes_deterministic_too_when_cuda_starts_late(imported):
    subprocess.run([sys.executable, "-c", LATE_START, imported], check=True)
