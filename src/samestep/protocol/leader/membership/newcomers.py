"""A machine that comes to a running job is turned away for what would otherwise halt the job.

A *newcomer* is an agent that has voted for fewer than two commits, so it may have ended no pass. It
is judged while the job is known to be sound without it: while a member lives that is no newcomer,
or in a pool whose run has committed a step. Otherwise the agents are starting or resuming the job.

    It is turned away if its               As soon as
    program, libraries or processor differ it has called `join`, often before it has a place
    module, imported after `join`, differs it votes, if an elder has imported that before
    program fails, or keeps crashing       its agent gives up on it
    workers hang in two steps in a row     others have ended each in less time
    proof has other bits                   that shows, if slots move between the job's ranks

Where slots do not move, a program's results may depend on its rank, so a trial settles the proof.
So it does if the body failed on the proof's slots, or the same host and folder have served before.
An older machine is turned away if it hangs in a pool, or if its program fails in a pool that can do
without it. So it is if its workers keep being killed while another is sound, in a pool or a job
that can do without it. If a second machine fails in that step, the program is at fault.
Only that first failure is in the ledger, since the machine may take the leader along. To the job,
such a machine is simply lost.
"""

from collections import deque
from collections.abc import Callable, Iterable
from typing import TypeVar

from msgspec.structs import replace

from samestep.core.entries import Finding, Machine, Start, Wrong
from samestep.core.errors import TURNED_AWAY, Cause, Exit, without_traceback
from samestep.core.messages.agents import ExitOrder, Heartbeat, Vote
from samestep.core.reduce.work import has_failed
from samestep.protocol.agreement import difference
from samestep.protocol.layout import contributors, ranks_by_place
from samestep.protocol.leader.integrity import suspects
from samestep.protocol.leader.membership.departures import has_enough_without
from samestep.protocol.leader.term import Term

# The facts of `Start.environment` that may change the bits of any later step.
_KIND = "cpu", "torch cpu", "gpu", "numpy", "torch", "cuda", "cudnn"
_OTHER_BITS = (
    "it computes other bits than the job's machines do for the same slots. If every newcomer does, "
    "the program's compute depends on something that is missing from `state`"
)
_REMEMBERED, _SHOWN = 20_000, 5
_RESTING_DEADLINES = 100  # To try a machine that has relapsed costs six.
Key = TypeVar("Key")
Value = TypeVar("Value")


def _remember(known: dict[Key, Value], key: Key, value: Value) -> None:
    known[key] = value
    if len(known) > _REMEMBERED:
        del known[next(iter(known))]


def _one_line(failure: ExitOrder) -> str:
    return without_traceback(failure.reason).replace("\n", " ")


class Newcomers:
    def __init__(self, term: Term) -> None:
        self.recent: deque[tuple[str, str]] = deque(maxlen=_SHOWN)  # Addresses, and why.
        self._term, self._port = term, term.port
        self._history, self._roster = term.history, term.roster
        self._proofs: dict[int, Vote] = {}  # The latest with one, by its first place.
        self._orders: dict[int, ExitOrder] = {}  # By agent. An order may be lost.
        self._facts: set[tuple[str, str]] = set()  # Those of the members that are no newcomers.
        self._sound_homes: dict[str, None] = {}
        self._passed: dict[int, Start] = {}  # Each is compared once.
        self._late_code = 0, dict[str, int]()  # An elder, and what it imported after `join`.
        self._spoilers: set[int] = set()
        self._parting: dict[int, str] = {}  # Why each is to go, once a view has gone back for it.

    def admits(self, heartbeat: Heartbeat) -> bool:
        """Answers one that it turns away."""
        machine, start = heartbeat.machine, heartbeat.start
        if order := self._orders.get(machine.id):
            self._port.send(machine.id, order)
        elif why := suspects.reason_to_keep_out(self._history, machine) or self._hang(heartbeat):
            self.turn_away(machine, why)
        elif not heartbeat.is_newcomer:
            _remember(self._sound_homes, machine.home, None)
            self._facts.update(start.environment.items() if start else ())
            self._judge_failure(heartbeat)
        elif why := self._objection(heartbeat):
            self.turn_away(machine, why)
        return machine.id not in self._orders

    def excused(self, heartbeat: Heartbeat) -> Heartbeat:
        """The failure of a machine that is about to be turned away ends only the view."""
        if why := self._parting.get(heartbeat.machine.id):
            return replace(heartbeat, failure=None, trouble=why)
        return heartbeat

    def _judge_failure(self, heartbeat: Heartbeat) -> None:
        """A pass that has failed must run again, so its machine first tells the roll call that."""
        agent = heartbeat.machine.id
        is_member, parted = agent in self._term.members, self._parting.pop(agent, "")
        if why := parted if parted and not is_member else self._own_failure(heartbeat):
            self._term.first_failure = self._history.cursor, agent
            if is_member and heartbeat.loop.rewind:
                self._parting[agent] = why
                self._roster.unstarted.add(agent)
            else:
                self.turn_away(heartbeat.machine, why)

    def keep_out(self) -> None:
        """Call when the ledger has a new finding. See `suspects`."""
        for heartbeat in [*self._roster.heartbeats.values()]:
            if why := suspects.reason_to_keep_out(self._history, heartbeat.machine):
                self.turn_away(heartbeat.machine, why)

    def counts(self, vote: Vote) -> bool:
        """Turns away a newcomer whose vote shows another version of a module."""
        directive = self._term.directive
        is_current = (vote.dealing, vote.step) == (directive.dealing, directive.step)
        if is_current and (vote.dispute or vote.findings.work):
            self._proofs[min(vote.machines)] = vote
        view, code = self._history.view, vote.findings.code
        if not (is_current and code and view and len(vote.machines) == 1):
            return True
        voter = contributors(view, directive.following)[vote.machines[0]]
        if (heartbeat := self._roster.heartbeats.get(voter.id)) is None:
            return voter.id not in self._spoilers
        if not heartbeat.is_newcomer:
            self._late_code = voter.id, code
        elder, known = self._late_code
        files = [name for name in code if known.get(name, code[name]) != code[name]]
        if files and elder in self._term.members:
            self._spoilers.add(voter.id)
            self.turn_away(voter, f"it has another version of the program's file {files[0]}")
        return voter.id not in self._spoilers

    @property
    def has_spoilt(self) -> bool:
        """Whether a member that it has turned away had a part in the open step's results."""
        return not self._spoilers.isdisjoint(self._term.members)

    @property
    def story(self) -> str:
        """Which members it has turned away, if any."""
        gone = (each for each in self._term.members.values() if each.id in self._orders)
        whys = ((x.address, self._orders[x.id].reason.removeprefix(TURNED_AWAY)) for x in gone)
        return "; ".join(f"the machine at {at} was turned away: {why}" for at, why in whys)

    def turn_away(self, machine: Machine, why: str) -> None:
        self._port.warn(f"turned away the machine at {machine.address}: {why}")
        self.recent.append((machine.address, why))
        order = ExitOrder(Exit.USAGE, TURNED_AWAY + why, Cause.TURNED_AWAY)
        _remember(self._orders, machine.id, order)
        self._port.send(machine.id, order)
        self._roster.forget(machine.id)

    def settle(self) -> bool:
        """Turns away the newcomers whose proofs dispute a step. Returns whether there were any."""
        odd = self._with_other_bits(lambda each: each.is_newcomer and self._may_blame(each.machine))
        for machine in odd:
            self._spoilers.add(machine.id)
            self.turn_away(machine, _OTHER_BITS)
        return bool(odd)

    def relapse(self) -> Finding | None:
        """A suspect's new workers prove themselves too, and a failure is its second finding."""
        latest, step = self._history.suspects.latest, self._term.directive.step

        def is_suspect(heartbeat: Heartbeat) -> bool:
            finding = latest.get(heartbeat.machine.home)
            return finding is not None and (finding.what is Wrong.SLOT or self._term.balances)

        heard = filter(is_suspect, self._term.member_heartbeats)
        odd = [each.machine for each in heard if each.follower.has_other_bits]
        for machine in odd or self._with_other_bits(is_suspect):
            why = f"step {step}: the new workers at {machine.address} gave other bits for a slot."
            sound_at = self._history.audits.sound_at_of(machine)
            return suspects.convict(self._term, machine, Wrong.SLOT, sound_at, why)
        return None

    def _with_other_bits(self, may_blame: Callable[[Heartbeat], bool]) -> list[Machine]:
        """Past 32 machines votes are merged, and those in one vote share the blame."""
        view, directive = self._history.view, self._term.directive
        assert view is not None
        voters = contributors(view, directive.following)
        attempt = directive.dealing, directive.step
        votes = [each for each in self._proofs.values() if (each.dealing, each.step) == attempt]

        def new_in(vote: Vote) -> list[Machine]:
            heard = (self._roster.heartbeats.get(voters[place].id) for place in vote.machines)
            return [each.machine for each in heard if each and may_blame(each)]

        seats = zip(view.machines, ranks_by_place(view), strict=True)
        witness = next((machine for machine, ranks in seats if directive.witness in ranks), None)
        old = [each for each in votes if any(voters[at] == witness for at in each.machines)]
        known = {key: digest for each in old for key, digest in each.findings.work.items()}
        if not known or any(has_failed(each.findings.work) for each in votes):
            return []
        odd = {
            machine
            for vote in votes
            if (vote.disputes_bits and len(vote.machines) > 1)
            or any(known.get(key, x) != x for key, x in vote.findings.work.items())
            for machine in new_in(vote)
            if machine != witness
        }
        return sorted(odd, key=voters.index)

    def _objection(self, heartbeat: Heartbeat) -> str:
        history, start, failure = self._history, heartbeat.start, heartbeat.failure
        is_unseen = start is not None and self._passed.get(heartbeat.machine.id) != start
        is_doubted = heartbeat.follower.has_other_bits and self._may_blame(heartbeat.machine)
        is_over = heartbeat.loop.exited and not start
        if not (is_unseen or failure or is_doubted or is_over) or history.start is None:
            return ""
        elders = self._elders
        # A launcher that starts all of a job's agents means to resume it, perhaps with an edit.
        if not (elders or (history.runs.is_proven_pool and not heartbeat.process.crew)):
            return ""
        if start and is_unseen:
            programs = [history.start, *(each.start for each in elders[:1] if each.start)]
            if why := self._difference(start, programs):
                return why
            live = self._passed.keys() & self._roster.heartbeats.keys()
            self._passed = {x: self._passed[x] for x in live} | {heartbeat.machine.id: start}
        # Without elders, only a step that has been run before is known to be possible.
        is_possible = elders or not (start and heartbeat.step >= history.cursor)
        is_possible = is_possible and not (start and self._first_to_fail is not None)
        if failure and failure.code in (Exit.FAILED, Exit.USAGE) and is_possible:
            return _one_line(failure)
        if is_over:
            return "its program ended without calling `samestep.join`"
        return _OTHER_BITS if is_doubted and elders else ""

    def _hang(self, heartbeat: Heartbeat) -> str:
        agent = heartbeat.machine.id
        had_s = self._term.deadlines.outdone.pop(agent, None)
        if had_s is None or agent in self._term.members:
            return ""
        self._roster.note_slow([agent])
        if agent == self._term.deadlines.relapsed and agent not in self._roster.hung_once:
            self._roster.rest(agent, rest_s := _RESTING_DEADLINES * self._roster.policy.deadline_s)
            self._port.warn(
                f"{heartbeat.machine.address} is the last spare to be used for {rest_s:g} s: its "
                "workers hung again soon after they were replaced"
            )
            return ""
        if agent not in self._roster.hung_once:  # What it waited for may have come just then.
            self._roster.hung_once.add(agent)
            return ""
        why = f"its workers hang: they had {had_s:g} s for a step that others then ended in less"
        if self._roster.policy.pool or heartbeat.is_newcomer:
            return why
        self._port.warn(f"{heartbeat.machine.address} is now the last spare to be used: {why}")
        self._roster.hung_again.add(agent)
        return ""

    def _own_failure(self, heartbeat: Heartbeat) -> str:
        """A failure belongs to its machine, until a second one repeats it in that step."""
        failure, agent, is_pool = heartbeat.failure, heartbeat.machine.id, self._roster.policy.pool
        if not failure or failure.code is not Exit.FAILED or failure.cause is Cause.AFTER_STEPS:
            return ""
        others = [each for each in self._elders if each.machine.id != agent and not each.failure]
        if not others or self._first_to_fail not in (None, agent):
            return ""
        if failure.cause is Cause.KILLS:
            is_own = is_pool or has_enough_without(self._term, {agent})
        else:
            is_repeated = any(
                each.loop.has_crashed or each.failure
                for each in self._term.member_heartbeats
                if each.machine.id != agent and not each.is_newcomer
            )
            is_own = is_pool and not is_repeated and has_enough_without(self._term, {agent})
        return _one_line(failure) if is_own else ""

    def _difference(self, start: Start, programs: Iterable[Start]) -> str:
        for job in programs:
            for name in _KIND:
                own, theirs = start.environment.get(name), job.environment.get(name)
                if own and theirs and own != theirs and (name, own) not in self._facts:
                    return f"its {name} is {own} and the job's is {theirs}, so bits may differ"
            if why := difference(job, start, self._history.written):
                return why
        return ""

    @property
    def _first_to_fail(self) -> int | None:
        """The older machine that has failed in the open step, if one has."""
        step, agent = self._term.first_failure or (None, None)
        return agent if step == self._history.cursor else None

    @property
    def _elders(self) -> list[Heartbeat]:
        return [each for each in self._term.member_heartbeats if not each.is_newcomer]

    def _may_blame(self, machine: Machine) -> bool:
        """Whether other bits are more likely this machine's fault than the program's."""
        slots_move = self._roster.policy.pool or self._term.balances
        return slots_move and machine.home not in self._sound_homes
