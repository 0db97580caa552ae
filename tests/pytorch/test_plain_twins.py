"""With one slot, `train` and `backward` end with the very bits of plain PyTorch."""

import re
import sys
from pathlib import Path

import pytest

import samestep

pytestmark = pytest.mark.slow
torch = pytest.importorskip("torch")

JOB = Path(__file__).with_name("plain_twins.py")
has_grad_dtype = pytest.mark.skipif(not hasattr(torch.Tensor, "grad_dtype"), reason="an old torch")


@pytest.mark.parametrize(
    "name",
    [
        "Program",
        "FreezesASecondModel",
        "DropsAModelFromItsOptimizer",
        "ThawsInTheLoss",
        "ThawsALayerOfTheModel",
        "WritesABufferInBackward",
        "CheckpointsBatchNorm",
        "EncodesAgainInBackward",
        "CheckpointsASharedLayer",
        "AssignsBuffers",
        "SwapsAndTiesBuffers",
        "EmptyBuffersGrowLater",
        "ConstantBuffers",
        "HandsGradientsToBlas",
        "SmallModelForBlas",
        pytest.param("WiderGradients", marks=has_grad_dtype),
        "PrunesTwice",
        "ReplacesItsOptimizer",
        "ReplacesAHeldOptimizer",
        "ReplacesAWrappedOptimizer",
        "ReplacesItsModel",
        "LooksUpTheOptimizersState",
        "PrunesAfterAnEvaluation",
        "AveragesNormedWeights",
        "RebindsInTheLoss",
        "ReadsAWeightByItsAddress",
        "Scripted",
    ],
)
def test_a_program_ends_as_in_plain_pytorch(shell, name):
    """One of the two ranks never has a slot. Under `train` the job is also stopped and resumed."""
    [wanted] = results(shell.run(JOB, "plain", name, program=[sys.executable]))

    def run(loop, *options, code=0):
        return shell.run("run", "--dir", loop, "--workers", 2, *options, JOB, loop, name, code=code)

    assert results(run("backward")) == {wanted}
    run("train", "--until", 5, code=75)
    assert resumed_plainly(shell, "train", name) == {wanted}
    assert resumed_with_a_kill(shell, "train", name) == {wanted}


@pytest.mark.parametrize(
    "name",
    [
        "PrunesTwice",
        "ViewsAWeightInABuffer",
        "RebindsInTheLoss",
        "EncodesAgainInBackward",
        "RenamesItsParameters",
        "RegroupsAndThaws",
        "HoldsTheOptimizersState",
        "ReadsAWeightByItsAddress",
    ],
)
def test_a_resumed_sharded_program_ends_as_in_plain_pytorch(shell, name):
    [wanted] = results(shell.run(JOB, "plain", name, program=[sys.executable]))
    shell.run("run", "--dir", "shard", "--workers", 2, "--until", 5, JOB, "shard", name, code=75)
    assert resumed_plainly(shell, "shard", name) == {wanted}
    assert resumed_with_a_kill(shell, "shard", name) == {wanted}


def test_load_sharded_gives_a_transposed_weights_moments_in_its_own_axes(shell, tmp_path):
    for loop in "backward", "shard":
        shell.run("run", "--dir", tmp_path / loop, JOB, loop, "TransposesAWeight")
    wanted = samestep.load_state(tmp_path / "backward")["optimizer"]["state"][2]["exp_avg"]
    found = samestep.load_sharded(tmp_path / "shard")["2.weight"]["exp_avg"]
    assert (found == wanted.numpy()).all()


def resumed_plainly(shell, loop, name):
    """The results of another such job, on as many workers and with no fault."""
    run = "run", "--dir", "plainly", "--workers", 2
    shell.run(*run, "--until", 5, JOB, loop, name, code=75)
    return results(shell.run(*run, JOB, loop, name))


def resumed_with_a_kill(shell, loop, name):
    """The results on one more worker than before."""
    (request := shell.folder / "kill").touch()
    command = shell.run("run", "--dir", loop, "--workers", 3, JOB, loop, name)
    assert not request.exists()
    return results(command)


def results(command):
    return set(re.findall(r"RESULT (\w+)", command.out))
