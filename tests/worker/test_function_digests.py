"""What shows that two ranks' functions may differ, and what must not."""

import numpy as np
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
        *(f"lambda part: {x}" for x in ("getattr(args, part.key)", "dict(**vars(args))")),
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


@pytest.mark.parametrize(
    "value",
    [
        "[0] * 999 + [args]",
        "[0] * 999 + [2**70, args]",
        "[0] * 999 + [(lambda x: lambda: x)(own)]",
        "([[k] * 200 for k in range(200)], [0] * 99 + [args])",
        "functools.reduce(lambda x, _: [x], range(5000), own)",
        "np.array([None, args])",
        "np.eye(2, k=1).T if own else np.eye(2, k=1)",
        "np.zeros((own + 1, 2 - own))",
        "__import__('re').compile(str(own))",
        *("bytearray([own])", "own * 1j", "range(own)", "np.bool_(own)", "{1: own}.get"),
        *("[np.sin, np.cos][own]", "[np.mean, np.sum][own]", "[min, max][own]", "[int, str][own]"),
        "[os.path.join, os.path.split][own]",
        "__import__('enum').Enum('Kind', 'A B')(own + 1)",
        "type('Heir', (type('Base', (), {'scale': staticmethod(lambda: own)}),), {})",
        "type('Table', (), {'__getitem__': lambda self, at: own})()",
        "(types.SimpleNamespace(late=own), [[lambda x: x.late]])",
    ],
)
def test_nothing_that_can_be_read_is_left_out(value):
    test_all_of_a_large_value_counts_and_so_does_what_follows_it(value)


@pytest.mark.parametrize("size", [9999, 300 << 20])
def test_a_mapped_file_counts(tmp_path, size):
    for own in 0, 1:
        np.memmap(tmp_path / str(own), "u1", "w+", shape=size)[-1] = own
    value = f"np.memmap(f'{tmp_path}/' + str(own), 'u1', 'r')"
    assert len(digests(f"lambda part, x={value}: x")) == 2
    assert len(digests(f"lambda part, x={value.replace('(own)', '(1)')}: x")) == 1


def test_ranks_share_nothing_if_a_value_is_left_unread(tmp_path):
    np.memmap(path := tmp_path / "file", "u1", "w+", shape=300 << 20).flush()
    assert len(digests(f"lambda part, x=np.memmap('{path}', 'u1', 'c'): x")) == 2
    cut = f"x=np.memmap('{path}', 'u1', 'w+', shape=9999), _=os.truncate('{path}', 0)"
    assert len(digests(f"lambda part, {cut}: x")) == 2
    assert len(digests("lambda part, x=[Trainer() for _ in range(300_000)]: x")) == 2
    assert len(digests("lambda part, x=type('Frame', (), {'__array__': None})(): x")) == 2


@pytest.mark.parametrize(
    "form",
    [
        "{}",
        "nn.Sequential({})",
        "nn.Sequential(nn.Sequential(nn.PReLU(init=own)))",
        "nn.Sequential(nn.ZeroPad2d(own))",
        "__import__('numpy').polynomial.Polynomial([own])",
    ],
)
def test_a_setting_of_a_librarys_layer_counts(form):
    pytest.importorskip("torch")
    layer = form.format("nn.LeakyReLU(own)").replace("nn.", "__import__('torch').nn.")
    assert len(digests(f"lambda part, x={layer.replace('own', '1')}: x(part)")) == 1
    assert len(digests(f"lambda part, x={layer}: x(part)")) == 2


@pytest.mark.parametrize(
    "form",
    [
        "__import__('textwrap').TextWrapper(10 + own)",
        "__import__('fractions').Fraction(own, 3)",
        "__import__('string').Template(str(own))",
        "__import__('configparser').ConfigParser({'scale': own})",
        "__import__('collections').UserDict(scale=own)",
        "contextlib.nullcontext(__import__('fractions').Fraction(own, 3))",
    ],
)
def test_a_plain_or_private_attribute_of_a_librarys_object_counts(form):
    assert len(digests(f"lambda part, x={form.replace('own', '1')}: len(x)")) == 1
    assert len(digests(f"lambda part, x={form}: len(x)")) == 2


@pytest.mark.parametrize(
    "change",
    [
        "x.train(bool(own))",
        "x.register_forward_hook(lambda *_, by=own: by)",
        "x.register_forward_pre_hook(lambda *_, by=own: by)",
        "setattr(x, '_is_off', own)",
        "setattr(x, 'options', __import__('textwrap').TextWrapper(10 + own))",
    ],
)
def test_a_layers_mode_hooks_and_further_attributes_count(change):
    pytest.importorskip("torch")
    form = "lambda part, y=(lambda x: [{}, x][1])(__import__('torch').nn.Tanh()): y(part)"
    assert len(digests(form.format(change.replace("own", "1")))) == 1
    assert len(digests(form.format(change))) == 2


def test_the_numbers_of_a_logger_do_not_count():
    assert len(digests("lambda part, x=__import__('logging').Logger('a', own): x.info(1)")) == 1
