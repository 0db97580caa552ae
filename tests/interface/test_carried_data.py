"""A resume restores the data that a program carries, and no job goes on without it."""

import shutil

import pytest

from .small_jobs import result, run, status, write

pytestmark = pytest.mark.slow

COUNT = "count += 1\nif count == 10: state['w'] += 100\n"
# No checkpoint can hold the sum that this iterator has come to.
SUM = "import itertools; count = itertools.accumulate([1] * 99)\n"
UNSAVED_COUNT = "if next(count) == 10: state['w'] += 100\n"
PASSES = "print('pass', n)\n"


def passes(command):
    return sorted({int(x.split()[-1]) for x in command.out.splitlines() if "pass" in x})


def edit(shell, old, new):
    script = shell.folder / "train.py"
    assert old in script.read_text()
    script.write_text(script.read_text().replace(old, new))


def test_a_resume_restores_it_from_the_checkpoint_at_any_size(shell):
    loop = PASSES + COUNT + "losses.append(n)"
    write(shell, before="count, losses = 0, []", loop=loop, after="print(losses)")
    assert "carries `count`, `losses` from" in run(shell, "--until", 4, code=75).err
    assert passes(run(shell, "--until", 8, workers=3, code=75)) == [3, 4, 5, 6, 7]
    for _ in range(2):  # The second time, the job has finished.
        done = run(shell, workers=3)
        assert (result(done), done.out.count(str([*range(12)]))) == (112, 3)
        assert 0 not in passes(done)


def test_a_long_job_with_unsaved_data_is_refused_until_the_user_chooses(shell):
    """Its one slow step takes a real minute, so all the cases share it."""
    before = """
        def gradient(part):
            if once("slept"): time.sleep(61)
            return {"g": np.ones(2) * len(part.ids)}
        import itertools; count = itertools.accumulate([1] * 99)
    """
    write(shell, before=before, loop=UNSAVED_COUNT)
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

    # Once it carries only what can be saved, the job needs the option no more.
    write(shell, before=before + "    count = 0", loop="count += 1; print('count', count)")
    run(shell, "--recover", "lossy", "--until", 9, workers=1, folder="edited", code=75)
    last = run(shell, workers=1, folder="edited")
    assert (result(last), "count 7" in last.out) == (12, True)


def test_a_count_of_enumerate_around_the_real_loop_is_restored(shell):
    write(shell, loop=PASSES + "if i == 9: state['w'] += 100")
    steps = "job.map_reduce(gradient)"
    edit(shell, f"step, total in {steps}", f"i, (step, total) in enumerate(map(tuple, {steps}))")
    assert "carries the count in enumerate()" in run(shell, "--until", 6, code=75).err
    done = run(shell)
    assert (result(done), passes(done)[0]) == (112, 5)


def test_a_range_around_next_is_restored_with_its_new_end(shell):
    write(shell, loop=PASSES, steps=20)
    loop = "steps = job.map_reduce(gradient)\n    for _ in range(int(sys.argv[1])):"
    edit(shell, "for step, total in job.map_reduce(gradient):", loop)
    edit(shell, 'state["w"] +=', 'step, total = next(steps); state["w"] +=')
    run(shell, "--until", 6, workers=1, arguments=[9], code=75)
    done = run(shell, workers=1, arguments=[10])
    assert (result(done), passes(done)) == (10, [5, 6, 7, 8, 9])


@pytest.mark.parametrize("fault", ["a stop", "a kill"])
def test_a_value_that_is_read_from_the_state_after_join_is_the_first_one(shell, fault):
    kill = "if (n, job.rank) == (5, 0): die_once()\n" * (fault == "a kill")
    write(shell, loop=kill + "if n == 9: state['w'] += base")
    edit(shell, "for step, total in", "base = state['w'][0] + 100\n    for step, total in")
    if not kill:
        run(shell, "--until", 6, workers=3, code=75)
    assert result(run(shell, "--keep-every", 2, workers=3)) == 112


def test_a_replaced_worker_computes_with_the_first_copy_of_the_state(shell):
    before = "state['w'] += 2; gradient = lambda part: {'g': first * len(part.ids)}"
    write(shell, before=before, loop="if (n, job.rank) == (5, 1): die_once()")
    edit(shell, "for step, total in", "first = state['w'].copy()\n    for step, total in")
    assert result(run(shell, "--keep-every", 2, workers=3)) == 26


def with_preamble(shell, preamble):
    edit(shell, "for step, total in", f"{preamble}\n    for step, total in")


BY_RANK = "state['w'] += 2 + int(os.environ['RANK'])"
KILL = "if (n, job.rank) == (5, 1): die_once()"


@pytest.mark.parametrize("before", ["state['w'] += 2", BY_RANK])
def test_a_preamble_costs_a_fault_no_replay_if_it_comes_out_alike(shell, before):
    write(shell, before=before, loop=PASSES + KILL + "\nif n == 9: state['w'] += base")
    own = "job.rank + 0.5" if before != BY_RANK else "0.5"
    with_preamble(shell, f"base = 100.0 if state['w'][0] < 6 else 0.0; own = np.full(2, {own})")
    done = run(shell, workers=3)
    assert (result(done), done.out.count("pass 4")) == (114, 3)


def test_a_copy_of_first_weights_that_a_new_worker_cannot_build_is_the_jobs(shell):
    write(shell, before=BY_RANK, loop=KILL + "\nif n == 9: state['w'] += first")
    with_preamble(shell, "first = state['w'] * 50")
    assert result(run(shell, "--keep-every", 2, workers=3)) == 114


def test_a_program_that_begins_no_loop_is_refused(shell):
    write(shell)
    edit(
        shell, "in job.map_reduce(gradient)", "in () if job.restarted else job.map_reduce(gradient)"
    )
    run(shell, "--keep-every", 2, "--until", 6, code=75)
    assert "saw only the job's first state" in run(shell, code=2).err


@pytest.mark.parametrize("head", ["while state['w'][0] < 12", "for _ in range(job.first_step, 12)"])
def test_a_worker_that_begins_after_the_last_step_ends_with_the_last_state(shell, head):
    write(shell, loop="if (n, job.rank) == (11, 0): die_once()", inside="print('has', state['w'])")
    loop = f"steps = job.map_reduce(gradient)\n    {head}:"
    edit(shell, "for step, total in job.map_reduce(gradient):", loop)
    edit(shell, 'state["w"] +=', 'step, total = next(steps); state["w"] +=')
    for _ in range(2):  # The second time, the job has finished.
        done = run(shell, workers=3)
        assert result(done) == 12 and "[rank 0] has [12. 12.]" in done.out


@pytest.mark.parametrize("acts_from", [2, 50])
def test_a_worker_that_is_replaced_between_two_searches_has_the_data(shell, acts_from):
    before = (
        f"count = 0; gradient = lambda part: {{'g': np.ones(2) * (1 + (count >= {acts_from}))}}"
    )
    loop = "if n >= 68: count += 2\nif (n, job.rank) == (69, 1): die_once()"
    write(shell, before=before, loop=loop, steps=100)
    assert result(run(shell, workers=3)) == {2: 131, 50: 107}[acts_from]


@pytest.mark.parametrize("balance", [False, True])
def test_a_machine_that_loses_its_worker_between_two_searches_has_the_data(shell, balance):
    before = "count = 0; gradient = lambda part: {'g': np.ones(2) * (1 + (count >= 50))}"
    loop = "if n >= 68: count += 2; time.sleep(0.1)\nif (n, job.rank) == (69, 1): die_once()"
    write(shell, before=before, loop=loop, steps=100)
    edit(shell, "state=state", f"state=state, balance={balance}")
    assert result(run(shell, "--machines", 3, workers=1)) == 107


def test_a_fork_gets_its_parents_data(shell):
    write(shell, before="count = 0", loop=COUNT)
    run(shell, "--keep-every", 4)
    for step in 4, 6:
        shell.run("fork", "run", "--at", step, "--dir", f"at-{step}")
        assert result(run(shell, folder=f"at-{step}")) == 112


def test_a_fork_goes_on_from_a_break_with_its_parents_data(shell):
    before = "count = 0\ndef behind(steps): yield from steps"
    write(shell, before=before, loop=COUNT + "if n == 5 and not os.path.exists('fork'): break")
    edit(shell, "job.map_reduce(gradient)", "behind(job.map_reduce(gradient))")
    edit(
        shell,
        "    for step, total in",
        "    def train():\n      global count\n      for step, total in",
    )
    edit(shell, ": break", ": return\n    train()")
    assert "the place in" not in run(shell).err
    shell.run("fork", "run", "--at", 6, "--dir", "fork")
    assert result(run(shell, folder="fork")) == 112


def test_a_fork_begins_without_its_parents_unsaved_data_only_if_allowed(shell):
    write(shell, before=SUM, loop=UNSAVED_COUNT)
    run(shell)
    for step in 0, 6:
        shell.run("fork", "run", "--at", step, "--dir", f"at-{step}")
    assert result(run(shell, folder="at-0")) == 112
    assert "this fork begins without `count`" in run(shell, folder="at-6", code=2).err
    assert result(run(shell, "--recover", "lossy", folder="at-6")) == 12


# Searches come at about steps 64 and 80.
LATE = "if n == 69: drops = next(count)\nstate['w'] += drops\n"


def is_refused(shell, parent, step, folder):
    shell.run("fork", parent, "--at", step, "--dir", folder)
    error = run(shell, workers=1, folder=folder, code=2).err
    return "this fork begins without `count`" in error


def test_a_fork_is_refused_from_the_first_change_on_and_so_is_its_own_fork(shell):
    write(shell, before=SUM + "drops = 0", loop=LATE, steps=100)
    expected = result(run(shell, workers=1))
    assert is_refused(shell, "run", 70, "first")
    assert is_refused(shell, "first", 70, "second")
    shell.run("fork", "run", "--at", 69, "--dir", "before")
    assert result(run(shell, workers=1, folder="before")) == expected


@pytest.mark.parametrize("kind", ["kept", "named"])
def test_a_checkpoint_knows_of_data_that_the_pass_before_it_first_changed(shell, kind):
    loop = LATE + "if n == 69: job.checkpoint('best')\n" * (kind == "named")
    write(shell, before=SUM + "drops = 0", loop=loop + "if n == 71: die_once()", steps=100)
    options = ("--keep-every", 70) * (kind == "kept")
    assert result(run(shell, *options, workers=1)) == 131
    assert is_refused(shell, "run", 70, "copied")
    assert is_refused(shell, "run", 71, "rebuilt")


def test_a_job_without_state_and_its_fork_get_their_data_too(shell):
    write(shell, loop=PASSES)
    edit(shell, "state=state", "state=None")
    run(shell, "--until", 4, workers=1, code=75)
    done = run(shell, workers=1)
    assert (result(done), passes(done)[0]) == (12, 3)
    shell.run("fork", "run", "--at", 6, "--dir", "fork")
    assert result(run(shell, folder="fork")) == 12


KILLS = "if (n, job.rank) in [(2, 0), (5, 1), (8, 2)]: die_once(f'died-{n}')"


def test_ranks_that_are_lost_one_after_the_other_lose_unsaved_data_too(shell):
    write(shell, before=SUM, loop=UNSAVED_COUNT + KILLS)
    done = run(shell, workers=3)
    assert (result(done), done.err.count("replays from its first step")) == (112, 1)


def test_ranks_that_are_lost_one_after_the_other_get_the_last_whole_ranks_data(shell):
    write(shell, before="count = 0", loop=PASSES + COUNT + KILLS)
    done = run(shell, "--keep-every", 1, workers=3)
    assert (result(done), done.out.count("pass 0")) == (112, 3)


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
    "a file": ("file = open('train.py', 'rb')", "file.read(1); count = file.tell()"),
    "a descriptor": (
        "from samestep.system.linux import memfd_create; file = memfd_create('')",
        "count = os.lseek(file, 1, os.SEEK_CUR)",
    ),
}


@pytest.mark.parametrize("place", UNSEEN)
def test_data_that_c_code_holds_is_kept(shell, place):
    before, counts = UNSEEN[place]
    write(shell, before=before, loop=f"{counts}\nif count == 10: state['w'] += 100")
    run(shell, "--until", 6, workers=1, code=75)
    assert result(run(shell, workers=1)) == 112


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


WARM_UP = """
count = 0
def gradient(part): return {"g": np.ones(2) * len(part.ids) * (2 if count >= 50 else 1)}
"""


@pytest.mark.parametrize("balance", [False, True])
def test_a_replaced_worker_has_the_data_that_its_step_function_reads(shell, balance):
    loop = "count += 1; time.sleep(0.05)\nif (n, job.rank) == (5, 1): die_once()"
    write(shell, before=WARM_UP, loop=loop, steps=80)
    edit(shell, "state=state", f"state=state, balance={balance}")
    assert result(run(shell, "--machines", 3, "--keep-every", 4, workers=1)) == 110


def test_an_added_machine_has_the_data_that_its_step_function_reads(shell):
    loop = """
        count += 1
        if n == 5 and once("asked"):
            subprocess.Popen([sys.executable, *"-m samestep resize --dir run --machines 3".split()])
        if n > 5 and job.world_size < 3: time.sleep(0.5)
    """
    after = "print('size', job.world_size)"
    write(shell, before="import subprocess" + WARM_UP, loop=loop, after=after, steps=60)
    done = run(shell, "--machines", 2, "--spares", 1, workers=1)
    assert (result(done), "size 3" in done.out) == (70, True)


@pytest.mark.parametrize(("who", "recover"), [("job.rank == 0", "latest"), ("True", "lossy")])
def test_losses_and_what_the_step_function_collects_cost_a_fault_no_replay(shell, who, recover):
    before = """
        losses, rows = [], []
        def gradient(part):
            rows.extend(part.ids)
            return {"g": np.ones(2) * len(part.ids)}
    """
    loop = PASSES + f"if {who}: losses.append(n)\nif (n, job.rank) == (9, 1): die_once()"
    write(shell, before=before, loop=loop)
    run(shell, "--until", 4, workers=3, code=75)
    assert run(shell, "--recover", recover, workers=3).out.count("pass 5") == 3


def test_data_that_an_edit_has_renamed_is_refused_until_it_is_rebuilt(shell):
    write(shell, before="count = 0", loop=COUNT)
    run(shell, "--until", 6, workers=1, code=75)
    edit(shell, "count ", "tally ")
    assert "no worker is left that has `count`" in run(shell, workers=1, code=2).err
    assert result(run(shell, "--recover", "origin", workers=1)) == 112


def test_a_share_that_is_computed_after_join_follows_a_resize(shell):
    write(shell, loop="state['w'] += each * job.world_size + mine - job.rank - 14")
    shares = "each = 6 * len(state['w']) // job.world_size; mine = len(state['w']) + job.rank"
    edit(shell, "for step, total in", f"{shares}\n    for step, total in")
    run(shell, "--until", 6, workers=1, code=75)
    assert result(run(shell, workers=2)) == 12
