"""Each test runs on the stand-in for a device, and on a real GPU where there is one."""

import pytest
import torch

from tests.device import stand_in

needs_gpu = pytest.mark.skipif(not torch.cuda.device_count(), reason="there is no GPU")


@pytest.fixture(params=["stand-in", pytest.param("cuda", marks=needs_gpu)])
def device(request):
    return request.param


@pytest.fixture
def place(device, monkeypatch):
    """For a test that uses the device in its own process."""
    if device == "stand-in":
        stand_in.install(monkeypatch.setattr)
    return "cuda" if device == "cuda" else "cpu"
