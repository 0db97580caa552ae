"""`samestep run`: run a whole job, with all its coordinators and agents, on this machine."""

from collections.abc import Callable
from dataclasses import replace
from pathlib import Path
from typing import Annotated

from typer import Option

from samestep.cli.agent_options import takes_agent_options
from samestep.core.errors import Cause, Exit, SamestepError
from samestep.launcher.last_word import tell_caller
from samestep.launcher.local import run_job
from samestep.launcher.options import MAX_LOCAL_MACHINES, AgentOptions
from samestep.launcher.supervisor import RunResult
from samestep.storage.run_files import RunFiles


@takes_agent_options
def run(
    options: AgentOptions,
    folder: Annotated[Path, Option("--dir", help="The run's folder. Using it again resumes.")],
    machines: Annotated[
        int | None, Option(min=1, max=MAX_LOCAL_MACHINES, help="Agents to start.", show_default="1")
    ] = None,
    spares: Annotated[int, Option(min=0, max=MAX_LOCAL_MACHINES, help="Agents in reserve.")] = 0,
    coordinators: Annotated[
        int | None, Option(help="1, 3 or 5.", show_default="3, or as many as before")
    ] = None,
) -> None:
    """Run a job on this machine, and restart whatever dies."""
    options.refuse_beside_pool(spares=spares or None)
    layout = folder, options.machines(machines), spares, coordinators
    try:
        end = vouching_for_until(lambda given: run_job(given, *layout), options, folder)
    except (SamestepError, OSError) as error:
        if options.caller is None:
            raise
        end = RunResult(Exit.FAILED, str(error))
    if options.caller is not None:
        tell_caller(options.caller, end.code, end.reason)
    end.exit()


def vouching_for_until(
    run_with: Callable[[AgentOptions], RunResult], options: AgentOptions, folder: Path
) -> RunResult:
    """If only the job's earlier program can show the state of `--until`, has it do so."""
    end = run_with(options)
    if end.cause is Cause.UNRECORDED and (state := _until_state(options, folder)):
        return run_with(replace(options, until_state=state))
    return end


def _until_state(options: AgentOptions, folder: Path) -> int | None:
    # Few runs need these, so the others do not wait for them.
    from samestep.postmortem.ledger_reader import LedgerReader
    from samestep.postmortem.rerun import own_state

    assert options.until is not None
    ledger = LedgerReader.decode((files := RunFiles(folder)).payloads())
    return own_state(options.until, files, ledger, None, trust=options.trust)
