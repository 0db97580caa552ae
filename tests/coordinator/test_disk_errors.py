"""A disk that cannot be read is neither corrupt nor empty."""

import os
import shutil
import signal
import subprocess
from contextlib import closing
from pathlib import Path

import pytest
from test_ledger_files import PAYLOADS, fill

from samestep.protocol.consensus import Block, Outline, Write
from samestep.storage.ledger import DATABASE, Ledger, read_log
from tests.launcher.hosts import Hosts, kill_all, steps_in

SHARED = "--checkpoint-dir", "shared"


@pytest.fixture
def bad_disk(shell):
    """Each fault of `bad_disk.c` lasts while the test's folder has a file of its name."""
    library, source = shell.folder / "bad_disk.so", Path(__file__).with_name("bad_disk.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source, "-ldl"], check=True)
    shell.environment |= {"LD_PRELOAD": str(library), "BAD_LEDGERS": "*.sqlite"}
    for kind in "reads", "listings", "hangs", "history":
        shell.environment[f"BAD_{kind.upper()}"] = str(shell.folder / kind)


@pytest.mark.slow
def test_read_errors_leave_the_ledgers_as_they_are(shell, bad_disk):
    run = "run", "--dir", "run", shell.script, "--steps", 300
    shell.run(*run[:3], "--until", 200, *run[3:], code=75)
    (shell.folder / "reads").touch()
    assert "nothing is lost" in shell.run(*run, code=1).err
    assert "is corrupt" not in shell.run("status", "--dir", "run", code=1).err
    assert not list(shell.folder.glob("run/*/corrupt-*"))
    (shell.folder / "reads").unlink()
    assert shell.committed_steps() == 200
    shell.run(*run)


@pytest.mark.slow
def test_the_tools_pass_over_a_minority_of_unreadable_ledgers(shell, bad_disk):
    shell.run("run", "--dir", "run", "--until", 15, shell.script, code=75)
    (shell.folder / "reads").touch()
    one, two = ({"BAD_LEDGERS": f"*/coordinator-[{numbers}]/*.sqlite"} for numbers in ("1", "12"))
    assert shell.run("status", "--dir", "run", "--json", env=one).json["committed_steps"] == 15
    shell.run("status", "--dir", "run", env=two, code=1)


@pytest.mark.slow
def test_a_job_resumes_beside_one_ledger_that_stays_unreadable(shell, bad_disk):
    run, bad = ("run", "--dir", "run"), shell.folder / "run/coordinator-1" / DATABASE
    shell.run(*run, "--until", 15, shell.script, code=75)
    (shell.folder / "reads").touch()
    before, one = bad.read_bytes(), {"BAD_LEDGERS": "*/coordinator-1/*.sqlite"}
    assert str(bad) in shell.run(*run, "--until", 18, shell.script, code=75, env=one).err
    assert bad.read_bytes() == before
    # It is now behind, and another is unreadable.
    other = {"BAD_LEDGERS": "*/coordinator-0/*.sqlite"}
    assert shell.run("status", "--dir", "run", "--json", env=other).json["committed_steps"] == 18
    assert f"total {shell.total}," in shell.run(*run, shell.script, env=other).out
    (shell.folder / "reads").unlink()
    shell.run(*run, shell.script)
    shell.run("verify", "--dir", "run")


@pytest.mark.slow
def test_an_empty_ledger_does_not_outvote_an_unreadable_one(shell, bad_disk):
    run = "run", "--dir", "run", "--until", 15, shell.script
    shell.run(*run, code=75)
    shutil.rmtree(shell.folder / "run/coordinator-0")
    (shell.folder / "reads").touch()
    shell.run(*run, code=1, env={"BAD_LEDGERS": "*/coordinator-1/*.sqlite"})


def test_no_flipped_bit_in_the_first_page_leaves_a_ledger_unusable(tmp_path):
    sound = (fill(tmp_path / "sound") / DATABASE).read_bytes()
    column = sound.index(b"checksum INTEGER)")
    for at in 18, 19, *range(60, 64), *range(column, column + 8):
        for bit in 1, 2, 128:
            folder, content = tmp_path / "flipped", bytearray(sound)
            content[at] ^= bit
            folder.mkdir()
            (folder / DATABASE).write_bytes(content)
            with closing(Ledger(folder, coordinators=3)) as ledger:
                length = ledger.outline.length
                outline = Outline(((1, 0),), length + 1)
                ledger.write([Write(1, outline, True, Block(1, length, [b"more"]))])
            assert list(read_log(folder).payloads) in ([*PAYLOADS, b"more"], [b"more"])
            shutil.rmtree(folder)


def after(shell, status, steps):
    return shell.status_when(lambda now: now.committed_steps > status.committed_steps + steps)


def running(shell, *options):
    job = shell.start("run", "--dir", "run", *SHARED, *options, *shell.endless)
    shell.status_when(lambda now: now.committed_steps > 5)
    return job, shell.status_when(lambda now: all(each.pid for each in now.coordinators))


@pytest.mark.slow
def test_a_folder_that_cannot_be_listed_ends_no_agent_and_is_not_taken_for_empty(shell, bad_disk):
    job, status = running(shell, "--keep-every", 20, "--machine-timeout", 1)
    status = after(shell, status, 50)
    (shell.folder / "listings").touch()
    later = after(shell, status, 300)  # Over six seconds, so the agent has looked.
    assert later.agents == status.agents
    os.kill(later.agents[0].pid, signal.SIGKILL)
    shell.status_when(lambda now: "Stale file handle" in now.waiting_for)
    (shell.folder / "listings").unlink()
    assert after(shell, later, 100).faults[-1].step >= 40
    job.signal(signal.SIGTERM)
    job.ends_with(75)


@pytest.mark.slow
def test_a_lone_coordinator_comes_back_while_the_folder_gives_errors(shell, bad_disk):
    job, status = running(shell, "--coordinators", 1)
    (shell.folder / "listings").touch()
    os.kill(status.coordinators[0].pid, signal.SIGKILL)
    after(shell, status, 100)
    (shell.folder / "listings").unlink()
    job.signal(signal.SIGTERM)
    assert job.ends_with(75).err.count("restarting it") == 1


@pytest.mark.slow
def test_every_process_can_be_replaced_while_the_shared_folder_hangs(shell, bad_disk):
    job, status = running(shell, "--machines", 2)
    (shell.folder / "hangs").touch()
    first = sorted(status.coordinators, key=lambda each: each.leader)
    for victim in status.agents[1], *first:
        os.kill(victim.pid, signal.SIGKILL)
        status = shell.status_when(
            lambda now, dead=victim.pid: all(x.pid not in (dead, None) for x in now.coordinators)
        )
        after(shell, status, 30)
    (shell.folder / "hangs").unlink()
    job.signal(signal.SIGTERM)
    job.ends_with(75)
    assert steps_in(shell.folder / "shared") == shell.committed_steps()


@pytest.mark.slow
def test_a_leader_that_is_reading_a_slow_history_is_not_deposed(shell, bad_disk):
    shell.run("run", "--dir", "run", *SHARED, "--until", 5, shell.script, code=75)
    (shell.folder / "history").touch()
    shell.environment["SAMESTEP_SECRET"] = shell.secret
    addresses = [shell.address() for _ in range(3)]
    common = "--coordinators", ",".join(addresses), *SHARED
    coordinators = [
        shell.start("coordinator", "--listen", each, "--dir", f"new-{at}", "--verbose", *common)
        for at, each in enumerate(addresses)
    ]
    # It has its run's number, as from a launcher, so that it calls while the leader is reading.
    line = "agent", "--dir", "agent", "--run", 2, "--machine-timeout", 1, *common, shell.script
    agent = shell.start(*line)
    shell.run("resume", *common[:2], "--timeout", 100)
    agent.ends_with(0)
    kill_all(shell, *coordinators)


@pytest.mark.slow
def test_a_checkpoint_whose_read_hangs_gives_way_to_an_older_one(shell):
    run = "run", "--dir", "run", "--keep-every", 4, "--deadline", 2, "--machine-timeout", 2
    job = shell.start(*run, shell.script, "--gate", "open")
    shell.status_when(lambda now: now.committed_steps == 10)
    kill_all(shell, job)
    (newest,) = shell.folder.glob("run/agent-0/checkpoints/step-000000008-*")
    newest.unlink()
    os.mkfifo(newest)
    assert f"total {shell.total}," in shell.run(*run, shell.script).out


@pytest.mark.slow
def test_a_host_is_launched_again_while_the_shared_folder_hangs(shell, bad_disk):
    hosts = Hosts(shell, "ab", *SHARED, *shell.endless)
    steps = hosts.reach(5).committed_steps
    (shell.folder / "hangs").touch()
    old = hosts.commands[1].process
    old.kill()
    old.wait()
    before = shell.status_when(lambda now: len(now.agents) == 1, hosts.target)
    hosts.commands[1] = shell.start(*old.args, program=())
    hosts.reach(max(steps, before.committed_steps) + 30)
    (shell.folder / "hangs").unlink()
    hosts.kill()
