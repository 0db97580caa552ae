"""The `samestep` command: a table of subcommands, and the one place that reports their errors."""

import logging
import os
import signal
import sys
import traceback
from collections.abc import Callable, Iterable
from functools import wraps
from importlib import import_module
from pathlib import Path
from typing import Annotated

import typer

from samestep.core.errors import Exit, SamestepError, Unavailable, UsageError
from samestep.launcher.early_stop import stop_at_sigterm
from samestep.system.collector import lasting
from samestep.system.paths import locate, refuse_url

# Each command is the function of that name in its module. Only the one that was asked for is
# imported, because hundreds of agents may start on one machine.
COMMANDS = {
    "index": "index",
    "check": "check",
    "run": "run",
    "launch": "launch",
    "coordinator": "roles",
    "agent": "roles",
    "status": "status",
    "metrics": "metrics",
    "steps": "steps",
    "stop": "control",
    "resume": "control",
    "resize": "control",
    "drain": "control",
    "replace-coordinator": "replace_coordinator",
    "adopt": "adopt",
    "verify": "verify",
    "show": "show",
    "replay": "replay",
    "diff": "diff",
    "fork": "fork",
    "export": "export",
    "timeline": "timeline",
}
# For these commands, everything after the script's name is the script's own argument.
_TAKE_A_SCRIPT = {"check", "run", "launch", "agent", "replay"}
# A job's shared folder and its manifests may lie in an object store. Other paths may not.
_TAKE_A_URL = {"checkpoint_dir", "former", "parent"}
_NAME_A_JOB = {
    *("status", "metrics", "stop", "resume", "resize", "drain", "replace-coordinator"),
    *("steps", "verify", "show", "replay", "diff", "fork", "timeline"),
}
_ALWAYS_LOCAL = {"output", "tensorboard", "secret_file"}


def build(names: Iterable[str]) -> typer.Typer:
    app = typer.Typer(add_completion=False, no_args_is_help=True, pretty_exceptions_enable=False)
    app.callback()(_common)
    for name in names:
        command = getattr(import_module(f"samestep.cli.{COMMANDS[name]}"), name.replace("-", "_"))
        settings = {"allow_interspersed_args": name not in _TAKE_A_SCRIPT}
        app.command(context_settings=settings)(_checking_urls(command, name))
    return app


def _checking_urls(command: Callable[..., None], name: str) -> Callable[..., None]:
    @wraps(command)
    def checked(**values: object) -> None:
        for option, value in values.items():
            takes_url = (
                name == "index"
                or option in _TAKE_A_URL
                or (name in _NAME_A_JOB and option not in _ALWAYS_LOCAL)
            )
            check = locate if takes_url else refuse_url
            for each in value if isinstance(value, list) else [value]:
                if isinstance(each, Path):
                    check(each)
        command(**values)

    return checked


def _print_version(wanted: bool) -> None:
    if wanted:
        print(import_module("importlib.metadata").version("samestep"))
        raise typer.Exit


def _common(
    version: Annotated[
        bool, typer.Option("--version", help="Print the version.", callback=_print_version)
    ] = False,
) -> None:
    """Data-parallel training whose result no crash can change."""


def main() -> None:
    logging.basicConfig(format="samestep: %(message)s")
    # A shell script starts a background command with SIGINT ignored, so this turns it back on.
    signal.signal(signal.SIGINT, signal.default_int_handler)
    if sys.argv[1:2] in (["run"], ["launch"]):
        stop_at_sigterm()
    try:
        with lasting():
            command = typer.main.get_command(build(COMMANDS.keys() & sys.argv[1:2] or COMMANDS))
        command(prog_name="samestep")
    except UsageError as error:
        _leave(str(error), Exit.USAGE)
    except Unavailable as error:
        _leave(str(error), Exit.UNAVAILABLE)
    except SamestepError as error:
        _leave(str(error))
    except OSError as error:
        _leave(f"{os.fsdecode(error.filename)}: {error.strerror}" if error.filename else str(error))
    except KeyboardInterrupt:
        sys.exit(Exit.INTERRUPTED)
    except Exception:
        traceback.print_exc()
        sys.exit(Exit.BUG)


def _leave(message: str, code: Exit = Exit.FAILED) -> None:
    print(f"samestep: {message}", file=sys.stderr)
    sys.exit(code)
