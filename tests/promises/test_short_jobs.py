"""Short jobs end as their unbroken twins do, or are stopped, wherever a fault strikes them."""

import pytest

from .cluster import Broken
from .short_jobs import KINDS, draw, judge

pytestmark = pytest.mark.slow

MISSED = pytest.mark.xfail(
    raises=Broken, strict=True, reason="No proof sees state that has no effect on the work compared"
)


def plan(kind, workers, strike=None, turn=9):
    strikes = (
        [dict(zip(("point", "step", "victim", "rank"), strike, strict=True))] if strike else []
    )
    return {
        "kind": kind,
        "turn": turn,
        "steps": 22,
        "ballast": 8,
        "named": [0],
        "strikes": strikes,
        "options": ["--workers", workers, "--keep-every", 7],
    }


@pytest.mark.parametrize("seed", range(2 * len(KINDS)))
def test_each_kind_under_random_strikes(tmp_path, seed):
    judge(tmp_path, draw(seed, KINDS))


@pytest.mark.parametrize(
    "latent",
    [
        pytest.param(plan("accumulation", 1), id="the self-test of a lone worker"),
        pytest.param(plan("accumulation", 3), id="run again after exit 4"),
        pytest.param(
            plan("occasional generator", 2, turn=5), id="the self-test of two workers", marks=MISSED
        ),
        pytest.param(
            plan("accumulation", 1, ("function", 11, "worker", 0)) | {"named": [8]},
            id="a resume",
            marks=MISSED,
        ),
        pytest.param(
            plan("occasional generator", 2, ("function", 10, "worker", 0)),
            id="a kill between two draws",
            marks=MISSED,
        ),
        pytest.param(
            plan("one slot's generator", 2, ("function", 9, "worker", 0)),
            id="a kill of the only rank that draws",
            marks=MISSED,
        ),
        pytest.param(
            plan("late generator", 4, ("before the update", 9, "worker", 1), turn=10),
            id="a proof that takes the first draw",
        ),
    ],
)
def test_latent_state_never_gives_another_model(tmp_path, latent):
    judge(tmp_path, latent)


@pytest.mark.xfail(raises=Broken, strict=True, reason="Nothing checks a lone survivor's last pass")
def test_a_drift_in_the_pass_that_the_only_other_rank_dies_in_is_not_copied(tmp_path):
    judge(tmp_path, plan("drift", 2, ("before the update", 9, "worker", 0)) | {"odd rank": 1})
