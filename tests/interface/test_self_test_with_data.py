"""The self-test also runs in a job with carried data, and costs none of it."""

import gzip
import json
import zipfile

import pytest

from .small_jobs import result, run, write
from .test_carried_data import edit

pytestmark = pytest.mark.slow

BEFORE = """
    import ctypes, json
    libc, seen = ctypes.CDLL(None), []
"""


def test_hidden_state_is_found_beside_a_list(shell):
    write(shell, before=BEFORE, loop="seen.append(n); state['w'] += libc.rand() * (n >= 5)")
    run(shell, "--until", 5, workers=3, code=75)
    assert "started anew at step 5" in run(shell, workers=3, code=4).err


@pytest.mark.parametrize(("machines", "workers"), [(1, 2), (4, 1)])
def test_the_restarted_rank_gets_its_own_data_back(shell, machines, workers):
    before = BEFORE + "    open('starts', 'a').write('.')"
    after = "json.dump(seen, open(f'seen{job.rank}', 'w'))"
    write(shell, before=before, loop="seen.append(n * job.rank)", after=after)
    run(shell, "--machines", machines, "--until", 5, workers=workers, code=75)
    assert result(run(shell, "--machines", machines, workers=workers)) == 12
    ranks = range(machines * workers)
    assert (shell.folder / "starts").stat().st_size == 2 * len(ranks) + 1
    for rank in ranks:
        assert json.loads((shell.folder / f"seen{rank}").read_text()) == [
            n * rank for n in range(12)
        ]


@pytest.mark.parametrize("made_in", [1, 4])
def test_no_rank_is_restarted_that_has_unsaved_data(shell, made_in):
    before = "seen, rest = [], None; open('starts', 'a').write('.')"
    loop = f"seen.append(n); rest = (x for x in range(99)) if n == {made_in} else rest"
    write(shell, before=before, loop=loop, after="next(rest)")
    run(shell, "--until", 5, workers=2, code=75)
    assert result(run(shell, workers=2)) == 12
    assert (shell.folder / "starts").stat().st_size == 4


@pytest.mark.parametrize("carries", [False, True])
def test_no_rank_is_restarted_that_has_a_file_open_for_writing(shell, carries):
    before = """
        import atexit, gc, gzip
        seen, log = [], gzip.open(f"rows{os.environb[b'RANK'].decode()}.gz", "at")
        atexit.register(log.close), gc.freeze()
    """
    loop = "print(n, file=log, flush=True)" + "; seen.append(n)" * carries
    write(shell, before=before, loop=loop, after="print(seen)")
    run(shell, "--until", 5, code=75)
    assert "self-test" not in run(shell).err
    with gzip.open(shell.folder / "rows1.gz", "rt") as rows:
        assert set(map(int, rows)) == set(range(12))


SINKS = {
    "a file": "open(name, 'wb', buffering=0)",
    "a pipe": "(child := subprocess.Popen(f'cat > {name}', shell=True, stdin=-1)).stdin",
    "an upload": "Upload()",
}


@pytest.mark.parametrize("sink", SINKS)
def test_each_worker_of_a_resume_with_no_fault_ends_its_file(shell, sink):
    before = f"""
        import atexit, io, subprocess
        class Upload(io.IOBase):
            samestep_scratch, sent = True, b""
            def writable(self): return True
            def write(self, text): self.sent += text
            def close(self): open(name, "wb").write(self.sent)
        name, child = f"{{os.getpid()}}.rows", None
        (log := {SINKS[sink]}).write(b"[")
        atexit.register(lambda: (log.write(b"]"), log.close(), child and child.wait()))
        open("starts", "a").write(".")
    """
    write(shell, before=before)
    run(shell, "--until", 5, code=75)
    run(shell)
    starts = (shell.folder / "starts").stat().st_size
    assert [each.read_text() for each in shell.folder.glob("*.rows")] == ["[]"] * starts


def test_buffers_and_files_that_are_only_read_do_not_put_it_off(shell):
    before = """
        import io, multiprocessing, torch
        kept = io.BytesIO(), io.StringIO(), open(__file__), open(os.devnull, "w")
        pipes, lock = multiprocessing.Pipe(False), multiprocessing.get_context("spawn").Lock()
    """
    pytest.importorskip("torch")
    write(shell, before=before)
    run(shell, "--until", 5, code=75)
    assert "self-test" in run(shell).err


def test_it_does_not_clean_up_what_the_other_ranks_still_use(shell):
    before = """
        import atexit, pathlib
        atexit.register(lambda: pathlib.Path("cleaned").touch())
    """
    write(shell, before=before, loop="assert n > 9 or not os.path.exists('cleaned')")
    run(shell, "--until", 5, code=75)
    (shell.folder / "cleaned").unlink()
    assert "self-test" in run(shell).err


def test_after_an_edit_hidden_state_is_found_one_step_later(shell):
    write(shell, before=BEFORE, loop="seen.append(n); state['w'] += libc.rand() * (n >= 5)")
    run(shell, "--until", 5, workers=3, code=75)
    edit(shell, '"RESULT"', '"THE RESULT"')
    assert "started anew at step 6" in run(shell, workers=3, code=4).err


def test_and_the_restarted_rank_has_its_data_then_too(shell):
    after = "json.dump(seen, open(f'seen{job.rank}', 'w'))"
    write(shell, before=BEFORE, loop="seen.append(n * job.rank)", after=after)
    run(shell, "--until", 5, code=75)
    edit(shell, '"RESULT"', '"THE RESULT"')
    assert "self-test" in run(shell).err
    assert json.loads((shell.folder / "seen1").read_text()) == list(range(12))


def test_no_archive_is_left_unfinished(shell):
    before = """
        import atexit, gzip, io, zipfile
        name = f"rows{os.getpid()}"
        archive = zipfile.ZipFile(name + ".zip", "w")
        logs = archive.open("rows", "w"), io.BufferedWriter(gzip.open(name + ".gz", "wb"))
        [atexit.register(each.close) for each in (archive, *logs)]
    """
    write(shell, before=before, loop="logs[0].write(b'%d ' % n); logs[1].write(b'%d ' % n)")
    run(shell, "--until", 5, code=75)
    run(shell)
    paths = list(shell.folder.glob("rows*.gz"))
    assert len(paths) == 4
    for path in paths:
        with zipfile.ZipFile(path.with_suffix(".zip")) as archive:
            assert archive.read("rows") == gzip.decompress(path.read_bytes()) != b""


@pytest.mark.parametrize(
    ("sink", "ranks", "is_tested"),
    [("name", (0, 1), False), ("name", (0,), True), ("open(name, 'wb')", (0, 1), False)],
)
def test_no_parquet_file_is_left_unfinished(shell, sink, ranks, is_tested):
    parquet = pytest.importorskip("pyarrow.parquet")
    before = f"""
        import atexit, pyarrow, pyarrow.parquet
        name, row = f"{{os.getpid()}}.parquet", pyarrow.table(dict(x=[1]))
        if int(os.environb[b"RANK"]) in {ranks}:
            atexit.register(getattr(sink := {sink}, "close", int))
            writer = pyarrow.parquet.ParquetWriter(sink, row.schema)
            atexit.register(writer.close), writer.write_table(row)
    """
    write(shell, before=before)
    run(shell, "--until", 5, code=75)
    assert ("self-test" in run(shell).err) == is_tested
    assert {parquet.read_table(x).num_rows for x in shell.folder.glob("*.parquet")} == {1}
