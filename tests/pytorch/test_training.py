"""Real jobs end with the same weights at two world sizes, and when a worker is killed."""

import re
import subprocess
import sys
from pathlib import Path

import pytest

pytestmark = pytest.mark.slow

HERE = Path(__file__).parent
EXAMPLES = HERE.parents[1] / "examples"
SAMESTEP = Path(sys.executable).with_name("samestep")


def call(*command, folder, succeeds=True):
    done = subprocess.run(
        list(map(str, command)), cwd=folder, capture_output=True, text=True, timeout=900
    )
    output = done.stdout + done.stderr
    assert (done.returncode == 0) == succeeds, output
    return output


def index(folder, name, *options):
    tokens = ["--tokens"] if options else []
    call(sys.executable, EXAMPLES / "prepare_corpus.py", name, *tokens, folder=folder)
    call(SAMESTEP, "index", name, "-o", f"{name}.json", *options, folder=folder)


def same_weights_three_ways(folder, *program):
    """Return the losses that the undisturbed run printed."""
    marker = folder / "a worker was killed"
    runs = {
        "plain": ["--workers", 2, *program],
        "wider": ["--machines", 3, "--workers", 1, *program],
        "killed": ["--workers", 2, HERE / "dies_once.py", marker, *program],
    }
    outputs = [call(SAMESTEP, "run", "--dir", name, *runs[name], folder=folder) for name in runs]
    assert marker.exists()
    assert len({re.search(r"weights (\w{16})", output)[1] for output in outputs}) == 1
    return [float(loss) for loss in re.findall(r"loss ([\d.]+)", outputs[0])]


@pytest.mark.parametrize("script", ["language_model.py", "sharded.py"])
def test_the_numpy_language_model(tmp_path, script):
    index(tmp_path, "corpus")
    losses = same_weights_three_ways(tmp_path, EXAMPLES / script, "--steps", 40)
    assert losses[-1] < losses[0] - 1.5


def test_the_gpt(tmp_path):
    pytest.importorskip("torch")
    index(tmp_path, "tokens", "--format", "tokens", "--dtype", "uint16", "--window", 129)
    options = ["--steps", 25, "--layers", 2, "--batch", 13, "--slots", 5]
    losses = same_weights_three_ways(tmp_path, EXAMPLES / "gpt.py", *options)
    assert losses[-1] < losses[0] - 1.5


def test_fine_tuning_distilgpt2(tmp_path):
    pytest.importorskip("torch")
    pytest.importorskip("transformers")
    index(tmp_path, "corpus")
    losses = same_weights_three_ways(tmp_path, EXAMPLES / "finetune.py", "--steps", 12)
    assert sum(losses[-3:]) < sum(losses[:3])


def test_fine_tuning_exports_a_bfloat16_model(tmp_path):
    torch = pytest.importorskip("torch")
    models = pytest.importorskip("transformers").AutoModelForCausalLM
    name = "HuggingFaceTB/SmolLM2-135M-Instruct"
    index(tmp_path, "corpus")
    options = ["--model", name, "--steps", 3, "--batch", 4, "--slots", 2, "--output", "tuned"]
    command = [SAMESTEP, "run", "--workers", 2, "--dir", "run", EXAMPLES / "finetune.py", *options]
    call(*command, folder=tmp_path)
    tuned, original = (models.from_pretrained(each) for each in (tmp_path / "tuned", name))
    assert tuned.dtype == original.dtype
    assert not torch.equal(tuned.lm_head.weight, original.lm_head.weight)


def test_an_awkward_model_gets_the_gradients_of_plain_autograd(tmp_path):
    pytest.importorskip("torch")
    same_weights_three_ways(tmp_path, HERE / "awkward_model.py")


@pytest.mark.parametrize(
    "name",
    [
        *("LossParameters", "PromptOfAFrozenModel", "HandWrittenUpdate", "UndetachedTeachers"),
        *("SparseRows", "Complex", "OverflowingScaler", "SkipsNanSteps"),
        *("GrowingCache", "SharedScratch", "SizedOnFirstUse", "LossWithBuffers"),
    ],
)
def test_an_ordinary_program_trains_as_in_bare_pytorch(tmp_path, name):
    """It has two slots, so the run on three machines has a rank with none."""
    pytest.importorskip("torch")
    same_weights_three_ways(tmp_path, HERE / "ordinary_programs.py", name)


PROGRAM = """
import torch, samestep, samestep.torch

def reentering(x):
    x.register_hook(torch.enable_grad()(lambda _: model(torch.ones(1)).backward()))
    return x

model = torch.nn.Linear(1, 1)
optimizer = torch.optim.Adam(model.parameters())
x = torch.ones(2, 1, requires_grad=True)
manifest = samestep.Manifest.from_counts([8])
with samestep.join(manifest, seed=0, global_batch=2, state={state}) as job:
    for step, _ in samestep.torch.backward(job, model, lambda part: {loss}):
        if {update}:
            optimizer.step()
"""
SOUND = {"state": "dict(model=model, adam=optimizer)", "loss": "model(x).mean()", "update": "True"}


@pytest.mark.parametrize(
    ("mistake", "message"),
    [
        ({"state": "dict(model=model)"}, "the Adam optimizer is not in the job's state"),
        ({"update": "step.number % 2"}, "do not add up across steps"),
        ({"update": "not optimizer.zero_grad()"}, "Remove zero_grad()"),
        ({"loss": "model(x)"}, "got shape [2, 1]"),
        ({"loss": "model(reentering(x.clone())).sum()"}, "ran backward again"),
    ],
)
def test_a_mistake_in_porting_is_named(tmp_path, mistake, message):
    pytest.importorskip("torch")
    (tmp_path / "train.py").write_text(PROGRAM.format(**SOUND | mistake))
    command = [SAMESTEP, "run", "--workers", 1, "--dir", "run", "train.py"]
    assert message in " ".join(call(*command, folder=tmp_path, succeeds=False).split())
