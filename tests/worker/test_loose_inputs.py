"""A small file that a library reads far from the program: it may hold settings, or a credential."""

import pytest

from samestep.postmortem.ledger_reader import LedgerReader
from tests.interface.small_jobs import result, run, write
from tests.interface.test_carried_data import edit

pytestmark = pytest.mark.slow
BEFORE = """
FAR = os.environ["FAR"]
rate = float(np.loadtxt(FAR))
gradient = lambda part: dict(g=np.ones(2) * (rate if part.step >= {} else 1))
def change(value): os.system(f"echo {{value}} > {{FAR}}.new; mv {{FAR}}.new {{FAR}}")
"""
EDIT = "if (n, job.rank) == (4, 3) and once('edited'): change(2); die_once()"
AGAIN = "has changed, so all workers start again"


@pytest.fixture(params=["settings/rate.txt"])
def far(shell, tmp_path_factory, request):
    (file := tmp_path_factory.mktemp("far") / request.param).parent.mkdir()
    file.write_text("1")
    shell.environment["FAR"] = str(file)
    return file


@pytest.mark.parametrize(
    ("far", "machines", "balance"),
    [("settings/rate.txt", 1, False), (".config/rate", 4, False), ("settings/rate.txt", 2, True)],
    indirect=["far"],
)
def test_workers_never_mix_two_versions(shell, far, machines, balance):
    write(shell, before=BEFORE.format(9), loop=f"{EDIT}\ntime.sleep({balance} * (n == 6))")
    edit(shell, "slots=4", f"slots=4, balance={balance}")
    done = run(shell, "--machines", machines, workers=4 // machines)
    assert result(done) in ((12, 15) if balance else (15,))  # The others may have gone on.
    assert done.err.count(f"{far.name} {AGAIN}") == 1


def test_an_edit_that_changes_committed_steps_stops_the_job(shell, far):
    write(shell, before=BEFORE.format(2), loop=EDIT)
    assert f"rate.txt {AGAIN}" in run(shell, workers=4, code=4).err


def test_a_rotation_costs_one_replay_and_leaves_no_digest(shell, far):
    loop = f"{EDIT}\nif (n, job.rank) == (8, 2): die_once('again')"
    write(shell, before=BEFORE.format(99), loop=loop)
    done = run(shell, workers=4)
    assert (result(done), done.err.count(AGAIN)) == (12, 1)
    assert (shell.folder / "again").exists()
    assert not LedgerReader.read(shell.folder / "run").start.inputs


def test_a_file_that_changes_at_every_start_lets_a_job_resume_and_recover(shell, far):
    before = BEFORE.format(99) + "os.system(f'touch {FAR}')"
    write(shell, before=before, loop="if (n, job.rank) == (9, 1): die_once()")
    run(shell, "--until", 4, workers=3, code=75)
    assert result(run(shell, workers=3)) == 12


def test_a_tools_answer_to_each_worker_costs_no_replay(shell, far):
    answer = "os.system(f'echo 1 > {FAR}{os.getpid()}'); np.loadtxt(f'{FAR}{os.getpid()}')"
    write(shell, before=BEFORE.format(99) + answer, loop="if (n, job.rank) == (4, 3): die_once()")
    done = run(shell, workers=4)
    assert result(done) == 12 and AGAIN not in done.err
