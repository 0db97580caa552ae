"""`samestep check` passes a correct program, and names what a resume of another would change."""

import pytest

from tests.interface.small_jobs import write

pytestmark = pytest.mark.slow


def check(shell, *options, code):
    (scratch := shell.folder / "scratch").mkdir()
    done = shell.run("check", *options, "train.py", code=code, env={"TMPDIR": str(scratch)})
    assert not list(scratch.glob("samestep-*/agent-*"))
    return done


def test_a_correct_program_passes_on_two_numbers_of_workers(shell):
    write(shell, loop="print('pass', n, job.world_size)")
    out = check(shell, "--steps", 9, code=0).out
    assert "every restore gave the bits" in out
    passes = ["pass 0 2", "pass 3 2", "pass 6 2", "pass 2 1", "pass 3 1"]
    assert [out.count(f"{each}\n") for each in passes] == [4, 6, 8, 0, 1]


def test_data_that_no_search_sees_is_exposed_though_the_job_is_shorter_than_the_check(shell):
    write(shell, before="os.umask(0)", loop="state['w'] += os.umask(n + 1)", steps=5)
    error = check(shell, "--workers", 1, code=4).err
    assert "step 2: the state's key 'w' is not what it was" in error


def test_what_a_long_job_would_refuse_is_named(shell):
    before = "import itertools; counts = itertools.accumulate(range(99))"
    write(shell, before=before, loop="state['w'] += next(counts)")
    last = check(shell, "--workers", 1, "--steps", 4, code=2).messages[-1]
    assert "a long job would be refused" in last and "counts" in last


def test_carried_data_that_a_resume_changes_is_named(shell):
    before, loop = "os.umask(0); rows, took = [], []", "rows.append({'mask': os.umask(n + 1)})"
    write(shell, before=before, loop=f"{loop}; took.append((n, time.time()))", after="print(rows)")
    last = check(shell, "--workers", 1, "--steps", 4, code=4).messages[-1]
    assert "a resume from step 1 leaves rank 0 with another `rows` than" in last


def test_carried_data_that_a_resume_never_makes_is_named(shell):
    loop = "if os.umask(n + 1) == 1: rows.append(n)"
    write(shell, before="os.umask(0); rows = []", loop=loop, after="print(rows)")
    last = check(shell, "--workers", 1, "--steps", 4, code=4).messages[-1]
    assert "a resume from step 1 leaves rank 0 with another `rows` than" in last


def test_timings_and_caches_may_differ(shell):
    before = """
    rows, took, cache, last = [], [], {}, None
    gradient = lambda part: {"g": np.ones(2) * cache.setdefault(part.slot, 1)}
    """
    loop = "rows.append([n, last and last.number]); last = step; took.append((n, time.time()))"
    write(shell, before=before, loop=loop, after="print(rows, took)")
    check(shell, "--workers", 1, "--steps", 4, code=0)


def test_a_callback_that_collects_its_rows_passes(shell):
    write(shell, before="rows = []", loop="step.metrics['a'] = n", after="print(rows)", steps=90)
    script, hook = shell.folder / "train.py", "job.on_metrics(lambda at, row: rows.append(at))"
    script.write_text(script.read_text().replace("for step,", f"{hook}\n    for step,"))
    assert "every restore gave the bits" in check(shell, "--workers", 1, "--steps", 20, code=0).out
