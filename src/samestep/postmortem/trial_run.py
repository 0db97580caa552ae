"""Tests whether a program's checkpoints are enough, by restoring them in a short job of its own.

It reads nothing of the program, so it never blames data that has no effect. For the same reason it
is blind to whatever first acts after the steps that it runs. See journal/shadow-worker.md.
"""

from collections.abc import Iterator
from dataclasses import replace
from itertools import zip_longest
from pathlib import Path
from tempfile import TemporaryDirectory

from samestep.core.carried import listed
from samestep.core.errors import Exit, UsageError
from samestep.launcher.local import run_job
from samestep.launcher.options import AgentOptions
from samestep.launcher.supervisor import RunResult
from samestep.postmortem.ledger_reader import LedgerReader
from samestep.postmortem.rerun import rerun_to
from samestep.protocol.leader.recovery import carried
from samestep.state.checkpoint_file import carried_in
from samestep.state.outside.comparing import names_in, unlike_names
from samestep.storage.checkpoint_reader import new_bytes
from samestep.storage.run_files import RunFiles

FEWEST_STEPS = 3
Loads = list[bytes | None]  # Each rank's carried data.


def try_program(options: AgentOptions, steps: int) -> Iterator[str]:
    """Yields what it is about to do. At the first failure, it exits as `samestep run` would."""
    with TemporaryDirectory(prefix="samestep-") as name:
        # Round numbers would fall in step with what programs do every 5 or 10 steps.
        folder, period = Path(name), steps // 3 | 1
        yield f"running {steps} steps with --workers {options.workers}"
        ledger = _run(replace(options, until=steps, keep_every=period), folder)
        history = ledger.history
        if history.cursor < FEWEST_STEPS:
            raise UsageError(
                f"the program took {history.cursor} steps, and a check needs {FEWEST_STEPS}"
            )
        if carried.is_lost(history, options.policy(1), history.cursor, ()):
            refusal = carried.refusal(history, "all its workers are new").exit_order
            raise UsageError(f"a long job would be refused at its resume: {refusal.reason}")
        if history.cursor > period:
            yield from _restore(options, RunFiles(folder), ledger, period)
            yield "resuming the job"
            _run(replace(options, until=steps + FEWEST_STEPS), folder)
            return
    yield from try_program(options, history.cursor)  # It ended before its first checkpoint.


def _run(options: AgentOptions, folder: Path) -> LedgerReader:
    end = run_job(options, folder, machines=1, spares=0, coordinators=1)
    is_there = end.status is not None and end.status.committed_steps == options.until
    if end.code is not Exit.FINISHED and not (end.code is Exit.STOPPED and is_there):
        is_cut = end.code in (Exit.STOPPED, Exit.INTERRUPTED)
        RunResult(end.code, "the check was interrupted" if is_cut else end.reason).exit()
    return LedgerReader.read(folder)


def _restore(
    options: AgentOptions, files: RunFiles, ledger: LedgerReader, period: int
) -> Iterator[str]:
    stop = ledger.history.cursor
    starts = [(first, options.workers) for first in range(0, stop, period)[:3]]
    if ledger.start.settings.slots:
        starts.append((period, options.workers - 1 or 2))

    def repeat(first: int, workers: int) -> Loads:
        with rerun_to(
            stop, files, ledger, options.command, workers, trust=True, first=first
        ) as rerun:
            if not rerun.checked:
                raise UsageError("the program ended outside its loop, so it saved no last state")
            return _loads(rerun.files, stop)

    unbroken, varying = _loads(files, stop), set[str]()
    for first, workers in starts:
        yield f"repeating steps {first} to {stop - 1} in new processes, with --workers {workers}"
        resumed = repeat(first, workers)
        if not first:  # What two whole runs do not agree on, such as a timing, shows nothing.
            varying = set(_unlike(unbroken, resumed))
            for ours, theirs in zip_longest(unbroken, resumed):  # A repeat delivers no metrics.
                varying |= names_in(ours) - names_in(theirs)
        elif workers == options.workers and _unlike(unbroken, resumed).keys() - varying:
            varying.update(_unlike(resumed, repeat(first, workers)))
            for name, rank in _unlike(unbroken, resumed).items():
                if name not in varying:
                    RunResult(
                        Exit.NOT_REPRODUCIBLE,
                        f"a resume from step {first} leaves rank {rank} with another "
                        f"{listed([name])} than the unbroken run has at step {stop}. Compute it "
                        "only from `state`, the step and other carried data",
                    ).exit()


def _loads(files: RunFiles, step: int) -> Loads:
    store = files.checkpoints()
    found = [each for each in store.paths() if each[0] == step]
    return carried_in(store.load(*found[0], new_bytes)) if found else []


def _unlike(one: Loads, other: Loads) -> dict[str, int]:
    """Each name that differs, with the lowest rank on which it does."""
    by_rank = enumerate(map(unlike_names, one, other or [None] * len(one)))
    return {name: rank for rank, names in reversed(list(by_rank)) for name in sorted(names)}
