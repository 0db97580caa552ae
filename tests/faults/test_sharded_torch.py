"""`train(..., shard=True)` gives the bits of `train`, on any machines and through any fault."""

from pathlib import Path

import pytest

import samestep
from samestep.core.entries import Compared, StateSource, View
from samestep.core.errors import Exit

from .test_sharded import Sharded

pytestmark = pytest.mark.slow
torch = pytest.importorskip("torch")

from tests.pytorch.optimizer_kinds import has_torchao  # noqa: E402


class Gpt(Sharded):
    def __init__(self, folder, **options):
        super().__init__(folder, **options)
        self.script = Path(__file__).with_name("sharded_gpt.py")


@pytest.fixture(scope="session")
def unbroken(tmp_path_factory, cached):
    @cached
    def gpt_run(**program):
        cluster = Gpt(tmp_path_factory.mktemp("unbroken"), machines=1, program=program)
        try:
            return cluster.start().result()
        finally:
            cluster.close()

    return gpt_run


@pytest.mark.parametrize("optimizer", ["AdamW", "SGD", "Muon"])
def test_without_clipping_the_bits_are_the_unsharded_jobs(unbroken, optimizer):
    if not hasattr(torch.optim, optimizer):
        pytest.skip(f"this torch has no {optimizer}")
    ours, plain = (unbroken(optimizer=optimizer, plain=plain).model for plain in (None, True))
    assert ours["bits"] == plain["bits"]
    assert ours["metrics"] == [pytest.approx(row, rel=1e-5) for row in plain["metrics"]]


def test_clipping_differs_from_torchs_only_by_rounding(unbroken):
    ours, plain = (unbroken(optimizer="SGD", clip=0.5, plain=x).model for x in (None, True))
    assert min(row["grad_norm"] for row in ours["metrics"]) > 0.6
    assert ours["metrics"] == [pytest.approx(row, rel=1e-5) for row in plain["metrics"]]


@pytest.mark.parametrize(
    ("dtype", "balance", "least", "is_spaced"),
    [
        pytest.param("float32", None, None, False, id="float32-None-None"),
        pytest.param("bfloat16", True, None, False, id="bfloat16-True-None"),
        pytest.param("bfloat16", True, 4, False, id="bfloat16-True-4"),
        pytest.param("bfloat16", True, None, True, id="spaced"),
    ],
)
def test_kills_a_lost_machine_and_a_resize_change_no_bit(
    make, unbroken, capsys, dtype, balance, least, is_spaced
):
    """With `balance` and no `least`, no successor is waited for, so the faults can overlap."""
    program = {"dtype": dtype, "clip": 1.0}
    job = make(Gpt, machines=4, min_machines=least, program=program | {"balance": balance})
    places = ("computing", 2, 1), ("committed", 4, 2), ("computing", 6, 0), ("slot", 7, "any")
    in_body, in_pass, lost, resized = (job.trap(*place) for place in places)
    gap = job.trap("committed", 2, 0) if is_spaced else None
    job.kill(job.start().caught(in_body))
    if gap:  # The first successor gets time to start.
        job.caught(gap)
        job.reviewed()
        gap.release()
    job.kill(second := job.caught(in_pass))
    machine = job.parent_of(job.caught(lost))
    # A successor counts once its state has been compared after a pass, here by step 5's votes.
    heirs = {*job.passed("committed", 4)} - {*job.passed("committed", 0), second}
    job.restart(machine)
    job.caught(resized)
    job.resize(2)
    job.reviewed()
    resized.release()
    result = job.result()
    assert result == unbroken(**program)
    went_back, views = job.went_back_to(), job.ledger(View)
    if balance and not least and not heirs:  # Rank 3 is a lone survivor.
        replays = [each for each in views[1:] if each.source is not StateSource.LIVE]
        # Its rank is 2 if the replay begins before the lost machine is back.
        first_rank = {machine.id: rank for rank, machine in enumerate(views[0].machines)}
        found = [(first_rank[each.machines[each.survivor].id], each.ahead) for each in replays]
        is_matched = any(each.step == 6 for each in job.ledger(Compared))  # Before rank 0 went.
        assert found in ([[], [(3, 7)]] if is_matched else [[(3, 6)]])
    else:
        assert went_back == []
    losses = [row["loss"] for row in result.model["metrics"]]
    assert losses[-1] < losses[0] - 1
    best = samestep.load_state(job.folder, "best")
    assert best["metrics"] == result.model["metrics"][:5]
    assert best["model"]["tokens.weight"].dtype == getattr(torch, dtype)
    assert "load_sharded" in capsys.readouterr().err
    [held] = samestep.load_sharded(job.folder, "best", [name := "blocks.1.mlp.1.weight"]).values()
    assert held["exp_avg"].shape == (288, 72) and held["exp_avg"].any()
    if dtype == "bfloat16":
        assert torch.equal(torch.from_numpy(held["master"]).bfloat16(), best["model"][name])


@pytest.mark.parametrize(
    ("optimizer", "beside"),
    [
        ("Muon", "WithDefaults"),
        ("AdamW", "Rotating"),
        ("Adagrad", "Trusting"),
        ("SGD", "eight_bits"),
    ],
)
def test_two_optimizers_keep_the_unsharded_bits_through_a_kill_a_resize_and_a_resume(
    make, unbroken, optimizer, beside
):
    if not hasattr(torch.optim, "Muon") and optimizer in ("Muon", "Adagrad"):
        pytest.skip("this torch is too old")
    if beside == "eight_bits" and not has_torchao():
        pytest.skip("it needs torchao")
    program = {"optimizer": optimizer, "beside": beside}
    wanted = unbroken(**program, plain=True).model["bits"]
    job = make(Gpt, machines=3, program=program)
    places = ("computing", 0, 1), ("committed", 2, 2), ("slot", 5, "any"), ("committed", 7, 0)
    at_first, lost, resized, stopped = (job.trap(*place) for place in places)
    job.kill(job.start().caught(at_first))
    job.restart(job.parent_of(job.caught(lost)))
    job.caught(resized)
    job.resize(2)
    job.reviewed()
    resized.release()
    job.caught(stopped)
    job.stop()
    stopped.release()
    job.ends(Exit.STOPPED)
    assert job.start().result().model["bits"] == wanted
