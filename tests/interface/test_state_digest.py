"""The survey of a state: how often it is due, and where it has NaNs."""

import ml_dtypes
import numpy as np
import pytest

from samestep.state.digest import period, survey
from samestep.state.setup import plain_values


@pytest.mark.parametrize("dtype", ["f2", "f4", "f8", "c8", "c16", "g", ">f4", ml_dtypes.bfloat16])
@pytest.mark.parametrize("nan", [np.nan, -np.nan])
def test_a_nan_is_found_and_an_infinity_is_not_one(dtype, nan):
    sound = np.array([1, np.inf, -np.inf, -2], dtype)
    broken = np.array([1, nan, np.inf], dtype)
    state = {"sound": [sound, float("inf"), '["float", "000000000000f87f"]'], "m": {"w": broken}}
    assert survey(state).nans == ("m.w",)


@pytest.mark.parametrize("dtype", [ml_dtypes.float8_e4m3fn, ml_dtypes.float8_e5m2fnuz])
def test_a_nan_of_eight_bits_is_found(dtype):
    assert survey({"a": np.ones(2, dtype), "b": np.array([1, np.nan], dtype)}).nans == ("b",)


@pytest.mark.parametrize("nan", [float("nan"), np.float32("nan"), np.float64("nan")])
def test_a_plain_nan_is_named_by_its_key(nan):
    assert survey({"ids": np.arange(3), "best": [1, nan]}).nans == ("best",)


@pytest.mark.parametrize(("mib", "steps"), [(0, 1), (3, 4), (20, 32), (200, 64)])
def test_a_larger_state_is_checked_less_often(mib, steps):
    assert period(survey({"w": np.zeros(mib << 20, np.uint8)}).cost) == steps


@pytest.mark.parametrize(("step_s", "steps"), [(0.2, 64), (2, 16), (10, 2), (20, 1)])
def test_a_longer_step_pays_for_more_checks(step_s, steps):
    assert period(1 << 30, step_s) == steps


def test_plain_values_leave_out_arrays_and_long_lists():
    state = {"w": np.zeros(3), "groups": [{"lr": 0.1, "params": [0, 1]}], "name": "a"}
    assert plain_values(state) == {"groups.0.lr": "0.1", "name": "a"}


def test_plain_values_have_all_settings_of_an_optimizer_with_many_groups():
    group = {"betas": (0.9, 0.95), "amsgrad": False, "lr": np.array(0.1)}
    found = plain_values({"groups": [group] * 200, "base_lrs": [0.1, 0.2]})
    assert (found["groups.199.betas"], found["base_lrs"]) == ("(0.9, 0.95)", "[0.1, 0.2]")
    assert (found["groups.199.amsgrad"], found["groups.199.lr"]) == ("False", "0.1")
