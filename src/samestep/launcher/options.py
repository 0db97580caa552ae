"""The options that an agent runs with, and the limits on the size of a job."""

import math
import re
from dataclasses import dataclass, fields
from pathlib import Path

from samestep.core.entries import Policy, Recover
from samestep.core.errors import NOTICE_S, UsageError
from samestep.system.paths import Location

MAX_MACHINES = 10_000
MAX_LOCAL_MACHINES = 1024  # Agents that `samestep run` starts on one machine.
MAX_WORKERS = 1024
MAX_NOTICE_S = 86_400
_DEFAULT = Policy(machines=1)


@dataclass(frozen=True)
class AgentOptions:
    """The program to run, and then one field for each command-line option of the same name."""

    command: list[str]
    workers: int = 1
    threads: int = 1
    zone: str | None = None
    min_machines: int | None = None
    pool: str | None = None
    deadline: float = _DEFAULT.deadline_s
    machine_timeout: float = _DEFAULT.machine_timeout_s
    checkpoint_every: float | None = None
    notice: float = NOTICE_S
    keep_checkpoints: int = _DEFAULT.keep_checkpoints
    keep_older: int = 3
    keep_every: int | None = None
    recover: Recover = _DEFAULT.recover
    self_test: bool = False
    no_self_test: bool = False
    # Audits find a machine that computes wrongly. Without `balance` or a sharded pool they are off
    # unless this is given, since a rank may have data of its own. Give it if any rank can compute
    # any slot, and more than once. `job.steps` always needs it. See journal/audit.md.
    audit: float | None = None
    # It restores carried data that has no seal of this user's. It is off since the folder could
    # then choose what runs. Give it for your own job. See journal/trusting-a-folder.md.
    trust: bool = False
    checkpoint_dir: Location | None = None
    until: int | None = None
    replay_from: int | None = None  # Set only by a rerun, as in `samestep replay`.
    until_state: int | None = None  # Set only by `samestep run`. See `Policy`.
    caller: int | None = None  # A link to the only worker, which has started this job itself.
    verbose: bool = False

    def __post_init__(self) -> None:
        # A rerun may be of a script that only the job's own copy is left of.
        if self.caller is None and self.replay_from is None and not Path(self.command[0]).is_file():
            raise UsageError(f"there is no script {self.command[0]}: name a Python file")
        for name in "deadline", "machine_timeout":
            if not 0 < getattr(self, name) < math.inf:
                raise UsageError(f"{_flag(name)} must be a positive number of seconds")
        if not 0 <= (self.checkpoint_every or 0) < math.inf:
            raise UsageError("--checkpoint-every must be a number of seconds, 0 or more")
        if not 0 <= self.notice <= MAX_NOTICE_S:
            raise UsageError(f"--notice must be a number of seconds, from 0 to {MAX_NOTICE_S:,}")
        if self.audit is not None and not 0 <= self.audit <= 1:
            raise UsageError("--audit is the share of slots to compute again, from 0 to 1")
        if self.audit and self.recover is Recover.ORIGIN:
            raise UsageError("--recover origin lets no slot be computed twice, so drop --audit")
        if self.self_test and self.no_self_test:
            raise UsageError("give --self-test or --no-self-test, not both")
        if self.pool is not None:
            self.refuse_beside_pool(min_machines=self.min_machines)
            _pool_sizes(self.pool)
            if self.checkpoint_dir is None:
                raise UsageError(
                    "--pool needs --checkpoint-dir, a shared folder or a store from which the job "
                    "goes on when all its machines are gone"
                )

    def refuse_beside_pool(self, **given: object) -> None:
        for name, value in given.items():
            if self.pool is not None and value is not None:
                raise UsageError(f"--pool replaces {_flag(name)}, so give only one of them")

    def machines(self, given: int | None = None) -> int:
        """The most machines that the job uses. `given` is the command's `--machines`."""
        self.refuse_beside_pool(machines=given)
        return _pool_sizes(self.pool)[1] if self.pool else given or 1

    def policy(self, machines: int) -> Policy:
        if self.min_machines is not None and self.min_machines > machines:
            raise UsageError(f"--min-machines is above the job's {machines} machines")
        every_s = self.checkpoint_every
        return Policy(
            machines=machines,
            min_machines=_pool_sizes(self.pool)[0] if self.pool else self.min_machines,
            deadline_s=self.deadline,
            machine_timeout_s=self.machine_timeout,
            checkpoint_every_s=_DEFAULT.checkpoint_every_s if every_s is None else every_s,
            chooses_period=every_s is None and self.pool is not None,
            keep_checkpoints=self.keep_checkpoints,
            keep_older=self.keep_older,
            until=self.until,
            until_state=self.until_state,
            replay_from=self.replay_from,
            keep_every=self.keep_every,
            self_test=not self.no_self_test,
            self_test_new_job=self.self_test,
            recover=self.recover,
            pool=self.pool is not None,
            audit=self.audit,
        )

    def flags(self, *names: str) -> list[str]:
        """These options, or all of them, as they would be typed."""
        values = {name: getattr(self, name) for name in names or [f.name for f in fields(self)[1:]]}
        return [
            _flag(name) if value is True else f"{_flag(name)}={value}"
            for name, value in values.items()
            if value is not None and value is not False
        ]


def check_coordinator_count(count: int) -> None:
    if count not in (1, 3, 5):
        raise UsageError(f"a job has 1, 3 or 5 coordinators, not {count}")


def _pool_sizes(text: str) -> tuple[int, int]:
    match = re.fullmatch(r"(\d{1,9})-(\d{1,9})", text, re.ASCII)
    if not (match and 1 <= int(match[1]) <= int(match[2]) <= MAX_MACHINES):
        raise UsageError(
            f"--pool takes the least and the most machines, such as 8-32, from 1 to "
            f"{MAX_MACHINES:,}, and not {text!r}"
        )
    return int(match[1]), int(match[2])


def _flag(name: str) -> str:
    return f"--{name.replace('_', '-')}"
