"""Short jobs end as their unbroken twins do, or are stopped, wherever a fault strikes them."""

import pytest

from . import short_jobs
from .short_jobs import KINDS, draw, judge

pytestmark = pytest.mark.slow

EXACT = "--recover", "origin"


def plan(kind, workers, strike=None, turn=9, options=()):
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
        "options": ["--workers", workers, "--keep-every", 7, *options],
    }


@pytest.mark.parametrize("seed", range(2 * len(KINDS)))
def test_each_kind_under_random_strikes(tmp_path, seed):
    judge(tmp_path, draw(seed, KINDS))


LATENT = {
    "a lone worker": plan("accumulation", 1),
    "run again after exit 4": plan("accumulation", 3, options=["--self-test"]),
    "two workers and no fault": plan("occasional generator", 2, turn=5),
    "a proof that takes the first draw": plan(
        "late generator", 4, ("before the update", 9, "worker", 1), turn=10
    ),
}
# No proof sees state that has no effect on the work compared. Only a replay from step 0 has it.
LOST = {
    "the self-test of two workers": plan(
        "occasional generator", 2, turn=5, options=["--self-test", *EXACT]
    ),
    "a resume": plan("accumulation", 1, ("function", 11, "worker", 0), options=EXACT)
    | {"named": [8]},
    "a kill between two draws": plan(
        "occasional generator", 2, ("function", 10, "worker", 0), options=EXACT
    ),
    "a kill of the only rank that draws": plan(
        "one slot's generator", 2, ("function", 9, "worker", 0), options=EXACT
    ),
}


@pytest.mark.parametrize("latent", LATENT)
def test_latent_state_never_gives_another_model(tmp_path, latent):
    judge(tmp_path, LATENT[latent])


@pytest.mark.parametrize("lost", LOST)
def test_recover_origin_gives_the_twins_model_whatever_was_lost(tmp_path, lost):
    assert judge(tmp_path, LOST[lost]) == 0


@pytest.mark.parametrize("seed", range(3))
def test_recover_origin_gives_the_twins_model_under_random_strikes(tmp_path, seed):
    drawn = draw(seed, short_jobs.LATENT)
    assert judge(tmp_path, drawn | {"options": [*drawn["options"], *EXACT]}) == 0


def test_a_drift_in_the_pass_that_the_only_other_rank_dies_in_is_not_copied(tmp_path):
    drift = plan("drift", 2, ("before the update", 9, "worker", 0), options=EXACT)
    assert judge(tmp_path, drift | {"odd rank": 1}) == 4


LONE_SURVIVOR = draw(2624299, KINDS)  # Rank 1 drifts in the pass in which rank 0's agent is killed.


def test_a_lone_survivors_drift_stops_the_job(tmp_path):
    assert judge(tmp_path, LONE_SURVIVOR) == 4


@pytest.mark.parametrize("options", [EXACT, ("--machines", 3), ("--workers", 2)], ids=str)
def test_that_drift_stops_the_job_under_recover_origin_or_with_a_second_survivor(tmp_path, options):
    drift = LONE_SURVIVOR | {"options": [*LONE_SURVIVOR["options"], *options]}
    drift["odd rank"] = 2 if "--workers" in options else 1
    assert judge(tmp_path, drift) == 4


@pytest.mark.parametrize("ballast", [8, 3_000_000])
@pytest.mark.parametrize(("workers", "balance"), [(3, False), (2, True)])
def test_a_drift_whose_witnesses_are_all_killed_stops_the_job(tmp_path, workers, balance, ballast):
    drift = plan("drift", workers, ("before the update", 9, "worker", 0))
    drift["strikes"] = [drift["strikes"][0] | {"rank": rank} for rank in range(0, workers, 2)]
    assert judge(tmp_path, drift | {"odd rank": 1, "ballast": ballast, "balance": balance}) == 4


def test_a_checkpoint_from_just_before_any_data_was_carried_lacks_nothing(tmp_path):
    job = plan("late generator", 1, ("before the update", 8, "worker", 0), turn=7)
    job["strikes"].append(job["strikes"][0] | {"step": 16})
    assert judge(tmp_path, job) == 0
