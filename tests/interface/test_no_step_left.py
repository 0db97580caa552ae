"""A program that skips its loop must not export the first weights."""

import os
import subprocess
import sys

import pytest

from tests.interface.small_jobs import result, run, write
from tests.interface.test_carried_data import edit

pytestmark = pytest.mark.slow
EXPORT = "print(state['w'][0], file=open('exported', 'a'), flush=True)"
RESULT = "print('RESULT', state['w'][0])"
LOOP = "for step, total in job.map_reduce(gradient):"
OWN_FILE = "os.path.exists('exported')"
GUARDS = {
    "an exit": f"if job.first_step >= 12: {EXPORT}; {RESULT}; sys.exit(0)\n    {LOOP}",
    "a rest": f"first = job.first_step\n    {LOOP[:-1]} if 12 - first else ():",
}


@pytest.mark.parametrize("guard", GUARDS)
def test_only_the_last_weights_are_exported(shell, guard):
    write(shell, loop="if (n, job.rank) == (11, 0): die_once()", inside=EXPORT)
    edit(shell, LOOP, GUARDS[guard])
    for _ in "with a kill in the last pass", "again":
        assert result(run(shell, workers=3)) == 12
    assert {*(shell.folder / "exported").read_text().split()} == {"12.0"}


def test_a_finished_job_that_is_not_asked_where_it_begins_replays_nothing(shell):
    write(shell, loop="print('pass')", after="print('k is', k)")
    edit(shell, LOOP, f"k = int(state['w'][0])\n    {LOOP}")
    run(shell)
    out = run(shell).out
    assert "pass" not in out and out.count("k is 0") == 2


@pytest.mark.parametrize("read", ["pass", "print(job.first_step)", "print(job.restarted)"])
def test_a_preamble_that_keeps_no_variable_ends_with_the_first_weights(shell, read):
    write(shell)
    edit(shell, LOOP, f"{read}; np.savetxt('first', state['w'], '%d')\n    {LOOP}")
    for _ in range(2):
        assert result(run(shell, workers=1)) == 12
        assert (shell.folder / "first").read_text().split() == ["0", "0"]


@pytest.mark.parametrize("ground", ["job.restarted", OWN_FILE])
def test_nor_does_a_program_that_skips_the_loop_of_a_finished_job(shell, ground):
    write(shell, inside=EXPORT)
    edit(shell, LOOP, f"{LOOP[:-1]} if not {ground} else ():")
    for _ in range(2):
        assert result(run(shell, workers=1)) == 12
    assert (shell.folder / "exported").read_text().split() == ["12.0"] * 2


PREAMBLES = {
    "a whole number": "k = int(state['w'][0])",
    "a branch": "if not state['w'][0]: k = 0",
    "an assertion": "assert not state['w'][0]; k = 0",
    "an assignment": "state['w'][1] = k = 0",
}


@pytest.mark.parametrize("case", PREAMBLES)
def test_a_preamble_that_depends_on_the_state_runs_again_with_the_first(shell, case):
    kill = "if (n, job.rank) == (11, 0): die_once()"
    write(shell, before="k = 1", loop=kill, after="print('k is', k)")
    edit(shell, LOOP, f"print(job.first_step)\n    {PREAMBLES[case]}\n    {LOOP}")
    for _ in "with a kill in the last pass", "again":
        done = run(shell, workers=3)
        assert result(done) == 12 and done.out.count("k is") == done.out.count("k is 0") == 3


def test_a_program_that_can_tell_that_no_step_is_left_has_its_carried_data(shell):
    write(shell, before="seen = []", loop="seen.append(n)", after="print('seen', len(seen))")
    edit(shell, LOOP, GUARDS["a rest"])
    for _ in range(2):
        assert run(shell).out.count("seen 12") == 2


def exported(shell):
    return (shell.folder / "exported").read_text().split()


@pytest.mark.parametrize("every", [2, 100], ids=["from a checkpoint", "from step 0"])
def test_a_program_that_skips_its_loop_with_steps_left_exports_no_first_weights(shell, every):
    write(shell, inside=f"try: {EXPORT}\nfinally: {EXPORT}")
    edit(shell, LOOP, f"{LOOP[:-1]} if not job.restarted else ():")
    run(shell, "--keep-every", every, "--until", 6, workers=1, code=75)
    assert "has skipped its loop, at train.py:" in run(shell, workers=1, code=2).err
    assert not (shell.folder / "exported").exists()


@pytest.mark.parametrize("change", ["more steps", "an argument", "carried data"])
def test_a_finished_job_that_has_steps_to_run_keeps_its_export(shell, change):
    loop = "seen.append(n)" * (change == "carried data")
    write(shell, before="seen = []", loop=loop, inside=EXPORT, after="print(len(seen))")
    edit(shell, LOOP, f"{LOOP[:-1]} if not {OWN_FILE} else ():")
    run(shell, workers=1)
    if change == "more steps":
        edit(shell, "4 * 12])", "4 * 12]); more = 24")
        edit(shell, "state=state", "state=state, steps=more")
    run(shell, workers=1, code=2, arguments=["export"] * (change == "an argument"))
    assert exported(shell) == ["12.0"]


def test_a_preamble_above_a_loop_that_is_reached_runs_once_and_with_the_first_weights(shell):
    write(shell)
    edit(shell, LOOP, f"{EXPORT}\n    {LOOP[:-1]} if job.first_step < 99 else ():")
    for _ in range(2):
        assert result(run(shell, workers=1)) == 12
    assert exported(shell) == ["0.0"] * 2


SAVE = "np.savetxt('exported', w, '%d')"
UNSEEN = {
    "a copy above the guard": f"{LOOP[:-1]} if not done else ():",
    "a loop that an index chooses": "for step, total in [job.map_reduce(gradient), ()][done]:",
}


@pytest.mark.parametrize("case", UNSEEN)
def test_what_came_before_the_skip_was_seen_is_done_again_with_the_last_weights(shell, case):
    write(shell, before=f"done = {OWN_FILE}", inside=SAVE)
    edit(shell, LOOP, f"w = state['w'].copy() if done else state['w']\n    {UNSEEN[case]}")
    for _ in range(2):
        assert result(run(shell, workers=1)) == 12
        assert exported(shell) == ["12", "12"]


WRITES = {
    "only if there is none": "os.path.exists('above') or np.savetxt('above', state['w'])",
    "by a rename": "np.savetxt('draft', state['w']); os.replace('draft', 'above')",
    "at the end of a file": "print(state['w'], file=open('above', 'a'), flush=True)",
    "to a file that was open": "print(state['w'], file=log, flush=True)",
}


@pytest.mark.parametrize("way", WRITES)
def test_a_skip_is_refused_by_name_once_a_file_was_written_with_the_first_weights(shell, way):
    write(shell, before="log = open('above', 'a')" * ("log" in WRITES[way]))
    skip = f"{LOOP[:-1]} if not job.restarted else ():"
    edit(shell, LOOP, f"if job.restarted: {WRITES[way]}\n    {skip}")
    run(shell, workers=1)
    assert f"and wrote `{shell.folder.resolve()}/above` with" in run(shell, workers=1, code=2).err


def test_prints_imports_and_temporary_files_above_a_skip_are_no_writes(shell):
    (shell.folder / "late.py").write_text("")
    write(shell, before="import tempfile; log = open('log', 'a'); log.write('.'); log.flush()")
    above = "import late; print('x'); open(os.devnull, 'w'); tempfile.NamedTemporaryFile().close()"
    edit(shell, LOOP, f"{above}\n    {LOOP[:-1]} if not job.restarted else ():")
    for _ in range(2):
        assert result(run(shell, workers=1)) == 12


def test_a_worker_that_skips_only_once_ends_with_a_preamble_of_the_first_weights(shell):
    write(shell, after="print('k is', k)")
    guard = "not (job.restarted and not os.path.isdir('skipped') and not os.mkdir('skipped'))"
    edit(shell, LOOP, f"k = int(state['w'][0])\n    {LOOP[:-1]} if {guard} else ():")
    for _ in range(2):
        done = run(shell, workers=1)
        assert result(done) == 12 and done.out.count("k is") == done.out.count("k is 0") == 1


def test_plain_python_starts_again_too(shell):
    write(shell, inside=EXPORT)
    edit(shell, LOOP, f"{LOOP[:-1]} if not {OWN_FILE} else ():")
    variables = os.environ | {"SAMESTEP_DIR": "run"}
    for _ in range(2):
        command = sys.executable, "train.py"
        subprocess.run(
            command, cwd=shell.folder, env=variables, stdin=subprocess.DEVNULL, check=True
        )
    assert exported(shell) == ["12.0"] * 2


def test_an_export_above_the_choice_is_refused_only_afterwards(shell):
    """Until it has read its file, the program that skips does the same as the correct one."""
    write(shell)
    edit(shell, LOOP, f"{EXPORT}\n    if os.path.exists('enough'): sys.exit(0)\n    {LOOP}")
    run(shell, "--keep-every", 2, "--until", 6, workers=1, code=75)
    (shell.folder / "enough").touch()
    assert "saw only the job's first state" in run(shell, workers=1, code=2).err
    (shell.folder / "enough").unlink()
    assert result(run(shell, workers=1)) == 12
    assert exported(shell) == ["0.0"] * 3


@pytest.mark.parametrize("first", ["state['w'].copy()", "float(state['w'][0])"])
def test_a_program_that_skips_its_loop_and_needs_both_states_keeps_its_export(shell, first):
    write(shell, inside=f"w = state['w'] - first; {SAVE}")
    edit(shell, LOOP, f"first = {first}\n    {LOOP[:-1]} if not {OWN_FILE} else ():")
    run(shell, workers=1)
    assert "makes `first` from the first" in run(shell, workers=1, code=2).err
    assert exported(shell) == ["12", "12"]


def test_so_does_one_that_may_not_fill_its_copy_anew(shell):
    write(shell, inside=f"if os.environ.get('NEVER'): first[:] = 0\nw = state['w'] - first; {SAVE}")
    edit(shell, LOOP, f"first = state['w'].copy()\n    {LOOP[:-1]} if not {OWN_FILE} else ():")
    run(shell, workers=1)
    assert "makes `first` from the first" in run(shell, workers=1, code=2).err


@pytest.mark.parametrize(
    ("before", "copy"),
    [
        ("other = np.zeros(2)", "first = state['w'].copy()"),
        ("first = np.zeros(2)", "first[:] = state['w']"),
        ("first = 0.0", "first = float(state['w'][0])"),
    ],
)
def test_so_does_one_whose_copy_equals_an_earlier_value(shell, before, copy):
    write(shell, before=before, inside=f"w = state['w'] - first; {SAVE}")
    edit(shell, LOOP, f"{copy}\n    {LOOP[:-1]} if not {OWN_FILE} else ():")
    run(shell, workers=1)
    assert "makes `first` from the first" in run(shell, workers=1, code=2).err
    assert exported(shell) == ["12", "12"]


@pytest.mark.xfail(raises=AssertionError, reason="skip-refused-for-refilled-copy")
def test_it_may_fill_a_copy_anew(shell):
    write(shell, inside=f"out[:] = state['w']\nw = out; {SAVE}")
    edit(shell, LOOP, f"out = state['w'].copy()\n    {LOOP[:-1]} if not {OWN_FILE} else ():")
    for _ in range(2):
        run(shell, workers=1)
        assert exported(shell) == ["12", "12"]


def test_but_it_may_keep_a_view_of_the_state_and_what_it_only_prints_or_replaces(shell):
    above = "w, shown, score = state['w'][:], int(state['w'][0]), float(state['w'][0])"
    write(shell, inside=f"print(shown); score = 0; w = w + score; {SAVE}")
    edit(shell, LOOP, f"{above}\n    {LOOP[:-1]} if not {OWN_FILE} else ():")
    for _ in range(2):
        run(shell, workers=1)
        assert exported(shell) == ["12", "12"]
