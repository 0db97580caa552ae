"""Sums that are shared among threads, or cut unevenly among many machines, keep their bits."""

import random
import signal
from pathlib import Path

import psutil
import pytest

from . import records
from .check import check
from .cluster import send

pytestmark = pytest.mark.slow

WORKER = Path(__file__).with_name("worker.py")
STATUS = "status", "--json", "--dir", "run"


def advance(shell):
    """By enough steps for the slices to change twice."""
    start = shell.status_when(lambda status: True).committed_steps
    shell.status_when(lambda status: status.committed_steps >= start + 9)


@pytest.mark.parametrize(("machines", "workers"), [(1, 5), (7, 1)])
def test_large_sums_have_the_serial_bits_through_faults(shell, machines, workers):
    """Nothing that is paused here is ever woken."""
    shape = "--machines", machines, "--workers", workers, "--spares", 1
    limits = "--deadline", 2, "--machine-timeout", 2
    job = "--records", "records", "--mix", "layers", "--large", 8_000_000, "--slots", 11
    run = shell.start("run", "--dir", "run", *shape, *limits, WORKER, *job, "--steps", 10**6)
    rng = random.Random(machines)
    for harm in "worker", "idlers", "agent", "worker":
        advance(shell)
        ranks = [each["pid"] for each in shell.run(*STATUS).json["workers"]]
        worker = psutil.Process(rng.choice(ranks))
        agent = worker.parent()
        if harm == "idlers":
            send([each for each in agent.children() if each.pid not in ranks], signal.SIGSTOP)
        send([agent if harm == "agent" else worker], signal.SIGKILL)
    advance(shell)
    run.signal(signal.SIGTERM)
    run.ends_with(75)
    assert check(records.load(shell.folder / "records"), finished=False) == []
