"""A restored worker that computes other bits stops the job, and one that does not goes on."""

import pytest

from .small_jobs import result, run, status, write

slow = pytest.mark.slow
WRONGLY_MARKED = "import types; hidden = types.SimpleNamespace(samestep_scratch=True)"
HIDDEN = {  # In places where a worker does not look, so that only the proofs can find it.
    "in the compute": {
        "before": f"""
            {WRONGLY_MARKED}
            hidden.draw = np.random.default_rng(0).random
            gradient = lambda part: {{"g": np.ones(2) * hidden.draw()}}
        """,
        "loop": "",
    },
    "in each slot": {
        "before": f"""
            {WRONGLY_MARKED}
            hidden.rngs = [np.random.default_rng(slot) for slot in range(4)]
            gradient = lambda part: {{"g": np.ones(2) * hidden.rngs[part.slot].random()}}
        """,
        "loop": "",
    },
    "in the update": {
        "before": f"{WRONGLY_MARKED}; hidden.rates = iter(0.5 ** np.arange(1, 99))",
        "loop": "state['w'] += next(hidden.rates)",
    },
}


@slow
@pytest.mark.parametrize("hidden", HIDDEN)
def test_hidden_state_fails_the_self_test_and_running_again_gives_no_other_model(shell, hidden):
    write(shell, **HIDDEN[hidden])
    error = run(shell, "--self-test", workers=3, code=4).err
    assert "started anew at step 2 (for the self-test)" in error
    assert status(shell)["committed_steps"] <= 3
    if hidden == "in the update":  # Step 2 passed, so it begins again from step 0.
        assert result(run(shell, "--self-test", workers=3)) == 13 - 2**-12
    else:
        run(shell, "--self-test", workers=3, code=4)
        assert status(shell)["committed_steps"] == 2


@slow
@pytest.mark.parametrize("is_hidden", [False, True])
def test_a_generator_that_is_first_used_at_the_step_of_a_kill(shell, is_hidden):
    before = f"""
        import types; x = types.SimpleNamespace(samestep_scratch={is_hidden})
        x.rng = np.random.default_rng(0)
        draw = lambda: x.rng.random() if state["w"][0] >= 6 else 1
        gradient = lambda part: {{"g": np.ones(2) * draw()}}
    """
    write(shell, before=before, loop="if (n, job.rank) == (5, 1): die_once()")
    struck = run(shell, workers=4)
    assert "in doubt" in struck.err or not is_hidden  # The donor may see that it has been used.
    assert result(struck) == result(run(shell, workers=4, folder="unbroken"))


@slow
@pytest.mark.parametrize("hidden", HIDDEN)
def test_hidden_state_fails_a_resume(shell, hidden):
    write(shell, **HIDDEN[hidden])
    run(shell, "--no-self-test", "--until", 6, code=75)
    run(shell, "--no-self-test", code=4)
    assert status(shell)["committed_steps"] == 6


@slow
@pytest.mark.parametrize("machines", [1, 3])
@pytest.mark.parametrize(
    ("hidden", "commits"), [("in the compute", 6), ("in each slot", 6), ("in the update", 7)]
)
def test_hidden_state_fails_a_live_replacement(shell, hidden, commits, machines):
    loop = HIDDEN[hidden]["loop"] + "\nif (n, job.rank) == (5, 1): die_once()"
    write(shell, before=HIDDEN[hidden]["before"], loop=loop)
    run(shell, "--no-self-test", "--machines", machines, workers=3 // machines, code=4)
    assert status(shell)["committed_steps"] == commits


@slow
@pytest.mark.parametrize("use", ["np.ones(2) * (rank + 1)", "own[part.slot]"])
def test_a_program_that_knows_only_its_own_rank_survives_a_kill(shell, use):
    before = f"""
        rank = int(os.environ["RANK"])
        own = dict.fromkeys([2 * rank, 2 * rank + 1], np.ones(2) * (rank + 1))
        gradient = lambda part: {{"g": {use}}}
    """
    write(shell, before=before, loop="if (n, job.rank) == (5, 1): die_once()")
    done = run(shell)
    assert result(done) == 12 * 6 / 4
    assert "replays from a checkpoint to settle it" in done.err


@pytest.mark.parametrize("workers", [1, 3])
def test_a_run_without_faults_restarts_nothing_and_repeats_no_call(shell, workers):
    before = """
        print("started")
        gradient = lambda part: print("computed") or {"g": np.ones(2)}
    """
    write(shell, before=before, loop="print('pass', n)")
    done = run(shell, workers=workers)
    counts = [done.out.count(word) for word in ("started", "computed", "pass")]
    assert (counts, done.messages) == ([workers, 4 * 12, workers * 12], [])


def test_the_self_test_restarts_one_worker_and_is_no_fault(shell):
    write(shell, before="print('started')", loop="print('pass', n)")
    done = run(shell, "--self-test", workers=3)
    assert (result(done), done.out.count("started"), done.out.count("pass")) == (12, 4, 3 * 12)
    assert "the self-test restarts rank 2 at step 2" in done.err
    assert (len(done.messages), status(shell)["faults"]) == (1, [])


COPIES = {
    "average": ("kept = np.zeros(2)", "kept += state['w']", "[78. 78.]"),
    "first set in the loop": ("", "if n < 5: kept = state['w'].copy()", "[5. 5.]"),
    "attribute": ("class A: pass\nkept = A()", "if n < 5: kept.w = state['w'].copy()", "[5. 5.]"),
}


@slow
@pytest.mark.parametrize("copy", COPIES)
def test_a_copy_of_the_model_outside_the_state_is_named_and_restored(shell, copy):
    before, loop, expected = COPIES[copy]
    write(shell, before=before, loop=loop, after="print('kept', getattr(kept, 'w', kept))")
    assert "the program carries `kept" in run(shell, "--until", 8, code=75).err
    assert run(shell).out.count(f"kept {expected}") == 2


@slow
def test_a_record_of_training_or_an_alias_is_no_copy_of_the_model(shell):
    before = "w, first, path, grad = state['w'], state['w'].copy(), [], None"
    loop = "grad = total['g'] * n\nif n: path.append(w.copy())"
    write(shell, before=before, loop=loop, after="print(w, first, path, grad)")
    assert result(run(shell)) == 12


@slow
@pytest.mark.parametrize(("mark", "code"), [("", 2), ("sgd.samestep_scratch = True", 0)])
def test_plain_sgd_whose_rate_changes_is_in_the_state_or_marked(shell, mark, code):
    pytest.importorskip("torch")
    before = f"""
        import torch
        weight = state["weight"] = torch.zeros(1, requires_grad=True)
        sgd = torch.optim.SGD([weight], lr=1.0)
        group = sgd.param_groups[0]
        {mark}
    """
    loop = "group['lr'] = 0.5**n; weight.grad = torch.ones(1); sgd.step()"
    write(shell, before=before, loop=loop)
    assert ("the SGD optimizer is not in" in run(shell, code=code).err) == bool(code)


LATENT = {"before": "held = 0", "loop": "held += 1\nif n % 4 == 3: state['w'] += held; held = 0"}


@slow
def test_a_lone_worker_has_no_self_test(shell):
    write(shell, **LATENT)
    done = run(shell, "--self-test", workers=1)
    assert (result(done), "--self-test does nothing" in done.err) == (24, True)


# The kernel keeps what is left in a pipe, so that is data that nothing can name.
UNNAMED = {
    "before": "pipe, end = os.pipe()\nos.write(end, bytes(range(256)))\n"
    "calls = iter(lambda: os.read(pipe, 1)[0], None)",
    "loop": "if next(calls) == 3: state['w'] += 100",
}


@slow
def test_a_resume_restores_an_iterators_place(shell):
    write(shell, before="calls = iter(range(99))", loop=UNNAMED["loop"])
    run(shell, "--until", 6, code=75)
    done = run(shell)
    assert "from its first step" not in done.err and result(done) == 112


@slow
def test_the_self_test_shows_what_a_resume_lost_on_all_ranks_alike(shell):
    write(shell, **UNNAMED)
    run(shell, "--until", 6, code=75)
    assert "started anew at step 6 (for the self-test)" in run(shell, code=4).err
    assert result(run(shell)) == 112


@slow
def test_the_self_test_after_a_resume_takes_no_new_pass_from_any_rank(shell):
    write(shell, loop="print('pass', n, os.getpid())")
    run(shell, "--until", 6, code=75)
    done = run(shell)
    passes = [line.split()[-2:] for line in done.out.splitlines() if "pass" in line]
    assert "the self-test restarts rank 1 at step 6" in done.err
    assert (len(passes), len({pid for n, pid in passes if int(n) >= 6})) == (2 * 7, 2)


@slow
@pytest.mark.parametrize("workers", [1, 4])
def test_recover_origin_rebuilds_what_only_the_lost_rank_knew(shell, workers):
    loop = """
        if job.rank == 0 and abs(n - 3) < best:
            best = abs(n - 3)
            np.save("best.npy", state["w"])
        if (n, job.rank) == (8, 0): die_once()
    """
    write(shell, before="best = 99", loop=loop, after="state['w'] = np.load('best.npy')")
    done = run(shell, "--recover", "origin", "--keep-every", 2, workers=workers)
    assert (result(done), "as --recover origin asks" in done.err) == (4, True)


@slow
def test_recover_origin_rebuilds_at_a_resume_and_after_the_loop(shell):
    write(shell, **UNNAMED, after="if job.rank == 0: die_once()\nstate['w'] += next(calls)")
    run(shell, "--recover", "origin", "--until", 6, code=75)
    assert result(run(shell, "--recover", "origin")) == 112 + 12


@slow
def test_a_stop_after_a_kill_names_the_kill(shell):
    loop = "if (n, job.rank) == (2, 0): die_once()\nif next(calls) == 8: break"
    write(shell, before=UNNAMED["before"], loop=loop)
    last = run(shell, workers=4, code=3).err.splitlines()[-1]
    assert "started anew at step 3 (rank 0 was killed" in last
    assert "self-test" not in last


@slow
def test_a_young_job_that_was_stopped_for_other_bits_begins_again(shell):
    write(shell, **LATENT)
    run(shell, "--self-test", "--keep-every", 1, "--recover", "lossy", workers=3, code=4)
    assert result(run(shell, workers=3)) == 24


LATE_VARIABLES = {
    "a count": LATENT,
    "patience": {"before": "misses = 0", "loop": "misses += 1\nif misses == 10: break"},
    "an object": {
        "before": """
            class Stopper:
                calls = 0
                def __call__(self): self.calls += 1; return self.calls == 10
            stop = Stopper()
        """,
        "loop": "if stop(): break",
    },
    "a generator": {
        "before": "rng = np.random.default_rng(0)",
        "loop": "if n % 5 == 0: state['w'] += rng.integers(1000)",
    },
}


@slow
@pytest.mark.parametrize("variable", LATE_VARIABLES)
def test_a_variable_that_acts_later_is_named_and_restored(shell, variable):
    write(shell, **LATE_VARIABLES[variable])
    unbroken = run(shell, workers=1, folder="unbroken")
    assert "the program carries `" in unbroken.err
    run(shell, "--until", 7, workers=1, code=75)
    resumed = run(shell, workers=1)
    assert result(resumed) == result(unbroken)
    assert "from its first step" not in resumed.err


@slow
def test_temporaries_and_threads_are_not_named_and_cause_no_replay(shell):
    loop = """
        size = total["g"].sum(); print("pass", n, size)
        if saver: saver.join()
        saver = threading.Thread(target=np.save, args=(f"{job.rank}", state["w"].copy()))
        saver.start()
    """
    write(shell, before="import threading; saver = None", loop=loop, after="print(size)")
    assert "the program carries" not in run(shell, "--until", 9, workers=1, code=75).err
    assert run(shell, workers=1).out.count("pass") == 4


def test_a_resume_after_a_stop_replays_one_step(shell):
    write(shell, loop="if job.rank == 0: print('pass', n, step.replayed)")
    run(shell, "--until", 6, code=75)
    passes = [line.split()[3:] for line in run(shell).out.splitlines() if "pass" in line]
    assert passes == [["5", "True"], *([str(n), "False"] for n in range(6, 12))]


LARGE = "state['large'] = np.zeros(8 << 20)"
DRIFT = "if (n, job.rank) == (10, 1): state['large'][-1] = 1\n"


@slow
@pytest.mark.parametrize(("machines", "workers"), [(1, 3), (1, 2), (2, 1)])
def test_drift_in_a_large_state_is_found_within_64_steps(shell, machines, workers):
    write(shell, before=LARGE, loop=DRIFT, steps=200)
    error = run(shell, "--machines", machines, workers=workers, code=4).err
    assert "step 64: the state's key 'large' differs" in error


@slow
@pytest.mark.parametrize(("workers", "recover"), [(2, "origin"), (2, "latest"), (4, "latest")])
def test_drift_is_not_lost_by_a_copy(shell, workers, recover):
    write(shell, before=LARGE, loop=DRIFT + "if (n, job.rank) == (12, 0): die_once()", steps=40)
    error = run(shell, "--recover", recover, workers=workers, code=4).err
    assert "the state's key 'large' differs" in error


@slow
@pytest.mark.parametrize("machines", [1, 2])
@pytest.mark.parametrize("before", ["", LARGE], ids=["small", "large"])
def test_a_change_in_the_pass_in_which_the_other_rank_dies_is_not_copied(shell, before, machines):
    loop = """
        if (n, job.rank) == (5, 0): state["w"] += 100
        if (n, job.rank) == (5, 1): die_once()
    """
    write(shell, before=before, loop=loop)
    error = run(shell, "--machines", machines, workers=2 // machines, code=4).err
    step = 7 if before else 6  # The survivor began step 6 without digesting a large state.
    assert f"before step {step}: the state's key 'w' differs between rank 0 and rank 1" in error


@slow
def test_a_lone_survivor_is_kept_and_replays_nothing(shell):
    loop = """
        open(f"passes-{job.rank}", "a").write(f"{n}{'r' * step._replayed} ")
        if (n, job.rank) == (8, 1): die_once()
    """
    write(shell, before=LARGE, loop=loop)
    assert result(run(shell)) == 12
    assert [(shell.folder / f"passes-{rank}").read_text() for rank in (0, 1)] == [
        "0 1 2 3 4 5 6 7 8 9 10 11 ",
        "0 1 2 3 4 5 6 7 8 0r 1r 2r 3r 4r 5r 6r 7r 8 9 10 11 ",
    ]


@slow
def test_a_lone_survivor_shows_what_the_other_rank_lost(shell):
    loop = """
        if n >= 3 and next(calls) == 12: state["w"] += n
        if n in (3, 5): job.checkpoint(f"after {n}")
        if (n, job.rank) == (9, 1): die_once()
    """
    write(shell, before=f"{LARGE}\n{UNNAMED['before']}", loop=loop, steps=20)
    assert "differs between rank 0 and rank 1" in run(shell, code=4).err


@slow
def test_a_replay_names_the_key_that_it_missed(shell):
    loop = "if n == 5 and not step.replayed: state['best'] = 1\nif n == 8: die_once()"
    write(shell, before="state['best'] = 0", loop=loop)
    error = run(shell, workers=1, code=4).err
    assert "step 6: the state's key 'best' is not what it was" in error
    assert "step.replayed" in error


RATE = "state['rate'] = float(sys.argv[1])"


@slow
def test_a_resume_names_other_arguments_and_the_value_that_it_overrides(shell):
    write(shell, before=RATE)
    run(shell, "--until", 6, arguments=[0.5], code=75)
    done = run(shell, arguments=[0.25])
    assert "the arguments were `train.py 0.5`, and are now `train.py 0.25`" in done.err
    assert "'rate' began as 0.5 and is now given as 0.25" in done.err
    assert result(done) == 12


@slow
@pytest.mark.parametrize("until", [6, 100])
def test_an_edit_goes_on_only_if_it_reproduces_the_last_steps(shell, until):
    write(shell)
    run(shell, "--until", until, code=75 * (until < 12))
    write(shell, loop="state['w'] += 1")
    assert "Likely cause: train.py has been edited" in run(shell, code=4).err
    write(shell, loop="print('harmless')")
    done = run(shell)
    assert (result(done), "train.py has been edited" in done.err) == (12, True)


@slow
def test_too_many_keys_are_refused(shell):
    write(shell, before="gradient = lambda part: dict.fromkeys(map(str, range(100_001)), 1)")
    assert "at most 100,000 keys" in run(shell, workers=1, code=2).err


@slow
@pytest.mark.parametrize(("machines", "workers"), [(1, 2), (2, 1), (1, 4), (2, 2)])
@pytest.mark.parametrize("size", [2, 1 << 20])
def test_a_proof_or_a_replay_costs_the_survivors_no_compute(shell, size, machines, workers):
    before = f"""
        def gradient(part):
            print("computed", part.slot, "on", os.environ["RANK"])
            return {{"g": np.ones(2), "h": np.full({size}, part.slot + 0.1, np.float32)}}
    """
    write(shell, before=before, loop="if (n, job.rank) == (5, 1): time.sleep(0.5), die_once()")
    done = run(shell, "--machines", machines, workers=workers)
    # In a job of two the new worker replays all slots of six steps. Otherwise it repeats rank 0's.
    own, more = (2 * 12, 4 * 6) if machines * workers == 2 else (12, 1)
    assert (done.out.count("on 0"), done.out.count("on 1")) == (own, own + more)
    assert (result(done), "in doubt" in done.err) == (12, False)


@slow
@pytest.mark.parametrize("machines", [1, 3])
def test_a_change_in_a_pass_in_which_two_of_three_ranks_die_is_not_copied(shell, machines):
    loop = """
        if (n, job.rank) == (5, 0) and once("changed"): state["w"] += 100
        if n == 5 and job.rank:
            while not os.path.exists("changed"): time.sleep(0.01)
            once(f"here-{job.rank}")
            while not os.path.exists(f"here-{3 - job.rank}"): time.sleep(0.01)
            die_once(f"died-{job.rank}")
    """
    write(shell, loop=loop)
    error = run(shell, "--no-self-test", "--machines", machines, workers=3 // machines, code=4).err
    assert "before step 6: the state's key 'w' differs between rank 0" in error
