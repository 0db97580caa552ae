"""Hosts on loopback addresses, named by letters. Each keeps its own `--dir` between starts."""

import os
import signal
from contextlib import suppress

from samestep.client import Target
from samestep.storage.rollback_guard import remove_note
from samestep.storage.run_files import RunFiles


def network_of_this_process():
    return f"127.{1 + os.getpid() // 250 % 250}.{os.getpid() % 250}"  # Apart from other tests'.


class Hosts:
    def __init__(self, shell, letters, *arguments, moved=0, disks=None, without=""):
        """With `moved`, the same disks have other addresses. `disks` gives each host another's."""
        self._shell, self.letters = shell, letters
        if not (secret := shell.folder / "secret").exists():
            secret.write_text(shell.secret)
        shell.environment["SAMESTEP_SECRET_FILE"] = "secret"
        network = network_of_this_process()
        names = {letter: f"{network}.{ord(letter) + moved}" for letter in letters}
        hosts = "--hosts", ",".join(names.values())
        self.commands = [
            shell.start("launch", *hosts, "--host", name, "--dir", disk, *arguments)
            for disk, name in zip(disks or letters, names.values(), strict=True)
            if disk not in list(without)
        ]
        self.target = Target(
            None,
            tuple(f"{names[letters[at % len(letters)]]}:{29610 + at}" for at in range(3)),
            shell.secret.encode(),
        )

    def reach(self, step):
        return self._shell.status_when(lambda now: now.committed_steps >= step, self.target)

    def ends_with(self, code):
        return "".join(command.ends_with(code).err for command in self.commands)

    def kill(self):
        kill_all(self._shell, *self.commands)

    def reboot(self):
        for address in self.target.addresses:
            remove_note(address)


def kill_all(shell, *commands):
    """Kills a job outright. It must be the test's only one."""
    for command in commands:
        command.signal(signal.SIGKILL)
        command.process.wait()
    for pid in shell.processes():
        with suppress(ProcessLookupError):
            os.kill(pid, signal.SIGKILL)
    shell.until(lambda: not shell.processes())


def entries_in(folder):
    return list(RunFiles(folder).payloads())


def steps_in(folder):
    return RunFiles(folder).history().cursor
