"""Real jobs without faults. The programs check their own results, so exiting 0 is the proof."""

import re
from pathlib import Path

import pytest

PROGRAMS = Path(__file__).with_name("programs")
ROOT = Path(__file__).parents[2]
ONE_PROCESS_EACH = ("--no-self-test",)  # For programs that watch their own process across steps.


def digest_of_run(shell, machines, workers, program, *arguments, options=()):
    folder = f"run-{len(shell.commands)}"
    layout = "--machines", machines, "--workers", workers, "--coordinators", 1, *options
    shell.run("run", *layout, "--dir", folder, PROGRAMS / program, *arguments)
    return shell.run("status", "--dir", folder, "--json").json["digest"]


@pytest.mark.slow
def test_twelve_workers_give_one_digest_however_they_are_placed(shell):
    address = shell.address()
    common, secret = ("--coordinators", address), {"SAMESTEP_SECRET": shell.secret}
    coordinator = shell.start("coordinator", "--listen", address, *common, "--dir", "c", env=secret)
    program = PROGRAMS / "train.py", 0
    agents = [
        shell.start(
            "agent", *common, "--machines", 3, "--workers", n, "--dir", n, *program, env=secret
        )
        for n in (2, 7, 3)
    ]
    for agent in agents:
        agent.ends_with(0)
    uneven = shell.run("status", *common, "--json", env=secret).json["digest"]
    coordinator.process.terminate()
    coordinator.ends_with(0)
    assert digest_of_run(shell, 1, 12, "train.py", 0) == uneven
    assert digest_of_run(shell, 3, 4, "train.py", 0) == uneven


@pytest.mark.parametrize(
    ("machines", "workers"),
    [(1, 1), (1, 5), *(pytest.param(*each, marks=pytest.mark.slow) for each in [(4, 4), (6, 9)])],
)
def test_fixed_slots_give_the_golden_digest_at_any_world_size(shell, machines, workers):
    assert digest_of_run(shell, machines, workers, "train.py", 48) == "ddf137a3f87595cc"


@pytest.mark.parametrize(
    ("machines", "workers"),
    [(3, 1), *(pytest.param(*each, marks=pytest.mark.slow) for each in [(1, 1), (1, 4), (5, 3)])],
)
def test_every_collective_gives_the_reference_bits(shell, machines, workers):
    assert digest_of_run(shell, machines, workers, "collectives.py") == "e76906fde80f7aac"


@pytest.mark.slow
def test_packing_small_keys_changes_no_digest(shell):
    packed = digest_of_run(shell, 2, 1, "layers.py", "map_reduce")
    assert digest_of_run(shell, 1, 1, "layers.py", "explicit") == packed
    assert digest_of_run(shell, 1, 6, "layers.py", "explicit") == packed  # One rank is idle.


@pytest.mark.slow
def test_slots_that_call_in_another_order_give_the_same_digest(shell):
    """The odd slot shares a worker in the first job, and has a machine to itself in the second."""
    shuffled = digest_of_run(shell, 1, 2, "layers.py", "shuffled")
    assert digest_of_run(shell, 4, 1, "layers.py", "shuffled") == shuffled


@pytest.mark.slow
@pytest.mark.parametrize("size", [600_000, 30_000], ids=["alone", "packed"])
def test_nothing_that_a_program_does_to_its_arrays_reaches_a_result(shell, size):
    program = "meddling.py", size
    spread = digest_of_run(shell, 2, 2, *program, options=ONE_PROCESS_EACH)
    assert spread == digest_of_run(shell, 1, 1, *program, options=ONE_PROCESS_EACH)


def test_many_slots_on_one_worker_need_few_buffers(shell):
    out = shell.run("run", *ONE_PROCESS_EACH, "--dir", "run", PROGRAMS / "accumulating.py").out
    assert 1 <= int(re.search(r"buffers: (\d+)", out)[1]) <= 8 + 2  # log2(256), and the result.


@pytest.mark.slow
@pytest.mark.parametrize("calls", ["in order", "rotated"])
def test_packs_do_not_pile_up(shell, calls):
    """A pack for each of the 40 steps would be 140 MiB, and one for each of the 64 slots 220."""
    out = shell.run("run", *ONE_PROCESS_EACH, "--dir", "run", PROGRAMS / "hoarding.py", calls).out
    assert 1 <= int(re.search(r"MiB: (\d+)", out)[1]) <= 70
