"""Rows that a rank collects outside `state` come out whole, or the job is refused by name."""

import pytest

from tests.interface.small_jobs import result, run, write
from tests.interface.test_carried_data import edit

pytestmark = pytest.mark.slow
LAST = "if job.rank == job.world_size - 1: rows.append(n)\n"
WHOLE = str([*range(12)])


def test_no_job_ends_without_the_rows_that_a_killed_rank_has_collected(shell):
    loop = LAST + "if (n, job.rank) == (3, 2): die_once()"
    write(shell, before="rows = []", loop=loop, after="print(rows)")
    run(shell, "--until", 6, workers=3, code=75)
    assert WHOLE in run(shell, workers=3).out


@pytest.mark.parametrize("choice", ["the old size", "origin"])
def test_a_job_does_not_shrink_away_the_rank_that_collects_rows(shell, choice):
    write(shell, before="rows = []", loop=LAST, after="print(rows)")
    run(shell, "--until", 6, workers=3, code=75)
    assert "would lose what rank 2 has in `rows`" in run(shell, workers=2, code=2).err
    options = ("--recover", "origin") if choice == "origin" else ()
    assert WHOLE in run(shell, *options, workers=2 if options else 3).out


@pytest.mark.parametrize("who", ["job.rank == 0", "True"])
@pytest.mark.parametrize(("balance", "machines"), [(False, 1), (True, 1), (True, 3)])
@pytest.mark.parametrize("step", [7, 11])
def test_rank_0_ends_with_every_loss_though_it_is_killed(shell, who, balance, machines, step):
    loop = f"if {who}: rows.append(n)\nif (n, job.rank) == ({step}, 0): die_once()"
    write(shell, before="rows = []", loop=loop, after="print(rows)")
    edit(shell, "state=state", f"state=state, balance={balance}")
    done = run(shell, "--machines", machines, "--keep-every", 4, workers=3 // machines)
    assert f"[rank 0] {WHOLE}" in done.out and result(done) == 12


@pytest.mark.parametrize("how", ["SIGKILL", "SIGTERM"])
@pytest.mark.parametrize("balance", [False, True])
def test_a_logging_script_goes_on_without_its_first_machine(shell, how, balance):
    loop = f"""
        if job.rank == 0: rows.append(n)
        if (n, job.rank) == (7, 0) and once("left"): os.kill(os.getppid(), signal.{how})
        time.sleep(0.05)
    """
    write(shell, before="rows = []", loop=loop, after="print(rows)", steps=30)
    edit(shell, "state=state", f"state=state, balance={balance}")
    done = run(shell, "--machines", 3, "--min-machines", 2, workers=1)
    assert f"[rank 0] {[*range(30)]}" in done.out and result(done) == 30


@pytest.mark.parametrize("case", ["a number", "every rank's own rows"])
def test_what_every_rank_carries_outlasts_a_kill(shell, case):
    loop, rank, whole = "count += n", 0, "66"
    if case != "a number":
        loop, rank, whole = "rows.append(n + job.rank)", 1, str([*range(1, 13)])
    loop += f"\nif (n, job.rank) == (7, {rank}): die_once()"
    after = f"print({'count' if case == 'a number' else 'rows'})"
    write(shell, before="rows, count = [], 0", loop=loop, after=after)
    assert f"[rank {rank}] {whole}" in run(shell, workers=3).out


def test_a_number_that_only_rank_0_keeps_outlasts_its_kill(shell):
    loop = "if job.rank == 0: best = min(best, abs(n - 3))\nif (n, job.rank) == (7, 0): die_once()"
    write(shell, before="best = 99", loop=loop, after="print('best', best)")
    assert "[rank 0] best 0" in run(shell, workers=3).out


def test_rows_that_the_step_function_collects_outlast_a_kill(shell):
    before = "rows = []; gradient = lambda part: rows.append(part.slot) or {'g': np.ones(2)}"
    write(shell, before=before, loop="if (n, job.rank) == (7, 1): die_once()", after="print(rows)")
    assert f"[rank 1] {[2, 3] * 12}" in run(shell).out


def test_a_donor_tells_of_a_sum_that_no_search_has_seen(shell):
    loop = "if n >= 68: count += 1\nif (n, job.rank) == (68, 1): die_once()"
    write(shell, before="count = 0", loop=loop, after="print('count', count)", steps=100)
    assert "[rank 1] count 32" in run(shell, workers=3).out


@pytest.mark.parametrize("change", ["rows.append(n)", "rows = [n]"])
def test_a_rank_keeps_its_first_row_though_no_search_was_due(shell, change):
    loop = f"if (n, job.rank) == (67, 0): {change}\nif (n, job.rank) == (69, 0): die_once()"
    write(shell, before="rows = []", loop=loop, after="print(rows)", steps=100)
    assert "[rank 0] [67]" in run(shell, workers=3).out


def test_a_rank_keeps_more_than_can_be_named(shell):
    names = [f"a{each}" for each in range(10)]
    loop = f"""
        if job.rank == 0: {"; ".join(f"{name} += 1" for name in names)}
        if job.rank == 2: z += 1
        if (n, job.rank) == (7, 2): die_once()
    """
    write(shell, before=" = ".join([*names, "z", "0"]), loop=loop, after="print('z', z)")
    assert "[rank 2] z 12" in run(shell, workers=3).out


@pytest.mark.parametrize(
    ("loop", "options", "first_step"),
    [
        ("", (), 8),
        ("seen = n * job.rank", (), 8),
        ("took, last = time.time() - last, time.time()", (), 8),
        ("seen += time.time() - last", (), 8),
        ("seen += n", ("--recover", "lossy"), 8),
        ("seen += n", (), 0),
    ],
)
def test_only_data_that_would_be_lost_costs_a_replay(shell, loop, options, first_step):
    before = """
        seen, last, cache = 0, time.time(), {}
        gradient = lambda part: {"g": cache.setdefault(part.slot, np.ones(2))}
    """
    loop += "\nif (n, job.rank) == (7, 1): die_once()"
    write(shell, before=before, loop=loop, after="print('from', job.first_step, seen)")
    done = run(shell, *options, workers=3)
    assert f"[rank 1] from {first_step} " in done.out
    assert done.err.count("keeps `seen`, so the job replays") == (not first_step)


def test_a_resume_on_fewer_workers_is_refused_if_ranks_have_rows_of_their_own(shell):
    write(shell, before="rows = []", loop="rows.append(n + job.rank)", after="print(rows)")
    run(shell, "--until", 6, workers=3, code=75)
    assert "would lose what rank 2 has in `rows`" in run(shell, workers=2, code=2).err
    assert f"[rank 0] {WHOLE}" in run(shell, "--recover", "lossy", workers=2).out


def test_one_row_among_many_is_a_ranks_own_too(shell):
    loop = "rows += [job.rank * (n == 3), *[0] * 1000]"
    write(shell, before="rows = []", loop=loop)
    run(shell, "--until", 6, workers=3, code=75)
    assert "would lose what rank 2 has in `rows`" in run(shell, workers=2, code=2).err


@pytest.mark.parametrize("who", ["job.rank == 0", "True"])
def test_ranks_that_have_only_a_copy_may_go(shell, who):
    write(shell, before="rows = []", loop=f"if {who}: rows.append(n)", after="print(rows)")
    for until, workers in (3, 1), (6, 3), (9, 3):
        run(shell, "--until", until, workers=workers, code=75)
    assert f"[rank 0] {WHOLE}" in run(shell, workers=2).out


def test_timings_do_not_hold_up_a_shrink(shell):
    loop = """
        now = time.perf_counter()
        mean = 0.9 * mean + 0.1 * (now - last)
        times.append(now - last)
        last = now
    """
    write(shell, before="mean, times, last = 0.0, [], time.perf_counter()", loop=loop)
    run(shell, "--until", 6, workers=3, code=75)
    assert result(run(shell, workers=2)) == 12


METER = """
    class Meter:
        def __init__(self, name): self.name, self.sum = name, 0.0
        def update(self, value): self.sum += value
    rows = []
"""


@pytest.mark.parametrize(
    "loop",
    [
        "rows.append({'n': n, 'seconds': time.time() - 5})",
        "rows.append({'n': n})\nif n % 4 == 0: took = Meter('Time')\ntook.update(time.time())",
    ],
)
def test_timings_in_rows_or_in_an_epochs_meter_hold_up_no_resize(shell, loop):
    write(shell, before=METER, loop=loop, after="print([row['n'] for row in rows])")
    for until, workers in (3, 2), (6, 3):
        run(shell, "--until", until, workers=workers, code=75)
    assert f"{WHOLE}" in run(shell, workers=1).out


def test_a_ranks_own_number_beside_a_timing_does(shell):
    loop = "rows.append({'own': job.rank / 2, 'seconds': time.time()})"
    write(shell, before="rows = []", loop=loop, after="print(rows)")
    run(shell, "--until", 6, code=75)
    assert "would lose what rank 1 has in `rows" in run(shell, workers=1, code=2).err


def test_nor_do_the_settings_of_a_librarys_object(shell):
    pytest.importorskip("tokenizers")
    before = """
        from tokenizers import Tokenizer, models
        tokenizer = Tokenizer(models.WordLevel({"a": 0}, "a"))
    """
    write(shell, before=before, loop="tokenizer.enable_truncation(2 + job.rank)")
    assert "carries `tokenizer`" in run(shell, "--until", 6, workers=3, code=75).err
    assert result(run(shell, workers=2)) == 12


def test_a_rank_may_go_if_a_lower_one_has_the_same(shell):
    loop = "running += n\nif n % 4 == 3 and job.rank == 0: running = 0"
    write(shell, before="running = 0", loop=loop, after="print('running', running)")
    run(shell, "--until", 6, workers=3, code=75)
    assert "would lose what rank 1 has in `running`" in run(shell, workers=1, code=2).err
    assert "[rank 1] running 66" in run(shell, workers=2).out


def test_a_timer_that_a_pass_has_started_outlasts_a_kill_and_a_shrink(shell):
    loop = "if n == 2: warm = time.perf_counter()\nif (n, job.rank) == (7, 0): die_once()"
    write(shell, before="warm = None", loop=loop + "\nif n > 2: assert warm")
    first = run(shell, "--keep-every", 5, "--until", 10, workers=3, code=75)
    assert "AssertionError" not in first.err
    assert result(run(shell, workers=2)) == 12


def test_such_a_timer_does_not_send_unsaved_data_back_to_step_0(shell):
    loop = "gap = last and time.time() - last; last = time.time(); locks.append(threading.Lock())"
    loop += "\nif (n, job.rank) == (7, 1): die_once()\nif n == 0: print('first')"
    write(shell, before="import threading; last, locks = None, []", loop=loop)
    assert run(shell, workers=3).out.count("[rank 0] first") == 1


def test_rows_beside_timings_outlast_a_kill(shell):
    before = "log = {'took': [], 'n': []}; note = lambda key, value: log[key].append(value)"
    loop = "log['took'].append(time.time()); note('n', n)\nif (n, job.rank) == (7, 0): die_once()"
    write(shell, before=before, loop=loop, after="print(log['n'])")
    assert f"[rank 0] {WHOLE}" in run(shell, workers=3).out


@pytest.mark.parametrize(
    ("who", "end", "after"),
    [("job.rank == 0", "if n == 11: print(len(rows))", ""), ("True", "", "print(len(rows))")],
)
def test_rows_that_cannot_be_saved_outlast_the_kill_of_rank_0(shell, who, end, after):
    loop = f"if {who}: rows.append(threading.Lock())\nif (n, job.rank) == (7, 0): die_once()"
    write(shell, before="import threading; rows = []", loop=f"{loop}\n{end}", after=after)
    assert "[rank 0] 12\n" in run(shell, workers=3).out


def test_so_does_a_generator_that_a_pass_has_made(shell):
    loop = "rest = rest or (x for x in range(99)); next(rest)"
    loop += "\nif (n, job.rank) == (7, 0): die_once()"
    write(shell, before="rest = None", loop=loop, after="print(next(rest))")
    assert "[rank 0] 12\n" in run(shell, workers=3).out


def test_a_shrink_does_not_drop_the_tokens_that_a_rank_has_added(shell):
    pytest.importorskip("tokenizers")
    before = """
        from tokenizers import Tokenizer, models
        tokenizer = Tokenizer(models.WordLevel({"a": 0}, "a"))
    """
    write(shell, before=before, loop="tokenizer.add_tokens([f'of{job.rank}'])")
    run(shell, "--until", 6, workers=3, code=75)
    assert "would lose what rank 2 has in `tokenizer`" in run(shell, workers=2, code=2).err
