"""With no seal, a checkpoint supplies only numbers, and only where the loop writes them."""

import logging

import msgspec
import pytest

from samestep.core.errors import UsageError
from samestep.state.outside import loop_places
from samestep.state.outside.changes import Change
from samestep.state.outside.restoring import read_load
from tests.state.test_restored_data import Program

SCRIPT = "<module> 1"


@pytest.fixture(autouse=True)
def only_the_script(monkeypatch, tmp_path):
    """Other tests' modules would count as the program's, with all that their functions name."""
    monkeypatch.setattr(loop_places, "is_own_file", lambda file: file.startswith(str(tmp_path)))


@pytest.fixture
def program(tmp_path):
    return Program(tmp_path / "train.py", in_function=False)


def unsealed(run, *more):
    load = read_load(run.data[3])
    load.changes, load.seal = [*load.changes, *more], b""
    return [b"\1" + msgspec.msgpack.encode(load)]


METER = """
class Meter:
    def __init__(self): self.total = 0
    def update(self, value): self.total += value
"""


@pytest.mark.parametrize(
    ("before", "inside"),
    [
        ("x = 0", "x += n; see(x)"),
        ("x = []", "x.append(dict(step=n, loss=np.float32(n))); see(x)"),
        ("x = None", "x = state['w'].copy() if n == 1 else x; see(x)"),
        ("x = collections.defaultdict(list)", "x['loss'].append(n); see(x)"),
        ("x = collections.Counter()", "x[n % 2] += 1; see(x)"),
        ("x = {'out': 'mine', 'rate': 1}", "x['rate'] /= 2; see(x)"),
        ("x = collections.deque(maxlen=2)", "x.append(n); see(x)"),
        ("x = {'a': [], 'b': []}", "[x[k].append(n) for k in x]; see(x)"),
        ("x = {'a': np.ones(2)}", "[each.fill(n + each[0]) for each in x.values()]; see(x)"),
        ("x = {'sum': 0}\ndef add(d, v): d['sum'] += v", "add(x, n); see(x)"),
        ("x = None", "x = {k: n for k in [*state][:2]} if n == 1 else x; see(x)"),
        ("x = None; state['t'] = {'a': 1}", "x = [*state.values()][-1]; see(x)"),
        ("x = None; state['t'] = {}", "x = state['t']; x[f'top{n}'] = n; see(x)"),
        ("x = None", "x = state.setdefault('t', {}); x[f'top{n}'] = n; see(x)"),
        (
            "x = None; state['t'] = {'a': {}}",
            "for k, x in state['t'].items(): x[f'{k}{n}'] = n; see(x)",
        ),
        ("x = None; state['t'] = [{}]", "t = state['t']; x = t[0]; x[f'top{n}'] = n; see(x)"),
        ("x = None", "see(x); x = {f'top{n}': n}; state['log'].append(x)"),
        ("x = None", "see(x); x = {f'top{n}': n}; state['last'] = x"),
        ("x = {}", "state['log'].append(np.ones(1)); x[f'log.{n}'] = n; see(x)"),
        ("x, tables = None, [{'a': 1}, {'b': 2}]", "x = tables[n % 2]; see(x)"),
        ("x = set()", "x.add(n); see(x)"),
        ("import array; x = array.array('d')", "x.append(n); see(x)"),
        ("import io; x = io.BytesIO(bytes(range(99)))", "see(x.read(1))"),
        ("x = np.zeros(9)", "x[n] = n; see(x)"),
        ("x = np.random.default_rng(0)", "see(x.random())"),
        ("x = np.random.RandomState(0)", "see(x.randn())"),
        ("x = np.random.Generator(np.random.Philox(0))", "see(x.spawn(1)[0].random())"),
        ("x = np.random.Generator(np.random.MT19937(0))", "x = x.spawn(1)[0]; see(x.random())"),
        ("x = np.random.Generator(np.random.SFC64(0))", "see(x.random())"),
        ("x = np.random.Generator(np.random.PCG64DXSM([1, 2]))", "see(x.random())"),
        ("x = np.random.default_rng([1, 2]).spawn(3)", "see([each.random() for each in x])"),
        (
            "x = None",
            "x = (np.random.default_rng(k := [n, 1]), k) if n == 1 else x; see(x and x[1])",
        ),
        ("x = random.Random(0)", "see(x.gauss())"),
        ("x = random.Random(0)", "x = random.Random(x.random()); see(x.random())"),
        ("x = itertools.cycle([1, 2, 3, 4])", "see(next(x))"),
        ("x = iter(range(9))", "x = iter([*range(n, 99)]) if n == 1 else x; see(next(x))"),
        ("x = (each * 2 for each in range(9))", "see(next(x))"),
        (METER + "x = Meter()", "x.update(n); see(x.total)"),
    ],
)
@pytest.mark.parametrize("in_function", [False, True])
def test_the_loops_own_numbers_need_no_seal(tmp_path, in_function, before, inside):
    program = Program(tmp_path / "train.py", in_function).write(before, inside)
    unbroken = program.run()
    resumed = program.run(unbroken, 3, saved=unsealed(unbroken))
    assert (resumed.seen[8], resumed.carried.lost) == (unbroken.seen[8], {})


@pytest.mark.parametrize(
    "value",
    [
        *("'text'", "b'text'", "['é']", "pathlib.Path('out')", "{str(n): 1}", "Meter()", "Meter"),
        *("np.array(['text'])", "np.bytes_(b'text')", "bytearray(n)", "print", "names", "time"),
        *("collections.defaultdict(print)", "types.SimpleNamespace()", "iter(names)"),
    ],
)
def test_nothing_else_enters_even_where_the_loop_writes(program, value):
    program.write(METER + "x, names = None, ['mine']", f"see(x); x = {value}")
    with pytest.raises(UsageError, match="`x`"):
        program.run(unbroken := program.run(), 3, saved=unsealed(unbroken))


OPTIONS = """
import os
args = argparse.Namespace(sync="mine", total=1, wipe=False, hook=None)
meter, x, limit, config, rng = Meter(), None, 1, {"out": "mine", "rate": 1}, random.Random(0)
def closure(x="mine"): return lambda: x
get, spare = closure(), []
"""
LIST = "object", ["named", "builtins", "list"], False
DRAW = ["new", 1, "random", "Random", ["new", 0, *LIST, ["text"], {}]]


@pytest.mark.parametrize(
    ("path", "key", "node"),
    [
        (("meter", "(class)", "update", "(globals)", "args"), "sync", "text"),
        (("args",), "sync", 1),
        (("args",), "wipe", True),
        (("args",), "hook", 1),
        (("args",), "total", 2),  # The loop writes another object's attribute of that name.
        ((), "limit", 2),
        ((), "(text)", 2),
        ((), "(loops)text", 2),
        (("spare",), "(content)", ["items", [1]]),
        (("get", "x"), "(keys)", ["tuple", ["text"]]),
        (("get", "x"), "x", 1),
        (("get", "x"), "(value)", 1),
        (("config",), "(keys)", ["tuple", ["rate"]]),
        (("config",), "(content)", ["items", []]),
        (("config",), "[new", 1),
        ((), "x", ["named", "os", "environ"]),
        ((), "x", ["first", [SCRIPT, "args", "sync"]]),
        ((), "x", ["address", 1]),
        ((), "x", ["new", 0, "random", "cuda", "text"]),
        ((), "x", ["tuple", [DRAW, ["same", "LABEL", 0]]]),
        ((), "x", ["tuple", [["new", 0, *LIST, [], {}], DRAW, ["same", "LABEL", 0]]]),
    ],
)
def test_a_planted_change_is_refused_by_name(program, path, key, node):
    inside = "meter.update(n); see(x, args, limit, get()); x = config['rate'] = n"
    unbroken = program.write(METER + OPTIONS, inside).run()
    change = Change("planted", (SCRIPT, *path), key, node, is_quiet=True)
    if "LABEL" in str(node):
        node[1][-1][1] = change.label
    with pytest.raises(UsageError, match="would set `planted`, outside"):
        program.run(unbroken, 3, saved=unsealed(unbroken, change))


def twister(gauss_next):
    return ["tuple", [3, ["tuple", [1] * 625], gauss_next]]


def table(number, **items):
    kind = ["named", "builtins", "dict"]
    return ["new", number, "object", kind, None, [*items, *items.values()], {}]


def pcg(seeds):
    words = table(1, state=1, inc=1)
    return [
        "tuple",
        [table(2, bit_generator="PCG64", state=words, has_uint32=0, uinteger=0), seeds],
    ]


CONFIG = ["first", [SCRIPT, "config"]]


@pytest.mark.parametrize(
    ("path", "key", "numbers", "text"),
    [
        (("rng",), "(content)", twister(0.5), twister("text")),
        ((), "x", *(["new", 0, "random", "Random", twister(x)] for x in (0.5, "text"))),
        (("bits",), "(content)", pcg(None), pcg("")),
        (
            ("bits",),
            "(content)",
            *(pcg(table(3, entropy=1, spawn_key=["tuple", [x]])) for x in (7, "7")),
        ),
        ((), "x", ["tuple", [1]], ["items", [1], "text"]),
        ((), "x", ["tuple", [1]], ["tuple", [["items", [1], "text"]]]),
        (("rows",), "(content)", ["items", [CONFIG]], CONFIG),  # The list would get its keys.
        (("rows",), "(content)", ["items", [table(0, w=1)]], table(0, w=1)),
    ],
)
def test_no_text_enters_within_a_form_that_holds_numbers(program, path, key, numbers, text):
    before = "rng, bits = random.Random(0), np.random.default_rng(0)\n"
    before += "x, rows, config = None, [], {'rate': 1}"
    unbroken = program.write(before, "see(x, rows, config); x = n; rng, bits").run()
    good, bad = (Change("planted", (SCRIPT, *path), key, node) for node in (numbers, text))
    assert program.run(unbroken, 3, saved=unsealed(unbroken, good)).carried.lost == {}
    with pytest.raises(UsageError, match="would set `planted`, outside"):
        program.run(unbroken, 3, saved=unsealed(unbroken, bad))


@pytest.mark.parametrize(
    ("before", "inside"),
    [
        ("import io; x = io.BytesIO()", "x.write(b'text'); see(x.getvalue())"),
        ("x = bytearray(b'mine')", "x.extend(b'text'); see(x)"),
        ("import array; x = array.array(LETTERS)", "x.fromunicode('text'); see(x)"),
    ],
)
def test_no_text_enters_a_buffer_that_the_loop_fills(program, before, inside):
    program.write(before.replace("LETTERS", "'w' if 'w' in array.typecodes else 'u'"), inside)
    with pytest.raises(UsageError, match="`x`"):
        program.run(unbroken := program.run(), 3, saved=unsealed(unbroken))


@pytest.mark.parametrize(
    "theirs",
    [
        "state['text'] = np.ones(1); x['text'] = 1",
        "state['table']['text'] = np.ones(1); x['table.text'] = 1",
        "x = state['extra'] = {'text': 1}",
        "x = state['x'] = {'text': 1}",
        "x = state['extra'] = [{('text', 1): 1}]",
        "table['text'] = 1; x = table",
        "table['text'] = 1; x = holder",
        "table['text'] = 1; x[0] = [table]",
        "state['text'] = 1; x = state",
    ],
)
def test_no_text_enters_by_way_of_the_state(program, theirs):
    before = "x = {}; table = state['table'] = {}; holder = [table]"
    unbroken = program.write(before, f"see(x)\nif n == 1: {theirs}").run()
    program.write(before, "see(x, table, holder); x[n] = state['lr']; x = {**x}")
    with pytest.raises(UsageError, match="`x"):
        program.run(unbroken, 3, saved=unsealed(unbroken))


@pytest.fixture
def loggers(monkeypatch):
    """Call it to have the loggers of a new process."""

    def forget():
        monkeypatch.setattr(logging.root.manager, "loggerDict", {})
        return logging.root.manager.loggerDict

    forget()
    return forget


LOG = "import logging; log = logging.getLogger('mine')"


@pytest.mark.parametrize(
    "logger", ["log", "logging.getLogger('late')", "logging.getLogger(__name__)"]
)
def test_a_level_that_the_loop_sets_needs_no_seal(program, loggers, logger):
    unbroken = program.write(LOG, f"see({logger}.level); {logger}.setLevel(n)").run()
    loggers()
    assert program.run(unbroken, 3, saved=unsealed(unbroken)).seen[3] == unbroken.seen[3]


@pytest.mark.parametrize("name", ["text", "text.log.count", "mine"])
def test_a_loop_that_sets_no_level_gets_none(program, loggers, name):
    unbroken = program.write(LOG, f"logging.getLogger({name!r}).setLevel(10)").run()
    made = loggers()
    program.write(LOG, "log.count = n").run(unbroken, 3, saved=unsealed(unbroken))
    assert {key: each.level for key, each in made.items()} == {"mine": logging.NOTSET}


def test_a_loop_that_sets_a_level_gets_no_logger_of_theirs(program, loggers):
    unbroken = program.write(LOG, "logging.getLogger('text').setLevel(10)").run()
    made = loggers()
    with pytest.raises(UsageError, match=r"logging\.text"):
        program.write(LOG, "log.setLevel(n)").run(unbroken, 3, saved=unsealed(unbroken))
    assert [*made] == ["mine"]
