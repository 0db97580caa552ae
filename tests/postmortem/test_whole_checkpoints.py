"""A job goes on only from a checkpoint that is whole, and a fork says what its own lacks."""

import json

import pytest

import samestep
from samestep.client import Target
from samestep.storage.run_files import RunFiles
from tests.interface import small_jobs

pytestmark = pytest.mark.slow

PROGRAM = """
import json, os, signal, time
import numpy as np
import samestep

state, kept = {{"w": np.zeros(1)}}, []

def meet(step):
    if os.path.exists(f"die{{step}}"):
        os.remove(f"die{{step}}")
        os.kill(os.getpid(), signal.SIGKILL)
meet.samestep_scratch = True

def gradient(part):
    meet(part.step)
    return {{"g": float(part.ids.sum())}}

def measure(part):
    kept.extend(part.ids.tolist())
    return {{"n": 1}}

data = samestep.Manifest.from_counts([999])
with samestep.join(data, seed=3, global_batch=8, steps=12, slots=2, state=state) as job:
    {before}
    for step, total in job.map_reduce(gradient):
        state["w"] += total["g"] * ({rate})
        {each}
with open(f"kept{{job.rank}}", "w") as file:
    json.dump(kept, file)
"""
BY_TURNS = "if step.number % job.world_size == job.rank: kept.append(step.number)"


def write(shell, *, before="pass", each="pass", rate="1"):
    text = PROGRAM.format(before=before, each=each, rate=rate)
    (shell.folder / "train.py").write_text(text)


def run(shell, *options, folder="run", code=0):
    return shell.run("run", "--dir", folder, "--coordinators", 1, *options, "train.py", code=code)


def kept(shell, rank=0):
    return json.loads((shell.folder / f"kept{rank}").read_text())


def test_what_the_callback_collects_has_each_step_once(shell):
    write(shell, before="job.on_metrics(lambda number, row: kept.append(number))")
    run(shell, "--until", 5, code=75)
    (shell.folder / "die9").touch()
    for _ in "resumed", "run again":
        run(shell)
        assert kept(shell) == list(range(12))


@pytest.mark.parametrize("at", [2, 6, 7])
def test_what_a_forks_callback_collects_has_each_step_once(shell, at):
    write(shell, before="job.on_metrics(lambda number, row: kept.append(number))")
    run(shell, "--keep-every", 2)
    shell.run("fork", "run", "--at", at, "--dir", "fork")
    run(shell, folder="fork")
    assert kept(shell) == list(range(12))


def test_a_replay_calls_an_evaluation_that_collects(shell):
    write(shell, each="job.evaluate(samestep.Manifest.from_counts([2]), measure)")
    run(shell, "--until", 5, code=75)
    (shell.folder / "die9").touch()
    run(shell)
    assert kept(shell) == [0, 1] * 12


def test_a_fault_after_an_edit_passes_over_the_old_editions_checkpoint(shell):
    write(shell)
    run(shell, "--until", 5, code=75)
    write(shell, each="kept.append(step.number)")
    (shell.folder / "die7").touch()
    run(shell)
    assert kept(shell) == list(range(4, 12))


def test_a_fork_is_rebuilt_at_the_size_that_its_ranks_data_needs(shell):
    write(shell, each=BY_TURNS)
    run(shell, "--workers", 2)
    line = "fork", "run", "--at", 6, "--dir", "fork"
    assert "`kept`" in shell.run(*line, "--workers", 1, code=2).err
    shell.run(*line)
    refusal = run(shell, "--recover", "origin", folder="fork", code=2).err
    assert "`kept`" in refusal and "--recover origin" not in refusal
    run(shell, "--workers", 2, folder="fork")
    assert kept(shell, 1) == list(range(1, 12, 2))


def test_a_refused_run_does_not_block_the_next(shell):
    write(shell, rate="min(step.number, 2)")
    run(shell, "--until", 5, code=75)
    write(shell, rate="3")
    run(shell, code=4)
    write(shell, rate="2 if step.number < 5 else 3")
    run(shell, "--until", 9, code=75)
    run(shell, "--until", 3, code=4)
    run(shell)


SHARDED = """
import numpy as np
import samestep

weights = {{"w": np.ones(1000, np.float32)}}
sharded = samestep.Sharded(weights, lambda piece: {{"mean": np.zeros_like(piece.weights)}})

def update(piece):
    piece.state["mean"] += {rate} * piece.weights

def body(step):
    for part in step.parts:
        sharded.contribute(part, "w", weights["w"])
    sharded.update(step, update)

data, state = samestep.Manifest.from_counts([16]), {{"weights": weights, "sharded": sharded}}
with samestep.join(data, seed=1, global_batch=2, slots=2, state=state) as job:
    for _ in job.steps(body):
        pass
"""


def test_a_replay_that_gives_other_pieces_is_refused(shell):
    (shell.folder / "train.py").write_text(SHARDED.format(rate=0.5))
    run(shell, "--until", 4, code=75)
    (shell.folder / "train.py").write_text(SHARDED.format(rate=0.25))
    assert "the sharded state is not what it was" in run(shell, code=4).err


def test_a_fork_whose_rerun_could_not_restore_some_data_is_refused_by_name(shell):
    pytest.importorskip("torch")
    before = """
        import torch
        torch.manual_seed(0)
        held_out = iter(torch.utils.data.DataLoader(range(99), shuffle=True))
    """
    small_jobs.write(shell, before=before, loop="if n % 4 == 3: state['w'] += int(next(held_out))")
    run(shell, "--keep-every", 4)
    shell.run("fork", "run", "--at", 6, "--dir", "fork")
    assert "held_out" in run(shell, folder="fork", code=2).err


HELD = """
def hold(number, at):
    if number == at:
        open(f"held{job.rank}", "w").close()
        while not os.path.exists("go"):
            time.sleep(0.02)
hold.samestep_scratch = True
kept = []
"""
DUMP = "import json; json.dump(kept, open(f'kept{job.rank}', 'w'))"


def start_and_hold(shell, *options):
    job = shell.start("run", "--dir", "run", "--coordinators", 1, *options, "train.py")
    shell.until((shell.folder / "held0").exists)
    return job


def test_a_stop_within_a_step_does_not_save_what_that_step_has_collected(shell):
    function = "def gradient(part): hold(part.step, 5); kept.append(part.step); return {'g': 1}"
    small_jobs.write(shell, before=HELD + function, after=DUMP)
    job, stop = start_and_hold(shell), shell.start("stop", "--dir", "run")
    shell.until(lambda: RunFiles(shell.folder / "run").history().runs.is_stopping)
    shell.run("status", "--dir", "run")  # By its end, the worker has been asked to check its state.
    (shell.folder / "go").touch()
    job.ends_with(75), stop.ends_with(0)
    run(shell)
    assert kept(shell) == sorted([*range(12)] * 4)


def test_a_shrink_sees_what_a_leaver_has_collected_since_the_last_search(shell):
    loop = "if n % 100 == 0 or (n, job.rank) == (275, 2): kept.append(n)\nhold(n, 280)"
    small_jobs.write(shell, before=HELD, loop=loop, after=DUMP, steps=300)
    job = start_and_hold(shell, "--machines", 3)
    shell.run("resize", "--dir", "run", "--machines", 2)
    (shell.folder / "go").touch()
    assert "would lose what rank 2 has in `kept`" in job.ends_with(2).err
    run(shell, "--machines", 3)
    assert kept(shell, 2) == [0, 100, 200, 275]


MARKING = """
import os, signal
import numpy as np
import samestep

marks = np.zeros(1 << 20, bool)

def die():
    if os.path.exists("armed"):
        os.remove("armed")
        os.kill(os.getpid(), signal.SIGKILL)

def mark(part):
    marks[part.ids * 40_009 + 777] = True
    return {"n": 1}

with samestep.join(samestep.Manifest.from_counts([24]), seed=1, global_batch=1, state=None) as job:
    for step, _ in job.map_reduce(mark):
        if step.number == 20:
            die()
print(marks.sum(), "marks")
"""


def test_a_lone_worker_with_no_state_keeps_its_few_marks_in_a_large_array(shell):
    (shell.folder / "train.py").write_text(MARKING)
    (shell.folder / "armed").touch()
    assert "24 marks" in run(shell).out


SHIFTING = """
import signal
import numpy as np
import samestep

def body(step):
    state["w"] += 0.25
    try:
        for part in step.parts:
            if step.number == 3:
                open(f"held{step.rank}", "w").close()
                if step.rank == 2:
                    signal.pause()
            part.contribute("n", 1)
        return step.result("n")
    finally:
        state["w"] -= 0.25

data, state = samestep.Manifest.from_counts([99]), {"w": np.zeros(1 << 20)}
with samestep.join(data, seed=1, global_batch=3, slots=3, state=state) as job:
    for _ in job.steps(body):
        state["w"] += 1
"""


def test_a_stop_that_lacks_a_machine_saves_no_state_that_the_step_function_has_shifted(shell):
    (shell.folder / "train.py").write_text(SHIFTING)
    shell.environment["SAMESTEP_SECRET"], address = shell.secret, shell.address()
    job, target = ("--coordinators", address), Target(None, (address,), shell.secret.encode())
    ledger = shell.start("coordinator", *job, "--listen", address, "--dir", "run/coordinator-0")
    options = "--machines", 3, "--machine-timeout", 5, "train.py"
    agents = [shell.start("agent", *job, "--dir", f"run/agent-{n}", *options) for n in range(3)]
    shell.until(lambda: len(list(shell.folder.glob("held*"))) == 3)
    last = RunFiles(shell.folder / "run").history().view.machines[2]
    agents.pop(int(last.home[-1])).process.kill()
    shell.status_when(lambda now: "more of" in now.waiting_for, target)
    shell.run("stop", *job)
    for agent in agents:
        agent.ends_with(75)
    ledger.process.kill()
    shell.until(lambda: not shell.processes())
    assert (samestep.load_state(shell.folder / "run", 3)["w"] == 3).all()


@pytest.mark.parametrize("layout", ["--workers", "--machines"])
def test_a_new_worker_gets_no_shifted_state(shell, layout):
    program = SHIFTING.replace('"n", 1', '"n", state["w"][0]').replace("for _ in", "for _, n in")
    program = program.replace('state["w"] += 1', 'state["w"][:] = n / 3 + 0.75')
    dies = """while not (os.path.exists("held0") and os.path.exists("held1")): pass
                    os.path.exists("died") or (open("died", "w"), signal.raise_signal(9))"""
    program = f"import os{program.replace('signal.pause()', dies)}print('ends at', state['w'][0])"
    (shell.folder / "train.py").write_text(program)
    assert shell.run("run", layout, 3, "--dir", "run", "train.py").out.count("ends at 33.0") == 3
    assert (shell.folder / "died").exists()


def test_diff_and_fork_tell_jobs_apart_that_differ_only_in_their_pieces(shell):
    for folder, rate in ("run", 0.5), ("other", 0.25):
        (shell.folder / "train.py").write_text(SHARDED.format(rate=rate))
        run(shell, folder=folder)
    assert shell.run("diff", "run", "other", "--json", code=1).json["state_differs"]
    fork = shell.run("fork", "run", "--at", 4, "--dir", "fork", "train.py", code=4)
    assert "the sharded state is not what it was" in fork.err
