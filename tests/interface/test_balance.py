"""Slow workers and machines give their work away, and no bit changes."""

import os
import re
import signal
from collections import Counter
from pathlib import Path

import pytest

PROGRAM = Path(__file__).with_name("programs") / "uneven.py"
slow = pytest.mark.slow


def start(shell, machines, workers, *arguments, options=(), folder=None):
    layout = "--machines", machines, "--workers", workers, "--coordinators", 1, *options
    folder = folder or f"run-{len(shell.commands)}"
    return shell.start("run", "--dir", folder, *layout, PROGRAM, *arguments)


def digest(command):
    return command.ends_with(0).out.split()[-1]


def slots_by_rank(command, step):
    return Counter(map(int, re.findall(rf"\[rank (\d+)\] computed {step} ", command.out)))


@pytest.mark.parametrize(
    "form", ["map_reduce", *(pytest.param(x, marks=slow) for x in ("rounds", "listed"))]
)
@pytest.mark.parametrize("machines", [1, pytest.param(3, marks=slow)])
def test_balance_changes_no_bit_through_a_kill(shell, form, machines):
    balanced = start(shell, machines, 3, form, "--balance", "--slow", 1, "--die-at", 7)
    assert digest(balanced) == digest(start(shell, 1, 2, form))
    assert (shell.folder / "died").exists()


@slow
def test_a_slow_worker_computes_fewer_slots_only_with_balance(shell):
    fixed, balanced = (start(shell, 1, 3, "rounds", "--slow", 1, *on) for on in ([], ["--balance"]))
    assert digest(fixed) == digest(balanced)
    assert slots_by_rank(fixed, 9) == {0: 8, 1: 8, 2: 8}
    assert slots_by_rank(balanced, 9)[1] < 8
    assert slots_by_rank(balanced, 9).total() == 24


@slow
def test_a_slow_machine_gives_slots_to_the_others(shell):
    arguments = "map_reduce", "--steps", 40
    balanced = start(shell, 3, 1, *arguments, "--balance", "--slow", 1)
    assert digest(balanced) == digest(start(shell, 1, 2, *arguments))
    assert slots_by_rank(balanced, 38)[1] < 8


@slow
@pytest.mark.parametrize("rank", [0, 4])
def test_survivors_cover_a_lost_machine_evenly_and_it_comes_back(shell, rank):
    arguments = "map_reduce", "--steps", 150
    job = start(
        shell, 4, 2, *arguments, "--balance", options=["--machine-timeout", 2], folder="run"
    )
    seen = shell.status_when(lambda now: now.committed_steps > 5)
    lost = next(each.pid for each in seen.agents if each.id == seen.workers[rank].agent)
    os.kill(lost, signal.SIGSTOP)
    # A worker that becomes rank 0 starts again, and its machine follows until it has caught up.
    seen = shell.status_when(lambda now: now.machines == 3 and not (rank == 0 and now.following))
    shrunk = seen.committed_steps
    shell.status_when(lambda now: now.committed_steps > shrunk + 3)
    os.kill(lost, signal.SIGCONT)
    shell.status_when(lambda now: now.machines == 4)
    assert digest(job) == digest(start(shell, 1, 4, *arguments))
    step = next(each for each in (shrunk + 2, shrunk + 3) if each % 6 != 5)  # Not a short one.
    counts = slots_by_rank(job, step)
    audits = 2 * (counts.total() > 24)  # In an audited step, each worker repeats one slot.
    assert [counts[rank] + counts[rank + 1] for rank in (0, 2, 4)] == [8 + audits] * 3


@slow
def test_a_slow_machine_stays_relieved_while_another_is_lost_and_comes_back(shell):
    arguments, options = ("map_reduce", "--steps", 150), ["--machine-timeout", 2]
    job = start(shell, 4, 1, *arguments, "--balance", "--slow", 1, options=options, folder="run")
    seen = shell.status_when(lambda now: now.slow_machines and now.committed_steps > 20)
    lost = next(each.pid for each in seen.agents if each.id == seen.workers[3].agent)
    os.kill(lost, signal.SIGSTOP)
    shrunk = shell.status_when(lambda now: now.machines == 3).committed_steps
    shell.status_when(lambda now: now.committed_steps > shrunk + 3)
    os.kill(lost, signal.SIGCONT)
    back = shell.status_when(lambda now: now.machines == 4).committed_steps
    assert digest(job) == digest(start(shell, 1, 4, *arguments))
    # An even share is 6 or 8. A slot that is computed again counts once.
    slots = Counter(step for step, _ in set(re.findall(r"rank 1\] computed (\d+) (\d+)", job.out)))
    assert max(slots[str(step)] for step in range(seen.committed_steps, back + 2)) < 6


@slow
def test_a_machine_that_stays_slow_changes_places_with_a_spare(shell):
    arguments, options = ("map_reduce", "--steps", 60), ["--machine-timeout", 2, "--spares", 1]
    job = start(shell, 3, 1, *arguments, "--slow", 1, options=options, folder="run")
    before = shell.status_when(lambda now: now.slow_machines)
    ((address, cost_s),) = before.slow_machines
    assert cost_s > 0
    assert address == next(a for a in before.agents if a.id == before.workers[1].agent).address
    after = shell.status_when(lambda now: now.faults)
    assert after.faults[0].reason == f"a spare took over from {address}, which stayed slow"
    assert [agent.address for agent in after.agents if agent.spare] == [address]
    assert digest(job) == digest(start(shell, 1, 4, *arguments))


@slow
def test_a_body_that_leaves_slots_unclaimed_is_stopped(shell):
    error = start(shell, 1, 2, "unfinished", "--balance").ends_with(3).err
    assert "not from every slot" in error


@slow
def test_a_new_leader_keeps_a_slow_machines_count_of_slots(shell):
    job = start(shell, 3, 1, "map_reduce", "--steps", 80, "--balance", "--slow", 1, folder="run")
    seen = shell.status_when(lambda now: now.slow_machines and now.committed_steps > 20)
    os.kill(next(each.pid for each in seen.coordinators if each.leader), signal.SIGKILL)
    faults = shell.status_when(lambda now: any("leader" in x.reason for x in now.faults)).faults
    digest(job)
    first = next(fault.step for fault in faults if "leader" in fault.reason)
    assert max(slots_by_rank(job, step)[1] for step in range(first, first + 3)) < 8
