"""What the program writes is never taken for an edit, however it gets there."""

import pytest

from tests.interface.small_jobs import result, run, write

pytestmark = pytest.mark.slow
DIES = "\nif job.rank == 1 and n in (3, 7): die_once(f'died{n}')"
WRITES = {
    "renamed": "os.mkdir('new'); put('new/note', n); os.rename('out', f'old{n}'); "
    "os.rename('new', 'out')",
    "read by a link": "put('out/note', n)",
    "written by a link": "put('link/note', n)",
}


@pytest.mark.parametrize("how", WRITES)
def test_an_export_that_is_read_before_join_stops_nothing(shell, how):
    (shell.folder / "out").mkdir()
    (shell.folder / "out/note").write_text("none")
    (shell.folder / "link").symlink_to("out")
    before = f"""
        from pathlib import Path
        put = lambda path, number: Path(path).write_text(str(number))
        Path("{"link" if how == "read by a link" else "out"}/note").read_text()
    """
    write(shell, before=before, loop=f"if job.rank == 0 and n in (1, 5): {WRITES[how]}{DIES}")
    assert result(run(shell)) == 12


def test_what_a_tool_writes_in_each_start_stops_nothing(shell):
    write(shell, before="os.system('echo $$ >note'); open('note').read()", loop=DIES)
    assert result(run(shell)) == 12


@pytest.mark.parametrize("first", ["import torch", "x = 1"])  # The template may have loaded it.
def test_what_torch_saves_from_c_stops_nothing(shell, first):
    torch = pytest.importorskip("torch")
    torch.save(-1, shell.folder / "last.pt")
    loop = "if n == 3: torch.save(n, 'last.pt'); die_once()"
    write(shell, before="import torch; torch.load('last.pt')", loop=loop)
    script = shell.folder / "train.py"
    script.write_text(first + script.read_text())
    assert result(run(shell, workers=1)) == 12


def rewritten_by_a_tool(shell, read):
    loop = """
        state["w"] += rate
        if (n, job.rank) == (3, 0): os.system("echo 5 > rate.txt")
        if n in (6, 9): die_once(f"died at {n}")
    """
    write(shell, before=f"rate = int({read})", loop=loop, after="print(*open('rate.txt'))")
    (shell.folder / "rate.txt").write_text("1")


@pytest.mark.parametrize("workers", [1, 2])
def test_a_new_worker_reads_an_input_as_it_was_before_a_tool_of_a_pass_rewrote_it(shell, workers):
    rewritten_by_a_tool(shell, "open('rate.txt').read()")
    done = run(shell, workers=workers)
    assert result(done) == 24 and "] 5" in done.out


def test_one_that_also_reads_it_as_it_is_now_is_refused(shell):
    rewritten_by_a_tool(shell, "open('rate.txt').read() and os.read(os.open('rate.txt', 0), 9)")
    assert "rate.txt has changed" in run(shell, workers=1, code=2).err
