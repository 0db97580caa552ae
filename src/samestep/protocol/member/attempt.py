"""One attempt at a step on one machine, from the workers' contributions to the machine's vote.

The machine votes when every worker's body has returned and it holds every result that it needs. It
needs the results that it contributed to, and those that an earlier attempt at this step produced.
The earlier ones must come out the same again, because a worker may already have used them.
"""

from collections import defaultdict
from collections.abc import Callable
from functools import partial
from heapq import nsmallest
from typing import Any, NamedTuple

from samestep.core.entries import Timing
from samestep.core.errors import Cause, Exit
from samestep.core.messages.agents import ResultList, Stall, Trust, Vote
from samestep.core.messages.audits import Report
from samestep.core.messages.workers import Contribution, Done, Result, Waiting
from samestep.core.reduce import arithmetic, packing, tree
from samestep.core.reduce.combine import Bytes
from samestep.core.reduce.spec import Name, Spec, label, spell
from samestep.core.shards.specs import NORM, WEIGHTS
from samestep.protocol.halt import MustHalt
from samestep.protocol.layout import vote_team
from samestep.protocol.leader.steps.deadlines import LATE_DEADLINES, SILENT_DEADLINES
from samestep.protocol.leader.steps.stalls import SAMPLED_KEYS
from samestep.protocol.member.backlog import Backlog
from samestep.protocol.member.exchange import Exchange
from samestep.protocol.member.following.parcels import Item
from samestep.protocol.member.gauge import Gauge
from samestep.protocol.member.held_results import HeldResults, Outcome
from samestep.protocol.member.local_workers import LocalWorkers
from samestep.protocol.member.packs import Packs
from samestep.protocol.member.plans import Plans
from samestep.protocol.member.shards.pieces import Pieces
from samestep.protocol.member.shards.step import ShardedStep
from samestep.protocol.member.worker import Worker
from samestep.protocol.member.worker_run import specs_of
from samestep.protocol.ports import MemberPort
from samestep.protocol.tally import Tally

SHORT_LIST = 64  # So many results ride in the vote, which saves the leader a message.


class _Result(NamedTuple):
    spec: Spec
    data: Bytes
    names: set[Name]  # A pack holds several keys.
    listing: bytes = b""


class Attempt:
    """All attempts at a step share `earlier`, the results so far. `fail` halts the job."""

    def __init__(
        self,
        port: MemberPort,
        local_workers: LocalWorkers,
        pieces: Pieces,
        plans: Plans,
        step: int,
        earlier: dict[Name, Outcome],
        fail: Callable[[MustHalt], None],
        backlog: Backlog,
        is_gathering: Callable[[], bool],
    ) -> None:
        self.layout = layout = plans.layout
        self.step = step
        self.vote: Vote | None = None
        self.for_followers: list[Item] = []  # With `balance`, the results that reach every rank.
        self.exchange = Exchange(port, plans, step, self._reduced)
        self.packs = Packs(port.network, layout, step, self.exchange, self._pack_reduced, backlog)
        self.gauge = Gauge(port, layout, self.try_vote)
        self.shards = ShardedStep(
            port, local_workers, pieces, plans, self.exchange, backlog, self.gauge, self._reduced
        )
        self.accepts = self.shards.accepts
        self._port, self._local_workers = port, local_workers
        self._earlier, self._fail, self._backlog = earlier, fail, backlog
        self._is_gathering = is_gathering
        self._complete: set[Name] = set()
        self._held = HeldResults(layout.own_slots)
        self._list: ResultList | None = None  # If it is too long for the vote.
        self._undelivered: list[list[_Result]] = [[] for _ in layout.ranks]
        self._pending: set[Spec] = set()
        self._recomputed: list[Worker] = []
        self._contributed_at = self._completed_at = 0.0
        self._team = vote_team(layout.place, len(layout.view.machines))
        self._tally = Tally(layout.dealing, step)
        self._sent_up = False

    def resume(self, *, reduces: bool) -> None:
        """Contributes again what the workers gave to earlier attempts at this step.

        `reduces` is False if the step runs no body, so that no earlier result is awaited.
        """
        if reduces:
            specs = (old.spec for old in self._earlier.values())
            self._pending.update(spec for spec in specs if spec.reaches(self.layout.own_slots))
        runs = [worker.run for worker in self._local_workers.all if worker.run is not None]
        kept = [each for run in runs for each in run.kept()]
        self._pending.update(*(specs_of(contribution) for contribution, _ in kept))
        self._backlog.add(partial(self._contribute, *each) for each in kept)
        self.try_vote()

    def close(self) -> None:
        """Cancels what still runs. Its parts then refer to it no more, so it is freed at once."""
        self._backlog.clear()
        self.exchange.close()
        self.shards.close()
        self.gauge.close()
        del self.packs

    def began(self, worker: Worker) -> None:
        """Notes that the worker runs its body during this attempt."""
        self._recomputed.append(worker)

    def from_body(
        self, worker: Worker, message: Contribution | Waiting | Done, data: Bytes
    ) -> None:
        """Acts on a message from a worker's body, which its `WorkerRun` has already noted."""
        match message:
            case Contribution():
                self._pending.update(specs_of(message))
                self._backlog.add([partial(self._contribute, message, data)])
            case Waiting():
                self.deliver_if_awaited(worker)
            case Done():
                self.try_vote()

    def _contribute(self, contribution: Contribution, data: Bytes) -> None:
        self._contributed_at = self._port.now()
        if contribution.listing:
            self.packs.add(packing.described(contribution.listing), contribution.span, data)
        elif contribution.spec.piece is not None:
            self.shards.contribute(contribution.spec, contribution.span, data)
        else:
            self.exchange.contribute(contribution.spec, contribution.span, data)

    def deliver_if_awaited(self, worker: Worker) -> None:
        run = worker.run
        if run is not None and run.waiting is not None:
            if run.waiting in self._complete or run.threaded:
                self.deliver(worker)
            run.end_wait_if_delivered()
        if run is not None and run.lingering and run.waiting is None:
            self._port.workers.send(worker.local_rank, run.close())
        self.shards.review_room()

    def deliver(self, worker: Worker) -> None:
        """Sends the worker its results. They are held back until now so as to wake it less."""
        assert worker.run is not None
        ready, self._undelivered[worker.local_rank] = self._undelivered[worker.local_rank], []
        if worker.ahead:
            return
        fresh = [result for result in ready if not result.names <= worker.run.delivered]
        for result in fresh:
            worker.run.note_delivery(result.names)
            message = Result(result.spec, result is not fresh[-1], result.listing)
            self._port.workers.send(worker.local_rank, message, result.data)

    def try_vote(self) -> None:
        if self.vote is not None or not self._has_pieces() or self._pending or self._is_gathering():
            return
        workers = self._local_workers.voters
        dones = [worker.run.done for worker in workers if worker.run and worker.run.done]
        if not self._local_workers.present or len(dones) < len(workers) or not self.gauge.is_ready:
            return
        if self._is_short and any(done.findings.names for done in dones):
            return  # A resume from that checkpoint would skip those passes.
        own = Tally(self._tally.dealing, self.step)
        own.checked = not self._is_short
        own.machines.add(self.layout.place)
        own.batches, own.arrivals = self._held.batches(), self.exchange.arrivals
        runs = [worker.run for worker in workers if worker.run]
        held = [span for run in runs for span in run.slots]
        if any(run.claiming for run in runs):  # Its body did not want the parts that were left.
            held += self._local_workers.dealer.unclaimed
        own.held[self.layout.place] = tuple(held)
        own.late_metrics = dict(self._local_workers.late_metrics)
        own.pieces = self.shards.for_vote()
        if (reports := [done.report for done in dones if done.report]) or self.gauge.squares:
            opinions = tuple(opinion for each in reports for opinion in each.opinions)
            is_flagged = any(each.is_flagged for each in reports)
            names = max((each.handed_over for each in reports), default=())
            by_step = any(each.is_by_step for each in reports)
            if self.gauge.is_on or is_flagged:
                errors = {slot: why for each in reports for slot, why in each.errors.items()}
                report = Report(opinions, is_flagged, self.gauge.squares, names, by_step, errors)
                own.audits[self.layout.place] = report
        own.delivered = self._local_workers.delivered
        own.lagging = any(x.absent and x.step is not None for x in self._local_workers.all)
        busy_us = max((each.read_us + each.compute_us for each in dones), default=0)
        own.busy_s[self.layout.place] = busy_us / 1e6
        if any(rates := self.exchange.rates):
            own.rates[self.layout.place] = rates
        reduce_us = max(0, round((self._completed_at - self._contributed_at) * 1e6))
        try:
            for worker, done in zip(workers, dones, strict=True):
                timing = Timing(worker.rank, done.read_us, done.compute_us, 0, reduce_us)
                assert worker.since is not None
                own.add_rank(done.findings, timing, worker.since)
                if worker.trust is Trust.DOUBTED:
                    own.dispute = f"rank {worker.rank} gave other bits for a committed slot"
        except MustHalt as halt:
            self._fail(halt)
            return
        if len(workers) < len(self._local_workers.all):
            own.lack_a_rank()
        listed = self._held.listed(own.dealing, self.step, self.layout.place)
        if listed and len(listed.results) > SHORT_LIST:
            self._list, own.listers = listed, {listed.place}
        elif listed:
            own.add_list(listed)
        self.vote = own.vote()
        self.send_list()
        if self.layout.place == self._team[0]:
            self.collect(self.vote)
        else:
            self._port.network.to_peer(self.layout.view.machines[self._team[0]], self.vote)
        # The workers can unpack their results while the ledger is syncing the commit.
        for worker in workers:
            self.deliver(worker)

    def send_list(self) -> None:
        if self._list is not None:
            self._port.network.to_leader(self._list)

    def collect(self, vote: Vote) -> None:
        """Merges a vote of this machine's team, and tells the leader when it has them all."""
        try:
            self._tally.add(vote)
        except MustHalt as halt:
            self._fail(halt)
        if len(self._tally.machines) == len(self._team) and not self._sent_up:
            self._sent_up = True
            self._port.network.to_leader(self._tally.vote())

    def stall(self, about: tuple[Name, ...], deadline_s: float) -> Stall:
        """What each rank awaits and has given to these keys, so the leader can explain a stall."""
        contributed: dict[Spec, dict[int, tree.Spans]] = {}
        # One more than the leader asks about tells it that there are others.
        sample = nsmallest(SAMPLED_KEYS + 1, {x.name for x in self._pending - {NORM, WEIGHTS}})
        awaited: dict[Name, set[int]] = {name: set() for name in sample}
        asked = set(about)
        workers = self._local_workers.voters
        held = {worker.rank: self._local_workers.slots_of(worker) for worker in workers}
        for rank, run in (
            (worker.rank, worker.run) for worker in workers if worker.run is not None
        ):
            slots = held[rank]
            sent: defaultdict[Spec, list[tree.Span]] = defaultdict(list)
            for contribution, _ in run.contributions if asked else ():
                for spec in _specs_among(contribution, asked):
                    sent[spec].append(contribution.span)
            for spec, leaves in sent.items():
                contributed.setdefault(spec, {})[rank] = tree.without(spec.leaves_of(slots), leaves)
            if run.waiting is not None:
                awaited.setdefault(run.waiting, set()).add(rank)
        return Stall(
            about,
            tuple(contributed.items()),
            tuple((name, tuple(ranks)) for name, ranks in awaited.items()),
            returned=tuple(worker.rank for worker in workers if worker.run and worker.run.done),
            exited=tuple(worker.rank for worker in workers if worker.exited or worker.left_here),
            awaiting_state=self._is_short
            or self._is_gathering()
            or self.shards.awaits_pieces
            or any(x.run and (x.run.asks or x.run.waiting == NORM.name) for x in workers)
            or any(x.run.lingering if x.run else not x.exited for x in workers),
            held=held,
            threads_at_work=any(self._may_contribute(each, deadline_s) for each in workers),
            threaded=any(x.run and x.run.threaded for x in workers),
        )

    def _may_contribute(self, worker: Worker, deadline_s: float) -> bool:
        """Whether a waiting worker's other threads may. If they keep at work, they get longer."""
        run, now = worker.run, self._port.now()
        if run is None or now > run.contributes_until + SILENT_DEADLINES * deadline_s:
            return False
        if self._port.workers.is_at_work(worker.local_rank):
            run.worked_at = now
        return now < max(run.contributes_until, run.worked_at + LATE_DEADLINES * deadline_s)

    def _has_pieces(self) -> bool:
        try:
            return self.shards.advance()
        except MustHalt as halt:
            self._fail(halt)
            return False

    @property
    def _is_short(self) -> bool:
        """Whether a worker follows alone, and has yet to end a pass that the others have."""
        return any(worker.owes_passes for worker in self._local_workers.all)

    def _reduced(self, spec: Spec, data: Bytes, checksum: int) -> None:
        if spec.packed:
            self.packs.reduced(spec, data)
        elif spec.piece is not None:
            if spec.is_difference and self.layout.following:
                self.for_followers.append(Item(spec, data))
            self.shards.reduced(spec, data, checksum)
            self.try_vote()
        else:
            self._completed(_Result(spec, data, {spec.name}), [_outcome(spec, data, checksum)])

    def _pack_reduced(self, pack: packing.Pack, data: Bytes) -> None:
        result = _Result(pack.spec, data, set(pack.places), pack.listing)
        self._completed(result, _outcomes(pack, data))

    def _completed(self, result: _Result, outcomes: list[Outcome]) -> None:
        spec, specs = result.spec, [outcome.spec for outcome in outcomes]
        if not self._complete.isdisjoint(result.names):
            # Ranks have used one key in two ways, such as with two shapes. This machine then never
            # votes, so the leader sees a stall, asks about it, and names the mistake.
            self._pending.update(specs)
            return
        for outcome in () if spec.internal else outcomes:
            if self._earlier.setdefault(outcome.spec.name, outcome).checksum != outcome.checksum:
                self._fail(self._not_reproducible(outcome.spec.name))
                return
        if not spec.internal:
            self._held.add(outcomes)
            self.gauge.add_result(spec, result.data, result.listing)
        self._completed_at = self._port.now()
        self._complete |= result.names
        if self.layout.counts is not None and not spec.members:
            self.for_followers.append(Item(spec, result.data, result.listing))
        self.shards.hear_call(spec, result.data)
        self._pending.difference_update(specs)
        for worker, slots in zip(
            self._local_workers.all, self.layout.slots_by_local_rank, strict=True
        ):
            if spec.reaches(slots):
                self._undelivered[worker.local_rank].append(result)
                if spec.tensor == "cuda" and worker.run is not None:
                    self.deliver(worker)  # It can cross to the device while that still computes.
                self.deliver_if_awaited(worker)
        self.try_vote()

    def _not_reproducible(self, name: Name) -> MustHalt:
        spans = (span for worker in self._recomputed if worker.run for span in worker.run.slots)
        slots = [slot for span in spans for slot in range(*span)]
        where = f" Slots computed again on this machine: {spell(slots)}." if slots else ""
        return MustHalt(
            Exit.NOT_REPRODUCIBLE,
            f"step {self.step}: a retry gave other bits for key {label(name)!r}, so the "
            "program's compute is not deterministic, or depends on something that is missing from "
            f"`state`, such as a random generator of its own.{where}",
            Cause.OTHER_RETRY,
        )


def _specs_among(contribution: Contribution, names: set[Name]) -> list[Spec]:
    if not contribution.listing:
        return [contribution.spec] if contribution.spec.name in names else []
    places = packing.described(contribution.listing).places
    return [places[name].spec for name in sorted(places.keys() & names)]


def _outcomes(pack: packing.Pack, data: Bytes) -> list[Outcome]:
    values, checksums = data.view(pack.spec.result_dtype), arithmetic.checksums(data, pack.bounds)
    return [
        Outcome(spec, checksum, None if spec.shape else _scalar(values[start]))
        for (spec, start, _), checksum in zip(pack.places.values(), checksums, strict=True)
    ]


def _outcome(spec: Spec, data: Bytes, checksum: int) -> Outcome:
    scalar = None if spec.result_shape else _scalar(data.view(spec.result_dtype)[0])
    return Outcome(spec, checksum, scalar)


def _scalar(value: Any) -> int | float:
    return int(value) if value.dtype.kind in "iub" else float(value)
