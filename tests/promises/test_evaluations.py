"""Whatever a correct function is made of, it gives the plain sums, with a name or without."""

import json

import pytest

pytestmark = pytest.mark.slow

JOB = """
import collections, dataclasses, functools, io, itertools, json, logging, os, sys, threading, time
import types, weakref
from unittest import mock
import numpy as np
import samestep

def count(part):
    time.sleep(0.01)
    return {"ids": part.ids.sum(), "nan": np.float32("nan"), "draw": np.random.rand()}

def holding(value):
    def function(part):
        assert value is not function
        return count(part)
    return function

class Touchy:
    def __eq__(self, *_):
        raise RuntimeError("not to be looked at")
    __getattr__ = __repr__ = __hash__ = __len__ = __iter__ = __bool__ = __eq__

class Proxy:
    __class__ = __dict__ = property(lambda self: 1 / 0)

class Endless(list):
    def __iter__(self):
        return itertools.count()

@dataclasses.dataclass(slots=True)
class Measure:
    rank: int
    calls: int = 0
    unset: int = dataclasses.field(init=False)
    def __call__(self, part):
        self.calls += 1 + self.rank
        return count(part) if self.calls else self.unset

def with_an_empty_cell():
    def function(part):
        return count(part) if part else never
    return function
    never = None

def cached(cache):
    def function(part):
        if part.slot not in cache:
            cache[part.slot] = count(part)
        return cache[part.slot]
    return function

def reusing(out):
    def function(part):
        out[...] = part.ids.sum()
        return count(part) | {"ids": out}
    return function

def timed(digits):
    def function(part):
        began, sums = time.perf_counter(), count(part)
        time.sleep(0.1 * job.rank)  # A slower machine.
        return sums | {"seconds": round(time.perf_counter() - began, digits)}
    return function

def logged(part):
    print("part", part.slot, "by", job.rank)
    return count(part)

def collecting(part):
    seen.append(part.slot)
    print("part", part.slot)
    return count(part) | {"clock": time.time()}

seen = []

def values(rank):
    loop, closed, gone = [rank], io.StringIO(), Measure
    loop.append(loop)
    closed.close()
    yield from (Touchy(), Proxy(), Endless([rank]), loop, closed, mock.MagicMock(), 10**5000 + rank)
    yield from ("\\ud800" * rank, {1, "a", None, rank}, {(rank,): 1, None: 2}, range(10**30))
    yield from (threading.Lock(), logging.getLogger(str(rank)), iter([rank]), os.environ)
    yield from (weakref.proxy(set()), collections.defaultdict(list), types.SimpleNamespace(a=rank))
    yield from (np.array([rank, None]), np.array(["a"], "T"), np.array([rank], "M8[s]"))
    yield from (np.zeros(2, "i4,O"), np.ma.masked_all(3), np.broadcast_to(rank, (10**6, 10**6)))
    yield functools.reduce(lambda inner, _: [inner], range(5000), rank)

def tensors(rank):
    import torch
    yield from (torch.empty(3, device="meta"), torch.eye(2).to_sparse(), torch.nn.LazyLinear(2))
    yield from (torch.nn.UninitializedParameter(), torch.ones(2, dtype=torch.cfloat).conj())
    yield from (torch.ones(2, requires_grad=True) * rank, torch.ones(2).to(torch.float8_e4m3fn))
    yield torch.nested.nested_tensor([torch.ones(1), torch.ones(2)], layout=torch.jagged)
    yield torch.jit.script(torch.nn.Linear(1, 1))

def callables(rank):
    yield from (Measure(rank), Measure(rank).__call__, with_an_empty_cell(), cached({}))
    yield from (reusing(np.zeros((), np.int64)), mock.Mock(side_effect=count))
    yield from (eval("lambda part: count(part)"), functools.singledispatch(count))
    yield [count, lambda part: count(part), functools.partial(count)][rank]
    yield (lambda part: dict(reversed(count(part).items()))) if rank else count

data = samestep.Manifest.from_counts([40])
with samestep.join(data, seed=1, global_batch=8, steps=1, state=None) as job:
    list(job.map_reduce(count))
    functions = {
        "values": map(holding, values(job.rank)),
        "tensors": map(holding, tensors(job.rank)),
        "callables": callables(job.rank),
        "timing": [timed(9)],
        "rounded timing": [timed(1)],
        "logged": [logged],
        "collecting": [collecting],
    }[sys.argv[1]]
    for function in [count, *functions]:
        varying = ["seconds"] * ("timing" in sys.argv[1] and function is not count)
        sums = job.evaluate(data, function, batch=2, name=sys.argv[2] or None, varying=varying)
        print("sums", json.dumps([int(sums["ids"]), str(sums["nan"]), float(sums["draw"])]))
"""


def evaluate(shell, functions, name):
    (shell.folder / "job.py").write_text(JOB)
    layout = "--workers", 3, "--coordinators", 1
    lines = shell.run("run", "--dir", "run", *layout, "job.py", functions, name).out.splitlines()
    sums = [json.loads(line.partition("sums")[2]) for line in lines if "sums" in line]
    assert len(sums) >= 6
    assert sums == [[sum(range(40)), "nan", sums[0][2]]] * len(sums)
    return lines


@pytest.mark.parametrize(
    "functions", ["values", "tensors", "callables", "timing", "rounded timing"]
)
@pytest.mark.parametrize("name", ["", "held out"])
def test_whatever_a_correct_function_holds_it_gives_the_plain_sums(shell, functions, name):
    if functions == "tensors":
        pytest.importorskip("torch")
    evaluate(shell, functions, name)


def test_a_named_function_that_is_alike_on_all_ranks_repeats_no_part(shell):
    lines = evaluate(shell, "collecting", "held out")
    assert sorted(int(line.split()[-1]) for line in lines if "part" in line) == list(range(20))


def test_a_named_function_that_logs_its_rank_is_computed_once_on_each_rank(shell):
    calls = [
        line.split()[-3::2] for line in evaluate(shell, "logged", "held out") if "part" in line
    ]
    assert sorted((int(part), rank) for part, rank in calls) == [
        (part, rank) for part in range(20) for rank in "012"
    ]


UNLIKE_JOB = """
import os, pathlib, samestep

data = samestep.Manifest.from_counts([40])
with samestep.join(data, seed=1, global_batch=4, state={"x": 0}) as job:
    for step, _ in job.map_reduce(lambda part: {"count": 1}):
        scale = 10**job.rank + step.number
        sums = job.evaluate(data, lambda part: {"ids": part.ids.sum() * scale}, batch=3)
        print("pass", step.number, "right" if sums["ids"] == 780 * scale else "wrong")
        mark = pathlib.Path(f"struck-{job.rank}")
        if step.number == 6 and not mark.exists():
            mark.touch()
            os.kill(os.getpid(), 9)
"""


def test_without_a_name_each_rank_gets_its_own_sums_in_a_replay_too(shell):
    (shell.folder / "job.py").write_text(UNLIKE_JOB)
    out = shell.run("run", "--dir", "run", "--workers", 3, "job.py").out
    assert "wrong" not in out
    assert out.count("pass 4 right") == 6


MISNAMED_JOB = """
import time, samestep

def measure(part):
    time.sleep(0.05)
    return {"score": len(part.ids) * (1, 100)[job.rank]}

data = samestep.Manifest.from_counts([640])
with samestep.join(data, seed=1, global_batch=320, state=None) as job:
    list(job.map_reduce(lambda part: {"count": 1}))
    print("score", job.evaluate(data, measure, name="score")["score"])
"""


def run_misnamed(shell, script, code):
    (shell.folder / "job.py").write_text(script)
    layout = "--workers", 2, "--coordinators", 1
    return shell.run("run", "--dir", "run", *layout, "job.py", code=code)


def test_ranks_that_give_one_name_to_two_functions_are_stopped(shell):
    job = run_misnamed(shell, MISNAMED_JOB, 2)
    assert "named 'score': key 'score' differs between rank 0 and rank 1" in job.err
    scores = {line for line in job.out.splitlines() if "] score" in line}
    assert scores < {"[rank 0] score 640", "[rank 1] score 64000"}


LATE_JOB = """
import os, time, samestep

data = samestep.Manifest.from_counts([640])
with samestep.join(data, seed=1, global_batch=320, state=None) as job:
    for step, _ in job.map_reduce(lambda part: {"count": 1}):
        while job.rank and not os.path.exists("stored"):
            time.sleep(0.01)
        print("score", job.evaluate(data, lambda part: {"x": job.rank}, name="score")["x"])
        open("stored", "w")
"""


def test_a_rank_that_comes_too_late_to_take_part_is_stopped_too_and_so_is_the_resume(shell):
    for _ in range(2):
        job = run_misnamed(shell, LATE_JOB, 2)
        assert "key 'x' differs" in job.err and "[rank 1] score" not in job.out


RARE_JOB = """
import time, samestep

def scaled(part, scale):
    time.sleep(0.02)
    return {{"score": len(part.ids) * (scale if part.slot >= 20 else 1)}}

data = samestep.Manifest.from_counts([1280])
with samestep.join(data, seed=1, global_batch=640, state=None) as job:
    list(job.map_reduce(lambda part: {{"count": 1}}))
    print("score", job.evaluate(data, {}, name="score")["score"])
"""


def test_two_functions_with_other_code_are_not_mixed(shell):
    function = "[lambda part: scaled(part, 1), lambda part: scaled(part, 100)][job.rank]"
    lines = run_misnamed(shell, RARE_JOB.format(function), 0).out.splitlines()
    assert {"[rank 0] score 1280", f"[rank 1] score {20 * 32 + 20 * 3200}"} <= {*lines}


def test_two_functions_that_differ_only_in_later_parts_are_stopped(shell):
    job = run_misnamed(shell, RARE_JOB.format("lambda part: scaled(part, 100**job.rank)"), 2)
    assert "key 'score' differs between rank 0 and rank 1" in job.err
    scores = {line for line in job.out.splitlines() if "] score" in line}
    assert scores < {"[rank 0] score 1280", f"[rank 1] score {20 * 32 + 20 * 3200}"}


def test_two_functions_that_differ_only_in_a_mapped_file_are_stopped(shell):
    first = "import numpy; table = numpy.memmap(f'scale{job.rank}', mode='w+', shape=999)"
    script = RARE_JOB.format("lambda part: scaled(part, int(table[-1]))")
    script = script.replace("    list(", f"    {first}; table[-1] = 100**job.rank\n    list(")
    assert "key 'score' differs" in run_misnamed(shell, script, 2).err


@pytest.mark.xfail(strict=True, reason="named-functions-agree-on-the-sample")
def test_two_functions_that_differ_only_in_a_file_are_not_mixed(shell):
    function = "lambda part: scaled(part, int(open(f'scale{os.getpid()}').read()))"
    first = "import os; print(100**job.rank, file=open(f'scale{os.getpid()}', 'w'), flush=True)"
    run_misnamed(
        shell, RARE_JOB.format(function).replace("    list(", f"    {first}\n    list("), 2
    )


@pytest.mark.parametrize(
    ("varying", "words"), [("'score'", "must be a list"), ("['time']", "does not return")]
)
def test_varying_must_list_keys_of_the_function(shell, varying, words):
    script = RARE_JOB.format(f"lambda part: scaled(part, 1), varying={varying}")
    assert words in run_misnamed(shell, script, 2).err
