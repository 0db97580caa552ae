"""The options of `agent`. `run` and `launch` take the same ones, and pass them on to it."""

import inspect
from collections.abc import Callable
from functools import wraps
from typing import Annotated, Any

from typer import Argument, Option

from samestep.cli.options import CheckpointDir, Trust, Verbose
from samestep.core.entries import Recover
from samestep.launcher.options import MAX_WORKERS, AgentOptions

# How the command line shows each field of `AgentOptions`, which itself has the defaults.
_ANNOTATIONS: dict[str, object] = {
    "command": Annotated[
        list[str],
        Argument(metavar="SCRIPT", help="The program that workers run, then its arguments."),
    ],
    "workers": Annotated[int, Option(min=1, max=MAX_WORKERS, help="Workers on each machine.")],
    "threads": Annotated[int, Option(min=1, help="Compute threads in each worker.")],
    "zone": Annotated[
        str | None, Option(metavar="NAME", help="The rack or zone that this machine is in.")
    ],
    "min_machines": Annotated[
        int | None, Option(min=1, help="Shrink as far as this when machines are lost.")
    ],
    "pool": Annotated[
        str | None,
        Option(metavar="LEAST-MOST", help="Run on machines that come and go, such as 8-32."),
    ],
    "deadline": Annotated[
        float, Option(metavar="SECONDS", help="How far a rank may lag the others.")
    ],
    "machine_timeout": Annotated[
        float, Option(metavar="SECONDS", help="How long a machine may be silent.")
    ],
    "checkpoint_every": Annotated[
        float | None,
        Option(
            metavar="SECONDS",
            help="The longest time between checkpoints.",
            show_default="300, or less if a pool finds that it pays",
        ),
    ],
    "notice": Annotated[
        float, Option(metavar="SECONDS", help="How long this machine has left after SIGTERM.")
    ],
    "keep_checkpoints": Annotated[
        int, Option(min=2, help="Checkpoints to keep, besides the initial one.")
    ],
    "keep_older": Annotated[
        int,
        Option(min=0, max=10, help="Also keep some that are 1, 4, 16 ... hours old: so many ages."),
    ],
    "keep_every": Annotated[
        int | None,
        Option(min=1, metavar="STEPS", help="Also keep a checkpoint of every so many steps."),
    ],
    "recover": Annotated[
        Recover,
        Option(
            help="With origin, a lost worker makes all replay from step 0. With lossy, the job may "
            "lose data that the program carries outside its state."
        ),
    ],
    "self_test": Annotated[
        bool, Option("--self-test", help="Restart a worker in a new job's third step, as a test.")
    ],
    "no_self_test": Annotated[
        bool, Option("--no-self-test", help="Do not restart a worker after a resume, as a test.")
    ],
    "audit": Annotated[
        float | None,
        Option(
            metavar="FRACTION",
            help="The share of slots that another machine computes too, to find faulty hardware. "
            "It is 0.01 with balance or in a sharded pool, but not under job.steps.",
        ),
    ],
    "trust": Trust,
    "checkpoint_dir": CheckpointDir,
    "until": Annotated[
        int | None, Option(min=0, metavar="STEP", help="Checkpoint and stop on entering this step.")
    ],
    "until_state": Annotated[int | None, Option(min=0, hidden=True)],
    "replay_from": Annotated[int | None, Option(min=0, hidden=True)],
    "caller": Annotated[int | None, Option(hidden=True)],
    "verbose": Verbose,
}


def takes_agent_options(command: Callable[..., None]) -> Callable[..., None]:
    """Decorates a command whose first parameter is an `AgentOptions`.

    Typer sees one parameter for each field instead, and their values are gathered into the object.
    """
    shared = {
        name: field.replace(annotation=_ANNOTATIONS[name])
        for name, field in inspect.signature(AgentOptions).parameters.items()
    }
    own = list(inspect.signature(command).parameters.values())[1:]

    @wraps(command)
    def gather(**values: Any) -> None:
        command(AgentOptions(**{name: values.pop(name) for name in shared}), **values)

    parameters = [each.replace(kind=each.KEYWORD_ONLY) for each in (*own, *shared.values())]
    gather.__signature__ = inspect.Signature(parameters)  # type: ignore[attr-defined]
    gather.__annotations__ = {each.name: each.annotation for each in parameters}
    return gather
