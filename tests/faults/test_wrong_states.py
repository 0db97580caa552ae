"""A machine whose memory changes its state. The program plants that, by machine or by rank."""

import re

import pytest

import samestep

pytestmark = pytest.mark.slow
PROGRAM = """
import hashlib, os, time
import numpy as np
import samestep

def once(name):
    try:
        os.close(os.open(name, os.O_CREAT | os.O_EXCL))
    except FileExistsError:
        return False
    return True

def flip(array, bit):
    array.reshape(-1).view(np.uint32)[0] ^= 1 << bit

# The faulty machine is the one that first has this rank. Its workers all have one parent.
rank, machine = int(os.environ["RANK"]), f"machine-{{os.getppid()}}"
if rank == {first_rank} and os.path.exists("faulty") and once("chosen"):
    once(machine)
is_faulty = lambda: os.path.exists(machine)
is_first = once(f"began-{{rank}}")
state = dict(w=np.ones({size}, np.float32), n=0)
if {sharded}:
    small = dict(seen=np.ones(1, np.float32), idle=np.ones(2, np.float32))
    first = lambda piece: dict(m=np.ones_like(piece.weights), **small)
    state["weights"] = weights = {{f"w{{x}}": np.ones(1 << 18, np.float32) for x in range(4)}}
    state["moments"] = moments = samestep.Sharded(weights, first, copies={copies})

def update(piece):
    n = state["n"]
    {update}
    piece.state["m"] += piece.sum
    piece.weights += piece.state["m"]

def body(step):
    time.sleep({step_s})
    for part in step.parts:
        part.contribute("g", np.sin(state["w"][:4] + np.float32(part.ids.sum())) * ({factor}))
        for name, each in weights.items() if {sharded} else ():
            moments.contribute(part, name, np.full_like(each, part.ids.sum() % 7))
    if {sharded}:
        moments.update(step, update)
    return step.result("g")

data = samestep.Manifest.from_counts([8 * {steps}])
with samestep.join(data, seed=1, global_batch=8, slots=8, state=state, balance={balance}) as job:
    for step, total in job.steps(body):
        state["w"][:4] -= total / 64
        state["n"] = n = step.number + 1
        {loop}
arrays = [state["w"], *state.get("weights", {{}}).values()]
print("MODEL", hashlib.sha256(b"".join(each.tobytes() for each in arrays)).hexdigest())
"""
USUAL = {"first_rank": 2, "size": 4, "steps": 14, "step_s": 0, "loop": "", "update": ""}
USUAL |= {"sharded": False, "copies": 2, "balance": False, "factor": 1}
LARGE = 1 << 20  # Such a state is compared at every eighth step.
# A checkpoint or a time-out would add a comparison, and could do so just after the flip.
UNTIMED = "--checkpoint-every", 100_000, "--machine-timeout", 600, "--deadline", 600
WHEN = {
    "once": "n == 11 and is_faulty() and once('flipped')",
    "always": "n >= 11 and is_faulty()",
    "one in four": "n % 4 == 3 and is_faulty()",
}


class Job:
    def __init__(self, shell, *options, machines=3, **places):
        size = ["--machines", machines]
        if places.get("balance"):  # A machine that is late must keep its vote.
            size += ["--min-machines", machines]
        self._shell, self._options = shell, (*size, *UNTIMED, *options)
        (shell.folder / "train.py").write_text(PROGRAM.format(**USUAL | places))

    def run(self, code=0, folder="run"):
        line = "run", "--dir", folder, "--coordinators", 1, *self._options, "train.py"
        return self._shell.run(*line, code=code)

    def with_fault(self, code=0):
        (self._shell.folder / "faulty").touch()
        done = self.run(code)
        (self._shell.folder / "faulty").unlink()
        return done

    def sound_model(self):
        return model(self._shell.run("run", "--dir", "sound", "--coordinators", 1, "train.py"))

    def fork_from(self, halted):
        (line,) = re.findall(r"`samestep (fork [^`]*)`", halted.messages[-1])
        self._shell.run(*line.replace("RUN", "run").replace("NEW", "fork").split())
        return self.run(folder="fork")

    def status(self):
        return self._shell.run("status", "--dir", "run", "--json").json

    def suspects(self):
        return [(x["home"][-7:], x["what"], x["kept_out"]) for x in self.status()["suspects"]]


def model(done):
    (only,) = set(re.findall(r"MODEL (\w+)", done.out))
    return only


@pytest.mark.parametrize(
    ("when", "bit", "balance"),
    [("once", 0, False), ("once", 25, True), ("always", 0, True), ("one in four", 25, False)],
)
def test_a_job_goes_on_after_a_flipped_bit(shell, when, bit, balance):
    job = Job(shell, balance=balance, loop=f"if {WHEN[when]}: flip(state['w'], {bit})")
    assert model(job.with_fault()) == job.sound_model()
    assert job.suspects() == [("agent-2", "state", when != "once")]
    assert "agent-2): a wrong state at step" in shell.run("status", "--dir", "run").out
    assert "samestep_suspects 1.0" in shell.run("metrics", "--dir", "run").out


@pytest.mark.parametrize("lasting", [(), (4,), (3, 4)])
def test_three_sound_machines_outvote_two_faulty_ones(shell, lasting):
    loop = f"""
        if n == 11 and rank > 2 and is_first:
            once(f"{{machine}}-{{rank}}")
        for bit in (3, 4) if is_first else {lasting}:
            if n >= 11 and os.path.exists(f"{{machine}}-{{bit}}"):
                flip(state["w"], bit)
    """
    job = Job(shell, "--min-machines", 3, machines=5, loop=loop)
    assert model(job.run()) == job.sound_model()
    assert sorted(job.suspects()) == [(f"agent-{x}", "state", x in lasting) for x in (3, 4)]


def test_flips_that_follow_two_ranks_are_the_programs(shell):
    job = Job(shell, machines=5, loop="if n == 11 and job.rank > 2: flip(state['w'], job.rank)")
    assert "the cause is the program" in job.run(code=4).messages[-1]
    assert job.suspects() == []


@pytest.mark.parametrize("bit", ["3", "rank + 27"])  # Alike, or a flip beside a change of sign.
def test_two_machines_that_differ_from_three_are_both_named(shell, bit):
    loop = f"if n == 11 and rank > 2 and is_first: flip(state['w'], {bit})"
    job = Job(shell, machines=5, loop=loop)
    halted = job.with_fault(code=4)
    assert set(re.findall(r"agent-(\d)\)", halted.messages[-1])) == {"3", "4"}
    assert model(job.fork_from(halted)) == job.sound_model()


def test_one_of_a_machines_workers_is_outvoted(shell):
    job = Job(shell, "--workers", 2, loop=f"if {WHEN['once']}: flip(state['w'], 0)")
    assert model(job.with_fault()) == job.sound_model()
    assert job.suspects() == [("agent-1", "state", False)]


def test_a_flip_that_has_reached_no_result_costs_only_a_replay(shell):
    job = Job(shell, size=LARGE, loop=f"if {WHEN['once']}: flip(state['w'][9:], 22)")
    assert model(job.with_fault()) == job.sound_model()


def test_a_long_step_compares_a_large_state_before_its_commit(shell):
    loop = f"if {WHEN['once']}: flip(state['w'], 22)"
    job = Job(shell, size=LARGE, steps=13, step_s=0.3, loop=loop)
    assert model(job.with_fault()) == job.sound_model()


def test_a_spoilt_commit_is_named_by_every_resume_and_its_fork_is_sound(shell):
    job = Job(shell, size=16 * LARGE, loop=f"if {WHEN['once']}: state['w'][0] *= 1.5")
    halted = job.with_fault(code=4)
    assert "agent-2) had a wrong state" in halted.messages[-1]
    assert "Step 11 is the first that is wrong" in halted.messages[-1]
    assert job.run(code=4).messages[-1] == halted.messages[-1]
    assert job.status()["in_doubt_from"] <= 11
    assert "may have spoilt the steps" in shell.run("verify", "--dir", "run", code=1).out
    assert model(job.fork_from(halted)) == job.sound_model()


def test_no_reader_gives_a_spoilt_state_unasked(shell):
    factor = "1.5 if step.number >= 7 and is_faulty() else 1"
    loop = f"n == 9 and job.checkpoint('best')\n        if {WHEN['once']}: state['w'] += 1"
    job = Job(shell, "--keep-every", 6, factor=factor, loop=loop)
    halted, run = job.with_fault(code=4), shell.folder / "run"
    advice = "--at 7 --dir NEW"
    assert advice in halted.messages[-1]
    for line in "export run -o out", "export run --name best -o out", "fork run --at 9 --dir new":
        assert advice in shell.run(*line.split(), code=2).err
    assert not (shell.folder / "out").exists() and not (shell.folder / "new").exists()
    for read in samestep.load_state, samestep.load_sharded:
        with pytest.raises(samestep.UsageError, match="may have spoilt the state of step 9"):
            read(run)
    with pytest.warns(UserWarning, match="may have spoilt"):
        assert samestep.load_state(run, 9)["n"] == 9
    assert "spoilt" not in shell.run("export", "run", "--step", 6, "-o", "out").err


def test_a_machine_with_a_wrong_state_may_have_had_wrong_slots_before(shell):
    factor = "1.5 if step.number >= 3 and is_faulty() else 1"
    job = Job(shell, "--keep-every", 6, factor=factor, loop=f"if {WHEN['once']}: state['w'] += 1")
    halted = job.with_fault(code=4)
    assert "agent-2) had a wrong slot" in halted.messages[-1]
    assert model(job.fork_from(halted)) == job.sound_model()


@pytest.mark.parametrize(
    "mistake",
    ["job.rank == 0 and n == 11", "job.rank == 2 and n == 11 and not step.replayed"],
)
def test_a_change_that_follows_the_rank_is_the_programs(shell, mistake):
    job = Job(shell, size=LARGE, balance=True, loop=f"if {mistake}: state['w'][9] += 1")
    for _ in "the run", "its resume":
        told = job.run(code=4).messages[-1]
        assert "the state's key 'w' differs between rank" in told
        assert "the cause is the program" in told
        assert job.suspects() == []


def test_a_single_change_on_rank_0_is_not_undone_unasked(shell):
    job = Job(shell, first_rank=0, loop=f"if {WHEN['once']}: state['w'] += 1")
    assert "programs often treat rank 0 differently" in job.with_fault(code=4).messages[-1]
    assert model(job.run()) == job.sound_model()


@pytest.mark.parametrize(
    ("change", "step"), [("['w'] += 1", 7), ("['w'][1] = 0", 14), ("['w'][4] /= 2", 7)]
)
def test_a_change_that_the_program_makes_once_on_one_rank_stops_the_job(shell, change, step):
    job = Job(shell, size=5, loop=f"if (n, rank) == ({step}, 2) and once('changed'): state{change}")
    told = job.run(code=4).messages[-1]
    assert "the state's key 'w' differs between rank" in told
    assert "does not look like a flipped bit" in told
    assert job.suspects() == []
    assert model(job.run()) == job.sound_model()


@pytest.mark.parametrize(
    ("array", "step", "sharded"), [("state['w']", 14, False), ("state['w'][4:]", 11, True)]
)
def test_a_flip_is_recognized_in_the_last_pass_and_beside_shards(shell, array, step, sharded):
    loop = f"if n == {step} and is_faulty() and once('flipped'): flip({array}, 3)"
    job = Job(shell, size=5, sharded=sharded, loop=loop)
    assert model(job.with_fault()) == job.sound_model()
    assert job.suspects() == [("agent-2", "state", False)]


def test_a_single_change_of_a_plain_value_is_not_undone_unasked(shell):
    job = Job(shell, loop=f"state['rate'] = 0.5 if {WHEN['once']} else state.get('rate', 1.0)")
    assert "a value that is not in an array" in job.with_fault(code=4).messages[-1]
    assert job.suspects() == []


def test_the_machine_of_rank_0_is_kept_out_if_it_differs_under_another_rank_too(shell):
    job = Job(shell, first_rank=0, loop=f"if {WHEN['always']}: flip(state['w'], 0)")
    assert model(job.with_fault()) == job.sound_model()
    assert job.suspects() == [("agent-0", "state", True)]


def test_two_machines_cannot_outvote_each_other(shell):
    job = Job(shell, machines=2, first_rank=1, loop=f"if {WHEN['once']}: flip(state['w'], 0)")
    halted = job.with_fault(code=4)
    assert job.suspects() == []
    assert model(job.fork_from(halted)) == job.sound_model()


@pytest.mark.parametrize(("when", "copies"), [("once", 2), ("once", 3), ("one in four", 2)])
def test_a_job_goes_on_after_a_flip_in_a_holders_state(shell, when, copies):
    condition = WHEN[when].replace("once('flipped')", "not job.restarted")
    update = f"if {condition}: piece.state['seen'].view(np.uint32)[0] += 1"
    job = Job(shell, machines=4, sharded=True, copies=copies, update=update)
    assert model(job.with_fault()) == job.sound_model()
    assert job.suspects() == [("agent-2", "piece", when != "once")]


def test_wrong_moments_that_have_reached_the_weights_lead_to_a_sound_fork(shell):
    update = f"if {WHEN['always']}: flip(piece.state['m'], 25)"
    job = Job(shell, machines=4, sharded=True, update=update)
    halted = job.with_fault(code=4)
    assert "agent-2) had a wrong update" in halted.messages[-1]
    assert "Step 11 is the first that is wrong" in halted.messages[-1]
    assert job.run(code=4).messages[-1] == halted.messages[-1]
    assert model(job.fork_from(halted)) == job.sound_model()


@pytest.mark.parametrize(
    ("change", "step", "copies"),
    [("+= 1000", 7, 3), ("+= 0.5", 7, 2), ("*= 2", 13, 3)],  # The second changes one bit.
)
def test_a_change_that_the_program_makes_once_in_one_holders_piece_stops_the_job(
    shell, change, step, copies
):
    update = f"if (n, rank) == ({step}, 2) and is_first: piece.state['seen'] {change}"
    job = Job(shell, machines=4, sharded=True, copies=copies, update=update)
    told = job.run(code=4).messages[-1]
    assert "copies of the sharded state differ" in told
    assert "does not look like a flipped bit" in told
    assert job.suspects() == []
    assert model(job.run()) == job.sound_model()


def test_a_flip_in_a_piece_is_recognized_after_the_last_update(shell):
    update = "if (n, rank) == (13, 2) and is_first: flip(piece.state['idle'], 20)"
    job = Job(shell, machines=4, sharded=True, update=update)
    assert model(job.run()) == job.sound_model()
    assert job.suspects() == [("agent-2", "piece", False)]


@pytest.mark.parametrize(("bit", "copies", "last"), [(0, 2, 1), (0, 3, 0), (20, 2, 1)])
def test_a_flip_in_one_piece_does_not_excuse_a_large_change_in_another(shell, bit, copies, last):
    update = f"""if (n, rank) == (7, 2) and is_first:
        if piece.name <= "w{last}":
            flip(piece.state["idle"], {bit})
        else:
            piece.state["seen"] += 1000"""
    job = Job(shell, machines=4, sharded=True, copies=copies, update=update)
    assert "does not look like a flipped bit" in job.run(code=4).messages[-1]
