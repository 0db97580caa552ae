"""No job exits 0 on a state that only one of its ranks stands behind. See `protocol.matching`."""

import pytest

import samestep

from .small_jobs import result, run, status, write

slow = pytest.mark.slow
NOTES_PASSES = 'with open(f"passes-{job.rank}", "a") as file: print(n, os.getpid(), file=file)\n'
KILL = "if (n, job.rank) == (5, 1): die_once()\n"
CHANGE = 'if (n, job.rank) == ({}, 0): state["w"] += 100\n'
STARTS_LATE = """
    for _ in range(6000 * os.path.exists("died")):
        if not os.path.exists("go"): time.sleep(0.01)
"""


def edit(shell, old, new):
    script = shell.folder / "train.py"
    assert old in script.read_text()
    script.write_text(script.read_text().replace(old, new))


def passes(shell, rank):
    """The steps whose passes the rank has run, and in how many processes."""
    rows = [line.split() for line in (shell.folder / f"passes-{rank}").read_text().splitlines()]
    return [int(step) for step, _ in rows], len({pid for _, pid in rows})


@pytest.mark.parametrize("changes", [True, pytest.param(False, marks=slow)])
def test_a_worker_that_has_gone_on_alone_is_matched_and_runs_nothing_twice(shell, changes):
    loop = KILL + CHANGE.format(8) * changes + 'if n == 8: once("go")\n' + NOTES_PASSES
    write(shell, before=STARTS_LATE, loop=loop)
    edit(shell, "slots=4", "slots=4, balance=True")
    job = run(shell, code=4 * changes)
    if changes:
        assert "step 9: the state's key 'w'" in job.err and "samestep fork --at 5" in job.err
    else:
        assert result(job) == 12 and passes(shell, 0) == ([*range(12)], 1)
        assert {*passes(shell, 1)[0]} == {*range(12)}


@slow
@pytest.mark.parametrize("changes", [True, False])
def test_a_survivor_of_several_faults_is_matched_and_keeps_what_it_carries(shell, changes):
    loop = """
        if n == 5 and job.rank: die_once(f"died-{job.rank}")
        seen.append(next(numbers))
    """.replace("        ", "").rstrip(" ")
    before, after = "seen, numbers = [], (x for x in range(99))", "print('SEEN', job.rank, seen)"
    write(shell, before=before, loop=loop + CHANGE.format(5) * changes, after=after)
    job = run(shell, "--keep-every", 3, workers=3, code=4 * changes)
    if changes:
        assert "before step 6: the state's key 'w' differs" in job.err
    else:
        assert result(job) == 12 and f"SEEN 0 {[*range(12)]}" in job.out


@slow
def test_a_survivor_still_exposes_data_that_no_checkpoint_holds(shell):
    before = "import io; text = io.StringIO('0' * 10 + '1' * 9)"
    write(shell, before=before, loop=KILL + 'state["w"] += int(text.read(1))')
    job = shell.start("run", "--workers", 2, "--keep-every", 3, "--dir", "run", "train.py")
    assert job.process.wait(120) == 4 or result(job) == 14


@slow
def test_a_change_in_a_long_pass_is_found(shell):
    write(shell, loop="if n == 5: time.sleep(4)\n" + CHANGE.format(5) + KILL)
    error = run(shell, "--deadline", 1, code=4).err
    assert "before step 6: the state's key 'w' differs" in error and "stayed late" not in error


@slow
@pytest.mark.parametrize("first", ["(part,) = step.parts", "part = step.parts[0]"])
@pytest.mark.parametrize("changes", [True, False])
def test_a_step_function_for_one_part_is_matched_at_the_end(shell, first, changes):
    before = f"""
        def one_part(step):
            {first}
            part.contribute("g", np.ones(2) * len(part.ids))
            return {{"g": step.result("g")}}
    """
    write(shell, before=before, loop=KILL + CHANGE.format(5) * changes + NOTES_PASSES)
    edit(shell, "slots=4, ", "")
    edit(shell, "map_reduce(gradient)", "steps(one_part)")
    job = run(shell, code=4 * changes)
    assert passes(shell, 0)[0][:12] == [*range(12)] and "loop over `step.parts`" in job.err
    assert "before step 6: the state's key 'w'" in job.err if changes else result(job) == 12


@slow
def test_a_stop_leaves_the_replay_owed_and_nothing_hides_that(shell):
    loop = KILL + CHANGE.format(8) + 'if n == 9: once("alone")\ntime.sleep(0.1 * (n > 9))'
    write(shell, before=STARTS_LATE, loop=loop, steps=1000)
    edit(shell, "slots=4", "slots=4, balance=True")
    line = "run", "--dir", "run", "--coordinators", 1, "--workers", 2, "--deadline", 1, "train.py"
    job = shell.start(*line)
    shell.until((shell.folder / "alone").exists)
    shell.run("stop", "--dir", "run")
    job.ends_with(75)
    stopped, folder = status(shell), shell.folder / "run"
    assert stopped["unmatched_from"] == 5
    assert "from step 5, which the job replays" in shell.run("status", "--dir", "run").out
    with pytest.raises(samestep.UsageError, match="one worker alone"):
        samestep.load_state(folder)
    with pytest.warns(UserWarning, match="from step 5 on"):
        samestep.load_state(folder, stopped["committed_steps"])
    assert "Fork --at 5" in shell.run("fork", "run", "--at", 10, "--dir", "late", code=2).err
    (shell.folder / "go").touch()
    assert "step 9: the state's key 'w'" in shell.run(*line, code=4).err
    shell.run("fork", "run", "--at", 5, "--dir", "early")
    assert samestep.load_state(shell.folder / "early")["w"][0] == 5


@slow
@pytest.mark.parametrize("machines", [2, 3])
def test_a_pass_that_fails_on_a_machine_that_is_being_swapped_out_runs_again(shell, machines):
    """The job waits for the slow machine's pass before a swap, which is how that pass knows."""
    before = """
        from samestep.client import Target
        agent = lambda: f"slow-{os.getppid()}"
        def gradient(part):
            time.sleep(0.4 if os.path.exists(agent()) else 0.005)
            return {"g": np.ones(2) * len(part.ids)}
    """
    loop = """
        if job.rank == 1 and once("chosen"): once(agent())
        if os.path.exists(agent()) and Target.of_run("run").status(30).state == "waiting":
            os.rename(agent(), f"raised-{n}")
            raise OSError("the upload failed")
        once(f"ended-{job.rank}-{n}")
    """
    write(shell, before=before, loop=loop, steps=100)
    job = run(shell, "--machines", machines, "--spares", 1, "--machine-timeout", 3, workers=1)
    (raised,) = shell.folder.glob("raised-*")
    assert (shell.folder / raised.name.replace("raised", "ended-1")).exists()
    assert result(job) == 100
