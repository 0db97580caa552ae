"""Blocks in a shared folder are half written, late, lost and damaged, and no checkpoint suffers."""

import signal
import time
from contextlib import suppress

import psutil
import pytest

import samestep

from . import blocks_worker

pytestmark = pytest.mark.slow


class Job:
    def __init__(self, shell, *options):
        self.shell, self.shared = shell, shell.folder / "shared"
        layout = "--coordinators", 1, "--machines", 4, "--workers", 1, "--checkpoint-every", 0.3
        where = "--dir", "run", "--checkpoint-dir", "shared"
        self.command = shell.start("run", *where, *layout, *options, blocks_worker.__file__)

    def saved(self):
        return {int(x.name.split("-")[1]) for x in self.shared.glob("step-*.safetensors")}

    def blocks(self):
        return {path: int(path.name.split(".")[1]) for path in self.shared.glob("blocks/*")}

    def saves(self, count):
        for _ in range(count):
            before = max(self.saved(), default=-1)
            self.shell.until(lambda before=before: max(self.saved(), default=-1) > before)

    def processes(self):
        return [root := psutil.Process(self.command.process.pid), *root.children(recursive=True)]

    def pause_in_a_write(self):
        while True:
            assert self.command.process.poll() is None, self.command.err
            send(processes := self.processes(), signal.SIGSTOP)
            if max(self.blocks().values()) > max(self.saved()):
                return processes
            send(processes, signal.SIGCONT)
            time.sleep(0.02)

    def broken_promises(self, end):
        broken = []
        for step in sorted({0, blocks_worker.NAMED_AT, end, *self.saved()}):
            try:
                found, right = samestep.load_state(self.shared, step), blocks_worker.state_at(step)
                broken += [f"{x} of step {step}" for x in right if (found[x] != right[x]).any()]
            except samestep.DataError as error:
                broken.append(str(error))
        return broken


def send(processes, number):
    for process in processes:
        with suppress(psutil.NoSuchProcess):
            process.send_signal(number)


def test_every_kept_checkpoint_is_right_and_no_orphan_stays(shell):
    job = Job(shell)
    shell.until(lambda: max(job.saved(), default=0) > blocks_worker.NAMED_AT)
    job.saves(2)
    send(job.pause_in_a_write(), signal.SIGKILL)
    blocks, newest = job.blocks(), max(job.saved())
    shared = [x for x in sorted(blocks) if sum(y.name[:32] == x.name[:32] for y in blocks) > 1]
    own = [path for path, step in blocks.items() if step == newest and path not in shared]
    orphans = [path for path, step in blocks.items() if step > newest and path not in shared]
    shared[0].unlink()
    for path in shared[-1], own[0]:
        path.write_bytes(bytes(path.stat().st_size))

    job = Job(shell)
    job.saves(2)
    status = shell.run("status", "--dir", "run", "--json").json
    late = psutil.Process(status["agents"][-1]["pid"])
    send([each for each in job.pause_in_a_write() if each != late], signal.SIGCONT)
    time.sleep(1)
    late.resume()
    job.saves(2)
    shell.until(lambda: not any(path.exists() for path in orphans + own))
    job.command.signal(signal.SIGTERM)
    job.command.ends_with(75)
    end = shell.run("status", "--dir", "run", "--json").json["committed_steps"]
    assert not job.broken_promises(end)
    shell.run("verify", "--dir", "run")


def test_the_check_notices_blocks_that_went_with_the_checkpoint_that_wrote_them(shell):
    job = Job(shell, "--until", 12)
    job.command.ends_with(75)
    assert not job.broken_promises(12)
    for path, step in job.blocks().items():
        if step < 12:
            path.unlink()
    assert any("of step 12 is missing" in each for each in job.broken_promises(12))


def test_a_checkpoint_that_every_machine_has_found_damaged_goes_in_its_turn(shell):
    job = Job(shell, "--machines", 1, "--until", 14)
    job.command.ends_with(75)
    own = [path for path, step in job.blocks().items() if step == 13]
    own[0].write_bytes(bytes(own[0].stat().st_size))
    job = Job(shell, "--machines", 1)
    job.saves(8)
    job.command.signal(signal.SIGTERM)
    job.command.ends_with(75)
    assert "is damaged" in job.command.err
    assert 13 not in job.saved()
    assert not own[0].exists()
