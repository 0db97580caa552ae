"""Open bugs of the state and the data. Each reason names the bug's file in journal/bugs."""

import re
import textwrap
from importlib.util import find_spec

import numpy as np
import pytest

from tests.interface import small_jobs

pytestmark = pytest.mark.slow
needs_torch = pytest.mark.skipif(not find_spec("torch"), reason="it needs torch")

TORCH_PROGRAM = """
import torch
import samestep
import samestep.torch

torch.manual_seed(0)
inputs = torch.randn(4096, 4)
model = torch.nn.Sequential(torch.nn.Linear(4, 4), torch.nn.Dropout(0.5), torch.nn.Linear(4, 1))
optimizer = torch.optim.SGD(model.parameters(), lr=0.01)
settings = dict(global_batch=8, slots=2, steps=12)

def mean_loss(part):
    return model(inputs[part.ids]).square().mean()

{before}
data, state = samestep.Manifest.from_counts([4096]), dict(model=model, optimizer=optimizer)
with samestep.join(data, seed=1, state=state, **settings) as job:
    for step, loss in samestep.torch.train(job, model, optimizer, mean_loss):
{loop}
"""


def write_program(shell, text):
    (shell.folder / "train.py").write_text(textwrap.dedent(text))


def write_torch_program(shell, *, before="", loop="pass"):
    body = textwrap.indent(textwrap.dedent(loop), " " * 8)
    write_program(shell, TORCH_PROGRAM.format(before=textwrap.dedent(before), loop=body))


def digest(command):
    return re.findall(r"digest (\w+)", command.out + command.err)[-1]


def resumes_with_the_same_bits(shell):
    run = "run", "--coordinators", 1, "--dir"
    unbroken = shell.run(*run, "unbroken", "train.py")
    shell.run(*run, "resumed", "--until", 8, "train.py", code=75)
    return digest(shell.run(*run, "resumed", "train.py")) == digest(unbroken)


@needs_torch
@pytest.mark.xfail(reason="orthogonal-refused", strict=True)
def test_an_orthogonal_parametrization_may_be_added_during_training(shell):
    write_torch_program(
        shell,
        loop="""
        if step.number == 3:
            torch.nn.utils.parametrizations.orthogonal(model[0])
        """,
    )
    assert resumes_with_the_same_bits(shell)


@needs_torch
@pytest.mark.xfail(reason="swapped-parameters-refused", strict=True)
def test_a_model_is_restored_when_torch_swaps_parameters_on_loading(shell):
    setting = "torch.__future__.set_swap_module_params_on_conversion(True)"
    write_torch_program(shell, before=setting)
    assert resumes_with_the_same_bits(shell)


@pytest.mark.xfail(reason="load-is-given-own-arrays", strict=True)
def test_an_object_may_clear_its_array_before_it_loads_the_saved_one(shell):
    small_jobs.write(
        shell,
        before="""
        class Histogram:
            def __init__(self):
                self.counts = np.zeros(4)

            def state_dict(self):
                return {"counts": self.counts}

            def load_state_dict(self, saved):
                self.counts.fill(0)
                self.counts[: len(saved["counts"])] = saved["counts"]

        state["histogram"] = Histogram()
        """,
        loop='state["histogram"].counts[n % 4] += 1',
    )
    assert resumes_with_the_same_bits(shell)


@pytest.mark.xfail(reason="prepare-decodes-blocks-again", strict=True)
def test_preparers_do_not_read_the_same_blocks_in_every_step(shell):
    pa = pytest.importorskip("pyarrow")
    parquet = pytest.importorskip("pyarrow.parquet")
    letters = np.random.default_rng(0).integers(97, 123, (64_000, 1000), dtype=np.uint8)
    table = pa.table({"text": letters.view("S1000").ravel()})
    parquet.write_table(table, shell.folder / "a.parquet", row_group_size=1000)
    shell.run("index", "a.parquet", "-o", "a.json")
    write_program(
        shell,
        """
        import samestep

        def read_so_far():
            with open("/proc/self/io") as counts:
                return int(counts.readline().split()[1])

        def prepare(part):
            before = read_so_far()
            assert part.records
            return read_so_far() - before

        state = {"read": 0}
        with samestep.join("a.json", seed=1, global_batch=256, steps=30, state=state) as job:
            for _, total in job.map_reduce(lambda part: {"read": part.prepared}, prepare=prepare):
                state["read"] += int(total["read"])
        print("RESULT", state["read"])
        """,
    )
    # Each of the two preparers may read a block once to decode it, and once for its checksum.
    assert small_jobs.result(small_jobs.run(shell, workers=1)) < 6 * letters.nbytes
