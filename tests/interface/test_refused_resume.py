"""A resume that is refused, or that fails before it commits a step, changes nothing."""

import pytest
from msgspec.structs import replace

from samestep.core.entries import (
    Commit,
    Finish,
    Halt,
    Machine,
    Policy,
    Resize,
    Settings,
    Start,
    StateSource,
    Timing,
    View,
)
from samestep.core.errors import Exit
from samestep.postmortem.ledger_reader import LedgerReader
from samestep.protocol.history import History

from .small_jobs import result, run, status, write

SCHEDULE = "if job.rank == 0: print('pass', n)\nstate['w'][1] += n / (len(data_ids) // 4)"
CHANGES = {
    "a schedule that follows the limit": (16, "", 4),
    "a lower limit": (3, "", 2),
    "another state": (16, "state['more'] = 0", 2),
    "a crash after join": (16, "gradient = None", 1),
}


def program(shell, steps=12, before=""):
    before = f"data_ids = range(4 * {steps})\n{before}"
    write(shell, before=before, loop=SCHEDULE, steps=100)
    path = shell.folder / "train.py"
    path.write_text(path.read_text().replace("slots=4,", f"slots=4, steps={steps},"))


@pytest.mark.slow
@pytest.mark.parametrize("change", CHANGES)
def test_a_finished_job_stays_finished_and_its_command_still_works(shell, change):
    program(shell)
    run(shell)
    before = status(shell)
    steps, line, code = CHANGES[change]
    program(shell, steps, line)
    run(shell, code=code)
    after = status(shell)
    for fact in "state", "committed_steps", "total_steps", "digest", "checkpoints":
        assert after[fact] == before[fact]
    assert "finished, and a resume changed nothing" in shell.run("status", "--dir", "run").out
    program(shell)
    again = run(shell)
    assert (result(again), again.messages) == (12, []) and "pass" not in again.out
    shell.run("verify", "--dir", "run")


@pytest.mark.slow
def test_a_stopped_job_goes_on_under_its_own_program(shell):
    program(shell)
    run(shell, "--until", 6, code=75)
    program(shell, 16)
    run(shell, code=4)
    assert [status(shell)[fact] for fact in ("state", "total_steps")] == ["stopped", 12]
    program(shell)
    again = run(shell)
    assert result(again) == 12 and "pass 0" not in again.out
    assert LedgerReader.read(shell.folder / "run").in_force(Start, 8).limit == 12


FIRST = Start(Settings("", 1, ((0, 1),), 1, 1, False), 1, "", ("a.py",), "", {})
LONGER = replace(FIRST, limit=3)


def history_after(*entries):
    finished = FIRST, commit(0), Finish(1), Halt(Exit.FINISHED, "", (), 0)
    return LedgerReader([*finished, *entries]).history


def commit(step):
    return Commit(step, 1, 1, 0, 0, 0, (), b"", {}, Timing(), 0)


def test_an_extension_that_committed_nothing_can_be_taken_back():
    assert not history_after(LONGER).objection(FIRST)
    assert "the limit in steps was 3" in history_after(LONGER, commit(1)).objection(FIRST)


def test_only_the_changed_program_is_doubted():
    refused = LONGER, Halt(Exit.NOT_REPRODUCIBLE, "", (), 0)
    assert not history_after(*refused, FIRST).refuted
    assert history_after(*refused, LONGER).refuted


def test_an_older_ledger_that_went_on_after_a_refusal_keeps_its_program():
    history = history_after(LONGER, Halt(Exit.NOT_REPRODUCIBLE, "", (), 0), commit(1))
    assert (history.limit, history.finished) == (3, False)


def view_of(size, base=1):
    machines = tuple(Machine(number, "", 1, "") for number in range(size))
    return View(1, machines, 0, StateSource.LIVE, None, (), (), (), "", 0.0, policy=Policy(base))


def resized(*later):
    """The history of a job that has been asked to grow from one machine to two."""
    history = History()
    for index, entry in enumerate([view_of(1), Resize(2, 1), *later]):
        is_commit = entry is Commit
        commit = Commit(history.cursor, 1, 1, 0, 0, 0, (), b"", {}, Timing(), 0.0)
        history.apply(index, commit if is_commit else entry)
    return history


@pytest.mark.parametrize("code", [Exit.USAGE, Exit.FAILED, Exit.NOT_REPRODUCIBLE])
def test_a_failed_run_leaves_the_size_at_which_the_job_last_committed(code):
    failure, stop = Halt(code, "", (), 0.0), Halt(Exit.STOPPED, "", (), 0.0)
    grown = view_of(2), Commit
    assert resized(*grown, view_of(2), failure).resize == Resize(2, 1)
    assert resized(*grown, view_of(3, base=3), failure).resize == Resize(2, 1)
    assert resized(*grown, Resize(3, 1), Commit, view_of(3), failure).resize == Resize(2, 1)
    assert resized(Commit, view_of(2), failure).resize is None  # The size may be the cause.
    assert resized(*grown, stop, failure).resize is None
    assert resized(*grown, view_of(3, base=3), Commit, failure).resize is None
