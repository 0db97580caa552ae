"""`samestep check`: a short trial of a program's checkpoints, before a long run."""

import sys
from typing import Annotated

from typer import Argument, Option

from samestep.launcher.options import MAX_WORKERS, AgentOptions
from samestep.postmortem.trial_run import FEWEST_STEPS, try_program


def check(
    script: Annotated[
        list[str], Argument(metavar="SCRIPT", help="The program, then its arguments.")
    ],
    workers: Annotated[int, Option(min=1, max=MAX_WORKERS, help="Workers to run it on.")] = 2,
    threads: Annotated[int, Option(min=1, help="Compute threads in each worker.")] = 1,
    steps: Annotated[int, Option(min=FEWEST_STEPS, help="How many steps to run.")] = 20,
) -> None:
    """Test that a program resumes to the same bits. It runs six times, with its side effects."""
    for stage in try_program(AgentOptions(script, workers=workers, threads=threads), steps):
        print(f"samestep check: {stage}", file=sys.stderr, flush=True)
    print("every restore gave the bits of the unbroken run. Later steps were not tested")
