"""A job does not go on once every rank has lost data that it has named as carried."""

import shutil

import pytest

from samestep.storage.run_files import RunFiles

from .small_jobs import result, run, status, write

pytestmark = pytest.mark.slow

COUNT = "count += 1\nif count == 10: state['w'] += 100\n"


def test_a_long_job_is_refused_until_the_user_chooses(shell):
    """Its one slow step takes a real minute, so all the cases share it."""
    before = """
        def gradient(part):
            if once("slept"): time.sleep(61)
            return {"g": np.ones(2) * len(part.ids)}
        count = 0
    """
    write(shell, before=before, loop=COUNT)
    options = "--keep-every", 2
    first = run(shell, *options, "--until", 6, workers=1, code=75)
    assert "it will not resume without `count`" in first.err

    was = status(shell)
    error = run(shell, *options, workers=1, code=2).err
    assert "no worker is left that has `count`" in error
    assert "--recover origin" in error and "--recover lossy" in error
    now = status(shell)
    assert all(now[key] == was[key] for key in ("state", "committed_steps", "checkpoints"))
    shell.run("replay", "--dir", "run", "--step", 5)

    for copy in "lossy", "edited":
        shutil.copytree(shell.folder / "run", shell.folder / copy)
    assert result(run(shell, "--recover", "origin", workers=1)) == 112
    assert "the results of this finished job" in run(shell, workers=1, code=2).err
    assert result(run(shell, "--recover", "lossy", workers=1, folder="lossy")) == 12

    # Once it carries only what it prints, the job needs the option no more.
    write(shell, before=before, loop="count += 1; print(count)")
    run(shell, "--recover", "lossy", "--until", 9, workers=1, folder="edited", code=75)
    last = run(shell, workers=1, folder="edited")
    assert (result(last), "without what `state` lacks: `count`" in last.err) == (12, True)


def test_a_count_of_enumerate_around_the_real_loop_is_rebuilt(shell):
    write(shell, loop="if i == 9: state['w'] += 100")
    script = shell.folder / "train.py"
    counted = "for i, (step, total) in enumerate(map(tuple, job.map_reduce(gradient))):"
    script.write_text(
        script.read_text().replace("for step, total in job.map_reduce(gradient):", counted)
    )
    assert "resume without the count in enumerate()" in run(shell, "--until", 6, code=75).err
    assert result(run(shell)) == 112


def test_a_fork_begins_without_its_parents_data_only_if_allowed(shell):
    write(shell, before="count = 0", loop=COUNT)
    run(shell)
    for step in 0, 6:
        shell.run("fork", "run", "--at", step, "--dir", f"at-{step}")
    assert result(run(shell, folder="at-0")) == 112
    assert "this fork begins without `count`" in run(shell, folder="at-6", code=2).err
    assert result(run(shell, "--recover", "lossy", folder="at-6")) == 12


LATE = "if n == 69: drops += 1\nstate['w'] += drops\n"  # Searches come at about steps 64 and 80.


def is_refused(shell, parent, step, folder):
    shell.run("fork", parent, "--at", step, "--dir", folder)
    error = run(shell, workers=1, folder=folder, code=2).err
    return "this fork begins without `drops`" in error


def test_a_fork_is_refused_from_the_first_change_on_and_so_is_its_own_fork(shell):
    write(shell, before="drops = 0", loop=LATE, steps=100)
    expected = result(run(shell, workers=1))
    assert is_refused(shell, "run", 70, "first")
    assert is_refused(shell, "first", 70, "second")
    shell.run("fork", "run", "--at", 69, "--dir", "before")
    assert result(run(shell, workers=1, folder="before")) == expected


@pytest.mark.parametrize("kind", ["kept", "named"])
def test_a_checkpoint_knows_of_data_that_the_pass_before_it_first_changed(shell, kind):
    loop = LATE + "if n == 69: job.checkpoint('best')\n" * (kind == "named")
    write(shell, before="drops = 0", loop=loop + "if n == 71: die_once()", steps=100)
    options = ("--keep-every", 70) * (kind == "kept")
    assert result(run(shell, *options, workers=1)) == 131
    assert is_refused(shell, "run", 70, "copied")
    assert is_refused(shell, "run", 71, "rebuilt")


def test_a_fork_of_a_job_without_state_is_held_to_the_same(shell):
    write(shell)
    script = shell.folder / "train.py"
    script.write_text(script.read_text().replace("state=state", "state=None"))
    assert result(run(shell, workers=1)) == 12
    shell.run("fork", "run", "--at", 6, "--dir", "fork")
    assert "this fork begins without `state" in run(shell, folder="fork", code=2).err
    assert result(run(shell, "--recover", "lossy", folder="fork")) == 6


def test_ranks_that_are_lost_one_after_the_other_lose_it_too(shell):
    kills = "if (n, job.rank) in [(3, 0), (7, 1)]: die_once(f'died-{n}')"
    write(shell, before="count = 0", loop=COUNT + kills)
    done = run(shell)
    assert (result(done), done.err.count("replays from its first step")) == (112, 1)


@pytest.mark.parametrize("hook", ["lambda _, x: 2 * x[0]", "lambda *_: print('called')"])
def test_a_hook_that_a_pass_adds_is_there_after_the_only_worker_is_killed(shell, hook):
    pytest.importorskip("torch")
    before = "import torch; layer = state['layer'] = torch.nn.Identity()"
    loop = f"""
        if n == 2: layer.register_forward_pre_hook({hook})
        if n == 8: die_once()
        if n == 10: state["w"] += layer(100)
    """
    write(shell, before=before, loop=loop)
    done = run(shell, "--keep-every", 3, workers=1)
    assert (result(done), "called" in done.out) == (
        (112, True) if "print" in hook else (212, False)
    )


UNSEEN = {
    "a queue": ("import queue; box = queue.SimpleQueue()", "box.put(1); count = box.qsize()"),
    "a file's offset": ("file = os.memfd_create('')", "count = os.lseek(file, 1, os.SEEK_CUR)"),
}
OPEN = pytest.mark.xfail(strict=True, reason="unseen-data-lost-at-resume")


@pytest.mark.parametrize("place", ["a queue", pytest.param("a file's offset", marks=OPEN)])
def test_data_that_no_search_sees_is_kept_or_refused_by_default(shell, place):
    before, counts = UNSEEN[place]
    write(shell, before=before, loop=f"{counts}\nif count == 10: state['w'] += 100")
    run(shell, "--until", 6, workers=1, code=75)
    job = shell.start("run", "--dir", "run", "train.py")
    assert job.process.wait() in (2, 4) or result(job) == 112


def test_a_timer_on_an_object_is_not_taken_for_carried_data(shell):
    before = """
        class Timer: pass
        timer = Timer()
        timer.last = time.time()
    """
    write(shell, before=before, loop="print(time.time() - timer.last); timer.last = time.time()")
    run(shell, workers=1)
    shell.run("fork", "run", "--at", 6, "--dir", "fork")
    assert result(run(shell, workers=1, folder="fork")) == 12


def test_join_records_which_of_the_loops_variables_are_harmless(shell):
    loop = f"{COUNT}print(time.time() - began); began = time.time()"
    write(shell, before="count, began = 0, time.time()", loop=loop)
    run(shell, workers=1)
    assert RunFiles(shell.folder / "run").history().start.harmless == ("began", "n")
