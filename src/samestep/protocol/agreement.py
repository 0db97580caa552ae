"""All ranks must run one program, with the same arguments to `join` as when the job last ran.

`require_same` compares two programs. Each agent uses it on its own workers, and the leader uses it
on the machines. A resumed job may have edited code or another command line. The user is told what
differs, and the job must then reproduce its last steps, as every resumed job must.
"""

import shlex
from collections.abc import Collection, Sequence
from itertools import chain

from msgspec.structs import replace

from samestep.core.entries import Machine, Start, StateSource, View
from samestep.core.errors import Exit
from samestep.protocol.data_plan import plan_of
from samestep.protocol.halt import MustHalt
from samestep.protocol.history import History, edited_files, edited_inputs, unlike_settings

_MAX_NAMED = 5
READ_ALIKE = "has changed, so all workers start again, to read it alike"


class Agreement:
    """Compares the members' programs, once in each view. No worker is admitted before that.

    Those that begin the view as followers are compared `later`, but before they contribute.
    A change compares only the machines that are to get the state.
    """

    def __init__(self, history: History) -> None:
        self._history, self._later, self._unheard = history, set[int](), set[int]()
        self._starts: dict[int, Start] = {}
        self._first: tuple[Start, Machine] | None = None

    def enter_view(self, view: View, later: Collection[int]) -> None:
        members = {machine.id for machine in view.machines}
        kept = members.difference(view.behind, view.needy) if view.committed else ()
        self._starts = {agent: x for agent, x in self._starts.items() if agent in kept}
        self._first = self._first if self._starts else None
        self._unheard, self._later = members - self._starts.keys(), set(later)

    @property
    def complete(self) -> bool:
        return bool(self._starts) and self._unheard <= self._later

    def put_off(self, agents: Collection[int]) -> None:
        """These have begun to follow."""
        self._later.update(agents)

    def has_heard(self, machines: Sequence[Machine]) -> bool:
        """Whether all of these that were left for later have been compared."""
        return not (left := self._later & self._unheard) or all(x.id not in left for x in machines)

    def hear(self, machine: Machine, start: Start) -> None:
        """Raises `MustHalt` if this machine's program differs from the others or the ledger's."""
        if machine.id not in self._unheard:
            return
        first, elsewhere = self._first = self._first or (start, machine)
        require_same(first, f"the machine at {elsewhere.home}", start, f"the one at {machine.home}")
        view = self._history.view
        if view and view.policy and view.policy.pool and not start.settings.slots:
            raise MustHalt(
                Exit.USAGE,
                "--pool needs a program that passes `slots` to `join`, or its result would depend "
                "on which machines came. Choose at least as many as the pool will have workers",
            )
        if objection := self._history.objection(start):
            raise MustHalt(Exit.USAGE, objection)
        if self._history.start is not None and self._history.begun:
            job = self._history.start
            require_one_hash_seed(job, start)
            require_unaltered(start, job.code | job.inputs, self._history.written, machine)
        self._unheard.remove(machine.id)
        self._starts[machine.id] = replace(start, altered={})

    def to_record(self) -> Start | None:
        """The program to record, if the ledger lacks it. Call this once all members have agreed."""
        history, view = self._history, self._history.view
        assert view is not None
        start = None if view.source is StateSource.LIVE else self._starts[view.machines[0].id]
        return None if start == history.start == history.last_recorded else start


def require_same(first: Start, one: str, second: Start, other: str) -> None:
    """`one` and `other` say where each program runs. Raises `MustHalt` if they differ."""
    for name, ours, theirs in _arguments(first, second):
        if ours != theirs:
            raise MustHalt(
                Exit.USAGE,
                f"the ranks disagree on {name}: {one} has {ours!r}, and {other} has {theirs!r}",
            )
    if files := edited_files(first, second):
        raise MustHalt(
            Exit.USAGE,
            f"{one} and {other} run different versions of the program's file {files[0]}. Give "
            "every machine the same files, and run the same command again.",
        )


def difference(job: Start, own: Start, written: Collection[str]) -> str:
    """How a newcomer's program differs from the job's, or an empty string."""
    for name, theirs, its in _arguments(job, own):
        if its != theirs:
            return f"for {name} it has {its!r}, and the job has {theirs!r}"
    altered = (name for name in edited_inputs(job, own, written) if name in own.altered)
    file = next(chain(edited_files(job, own), altered), "")
    return file and f"it has another version of the program's file {file}"


def _arguments(first: Start, second: Start) -> tuple[tuple[str, object, object], ...]:
    return (
        *unlike_settings(first, second),
        ("the phases", plan_of(first)[0], plan_of(second)[0]),
        ("the limit in steps", first.limit, second.limit),
        ("balance", first.balance, second.balance),
        ("PYTHONHASHSEED", _hash_seed(first), _hash_seed(second)),
    )


def require_one_hash_seed(job: Start, own: Start) -> None:
    """Raises `MustHalt` if a set of strings would change its order in the middle of the job."""
    was, now = _hash_seed(job), _hash_seed(own)
    if was != now and "random" not in (was, now):
        remedy = f"Set PYTHONHASHSEED={was}" if was.isdecimal() else "No process can have it again"
        raise MustHalt(
            Exit.USAGE,
            f"this worker's hash seed is {now}, so its sets of strings would not have the job's "
            f"order. The job's was {was}. {remedy}. If training depends on no such order, say so "
            "with PYTHONHASHSEED=random",
        )


def _hash_seed(start: Start) -> str:
    return start.environment.get("hash seed", "random")  # Up to 0.4, none was recorded.


def require_unaltered(
    own: Start, then: dict[str, int], written: Collection[str], machine: Machine
) -> None:
    """An edit counts from the next launch. Raises `MustHalt` if a worker has read a later one.

    `then` has the digests that earlier workers found, and the program itself writes `written`.
    """
    now = own.code | own.inputs
    for name in own.altered:
        if name in then and then[name] != now.get(name, then[name]) and name not in written:
            raise MustHalt(
                Exit.USAGE,
                f"{name} has changed since the machine at {machine.home} was launched, so a new "
                "worker there would not run the job's program. Undo the change, or keep it, and "
                "run the same command again",
            )


def changes(history: History) -> list[str]:
    """How the newest program differs from the one before, in words for the user."""
    was, now = history.previous_start, history.start
    return changes_between(was, now) if was and now else []


def changes_between(was: Start, now: Start, written: Collection[str] = ()) -> list[str]:
    inputs = edited_inputs(was, now, written)
    found = [f"{name} has been edited" for name in (edited_files(was, now) + inputs)[:_MAX_NAMED]]
    if was.command != now.command:
        found.append(
            f"the arguments were `{shlex.join(was.command)}`, "
            f"and are now `{shlex.join(now.command)}`"
        )
    if plan_of(was) != plan_of(now):
        found.append("the phases, batch sizes or slots of the steps to come have changed")
    return found
