"""Data inside a library's object is restored wherever the program keeps it, or is named."""

import logging

import pytest

from tests.interface.small_jobs import result, run, write
from tests.open.expected import expect, open_bug
from tests.state.test_restored_data import holds_nothing, program

__all__ = ["program"]

HEADERS = "from wsgiref.headers import Headers\n"
NOTES = f"""{HEADERS}
class Notes:
    def __init__(self): self.kept = Headers()
    def add(self): self.kept.add_header('a', 'b'); return len(self.kept)
"""
OUTER = "class A:\n  def add(self): return self.notes.add()\nx = A(); x.notes = Notes()"
SHARED = "class A:\n  kept = Headers()\n  def add(self): self.kept['a'] += 'b'; return self.kept"
CLOSURE = """
def make(kept):
    def add(): kept.add_header('a', 'b'); return len(kept)
    return add
x = make(Headers())
"""
LAYER = "import torch\nclass A(Notes, torch.nn.Identity):\n  def __init__(self): "
LAYER += "torch.nn.Identity.__init__(self); Notes.__init__(self)\n"
HANDLER = """import logging
class Keep(logging.Handler):
    def __init__(self): super().__init__(); self.rows = []
    def emit(self, record): self.rows.append(ROW)
log = logging.getLogger('behind objects'); log.handlers = []; log.propagate = False
log.addHandler(Keep())
"""
BUFFER = """import io, logging.handlers
class Buffer(logging.handlers.BufferingHandler): pass
class Text(logging.StreamHandler): pass
log = logging.getLogger('behind objects'); log.propagate = False
log.handlers = [Buffer(99), Text(io.StringIO())]
"""
MAPPING = "import mmap; x = mmap.mmap(-1, 99)"
POLARS = "import polars; x = polars.DataFrame({'k': np.zeros(3_000_000, int)})"
RESTORED = {
    "by way of self": (NOTES + "x = Notes()", "pass", "x.add()"),
    "an inner object's": (NOTES + OUTER, "pass", "x.add()"),
    "an item's": (NOTES + "x = {'a': [Notes()]}", "pass", "[y.add() for y in x['a']]"),
    "a bound method's": (NOTES + "x = Notes().add", "pass", "x()"),
    "a class's": (HEADERS + SHARED + "\nx = A(); x.kept['a'] = ''", "pass", "x.add()"),
    "a closure's": (HEADERS + CLOSURE, "pass", "x()"),
    "a layer's": (NOTES + LAYER + "x = torch.nn.Sequential(A())", "pass", "x[0].add()"),
    "a handler's lines": (
        HANDLER.replace("ROW", "self.format(record)"),
        "log.error(n)",
        "log.handlers[0].rows",
    ),
    "a handler's records": (
        HANDLER.replace("ROW", "record"),
        "log.error('step %d', n)",
        "[each.getMessage() for each in log.handlers[0].rows]",
    ),
    "a handler in a variable": (
        HANDLER.replace("ROW", "record.msg") + "x = log.handlers.pop()",
        "x.handle(logging.makeLogRecord({'msg': n}))",
        "x.rows",
    ),
    "a handler's buffer": (BUFFER, "log.error(n)", "[x.msg for x in log.handlers[0].buffer]"),
    "a handler's text": (BUFFER, "log.error(n)", "log.handlers[1].stream.getvalue()"),
    "a mapping": (MAPPING, "x[0] += 1", "x[0]"),
    "a mapping's place": (MAPPING, "x.write(bytes([n // 4]))", "x[:]"),
}
LARGE = {
    "a large table": (POLARS, "x[n + 12345, 'k'] = n", "x['k'].sum()"),
    "one that grows large": (
        POLARS.replace("3_000_000", "2_097_150"),
        "x.extend(polars.DataFrame({'k': [n]}))",
        "x['k'].sum()",
    ),
}


@pytest.fixture(autouse=True)
def no_handlers_stay():
    yield
    logging.getLogger("behind objects").handlers = []


def require_libraries(source):
    for name in "torch", "polars", "networkx", "transformers":
        if name in source:
            pytest.importorskip(name)


@pytest.mark.parametrize(
    "case", [*RESTORED, *(pytest.param(x, marks=pytest.mark.slow) for x in LARGE)]
)
def test_it_is_restored(program, case):
    before, change, value = (RESTORED | LARGE)[case]
    require_libraries(before)
    program.write(before, f"{change}; see({value})").assert_resumes()


@pytest.mark.slow
@pytest.mark.parametrize(
    "case",
    [
        "by way of self",
        "a handler's records",
        "a handler's buffer",
        "a handler's text",
        "a mapping's place",
        "a large table",
    ],
)
def test_a_fork_ends_like_its_parent(shell, case):
    before, change, value = (RESTORED | LARGE)[case]
    require_libraries(before)
    # The fork has more workers, which a text with a 0 in it would forbid.
    change = change.replace("log.error(n)", "log.error(n + 1)")
    write(shell, before=before, loop=f"{change}; state['w'] += sum(repr({value}).encode())")
    whole = result(run(shell, "--keep-every", 6, workers=1))
    shell.run("fork", "run", "--at", 6, "--dir", "fork")
    assert result(run(shell, workers=2, folder="fork")) == whole


@pytest.mark.slow
@pytest.mark.parametrize("call", ["x.add()", "add()"])
def test_a_fork_has_what_only_another_file_names(shell, call):
    function = "kept = Headers()\ndef add(): kept.add_header('a', 'b'); return len(kept)"
    (shell.folder / "notes.py").write_text(NOTES + function)
    write(shell, before="from notes import Notes, add; x = Notes()", loop=f"state['w'] += {call}")
    run(shell, "--keep-every", 6, workers=1)
    shell.run("fork", "run", "--at", 6, "--dir", "fork")
    assert result(run(shell, workers=1, folder="fork")) == 12 + sum(range(13))


ROWS = """import sqlite3
db = sqlite3.connect(':memory:'); db.execute('create table t (k)')
db.executemany('insert into t values (?)', zip(range(20))); db.commit()
"""
LAZY = ROWS + "x = (row[0] for row in db.execute('select k from t'))"
ALIKE = ROWS + "def f():\n  for k, in db.execute('select 1 from t'): yield k\nx = f(); next(x)"
XML = """import io; from xml.etree.ElementTree import iterparse
x = iterparse(io.StringIO(f"<a>{''.join(f'<b>{k}</b>' for k in range(20))}</a>"))
"""
OBJECTS = "import polars; x = polars.DataFrame({'k': [0], 'o': [object()]})"
NAMED = {
    "a generator over a cursor": (LAZY, "next(x)"),
    "one that a library reads": (LAZY + "; next(x)", "np.fromiter(x, int, 1)"),
    "one with equal rows": (ALIKE, "next(x)"),
    "an iterparse": (XML, "next(x)"),
    "one that has begun": (XML + "next(x)", "next(x)"),
    "one that ends": (XML, "list(x)"),
    "a table with objects": (OBJECTS, "x[0, 'k'] = n"),
}


@pytest.mark.filterwarnings("ignore::ResourceWarning")
@pytest.mark.parametrize("case", NAMED)
def test_it_is_named_only_if_a_pass_changes_it(program, case):
    before, change = NAMED[case]
    require_libraries(before)
    assert {"x", "the place in `x`"} & {*program.write(before, change).run().carried.unsaved}
    assert holds_nothing(program.write(f"{before}\nn = 0; {change}", "see(type(x))").run().data[8])


@pytest.mark.slow
@pytest.mark.parametrize(("before", "item"), [(LAZY, "next(x)"), (XML, "int(next(x)[1].text)")])
def test_a_stream_is_read_again_by_a_short_resume_and_refuses_a_fork(shell, before, item):
    write(shell, before=before, loop=f"state['w'] += {item}")
    run(shell, "--until", 6, "--keep-every", 6, workers=1, code=75)
    assert result(run(shell, "--keep-every", 6, workers=1)) == 12 + sum(range(12))
    shell.run("fork", "run", "--at", 6, "--dir", "fork")
    assert "`x`" in run(shell, workers=1, folder="fork", code=2).err


ECHO = """import logging
class Echo(logging.StreamHandler):
    def emit(self, record): super().emit(record)
log = logging.getLogger('behind objects'); log.handlers = [Echo(open('log', 'w'))]
"""
LATER = """import logging.handlers
class Later(logging.handlers.MemoryHandler): pass
log.handlers = [Later(99, 99, log.handlers[0], flushOnClose=False)]
"""
IN_FILE = "import mmap; f = open('f', 'w+b'); f.truncate(9); x = mmap.mmap(f.fileno(), 9)"


@pytest.mark.filterwarnings("ignore::ResourceWarning")
@pytest.mark.parametrize(
    ("before", "inside"),
    [
        (ECHO, "log.error(n)"),
        (ECHO + LATER, "log.error(n)"),
        (IN_FILE, "x[n] = 1"),
        (MAPPING, "see(x[n])"),
        (MAPPING, "x.close()"),
        ("import mmap; x = mmap.mmap(-1, 24); state['w'] = np.frombuffer(x)", "pass"),
        (NOTES + "x = Notes(); x.add()", "see(len(x.kept))"),
        (ROWS, "x = (k for k, in db.execute('select k from t')); see(next(x))"),
        pytest.param(POLARS, "see(x.sort('k').to_numpy(), x['k'].sum())", marks=pytest.mark.slow),
    ],
)
def test_output_or_a_read_carries_nothing(program, before, inside):
    require_libraries(before)
    assert holds_nothing(program.write(before, inside).run().data[8])


GRAPH = """import networkx
class A:
    def count(self): return self.graph.number_of_edges() + len(self.graph.edges(1))
x = A(); x.graph = networkx.path_graph(3)
"""
TOKENIZER = """import tokenizers, transformers
class A:
    def run(self, n): return self.words.CALL
raw = tokenizers.Tokenizer(tokenizers.models.WordLevel({'a': 0}, 'a'))
x = A(); x.words = transformers.PreTrainedTokenizerFast(tokenizer_object=raw); del raw
"""
CONFIG = """import transformers
class A:
    def show(self): return self.config.to_dict()
x = A(); x.config = transformers.GPT2Config()
"""


@pytest.mark.slow
@pytest.mark.parametrize(
    ("before", "inside"),
    [
        (GRAPH, "x.count()"),
        (CONFIG, "x.show(); setattr(x.config, 'architectures', ['A'])"),
        (TOKENIZER.replace("CALL", "encode('a', truncation=True, max_length=n + 1)"), "x.run(n)"),
    ],
)
def test_what_a_read_leaves_in_an_inner_object_is_not_carried(program, before, inside):
    require_libraries(before)
    assert program.write(before, inside).run().data[8] == b""


@pytest.mark.slow
def test_an_inner_tokenizer_keeps_its_new_tokens(program):
    require_libraries(TOKENIZER)
    before = TOKENIZER.replace("CALL", "add_tokens([f'b{n}']), len(self.words)")
    program.write(before, "see(x.run(n))").assert_resumes()


@pytest.mark.slow
def test_a_rank_may_leave_with_the_rows_of_its_handler(shell):
    before = HANDLER.replace("ROW", "str(record.process)")
    write(shell, before=before, loop="log.error(n); state['w'] += len(log.handlers[0].rows)")
    run(shell, "--until", 6, workers=2, code=75)
    assert result(run(shell, workers=1)) == 12 + sum(range(13))


RING = HANDLER.replace("ROW", "record")
FAILURE = "try: 1 / (n - 1)\nexcept ZeroDivisionError: log.exception('no')"
FILES = """import logging
class Files(logging.Handler):
    def __init__(self): super().__init__(); self.number, self.file = 0, open('0.log', 'a')
    def emit(self, record):
        if record.msg // 4 != self.number:
            self.file.close(); self.number = record.msg // 4
            self.file = open(f'{self.number}.log', 'a')
        print(record.msg, file=self.file, flush=True)
log = logging.getLogger('behind objects'); log.addHandler(Files())
"""


def fork_at_6(shell):
    run(shell, "--keep-every", 6, workers=1)
    shell.run("fork", "run", "--at", 6, "--dir", "fork")
    job = shell.start("run", "--dir", "fork", "--coordinators", 1, "train.py")
    if code := job.process.wait():
        assert code == 2 and "this fork begins without" in job.err
    return job


@pytest.mark.slow
@open_bug("own-log-handler-refuses-resume")
@pytest.mark.parametrize(("before", "loop"), [(RING, FAILURE), (FILES, "log.error(step.number)")])
def test_a_handler_that_nothing_reads_may_keep_what_cannot_be_saved(shell, before, loop):
    write(shell, before=before, loop=loop)
    expect((job := fork_at_6(shell)).process.returncode == 0)
    assert result(job) == 12


@pytest.mark.slow
def test_a_fork_never_lacks_the_data_that_such_a_handler_refers_to(shell):
    before = RING + "import types; run = types.SimpleNamespace(losses=[])\n"
    before += "log.handlers[0].history = run.losses"
    write(
        shell,
        before=before,
        loop=f"{FAILURE}\nrun.losses.append(n)",
        after="print('ROWS', len(run.losses))",
    )
    job = fork_at_6(shell)
    assert job.process.returncode == 2 or "ROWS 12" in job.out


@pytest.mark.slow
@pytest.mark.parametrize(
    ("before", "owner"),
    [("", "log.handlers[0]"), ("x = [[[{'a': [log.handlers[0]]}]]]", "x[0][0][0]['a'][0]")],
)
def test_a_handlers_traceback_is_named_if_the_program_reads_its_rows(shell, before, owner):
    write(shell, before=RING + before, loop=FAILURE, after=f"print(len({owner}.rows))")
    run(shell, "--keep-every", 6, workers=1)
    shell.run("fork", "run", "--at", 6, "--dir", "fork")
    assert "rows`" in run(shell, workers=1, folder="fork", code=2).err
