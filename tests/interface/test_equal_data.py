"""Data that is equal on all ranks comes from a live donor. Any other still costs a replay.

Each program notes its passes in a file, so the tests count the replayed steps.
"""

from collections import Counter

import pytest

from tests.interface.small_jobs import result, run, write
from tests.interface.test_carried_data import edit

pytestmark = pytest.mark.slow
STEPS = 14
SELDOM = "--checkpoint-every", 10**5  # So that a replay begins at step 0, however slow the host.
# The source does not show that `me()` is the rank, so the faults make no rank a keeper.
HELPERS = """
me = lambda: int(os.environ["rank".upper()])
def note(n):
    with open("passes", "a") as file:
        file.write(f"{me()} {n}\\n")
    time.sleep(%s)
def lose_machine(how):
    if once("left"):
        os.kill(os.getppid(), how)
        if how == signal.SIGKILL:
            die_once()
rows, count, best = [], 0, {"loss": 99}
"""
EQUAL = "note(n); rows.append(n); count += n; best['loss'] = min(best['loss'], abs(n - 3))\n"
ALONE = "if job.rank == 2 and n == 68:"
LOG = """
import logging
class Kept(logging.Handler):
    rows = []
    def emit(self, record): self.rows.append(record.msg)
log = logging.getLogger("own"); log.addHandler(kept := Kept())
"""
CALLBACK = """
import operator
class Callback:
    def __init__(self): self.calls = self.odd = 0
    def end(self, bad): self.calls += 1; self.odd += bad
callback = Callback()
"""
WHOLE = f"{[*range(STEPS)]} {sum(range(STEPS))} {{'loss': 0}}"


def program(shell, loop, *, before="", after="print(rows, count, best)", pass_s=0.2, balance=False):
    write(shell, before=HELPERS % pass_s + before, loop=EQUAL + loop, after=after, steps=STEPS)
    edit(shell, "state=state", f"state=state, balance={balance}")


def replayed(shell):
    """The steps whose pass rank 0 has run more than once."""
    passes = Counter((shell.folder / "passes").read_text().splitlines())
    return sum(count > 1 for line, count in passes.items() if line.startswith("0 "))


def dies(rank, step=7):
    return f"if (n, me()) == ({step}, {rank}): die_once()"


@pytest.mark.parametrize(("balance", "machines"), [(False, 1), (True, 1), (False, 3), (True, 3)])
def test_a_lost_worker_costs_no_replay(shell, balance, machines):
    program(
        shell, "if job.rank == 0: own.append(n)\n" + dies(1), before="own = []", balance=balance
    )
    done = run(shell, "--machines", machines, workers=3 // machines)
    assert all(f"[rank {rank}] {WHOLE}" in done.out for rank in range(3))
    assert (shell.folder / "died").exists() and (replayed(shell), result(done)) == (0, STEPS)


@pytest.mark.parametrize("how", ["SIGKILL", "SIGTERM"])
@pytest.mark.parametrize("balance", [False, True])
def test_nor_does_a_machine_in_the_middle(shell, how, balance):
    program(shell, f"if (n, me()) == (5, 1): lose_machine(signal.{how})", balance=balance)
    done = run(shell, "--machines", 4, "--min-machines", 3, workers=1)
    assert all(f"[rank {rank}] {WHOLE}" in done.out for rank in range(3))
    assert (shell.folder / "left").exists() and (replayed(shell), result(done)) == (0, STEPS)


def test_rank_0_stays_a_keeper(shell):
    program(shell, dies(0))
    done = run(shell, *SELDOM, workers=3)
    assert f"[rank 0] {WHOLE}" in done.out and replayed(shell) == 8


@pytest.mark.parametrize(("lost", "replays"), [(1, 0), (2, 8)])
def test_so_does_a_rank_with_data_of_its_own(shell, lost, replays):
    loop = "if me() == 2: own.append(n)\n" + dies(lost)
    program(shell, loop, before="own = []", after="print(rows, count, best, len(own))")
    done = run(shell, *SELDOM, workers=4)
    assert f"[rank 1] {WHOLE} 0" in done.out and f"[rank 2] {WHOLE} {STEPS}" in done.out
    assert replayed(shell) == replays


def test_and_one_that_may_make_a_call_alone(shell):
    loop = "if job.rank == 2 and n == 7: getattr(rows, 'append')(-1)\n" + dies(2)
    program(shell, loop, after="print(-1 in rows)")
    assert "[rank 2] True" in run(shell, workers=3).out


def test_but_not_one_that_only_prints_alone(shell):
    program(shell, "if job.rank == job.world_size - 1: print(len(rows), time.time())\n" + dies(2))
    assert f"[rank 2] {WHOLE}" in run(shell, workers=3).out and replayed(shell) == 0


def test_a_hidden_change_counts_from_the_next_vote_though_no_search_is_due(shell):
    loop = f"if (n, me()) == (68, 2): rows[30] = -1\n{dies(2, 69)}\nif n > 60: time.sleep(0.2)"
    before = HELPERS % 0 + "state['large'] = np.zeros(1 << 21)  # Few steps have a check."
    write(shell, before=before, loop=EQUAL + loop, after="print(-1 in rows)", steps=72)
    done = run(shell, workers=3)
    assert "[rank 2] True" in done.out and "[rank 1] False" in done.out


@pytest.mark.parametrize(
    ("before", "change", "after"),
    [
        ("skipped = 0", "skipped += bad", "skipped"),
        ("best['skipped'] = 0", "best['skipped'] += bad", "best.get('skipped')"),
        ("log = {'a': {'odd': []}}", "log['a']['odd'] += [n] * bad", "len(log['a']['odd'])"),
        (
            "class Log: pass\nlog = Log(); log.n = log.odd = 0",
            "log.n += 1; log.odd += bad",
            "log.odd",
        ),
        ("seen = np.zeros(10**5, int)", "seen[777] += bad", "seen.sum()"),
        ("import io; out = io.StringIO()", f"{ALONE} print(file=out)", "len(out.getvalue())"),
        ("left = iter(range(3))", f"{ALONE} print(*left)", "int(not [*left])"),
        ("seen = np.zeros(10**5, int)", "np.add(seen[777:778], bad, seen[777:778])", "seen.sum()"),
        (LOG, "log.warning('odd') if bad else None", "len(kept.rows)"),
        (CALLBACK, "operator.methodcaller('end', bad)(callback)", "callback.odd"),
        ("ids = [0] * 5000", "list.__setitem__(ids, 2500, ids[2500] + bad)", "sum(ids)"),
    ],
    ids=[
        *("variable", "key", "nested", "attribute", "array", "buffer", "iterator"),
        *("library", "handler", "callback", "long"),
    ],
)
def test_so_does_a_first_change_to_data_that_no_search_has_named(shell, before, change, after):
    loop = f"bad = (n, me()) == (68, 2)\n{change}\n{dies(2, 69)}\nif n > 60: time.sleep(0.2)"
    before = f"{HELPERS % 0}{before}\nstate['large'] = np.zeros(1 << 21)  # Few steps have a check."
    write(shell, before=before, loop=EQUAL + loop, after=f"print('has', {after})", steps=72)
    done = run(shell, *SELDOM, workers=3)
    assert "[rank 2] has 1" in done.out and "[rank 1] has 0" in done.out


def test_a_first_change_that_all_make_leaves_no_keeper(shell):
    loop = f"if n == 68: late.append(n)\n{dies(2, 69)}\nif n > 60: time.sleep(0.2)"
    before = HELPERS % 0 + "late = []; state['large'] = np.zeros(1 << 21)"
    write(shell, before=before, loop=EQUAL + loop, after="print(late)", steps=72)
    assert "[rank 2] [68]" in run(shell, *SELDOM, workers=3).out and replayed(shell) == 0


@pytest.mark.parametrize("odd", [0, 2])
@pytest.mark.parametrize("balance", [False, True])
def test_no_copy_keeps_what_its_donor_alone_did_in_the_last_pass(shell, odd, balance):
    loop = f"if (n, me()) == (7, {odd}): rows.append(-1)\n" + dies(1)
    program(shell, loop, after="print(-1 in rows)", balance=balance)
    done = run(shell, workers=3)
    assert all(f"[rank {rank}] {rank == odd}" in done.out for rank in range(3))


@pytest.mark.parametrize("balance", [False, True])
def test_nor_if_no_third_rank_could_show_that(shell, balance):
    loop = "if (n, job.rank) == (7, 0): rows.append(-1)\n" + dies(1)
    program(shell, loop, after="print(-1 in rows)", balance=balance)
    done = run(shell, workers=2)
    assert "[rank 0] True" in done.out and "[rank 1] False" in done.out


def test_no_donor_is_used_beside_data_that_cannot_be_saved(shell):
    loop = "locks.append(threading.Lock())\n" + dies(1)
    program(shell, loop, before="import threading; locks = []", after="print(len(locks), count)")
    assert f"[rank 1] {STEPS} {sum(range(STEPS))}" in run(shell, workers=3).out


def test_nor_for_a_log_of_the_step_function_though_the_ranks_agree_in_it(shell):
    """The donor has already run that function for the step at which the new worker begins."""
    before = "log = []; gradient = lambda x: getattr(log, 'append')(x.step) or {'g': np.ones(2)}"
    program(shell, dies(1), before=before, after="print(log)")
    assert f"[rank 1] {[*range(STEPS)]}" in run(shell, workers=4).out


@pytest.mark.parametrize(("pass_s", "is_cheap"), [(1.5, True), (0, False)])
def test_a_long_list_is_digested_only_if_that_does_not_slow_the_job(shell, pass_s, is_cheap):
    """No search is near step 73. On a busy host, a step with one is long enough for the digest."""
    loop = (
        f"rows += [n / 7] * 100_000 * (n == 0)\n{dies(1, 73)}\ntime.sleep({pass_s} * (70 < n < 74))"
    )
    after = "print(len(rows), sum(rows))"
    write(shell, before=HELPERS % 0, loop=EQUAL + loop, after=after, steps=76)
    assert f"[rank 1] 100076 {float(sum(range(76)))}" in run(shell, *SELDOM, workers=3).out
    assert (replayed(shell) == 0) == is_cheap


def test_nor_if_the_third_rank_may_have_done_the_same(shell):
    program(shell, "if job.rank < 2 and n == 7: rows.clear()\n" + dies(2))
    assert f"[rank 2] {WHOLE}" in run(shell, workers=3).out


def test_a_copy_can_be_a_donor_and_is_saved_like_any_other(shell):
    loop = f"{dies(2, 4)}\nif (n, me()) == (6, 1): die_once('again')"
    program(shell, loop)
    first = run(shell, "--until", 10, workers=3, code=75)
    assert replayed(shell) == 0 and "Any other rank takes a live one's copy" in first.err
    done = run(shell, workers=4)
    assert all(f"[rank {rank}] {WHOLE}" in done.out for rank in range(4))


@pytest.mark.parametrize(("late", "passes"), [("", 2), ("if (n, me()) == (5, 1): rows[0] = -1", 3)])
def test_a_loss_does_not_begin_a_replay_again_unless_the_rank_is_to_be_a_keeper(
    shell, late, passes
):
    second = "if (n, me()) == (5, 1) and os.path.exists('died'): die_once('again')"
    program(shell, f"{late}\n{dies(0, 10)}\n{second}", after="print(rows[0], count)")
    assert f"[rank 1] {-bool(late)} {sum(range(STEPS))}" in run(shell, *SELDOM, workers=3).out
    assert (shell.folder / "passes").read_text().splitlines().count("0 3") == passes


def test_a_worker_that_cannot_take_the_data_sends_the_job_back(shell):
    """The donor writes the shared list with `own`, which it does not give."""
    before = "own = late = None"
    loop = "if n == 0: late = [n]; own = [late, me()] * (me() != 1) or None\n" + dies(1)
    program(shell, loop, before=before, after="print(rows, count, best, late)")
    assert f"[rank 1] {WHOLE} [0]" in run(shell, workers=4).out


READS = "gradient = lambda part: {'g': np.ones(2) * len(part.ids) * (count + scale)}\nscale = 0\n"


@pytest.mark.parametrize(("balance", "machines"), [(False, 1), (True, 3)])
def test_a_donor_gives_what_the_step_function_reads(shell, balance, machines):
    program(shell, dies(1), before=READS, balance=balance)
    done = run(shell, "--machines", machines, workers=3 // machines)
    assert all(f"[rank {rank}] {WHOLE}" in done.out for rank in range(3))
    assert (replayed(shell), result(done)) == (0, sum(sum(range(n)) for n in range(STEPS)))
    assert "each new worker sends the job back" not in done.err


def test_a_step_function_s_loop_over_its_own_parts_makes_no_keeper(shell):
    before = """
def gradient(step):
    for part in step.parts:
        part.contribute("g", np.ones(2))
    return {"g": step.result("g")}
"""
    program(shell, dies(1), before=before)
    edit(shell, "map_reduce", "steps")
    assert f"[rank 1] {WHOLE}" in run(shell, workers=3).out and replayed(shell) == 0


def test_no_copy_is_kept_of_what_the_step_function_reads_and_has_changed(shell):
    """The donor has run step 8 already, and its copy runs that again."""
    before = """
def gradient(step):
    if step.number == 8:
        getattr(rows, "extend")([-1] * (rows.count(-1) < 2))
        time.sleep(0.5)
        die_once() if me() == 1 else None
    for part in step.parts:
        part.contribute("g", np.ones(2))
    return {"g": step.result("g")}
"""
    program(shell, "", before=before, after="print('marks', rows.count(-1))")
    edit(shell, "map_reduce", "steps")
    done = run(shell, workers=3)
    assert all(f"[rank {rank}] marks 1" in done.out for rank in range(3))


def test_a_first_change_to_more_that_it_reads_is_seen_at_the_next_vote(shell):
    loop = f"if (n, me()) == (68, 2): scale = 1\n{dies(2, 69)}\nif n > 60: time.sleep(0.2)"
    before = HELPERS % 0 + READS + "state['large'] = np.zeros(1 << 21)  # Few steps have a check."
    write(shell, before=before, loop=EQUAL + loop, after="print('scale', scale)", steps=72)
    assert "[rank 2] scale 1" in run(shell, workers=3).out


def test_variables_of_a_function_are_compared_as_a_script_s_are(shell):
    before = """
def counted(steps):
    calls, total, seen = 0, 0, []
    add = lambda: total + 1
    for each in steps:
        yield each
        calls, total = calls + 1, add()
        seen.append((calls, np.float32(total)))
    print("counted", calls, total, len(seen))
"""
    program(shell, dies(1), before=before)
    edit(shell, "job.map_reduce(gradient)", "counted(job.map_reduce(gradient))")
    assert f"[rank 1] counted {STEPS} {STEPS} {STEPS}" in run(shell, workers=3).out


@pytest.mark.parametrize("first", ["rate = 1", "rate = 1; yield 0"])
def test_a_generator_goes_on_from_its_donor_s_place(shell, first):
    before = f"""
def schedule():
    {first}
    while True:
        yield rate
        rate *= 2
rates, used = schedule(), []
"""
    program(shell, "used.append(next(rates))\n" + dies(1), before=before, after="print(used)")
    done = run(shell, *SELDOM, workers=3)
    wanted = ([0] * ("yield" in first) + [2**n for n in range(STEPS)])[:STEPS]
    assert f"[rank 1] {wanted}" in done.out and replayed(shell) == 0
