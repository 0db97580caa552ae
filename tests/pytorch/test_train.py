"""`train` ends where the plain loop over `backward` does: in the same checkpoint, or stop."""

import re
from pathlib import Path

import pytest

pytestmark = pytest.mark.slow
pytest.importorskip("torch")

JOB = Path(__file__).with_name("updating_job.py")
ALL, UP, DOWN = 303_971, 601 * 4, 499 * 601  # Elements that the last step updates.


def run(shell, folder, loop, name, *options, code=0, env=None):
    options = options or ("--workers", 3)
    return shell.run("run", "--dir", folder, *options, JOB, loop, name, code=code, env=env)


def ending(shell, folder, job):
    """The digest of all the steps' sums, and the bytes of the last checkpoint."""
    last = max((shell.folder / folder / "agent-0" / "checkpoints").glob("step-*"))
    assert last.name.startswith("step-000000012")
    return re.search(r"12 steps, digest (\w+)", job.out + job.err)[1], last.read_bytes()


@pytest.fixture
def plain_ending(shell, cached):
    @cached
    def plain_ending(name, *options):
        return ending(shell, "plain", run(shell, "plain", "backward", name, *options))

    return plain_ending


def shared(job):
    [count] = set(re.findall(r"shared at the last step: (\d+)", job.out))
    return int(count)


def in_one_copy(job):
    [count] = set(re.findall(r"in one copy: (\d+)", job.out))
    return int(count)


@pytest.mark.parametrize(
    "layout",
    [("--workers", 1), ("--workers", 7), ("--machines", 2, "--workers", 2)],
    ids=["alone", "idle ranks", "two machines"],
)
def test_the_layout_changes_no_bit(shell, plain_ending, layout):
    job = run(shell, "train", "train", "Program", *layout)
    assert ending(shell, "train", job) == plain_ending("Program")
    assert shared(job) == in_one_copy(job) == ALL


def test_workers_with_threads(shell, plain_ending):
    layout = "--workers", 2, "--threads", 3
    job = run(shell, "train", "train", "Program", *layout)
    assert ending(shell, "train", job) == plain_ending("Program", *layout)
    assert shared(job) == in_one_copy(job) == ALL


@pytest.mark.parametrize(
    ("name", "least", "most"),
    [
        ("Momentum", ALL, ALL),
        ("Subclass", 0, 0),
        ("Sparse", 0, 0),
        ("HookOnOneRank", ALL, ALL),
        ("Clamps", ALL - UP - 1, ALL),
        ("SwapsOnOneRank", ALL, ALL),
        ("Aliases", ALL - UP - 601 - 499, ALL - UP - 601 - 499),
        ("AliasesInAFrozenHeap", ALL - UP - 601 - 499, ALL - UP - 601 - 499),
        ("LentMemory", ALL, ALL),
        ("TwoParametersInOneMemory", ALL - 601 - 8, ALL - 601 - 8),
        ("ForksInTheUpdate", ALL, ALL),
        ("ForksInC", ALL, ALL),
        ("LocksInTheUpdate", ALL, ALL),
        ("ForwardingOptimizer", 0, 0),
        ("GroupForEach", ALL, ALL),
        ("LeavesGradientsAlone", ALL, ALL),
        ("KeepsOldTensors", ALL - DOWN, ALL - DOWN),
        ("Reshapes", ALL - UP - 601 + 20, ALL - UP - 601 + 20),
        ("SecondOptimizer", ALL - 1, ALL - 1),
        ("Misaligned", ALL, ALL),
        ("Balanced", ALL, ALL),
        ("WithoutPageMap", 0, 0),
    ],
)
def test_a_program_gets_the_plain_loops_result(shell, plain_ending, name, least, most):
    """And what it leaves alone is still shared. Its own variables would not survive a self-test."""
    options = "--workers", 3, "--no-self-test"
    job = run(shell, "train", "train", name, *options)
    assert ending(shell, "train", job) == plain_ending(name, *options)
    assert least <= in_one_copy(job) <= min(most, shared(job))


@pytest.mark.parametrize(
    ("name", "code", "words"),
    [
        ("DecaysOnOneRank", 4, "down.weight"),
        ("RateOnOneRank", 4, "rank"),
        ("WritesInTheLoss", 4, "down.weight"),
        ("BreaksOnNan", 2, "'up.bias' turned NaN in the update of step 5"),
    ],
)
def test_a_program_gets_the_plain_loops_stop(shell, name, code, words):
    jobs = [run(shell, loop, loop, name, code=code) for loop in ("train", "backward")]
    assert all(words in " ".join(job.err.split()) for job in jobs)


@pytest.mark.parametrize(("first", "second"), [("train", "backward"), ("backward", "train")])
def test_a_job_resumes_in_the_other_loop(shell, plain_ending, first, second):
    run(shell, "run", "-", "Program", "--workers", 2, "--until", 6, code=75, env={"LOOP": first})
    job = run(shell, "run", "-", "Program", env={"LOOP": second})
    assert ending(shell, "run", job) == plain_ending("Program")
    assert shared(job) == in_one_copy(job) == (ALL if second == "train" else 0)


PHASES = [
    "OneCopy.__init__ 0",  # It has made the machine's memory, and not handed it out.
    "OneCopy.fill 0",
    "OneCopy.follow 0",
    "Update._apply 0",  # It has written a part of the optimizer's first state.
    "Update._norms 6",  # The others wait for it, and must take its norms themselves.
    "Sharing._meet 6",  # The others are writing.
    "Update._apply 6",
    "Update._write_share 6",  # It has written all, and not said so.
    "Update._note_update 6",
    "OneCopy.catch_up 6",
]


@pytest.mark.parametrize(
    "trap",
    [
        *(f"{action} {phase}" for action in ("kill", "pause") for phase in PHASES),
        *("exit Update._apply 6", "raise Update._apply 6"),
    ],
)
def test_a_worker_is_lost_in_the_update(shell, plain_ending, trap):
    options = "--workers", 3, "--deadline", 5
    job = run(shell, "train", "train", "Program", *options, env={"TRAP": trap})
    assert (shell.folder / "trap sprung").exists()
    assert ending(shell, "train", job) == plain_ending("Program", "--workers", 1)
    assert shared(job) == in_one_copy(job) == ALL


def test_a_worker_of_two_is_lost_in_the_shared_update(shell, plain_ending):
    """The new worker replays alone, and then shares the update again."""
    trap = {"TRAP": "kill OneCopy.catch_up 6"}
    job = run(shell, "train", "train", "Program", "--workers", 2, env=trap)
    assert "one worker is left" in job.err
    assert ending(shell, "train", job) == plain_ending("Program", "--workers", 1)
    assert shared(job) == in_one_copy(job) == ALL


def test_another_machine_gives_the_state_after_a_torn_update(shell, plain_ending):
    options = "--machines", 2, "--workers", 2
    job = run(shell, "train", "train", "Program", *options, env={"TRAP": "kill Update._apply 6"})
    assert (shell.folder / "trap sprung").exists()
    assert ending(shell, "train", job) == plain_ending("Program", "--workers", 1)


PROGRAM = """
import torch, samestep, samestep.torch

model = torch.nn.Linear(1, 1)
optimizer = torch.optim.Adam(model.parameters())
state = dict(model=model, optimizer=optimizer)
loss = lambda part: model(torch.ones(1)).sum()
{before}
with samestep.join(samestep.Manifest.from_counts([8]), seed=0, global_batch=2, state=state) as job:
    for _ in samestep.torch.train(job, model, {arguments}):
        {body}
"""


@pytest.mark.parametrize(
    ("before", "arguments", "message"),
    [
        ("", "loss, optimizer", "the call is train(job, model, optimizer, loss)"),
        ("", "optimizer, loss, clip=0", "clip must be the largest norm"),
        ("", "optimizer, loss, clip='high'", "clip must be the largest norm"),
        ("state['scaler'] = torch.amp.GradScaler('cpu')", "optimizer, loss", "use `backward`"),
        ("del state['optimizer']", "optimizer, loss", "Adam optimizer is not in the job's state"),
    ],
)
def test_a_mistake_is_named(shell, before, arguments, message):
    assert message in stop_message(shell, before=before, arguments=arguments, body="pass")


@pytest.mark.parametrize(
    "body",
    [
        "torch.nn.utils.clip_grad_norm_(model.parameters(), 1.0)",
        "torch.nn.utils.clip_grad_value_(model.parameters(), 1.0)",
        "optimizer.step()",
        "print([x.grad.data.cpu().norm() for x in model.parameters() if x.grad is not None])",
        "model.weight.grad[0] = 0",
        "model.weight.grad.data = torch.zeros(1, 1)",
    ],
)
def test_a_gradient_that_is_used_after_the_update_is_named(shell, body):
    message = stop_message(shell, before="", arguments="optimizer, loss", body=body)
    assert "uses the gradient of 'weight'" in message
    assert "pass clip=" in message


@pytest.mark.parametrize("body", ["model.bias.grad = None", "model.bias.grad.zero_()"])
def test_a_layer_that_is_held_still_after_the_update_is_named(shell, body):
    message = stop_message(shell, before="", arguments="optimizer, loss", body=body)
    assert "clears the gradient of 'bias' and not all others" in message


@pytest.mark.parametrize(
    "body",
    [
        "model.zero_grad()",
        "optimizer.zero_grad(set_to_none=False)",
        "model.bias.requires_grad, model.bias.grad = False, None",
        "model.bias.grad = None; model.bias.sum().backward()",
    ],
)
def test_clearing_gradients_for_another_reason_is_harmless(shell, body):
    before = "state['scale'] = scale = torch.ones(1, requires_grad=True)\n"
    before += "optimizer.add_param_group({'params': [scale]})\n"
    before += "loss = lambda part: model(scale).sum()"
    program = PROGRAM.format(before=before, arguments="optimizer, loss", body=body)
    (shell.folder / "train.py").write_text(program)
    shell.run("run", "--workers", 2, "--dir", "run", "train.py")


def stop_message(shell, **parts):
    (shell.folder / "train.py").write_text(PROGRAM.format(**parts))
    job = shell.run("run", "--workers", 2, "--dir", "run", "train.py", code=2)
    return " ".join(job.err.split())


def test_weights_that_cannot_move_are_still_updated_once_for_the_machine(shell):
    assert shared(run(shell, "train", "train", "LentMemory")) == ALL
