"""The norm of the gradients and the check for NaN, which each read one number from a device."""

import pytest
import torch

from samestep.torch.checks import NanCheck
from samestep.torch.shared.clipping import unclipped_norm

DTYPES = torch.float32, torch.bfloat16, torch.float32, torch.complex64, torch.float16


def parameters(place):
    torch.manual_seed(0)
    made = [torch.randn(300, 7, dtype=dtype, device=place) for dtype in DTYPES]
    return [each.requires_grad_() for each in [*made, torch.empty(0, device=place)]]


def test_the_norm_has_the_bits_of_torchs_own(place):
    model = parameters(place)
    for each in model:
        each.grad = torch.randn_like(each)
    found = unclipped_norm([each.grad for each in model])
    assert found.item() == torch.nn.utils.clip_grad_norm_(model, 1.0).item()


@pytest.mark.parametrize("index", range(len(DTYPES)))
@torch.no_grad()
def test_a_nan_is_found_and_infinities_are_not_taken_for_one(place, index):
    model, check = parameters(place), NanCheck()
    check.before_update(3, {each: f"p{number}" for number, each in enumerate(model)})
    model[index][0, 0], model[index][0, 1] = torch.inf, -torch.inf
    assert check.find() is None
    model[index][-1, -1] = torch.nan
    assert f"'p{index}' turned NaN in the update of step 3" in str(check.find())
