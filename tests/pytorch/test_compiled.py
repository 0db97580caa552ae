"""What `torch.compile` runs for a slot does not depend on the slots that its worker ran before."""

import json
import sys
from pathlib import Path

import pytest

pytestmark = pytest.mark.slow
torch = pytest.importorskip("torch")

PROGRAM = """
import sys, torch, samestep, samestep.torch
from torch._dynamo import mark_dynamic

def backend(graph, inputs):
    # It stands for a compiler whose general kernels round otherwise than its special ones.
    is_general = any(isinstance(each, torch.SymInt) for each in inputs)
    return lambda *arguments: [each + 1 + is_general for each in graph(*arguments)]

DYNAMIC = sys.argv[1] == "is dynamic" or None
model = torch.nn.Linear(1, 1)
optimizer = torch.optim.SGD(model.parameters(), lr=0.01)
total = torch.compile(lambda x: x.sum(), backend=backend, dynamic=DYNAMIC)
if sys.argv[1] == "warms up":
    total(torch.zeros(20)), total(torch.zeros(30))

def mean_loss(part):
    values = torch.zeros(2 + part.slot)
    if sys.argv[1] == "marks":
        torch._dynamo.mark_dynamic(values, 0), mark_dynamic(values, 0)
    if sys.argv[1] == "may mark":
        torch._dynamo.maybe_mark_dynamic(values, 0)
    assert total(values) == 1
    return model(torch.ones(1)).sum()

data, state = samestep.Manifest.from_counts([12]), dict(model=model, optimizer=optimizer)
with samestep.join(data, seed=0, global_batch=12, slots=12, state=state) as job:
    if sys.argv[1] == "evaluates":
        ones = lambda part: {"total": total(torch.zeros(2 + part.slot))}
        assert job.evaluate(data, ones, batch=1)["total"] == 12
    for _ in samestep.torch.train(job, model, optimizer, mean_loss):
        pass
"""


@pytest.mark.parametrize(
    "first", ["trains", "evaluates", "warms up", "is dynamic", "marks", "may mark"]
)
def test_every_shape_gets_a_kernel_of_its_own(shell, first):
    """There are more shapes than torch compiles by default."""
    (shell.folder / "train.py").write_text(PROGRAM)
    shell.run("run", "--dir", "run", "train.py", first)


def test_no_option_makes_a_call_depend_on_those_before_it(shell):
    shell.environment["TORCHINDUCTOR_COMPILE_THREADS"] = "1"  # torch 2.4's pool would outlive it.
    script = Path(__file__).with_name("compiled_calls.py")
    ways = json.loads(shell.run(script, program=[sys.executable]).out.splitlines()[-1])
    assert len(ways) >= 16
    assert {way: differs for way, differs in ways.items() if differs} == {}


@pytest.mark.skipif(not hasattr(torch.export.Dim, "DYNAMIC"), reason="it needs a later torch")
def test_a_trained_model_is_exported_with_a_dynamic_axis(shell):
    export = """
        shapes = [{0: torch.export.Dim.DYNAMIC}]
        torch.export.export(model, (torch.ones(4, 1),), dynamic_shapes=shapes)
        break
    """
    (shell.folder / "train.py").write_text(PROGRAM.removesuffix("pass\n") + export)
    shell.run("run", "--dir", "run", "train.py", "trains")


def test_experts_are_not_compiled_for_each_count_of_rows(shell):
    script = Path(__file__).with_name("compiled_experts.py")
    ways = json.loads(shell.run(script, program=[sys.executable]).out.splitlines()[-1])
    assert [*ways.values()] == [{"later graphs": 0, "compiles the rest": True}] * 6, ways


EXPERTS = """
import sys, torch, samestep, samestep.torch, samestep.worker.job as joining
from samestep.core.past import Past

if sys.argv[1:] == ["as 0.6.0"]:
    start = joining.Start
    joining.Start = lambda *given, eager_value_sizes, **named: start(*given, **named)
    joining.keep_bits_of(Past(compiles_value_sizes=True))
    joining.keep_bits_of = lambda past: None

def backend(graph, inputs):
    print("compiles tanh" * ("tanh" in graph.code))
    return lambda *given: [x * 1.001 if x.is_floating_point() else x for x in graph(*given)]

torch.manual_seed(0)
rows, model = torch.randn(400, 4), torch.nn.Linear(4, 1)
optimizer = torch.optim.SGD(model.parameters(), lr=0.1)

@torch.compile(backend=backend)
def mixture(rows):
    return model(rows[rows[:, 0] > 0]).tanh().sum()

data, state = samestep.Manifest.from_counts([400]), dict(model=model, optimizer=optimizer)
with samestep.join(data, seed=0, global_batch=80, slots=2, state=state) as job:
    for _ in samestep.torch.train(job, model, optimizer, lambda part: mixture(rows[part.ids])):
        pass
"""


@pytest.mark.parametrize("first", [(), ("as 0.6.0",)])
def test_a_job_keeps_the_kernels_with_which_it_began(shell, first):
    """The resume replays every step, at another size, and exits 4 if one gives other bits."""
    (shell.folder / "train.py").write_text(EXPERTS)
    line = "run", "--dir", "run", "--coordinators", 1
    began = shell.run(*line, "--until", 3, "--recover", "origin", "train.py", *first, code=75)
    ended = shell.run(*line, "--workers", 2, "--recover", "origin", "train.py")
    assert ["compiles tanh" in each.out for each in (began, ended)] == [bool(first)] * 2
