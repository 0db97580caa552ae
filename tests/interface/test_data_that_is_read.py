"""A pass changes what the step function reads, outside `state`, and a worker is then replaced."""

import pytest

from tests.interface.small_jobs import result, run, write
from tests.interface.test_carried_data import edit

pytestmark = pytest.mark.slow
DIES = "\nif (n, job.rank) == (69, 1): die_once()"
# What the step function fills in, what it reads, and what a pass does.
SHARED = {
    "a key": ("notes['k'] = notes['k'] or 1", "notes['k']", "notes['k'] = 2"),
    "a list": ("notes['all'][:] = notes['all'] or [1]", "notes['all'][0]", "notes['all'][0] = 2"),
    "an array": ("cell[0] = cell[0] or 1", "cell[0]", "cell[0] = 2"),
    "an attribute": ("box.k = getattr(box, 'k', 1)", "box.k", "box.k = 2"),
    "a variable": ("global k; k = k or 1", "k", "k = 2"),
}


@pytest.mark.parametrize("kind", SHARED)
def test_a_new_worker_has_what_a_pass_did_to_the_step_functions_own_data(shell, kind):
    fills, reads, changes = SHARED[kind]
    before = f"""
        import types
        notes, cell, box, k = dict(k=None, all=[]), np.zeros(3), types.SimpleNamespace(), 0
        def gradient(part):
            {fills}
            return dict(g=np.ones(2) * ({reads} if state["w"][0] >= 90 else 1))
    """
    write(shell, before=before, loop=f"if n == 10: {changes}{DIES}", steps=100)
    assert result(run(shell, workers=3)) == 110


COUNTS = "count = 0; gradient = lambda part: {'g': np.ones(2) * (2 if count >= 50 else 1)}\n"


@pytest.mark.parametrize("size", [0, 1 << 20], ids=["a small state", "a large state"])
def test_a_worker_has_the_change_that_only_its_rank_had_made(shell, size):
    loop = f"if n >= 68 and job.rank == 1: count += 2{DIES}"
    write(shell, before=f"{COUNTS}state['pad'] = np.ones({size})", loop=loop, steps=100)
    assert result(run(shell, workers=4)) == 101.75


def test_a_job_without_state_has_the_change_of_the_pass_in_which_a_worker_died(shell):
    loop = f"if n == 69: count = 1{DIES}"
    before = "count = 0; gradient = lambda part: {'g': np.ones(2) * count}"
    write(shell, before=before, loop=loop, steps=100)
    edit(shell, "state=state", "state=None")
    edit(shell, 'state["w"] += total["g"] / 4', "print('sum', step.number, total['g'][0])")
    out = run(shell, workers=3).out
    assert all(f"sum {n} 4.0" in out for n in range(70, 100))


METER = """
    class Meter: total = 0
    meter = Meter()
    def gradient(part):
        return {"g": np.ones(2) * len(part.ids) * (2 if meter.total >= 20 else 1)}
"""


def test_balance_covers_for_a_late_machine_though_the_step_function_reads_a_meter(shell):
    loop = """
        meter.total += 1
        print("pass", n)
        if (n, job.rank) == (30, 0): open("ahead", "w").close()
        while (n, job.rank) == (24, 2) and not os.path.exists("ahead"): time.sleep(0.01)
    """
    write(shell, before=METER, loop=loop, steps=40)
    edit(shell, "state=state", "state=state, balance=True")
    done = run(shell, "--machines", 3, workers=1)
    assert (result(done), done.out.count("pass 23\n")) == (60, 3)
