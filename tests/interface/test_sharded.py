"""What a program may do with a `Sharded`, and how it hears of its mistakes."""

import numpy as np
import pytest

import samestep
from samestep.core.errors import Exit
from samestep.core.listing import listing_in

PROGRAM = """
import os, time
import numpy as np
import samestep

rank, options = int(os.environ["RANK"]), dict(copies=2)
weights = dict(w=np.zeros((300, 1000), np.float32), b=np.zeros(3, np.float32))
first = lambda piece: dict(m=np.zeros_like(piece.weights))
state = dict(weights=weights)
{before}
state["moments"] = moments = samestep.Sharded(weights, first, **options)
{declared}

def update(piece):
    piece.state["m"] += piece.sum
    piece.weights += piece.state["m"]
    {update}

def body(step):
    for part in step.parts:
        moments.contribute(part, "w", np.ones((300, 1000), np.float32))
        {part}
    {body}
    moments.update(step, update)

data = samestep.Manifest.from_counts([12])
with samestep.join(data, seed=1, global_batch=2, slots=2, state=state) as job:
    {joined}
    for step, _ in job.steps(body):
        {loop}
        pass
print("RESULT", weights["w"].min(), weights["w"].max())
"""
PLACES = dict.fromkeys(("before", "declared", "update", "part", "body", "joined", "loop"), "")
RIGHT = "RESULT 42.0 42.0"


def run(shell, *options, code=0, machines=2, folder="run", **lines):
    (shell.folder / "train.py").write_text(PROGRAM.format(**PLACES | lines))
    layout = "--coordinators", 1, "--machines", machines
    return shell.run("run", "--dir", folder, *layout, *options, "train.py", code=code)


ONES = "np.ones(3, np.float32)"
MISTAKES = {
    "must be in `state` too": {"before": "state = {}"},
    "or give it to `job.shard`": {"declared": "del state['moments']"},
    "a job has one `Sharded`": {"before": "state['other'] = samestep.Sharded(weights, first)"},
    "'tied' and 'w' share memory": {"before": "weights['tied'] = weights['w']"},
    "disagree on the arguments": {"before": "options['copies'] = rank + 1"},
    "elements of 'w' twice": {"part": f"moments.contribute(part, 'w', {ONES}, start=70)"},
    "does not fit the weights 'b'": {"part": "moments.contribute(part, 'b', np.ones(3))"},
    "after `finish`": {"part": f"moments.finish(part); moments.contribute(part, 'b', {ONES})"},
    "must stay float32": {"update": "piece.weights = piece.weights * np.float64(2)"},
    "returns nothing": {"update": "return piece.weights + 1"},
    "two runs of the update gave other weights": {"update": "piece.weights += rank"},
    "copies of the sharded state differ": {
        "before": "first = lambda piece: dict(m=np.zeros_like(piece.weights), r=np.array(rank))"
    },
    "call of update' came from rank 0": {"body": "if rank: return"},
}


@pytest.mark.slow
@pytest.mark.parametrize("words", MISTAKES)
def test_a_mistake_is_named_before_the_first_commit(shell, words):
    codes = {"two": Exit.NOT_REPRODUCIBLE, "cop": Exit.NOT_REPRODUCIBLE, "cal": Exit.MISMATCH}
    assert words in run(shell, code=codes.get(words[:3], Exit.USAGE), **MISTAKES[words]).err
    assert shell.run("status", "--dir", "run", "--json").json["step"] == 0


@pytest.mark.parametrize(
    "weights",
    [{}, [np.zeros(2)], {"w": np.zeros(2, int)}, {"w": np.zeros((2, 3)).T}, {"w": [0.0]}],
)
def test_weights_that_cannot_be_cut_are_refused(weights):
    with pytest.raises(samestep.UsageError, match="weights"):
        samestep.Sharded(weights, dict)


def test_it_may_be_made_after_join_and_beside_other_references(shell):
    lines = {"before": "w = weights['w']", "declared": "del state['moments']"}
    lines["joined"] = "job.shard(moments := samestep.Sharded(weights, first))"
    assert run(shell, loop="assert w is weights['w']", **lines).out.count(RIGHT) == 2


@pytest.mark.slow
def test_an_update_may_draw_random_numbers(shell):
    done = run(shell, update="piece.weights += np.float32(np.random.random() * 1e-3)")
    assert len({line.partition("RESULT")[2] for line in done.out.splitlines()} - {""}) == 1


FORK = """
def child_keeps_its_weights():
    if not os.fork():
        while not os.path.exists("ended"):
            time.sleep(0.01)
        os._exit(int(weights["w"].max() != 2))
"""


def test_no_weight_moves_and_no_write_or_fork_sees_another_workers(shell):
    loop = """if step.number == 0: child_keeps_its_weights()
        if step.number == 1: weights["w"] += 1
        if step.number == 3: weights["w"] -= 1
        if step.number == 5: open("ended", "w").close(); assert os.wait()[1] == 0"""
    before = FORK + "address = weights['w'].ctypes.data"
    part = "assert weights['w'].ctypes.data == address"
    done = run(shell, "--workers", 2, machines=1, before=before, loop=loop, part=part)
    assert done.out.count(RIGHT) == 2


def test_each_workers_weights_count_against_a_machines_memory(shell):
    small = "samestep.worker.sharded.fit.memory_limit = lambda: 5 << 20"
    said = run(shell, "--workers", 2, before=small, machines=1, code=Exit.USAGE).err
    assert "2.3 MiB for the weights" in " ".join(said.split())


def test_a_job_that_cannot_fit_says_what_it_needs(shell):
    small = "options['copies'] = 1; samestep.worker.sharded.fit.memory_limit = lambda: 4 << 20"
    said = " ".join(run(shell, before=small, machines=1, code=Exit.USAGE).err.split())
    assert "has 4.0 MiB of memory, and the job needs at least 4.6 MiB: 1.1 MiB for the" in said
    assert RIGHT in run(shell, before=small).out


@pytest.mark.slow
@pytest.mark.parametrize("options", [(), ("--recover", "origin")])
def test_a_resume_with_another_cut_is_refused_and_loses_nothing(shell, options):
    run(shell, "--until", 3, code=Exit.STOPPED)
    refused = run(shell, *options, code=Exit.USAGE, before="options['whole'] = ['b']")
    assert "the job began with one of other tensors" in refused.err
    assert run(shell).out.count(RIGHT) == 2


@pytest.mark.slow
@pytest.mark.parametrize("rank", [0, 1])
def test_one_ranks_edit_is_found_before_the_new_weights_replace_it(shell, rank):
    before = "options['copies'], options['whole'] = 1, ['w']"
    edit = f"weights['w'] += step.number == 2 and rank == {rank}"
    done = run(shell, before=before, loop=edit, code=Exit.NOT_REPRODUCIBLE)
    assert "step 3: the weights 'w' differ between rank 0 and rank 1" in done.err


@pytest.mark.slow
def test_a_fork_cannot_drop_the_sharded_state(shell):
    lines = {"declared": "del state['moments']"}
    run(shell, "--until", 3, code=Exit.STOPPED, joined="job.shard(moments)", **lines)
    shell.run("fork", "run", "--at", 3, "--dir", "fork")
    refused = run(shell, code=Exit.USAGE, folder="fork", joined="body = lambda _: None", **lines)
    assert "the program has no `Sharded`" in refused.err


@pytest.mark.slow
def test_a_finished_job_that_is_run_again_writes_a_lost_piece(shell):
    run(shell, "--checkpoint-dir", "shared", machines=1)
    shared = shell.folder / "shared"
    piece = listing_in(max(shared.glob("step-*")).read_bytes()).pieces[1]
    (file,) = shared.glob(f"blocks/{piece.digest.hex()}.*")
    file.unlink()
    assert RIGHT in run(shell, machines=1).out
    assert (samestep.load_sharded(shared)["w"]["m"] == 12).all()


@pytest.mark.slow
def test_frozen_weights_have_no_state_until_their_first_gradient(shell):
    before = "weights['late'], weights['never'] = np.ones((2, 20_000), 'f4')"
    before += "; options['frozen'] = ['late', 'never']"
    part = "if step.number >= 4: moments.contribute(part, 'late', np.ones(20_000, 'f4'))"
    run(shell, "--until", 4, code=Exit.STOPPED, before=before, part=part)
    states = samestep.load_sharded(shell.folder / "run")
    assert states["w"] and not states["late"] and not states["never"]
    assert run(shell, machines=3, before=before, part=part).out.count(RIGHT) == 3
    states = samestep.load_sharded(shell.folder / "run")
    assert (states["late"]["m"] == 4).all() and not states["never"]
    assert (samestep.load_state(shell.folder / "run")["weights"]["late"] == 7).all()


def test_round_sums_needs_16_bit_weights():
    with pytest.raises(samestep.UsageError, match="round_sums is for weights of bfloat16"):
        samestep.Sharded({"w": np.zeros(2, np.float32)}, dict, round_sums=True)
