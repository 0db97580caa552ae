"""The options of `agent`. `run` and `launch` take the same ones, and pass them on to it."""

import inspect
import math
from collections.abc import Callable
from dataclasses import dataclass, fields
from functools import wraps
from pathlib import Path
from typing import Annotated, Any

from typer import Argument, Option

from samestep.cli.options import MAX_WORKERS, CheckpointDir, Verbose
from samestep.core.entries import Policy
from samestep.core.errors import UsageError

_DEFAULT = Policy(machines=1)


@dataclass(frozen=True)
class AgentOptions:
    command: Annotated[
        list[str],
        Argument(metavar="SCRIPT", help="The program that workers run, then its arguments."),
    ]
    workers: Annotated[int, Option(min=1, max=MAX_WORKERS, help="Workers on each machine.")] = 1
    threads: Annotated[int, Option(min=1, help="Compute threads in each worker.")] = 1
    min_machines: Annotated[
        int | None, Option(min=1, help="Shrink as far as this when machines are lost.")
    ] = None
    deadline: Annotated[
        float, Option(metavar="SECONDS", help="How far a rank may lag the others.")
    ] = _DEFAULT.deadline_s
    machine_timeout: Annotated[
        float, Option(metavar="SECONDS", help="How long a machine may be silent.")
    ] = _DEFAULT.machine_timeout_s
    checkpoint_every: Annotated[
        float, Option(metavar="SECONDS", help="The time between checkpoints.")
    ] = _DEFAULT.checkpoint_every_s
    keep_checkpoints: Annotated[
        int, Option(min=2, help="Checkpoints to keep, besides the initial one.")
    ] = _DEFAULT.keep_checkpoints
    keep_every: Annotated[
        int | None,
        Option(min=1, metavar="STEPS", help="Also keep a checkpoint of every so many steps."),
    ] = None
    no_self_test: Annotated[
        bool, Option("--no-self-test", help="Do not restore a worker in a new job's third step.")
    ] = False
    checkpoint_dir: CheckpointDir = None
    until: Annotated[
        int | None, Option(min=0, metavar="STEP", help="Checkpoint and stop on entering this step.")
    ] = None
    replay_from: Annotated[int | None, Option(min=0, hidden=True)] = None  # For `samestep replay`.
    verbose: Verbose = False

    def __post_init__(self) -> None:
        if not Path(self.command[0]).is_file():
            raise UsageError(f"there is no script {self.command[0]}: name a Python file")
        for name in "deadline", "machine_timeout":
            if not 0 < getattr(self, name) < math.inf:
                raise UsageError(f"{_flag(name)} must be a positive number of seconds")
        if not 0 <= self.checkpoint_every < math.inf:
            raise UsageError("--checkpoint-every must be a number of seconds, 0 or more")

    def policy(self, machines: int) -> Policy:
        if self.min_machines is not None and self.min_machines > machines:
            raise UsageError(f"--min-machines is above the job's {machines} machines")
        return Policy(
            machines=machines,
            min_machines=self.min_machines,
            deadline_s=self.deadline,
            machine_timeout_s=self.machine_timeout,
            checkpoint_every_s=self.checkpoint_every,
            keep_checkpoints=self.keep_checkpoints,
            until=self.until,
            replay_from=self.replay_from,
            keep_every=self.keep_every,
            self_test=not self.no_self_test,
        )

    def flags(self, *names: str) -> list[str]:
        """These options, or all of them, as they would be typed."""
        values = {name: getattr(self, name) for name in names or [f.name for f in fields(self)[1:]]}
        return [
            _flag(name) if value is True else f"{_flag(name)}={value}"
            for name, value in values.items()
            if value is not None and value is not False
        ]


def takes_agent_options(command: Callable[..., None]) -> Callable[..., None]:
    """Shows Typer the fields of `AgentOptions` in place of the command's first parameter."""
    shared = inspect.signature(AgentOptions).parameters
    own = list(inspect.signature(command).parameters.values())[1:]

    @wraps(command)
    def gather(**values: Any) -> None:
        command(AgentOptions(**{name: values.pop(name) for name in shared}), **values)

    parameters = [each.replace(kind=each.KEYWORD_ONLY) for each in (*own, *shared.values())]
    gather.__signature__ = inspect.Signature(parameters)  # type: ignore[attr-defined]
    gather.__annotations__ = {each.name: each.annotation for each in parameters}
    return gather


def _flag(name: str) -> str:
    return f"--{name.replace('_', '-')}"
