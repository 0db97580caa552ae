"""What shows that two ranks' functions may differ, and what must not."""

import pytest

from samestep.worker.function_digests import reads_digest

SETTING = """
import contextlib, functools, os, types
import numpy as np

args = types.SimpleNamespace(scale=own, same=3)
table, array, loss = {"a": [0, own]}, np.full(3, own), own

def helper():
    return own

class Trainer:
    def __init__(self):
        self.scale, self.me = own, self
    def scaled(self):
        return self.me.scale
    def measure(self, part):
        return self.scaled()
    def __call__(self, part):
        return self.me
"""


def digests(function):
    found = set()
    for rank in 0, 1:
        scope = {"own": rank, "__name__": __name__}
        exec(compile(f"{SETTING}\nfunction = {function}", __file__, "exec"), scope)
        found.add(reads_digest(scope["function"], rank))
    return found


@pytest.mark.parametrize(
    "function",
    [
        *(f"lambda part: {x}" for x in ("own", "args.scale", "table", "array", "helper()")),
        *(f"lambda part: {x}" for x in ("job.rank", "os.environ['RANK']", "[own for _ in part]")),
        "lambda part, scale=own: scale",
        "(lambda scale: lambda part: scale)(own / 2)",
        "functools.partial(lambda part, scale: scale, scale=str(own))",
        "contextlib.ContextDecorator()(lambda part: own)",
        "Trainer().measure",
    ],
)
def test_a_value_that_the_function_reads_counts(function):
    assert len(digests(function)) == 2


@pytest.mark.parametrize(
    "function", ["lambda part: args.same", "lambda part: np.sum(part.loss)", "Trainer()"]
)
def test_a_value_that_it_does_not_read_does_not(function):
    assert len(digests(function)) == 1


def test_a_tensor_that_the_function_reads_counts():
    pytest.importorskip("torch")
    assert len(digests("lambda part, x=__import__('torch').full([9], own): x")) == 2
    assert len(digests("lambda part, x=__import__('torch').ones(9).to_sparse(): x")) == 1


@pytest.mark.parametrize(
    "value",
    [
        "[0] * 999 + [own]",
        "[0] * 999 + [2**70 + own]",
        "[0] * 999 + [{'a': np.full(3, own)}]",
        "dict.fromkeys(range(999)) | {998: own}",
        "np.append(np.zeros(999), own)",
        "np.broadcast_to([[0], [own]], (2, 10**12))",
        "'a' * 9999 + str(own)",
        "{own}",
        "__import__('collections').deque([own])",
        "([[k] * 200 for k in range(200)], args)",
    ],
)
def test_all_of_a_large_value_counts_and_so_does_what_follows_it(value):
    function = f"lambda part, x={value}: x.scale"
    assert len(digests(function)) == 2
    assert len(digests(function.replace("own", "1").replace("scale", "same"))) == 1
