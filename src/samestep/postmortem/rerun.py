"""Runs some committed steps again, as a job of its own in a scratch folder.

The first part of the ledger is written there as a shared checkpoint folder's history. The scratch
job resumes from it like any other job, so the ordinary replay checks every step against the ledger.
It reaches the real job's checkpoints only through symbolic links.
"""

import math
import os
import sys
import time
from collections.abc import Callable, Collection, Iterable, Iterator
from contextlib import ExitStack, chdir, contextmanager
from datetime import timedelta
from functools import partial
from itertools import chain
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import NamedTuple

from msgspec.structs import replace

from samestep.core import entries
from samestep.core.entries import (
    Break,
    Checkpoint,
    Entry,
    Evaluation,
    Finish,
    Halt,
    Start,
    Stop,
    Trial,
    View,
)
from samestep.core.errors import Cause, Exit, UsageError
from samestep.core.os_text import as_given
from samestep.launcher.local import run_job
from samestep.launcher.options import AgentOptions
from samestep.launcher.supervisor import RunResult
from samestep.postmortem.editions import given_to_workers, kept_program, takeover_step
from samestep.postmortem.ledger_reader import LedgerReader
from samestep.postmortem.trust import require_own_program
from samestep.protocol.data_plan import plan_of
from samestep.protocol.history import edited_inputs
from samestep.protocol.leader.recovery.plan import latest_restore
from samestep.storage.archive import Archive
from samestep.storage.checkpoints import Checkpoints
from samestep.storage.own_inputs import earlier_inputs
from samestep.storage.run_files import RunFiles
from samestep.system.paths import Location
from samestep.system.stores import Url

DEFAULT_WORKERS = 8  # The default is never more than this, since each worker holds a whole model.
_PATIENCE_S = 1e6  # In effect there is no deadline, since the program may be sitting in a debugger.
# This is more than the age of any checkpoint, so the timer never asks for a new one.
_NEVER_S = 1e12


def shared_entries(ledger: Iterable[Entry]) -> Iterator[Entry]:
    """Leaves out checkpoints, and the entries that end the loop or hold back a step's results."""
    return (
        each for each in ledger if not isinstance(each, Checkpoint | Finish | Break | Stop | Trial)
    )


def write_history(
    folder: Location, kept: Iterable[Entry], added: Iterable[Entry], why: str
) -> None:
    """Writes to `folder` the history of a stopped job that can be resumed."""
    halt = Halt(Exit.STOPPED, why, (), time.time())
    Archive(folder).create(list(map(entries.encode, chain(kept, added, [halt]))))


def refuse_parents_steps(ledger: LedgerReader, step: int) -> None:
    if step < ledger.history.origin:
        fork = ledger.history.forks[-1]
        raise UsageError(
            f"this job was forked at step {fork.step}, so step {step} is its parent's: "
            f"give {fork.parent} instead"
        )


class _Course(NamedTuple):
    stop: int  # The step whose state is wanted.
    end: int  # How far the rerun goes, to check that state.
    by: int  # The step whose program it runs.


def _course_to(ledger: LedgerReader, stop: int, *, as_resumed: bool) -> _Course:
    """It goes as far as the next state that the ledger has.

    If the program's steps end before there is one, their results are all that can be compared.
    """
    by, end = max(stop - 1, 0), stop
    replaying = {step for step, _, view in ledger.programs() if as_resumed and view.start < stop}
    while 0 < end < ledger.history.cursor and ledger.state(end) is None:
        if ledger.commit(end).state_sample:
            break  # Version 0.2 recorded a sample in place of the state.
        if end in replaying:
            by = end
        elif ledger.in_force(Start, end).program != ledger.in_force(Start, by).program:
            break
        end += 1
    return _Course(stop, end, by)


class Rerun(NamedTuple):
    files: RunFiles  # A job with the checkpoint that was asked for.
    checked: bool  # Whether it came to a state that the ledger has.
    same_program: bool

    def state(self, step: int) -> int | None:
        """That of its checkpoint, as `StateCheck.whole`."""
        saved = self.files.history().checkpoints[step].state
        return saved.whole if saved else None


@contextmanager
def rerun_to(
    stop: int,
    files: RunFiles,
    ledger: LedgerReader,
    script: list[str] | None,
    workers: int | None,
    *,
    trust: bool,
    first: int | None = None,
    own_inputs: bool = False,
    as_resumed: bool = False,
) -> Iterator[Rerun]:
    """Reruns step `stop - 1`, and all that leads to it. Yields a job with a checkpoint of `stop`.

    If that fails, it says why and exits as `samestep run` would. But the steps from `stop` on only
    serve as a check. If the job's own program cannot repeat one of those, it does without them.
    It starts from the newest checkpoint that allows this, or the newest up to step `first`.
    With no `script`, each step is run by the program that the job had then.
    With `as_resumed`, it is the last one that ran them before a state was recorded, as an edit
    does when it takes the job over. The job went on from that program's state.
    With `own_inputs`, that program also reads the settings that it read then, if they were kept.
    Without `trust`, a job that this user has not run may not choose any code.
    """
    course = _course_to(ledger, stop, as_resumed=as_resumed)
    since = None if script or not stop else takeover_step(files, ledger, course.by)
    with ExitStack() as stack:
        earlier = None
        if since is not None:
            leg = rerun_to(since, files, ledger, None, workers, trust=trust, own_inputs=own_inputs)
            earlier = stack.enter_context(leg).files
        run = partial(
            _run, files, ledger, script, workers, first, earlier, trust=trust, own_inputs=own_inputs
        )
        yield stack.enter_context(_checked_rerun(run, ledger, course))


def own_state(
    step: int, files: RunFiles, ledger: LedgerReader, workers: int | None, *, trust: bool
) -> int | None:
    """What the job's own program rebuilds for a step whose state the ledger lacks, if it can."""
    print(
        f"samestep: rebuilding step {step} with the job's own program, to compare", file=sys.stderr
    )
    try:
        with rerun_to(
            step, files, ledger, None, workers, trust=trust, own_inputs=True, as_resumed=True
        ) as own:
            return own.state(step) if own.same_program and own.checked else None
    except UsageError as error:
        print(f"samestep: {error}", file=sys.stderr)
    except SystemExit as failure:  # It has said why.
        if failure.code not in tuple(Exit):
            raise
    return None


@contextmanager
def _checked_rerun(
    run: Callable[[Path, _Course], RunResult], ledger: LedgerReader, course: _Course
) -> Iterator[Rerun]:
    stop, was, written = course.stop, ledger.in_force(Start, course.by), ledger.history.written
    for end in course.end, stop:
        with TemporaryDirectory(prefix="samestep-") as name:
            result = run(Path(name), course._replace(end=end))
            done = RunFiles(Path(name))
            now = done.history().last_recorded
            same = now is not None and _is_same_program(was, now, written)
            saved = any(at == stop for at, _ in done.checkpoints().paths())
            if result.code is Exit.STOPPED and saved:
                yield Rerun(done, not stop or ledger.state(end) is not None, same)
                return
        # The file is written once the steps before it have matched. If the later ones match too,
        # and the state after them does not, that speaks against it.
        is_later = saved and end > stop and result.cause is not Cause.OTHER_STATE
        if not (same and is_later):
            break
        print(
            f"samestep: a later step cannot be repeated ({result.reason}), so the state of step "
            f"{stop} is rebuilt without that check",
            file=sys.stderr,
        )
    if result.code is Exit.FINISHED:
        RunResult(Exit.FAILED, f"the rerun never reached step {stop}: {result.reason}").exit()
    RunResult(result.code, result.reason, cause=result.cause).exit()


def _is_same_program(was: Start, now: Start, written: Collection[str]) -> bool:
    """The files may have other names by now. Version 0.2 did not record them."""
    has_code = set(was.code.values()) <= set(now.code.values())
    return has_code and was.command[1:] == now.command[1:] and not edited_inputs(was, now, written)


def _run(
    files: RunFiles,
    ledger: LedgerReader,
    script: list[str] | None,
    workers: int | None,
    first: int | None,
    earlier: RunFiles | None,
    scratch: Path,
    course: _Course,
    *,
    trust: bool,
    own_inputs: bool,
) -> RunResult:
    """Runs a job in `scratch` that saves the state of `stop`, and goes on as far as `end`.

    `earlier` is a rerun whose last checkpoint it may begin from.
    """
    stop, end, by = course
    step = max(stop - 1, 0)
    start, view = ledger.in_force(Start, by), ledger.in_force(View, step)
    command, directory = list(map(as_given, start.command)), as_given(start.directory)
    if script and not Path(script[0]).is_file():
        raise UsageError(f"there is no script {script[0]}: name a Python file")
    program = None if script else kept_program(files, start)
    has_script = Path(directory).is_dir() if program else Path(directory, command[0]).is_file()
    if not (script or has_script):
        link = ", or make that path a link to where the program is now" if program else ""
        raise UsageError(
            f"the job ran {command[0]} in {directory}, where it no longer is: "
            f"name the script and its arguments at the end of this command{link}"
        )
    if not (script or trust):
        require_own_program(ledger.history.job, start, program or ())
    # The commit and a checkpoint of `end` both tell whether the updates came out right.
    added = _state_in_commit(ledger, start, end)
    added += (each for at, each in ledger.history.checkpoints.items() if at <= end)
    length = len(ledger.before(max(end - 1, 0))) + 1  # With that step's commit, if it has one.
    kept, later = ledger.entries[:length], ledger.entries[length:]
    added += (each for each in later if isinstance(each, Evaluation) and each.step <= end)
    added += (each for each in later if isinstance(each, Break) and stop < each.step == end)
    threads = start.environment.get("threads", "")
    store = files.checkpoints()
    if earlier:
        store = Checkpoints([*earlier.checkpoints().folders, *store.folders])
        rebuilt = earlier.history().checkpoints
        added.append(rebuilt[max(at for at, _ in earlier.checkpoints().paths())])
    # The job's shared folder is not the rerun's former one, whose checkpoints would all follow it.
    own = (replace(x, shared="") if isinstance(x, View) else x for x in shared_entries(kept))
    write_history(scratch, own, added, "cut for a rerun")
    inputs = earlier_inputs(start, ledger.history.written) if own_inputs else {}
    with chdir("." if script else directory), given_to_workers(program or [], inputs):
        options = AgentOptions(
            script or command,
            workers=workers or min(view.world_size, _cores(), DEFAULT_WORKERS),
            threads=int(threads) if threads.isdecimal() else 1,
            deadline=_PATIENCE_S,
            checkpoint_every=_NEVER_S,
            recover=view.policy.recover if view.policy else AgentOptions.recover,
            no_self_test=True,
            trust=trust,
            until=stop,
            replay_from=step if first is None else first,
        )
        latest = latest_restore(RunFiles(scratch).history(), options.policy(1), ())
        outdated = {at for at, since in ledger.history.outdated.items() if since <= by}
        first = _link_checkpoints(store, scratch, outdated, below=stop, latest=latest)
        print(f"samestep: {_work(ledger, range(first, end), options.workers)}", file=sys.stderr)
        return run_job(options, scratch, machines=1, spares=0, coordinators=1)


def _state_in_commit(ledger: LedgerReader, start: Start, step: int) -> list[Entry]:
    """The entry that gives a rerun the state on entering `step`, if its commit has that.

    If the data plan changed there, the commit would forbid either the old plan or the new. The
    state is then given as that of a checkpoint whose file is gone.
    """
    commit = ledger.commit(step) if 0 < step < _last(ledger, start) else None
    if commit is None or not (commit.state or commit.state_sample):
        return []
    if plan_of(ledger.in_force(Start, step)) == plan_of(start):
        return [commit]
    return [Checkpoint(step, 0, commit.time, commit.state)]


def _work(ledger: LedgerReader, steps: range, workers: int) -> str:
    """How much the rerun will compute, judging by the time that those steps took."""
    commits = [ledger.commit(step) for step in steps]
    if not commits:
        return "starting the program to rebuild its first state"
    then = ledger.in_force(View, commits[-1].step).world_size
    slower = math.ceil(commits[-1].slots / workers) / math.ceil(commits[-1].slots / then)
    timings = [commit.timing for commit in commits]
    time_us = sum((each.read_us + each.compute_us) * slower + each.reduce_us for each in timings)
    lasts = timedelta(seconds=math.ceil(time_us / 1e6))
    return (
        f"replaying {len(commits):,} of the job's steps, {steps[0]:,} to {steps[-1]:,}, which "
        f"takes about {lasts} with --workers {workers}"
    )


def _last(ledger: LedgerReader, start: Start) -> int:
    return min(ledger.history.cursor, start.limit)


def _cores() -> int:
    return len(os.sched_getaffinity(0))


def _link_checkpoints(
    store: Checkpoints, scratch: Path, outdated: Collection[int], *, below: int, latest: int
) -> int:
    """Links the checkpoints before `below` into `scratch`. Returns the step to start from.

    That is the newest up to `latest`. All copies of a checkpoint have the same file name, so only
    one can be linked. It is one whose digest is right. One in an object store is downloaded, so
    none is taken after the one that is needed.
    """
    files = sorted(
        (each for each in store.paths() if each[0] < below and each[0] not in outdated),
        reverse=True,
    )
    linked = []
    for step, digest in sorted(files, key=lambda each: each[0] > latest):
        if path := store.sound_copy(step, digest):
            linked.append(step)
            if isinstance(path, Url):
                for problem in (
                    Checkpoints([scratch]).fetch([(step, digest)], store, job=0).values()
                ):
                    raise problem
                break
            store.link(path, scratch)
    return max((step for step in linked if step <= latest), default=0)
