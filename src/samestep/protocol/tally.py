"""Merges the votes on one attempt at a step. Neither their order nor a repeat changes the tally."""

from collections import Counter, defaultdict
from collections.abc import Callable, Collection

from msgspec.structs import replace

from samestep.core.carried import MOST_NAMED
from samestep.core.common import Showing
from samestep.core.entries import MAX_METRICS, LateMetrics, Timing, digest_of
from samestep.core.errors import Exit
from samestep.core.keepers import merged
from samestep.core.messages.agents import (
    Ballots,
    Batch,
    Findings,
    Layers,
    LayerSettings,
    ResultDigest,
    ResultList,
    Vote,
)
from samestep.core.messages.audits import Report
from samestep.core.messages.shards import HeldPieces
from samestep.core.reduce.spec import Name
from samestep.core.reduce.tree import Spans
from samestep.core.reduce.work import is_of_bits
from samestep.protocol.halt import MustHalt, left_early
from samestep.protocol.polls import Poll, whole


class Tally:
    def __init__(self, dealing: int, step: int) -> None:
        self.dealing, self.step = dealing, step
        self.machines: set[int] = set()
        self.batches: dict[int, Batch] = {}
        self.listers: set[int] = set()
        self.lists: dict[int, ResultList] = {}  # By place. Only the leader gets the long ones.
        self.findings = self._last_merged = Findings()  # Most ranks repeat the one before.
        self.checked = True  # Whether every rank so far has digested its state.
        self.dispute, self._disputes_bits = "", False
        self.timing: Timing | None = None
        self.arrivals: dict[int, dict[int, float]] = {}
        self.busy_s: dict[int, float] = {}
        self.rates: dict[int, tuple[float, float]] = {}
        self.late_metrics: LateMetrics = {}
        self.delivered, self.lagging = 0, False
        self.held: dict[int, Spans] = {}
        self.admitted_at: dict[int, int] = {}  # See `Vote`.
        self.pieces: HeldPieces | None = None
        self.audits: dict[int, Report] = {}
        self.difference = ""  # See `Vote`. The step cannot pass, but the votes are still counted.
        self.differs_plainly = False
        self.showing: Showing | None = None
        self._totals: dict[int, int] = {}
        self._polls: defaultdict[str, Poll] = defaultdict(Poll)
        self._piece_digests: dict[int, int] = {}
        self._ranks: dict[str, int] = {}

    def add(self, vote: Vote) -> None:
        """Ignores a vote from another attempt. Raises `MustHalt` if it contradicts the others."""
        if (vote.dealing, vote.step) != (self.dealing, self.step):
            return
        self.difference = self.difference or vote.difference
        self.differs_plainly |= vote.differs_plainly
        self._totals.update(vote.totals)
        if vote.findings != self._last_merged:
            self._merge(vote.findings, vote.ranks)
        for field, ballots in vote.ballots.items():
            self._count(field, ballots, vote.findings)
        for keys, batch in vote.batches.items():
            if self.batches.setdefault(keys, batch).digest != batch.digest:
                others = f" or one of {batch.count - 1} other keys" * (batch.count > 1)
                raise MustHalt(
                    Exit.NOT_REPRODUCIBLE,
                    f"step {self.step}: two machines hold different results for "
                    f"{batch.key!r}{others}. Suspect their memory.",
                )
        if vote.pieces is not None:
            self.pieces = _merge_pieces(self.pieces or vote.pieces, vote.pieces, self.step)
            self._compare_copies(vote.pieces)
        self.machines.update(vote.machines)
        self.listers.update(vote.listers)
        self.lists.update((each.place, each) for each in vote.lists)
        self.arrivals.update(vote.arrivals)
        self.busy_s.update(vote.busy_s)
        self.rates.update(vote.rates)
        self.held.update(vote.held)
        self.audits.update(vote.audits)
        for step, metrics in vote.late_metrics.items():
            self.late_metrics[step] = largest(self.late_metrics.get(step, {}), metrics)
        self.delivered = max(self.delivered, vote.delivered)
        self.lagging |= vote.lagging
        self._note_admissions(vote.admitted_at)
        self.checked &= vote.checked
        self._show(vote.showing)
        if not self.dispute:
            self.dispute, self._disputes_bits = vote.dispute, vote.disputes_bits
        self.timing = _slower(self.timing, vote.timing)

    def add_list(self, listed: ResultList) -> None:
        if (listed.dealing, listed.step) == (self.dealing, self.step):
            self.lists[listed.place] = listed

    @property
    def unlisted(self) -> set[int]:
        """The places whose votes have come, and whose lists have not."""
        return self.listers - self.lists.keys()

    def results(self) -> list[ResultDigest]:
        """All that are listed, in the order of their names."""
        results = (each for listed in self.lists.values() for each in listed.results)
        return sorted(results, key=lambda each: each.name)

    def doubled_names(self) -> list[Name]:
        """Those that several reductions have, in groups that share a name and no slot."""
        counts = Counter(each.name for listed in self.lists.values() for each in listed.results)
        return [name for name, count in counts.items() if count > 1]

    def add_rank(self, findings: Findings, timing: Timing, admitted_at: int = 0) -> None:
        """Adds what one worker found. Its rank is in `timing`."""
        if findings != self._last_merged:
            compared = "state", "weights", "work", "modes", "layers", "layout"
            filled = [name for name in compared if getattr(findings, name)]
            filled += ["names"] * (findings.names is not None)
            self._merge(findings, dict.fromkeys(filled, timing.slowest_rank))
        for field in "state", "weights":
            if getattr(findings, field):
                self._count(field, Ballots({timing.slowest_rank: admitted_at}, {}), findings)
        if findings.state:
            self._note_admissions({timing.slowest_rank: admitted_at})
        self.checked &= bool(findings.state)
        self._show(Showing.of(timing.slowest_rank, findings.shown))
        self.timing = _slower(self.timing, timing)

    def vote(self) -> Vote:
        return Vote(
            self.dealing,
            self.step,
            tuple(self.machines),
            dict(self.batches),
            tuple(self.lists.values()),
            tuple(self.listers),
            self.findings,
            self._ranks,
            self.timing or Timing(),
            self.checked,
            self.dispute,
            self.arrivals,
            self.busy_s,
            self.late_metrics,
            self.held,
            delivered=self.delivered,
            lagging=self.lagging,
            pieces=self.pieces,
            ballots={field: Ballots(x.since, x.dissent) for field, x in self._polls.items()},
            difference=self.difference,
            differs_plainly=self.differs_plainly,
            totals=self._totals,
            admitted_at=self.admitted_at,
            audits=self.audits,
            disputes_bits=self._disputes_bits,
            showing=self.showing,
            rates=self.rates,
        )

    def holds_each_once(self, slots: int) -> bool:
        """Whether each of the step's slots went to exactly one of the workers that voted."""
        spans = sorted(span for held in self.held.values() for span in held)
        return [0, *(stop for _, stop in spans)] == [*(start for start, _ in spans), slots]

    @property
    def since(self) -> dict[int, int]:
        """For each rank that has digested its state or its weights, when it got its state."""
        return {rank: step for poll in self._polls.values() for rank, step in poll.since.items()}

    @property
    def pieces_digest(self) -> int:
        """Of the whole sharded state, or zero. At step 0 that may not have been built."""
        found = self._piece_digests
        is_whole = self.pieces is not None and len(found) == len(self.pieces.sharding.lengths)
        return digest_of(sorted(found.items())) if is_whole and self.step else 0

    def odd_ranks(self) -> set[int]:
        return set[int]().union(*(poll.odd_ranks() for poll in self._polls.values()))

    def gap_of_ranks(self, odd: Collection[int]) -> int:
        """Their `Finding.gap`, or zero unless they have just one."""
        gaps = set[int]()
        for poll in self._polls.values():
            sound = self._totals.get(poll.commonest(), 0)
            for rank in poll.since.keys() & odd:
                gaps |= _gap(sound, self._totals.get(poll.digests()[rank], 0))
        return gaps.pop() if len(gaps) == 1 else 0

    def gaps_of_piece(self, piece: int) -> tuple[int, int]:
        """Between its copies' `Totals`. Both are zero unless there are just two kinds of copy."""
        assert self.pieces is not None
        digests = {held[piece] for held in self.pieces.digests.values() if piece in held}
        if len(digests) != 2 or not digests <= self.pieces.totals.keys():
            return 0, 0
        one, other = (self.pieces.totals[digest] for digest in digests)
        words = abs(one.words - other.words)
        return min(_gap(one.digests, other.digests), default=0), min(words, 2**32 - words)

    def compared_ranks(self) -> set[int]:
        """Those that have a say in every difference of states or weights."""
        voters = [set(poll.since) for poll in self._polls.values() if poll.dissent]
        return set.intersection(*voters) if voters else set()

    def lack_a_rank(self) -> None:
        """Some rank has no vote on this step. Call it once all the others have been added."""
        self.showing = self.showing and replace(self.showing, is_partial=True)

    def _show(self, theirs: Showing | None) -> None:
        self.showing = self.showing & theirs if self.showing and theirs else self.showing or theirs

    def _count(self, field: str, ballots: Ballots, theirs: Findings) -> None:
        self._polls[field].add(ballots, getattr(self.findings, field), getattr(theirs, field))

    def _compare_copies(self, theirs: HeldPieces) -> None:
        copies = (pair for held in theirs.digests.values() for pair in held.items())
        if any(self._piece_digests.setdefault(piece, x) != x for piece, x in copies):
            self.difference = self.difference or (
                f"before step {self.step}: two machines' copies of the sharded state differ. The "
                "functions given to `Sharded` and its `update` must depend only on the piece and "
                "on `state`."
            )

    def _note_admissions(self, theirs: dict[int, int]) -> None:
        if theirs:
            both = sorted((step, rank) for rank, step in (self.admitted_at | theirs).items())
            self.admitted_at = {rank: step for step, rank in both[:2]}

    def _merge(self, theirs: Findings, ranks: dict[str, int]) -> None:
        def between(field: str) -> str:
            return "between rank {} and rank {}".format(*sorted((self._ranks[field], ranks[field])))

        ours, self._last_merged = self.findings, theirs
        if name := _differing(ours.code, theirs.code):
            raise MustHalt(
                Exit.USAGE,
                f"step {self.step}: the ranks run different versions of the program's file {name}. "
                "Give every machine the same files, and run the same command again.",
            )
        if None not in (ours.names, theirs.names) and ours.broke != theirs.broke:
            raise left_early(self.step, [(self._ranks if ours.broke else ranks)["names"]])
        callbacks = {ours.has_callback, theirs.has_callback} - {None}
        if len(callbacks) > 1:
            raise MustHalt(
                Exit.USAGE,
                "only some ranks call `job.on_metrics`. Call it on every rank, since a resize may "
                "make any of them rank 0. The callback still runs on rank 0 alone.",
            )
        if key := _differing(ours.state, theirs.state):
            self.difference = self.difference or (
                f"before step {self.step}: the state's key {key!r} differs {between('state')}. The "
                "state must be the same on all ranks and change only in the loop, after a commit. "
                "Is something that the update depends on, such as an optimizer, missing from "
                "`state`?"
            )
        if key := _differing(ours.weights, theirs.weights):
            self.difference = self.difference or (
                f"step {self.step}: the weights {key!r} differ {between('weights')}. Change them "
                "only in the update of `Sharded`, or in the loop alike on every rank."
            )
        if self.difference:  # Whatever else differs may follow from that.
            state, weights = ours.state or theirs.state, ours.weights or theirs.weights
            self._ranks = ranks | self._ranks
            self.differs_plainly |= len({ours.plain, theirs.plain} - {0}) > 1
            for each in ours, theirs:
                self._totals[whole(each.state)] = each.total
                self._totals[whole(each.weights)] = sum(each.weights.values()) % 2**64
            plain, total = ours.plain or theirs.plain, ours.total or theirs.total
            self.findings = replace(ours, state=state, weights=weights, plain=plain, total=total)
            return
        if key := _differing(ours.modes, theirs.modes):
            raise MustHalt(
                Exit.NOT_REPRODUCIBLE,
                f"before step {self.step}: {key} differs {between('modes')}. If only some ranks "
                "call eval(), call train() in the same pass of the loop.",
            )
        layers = compare_passes(ours, theirs, self.step, between)
        if key := _differing(ours.layout, theirs.layout):
            raise MustHalt(
                Exit.NOT_REPRODUCIBLE,
                f"before step {self.step}: the state's key {key!r} is laid out differently "
                f"{between('layout')}, though its values are equal. Only some ranks have replaced "
                "or moved an array, a container or a layer there. Do that on every rank, or write "
                "in place, as with `copy_`.",
            )
        if key := _differing(ours.work, theirs.work):
            self.dispute = f"the same slots' key {key!r} differs {between('work')}"
            self._disputes_bits = is_of_bits(key)
        self._ranks = ranks | self._ranks
        self.findings = Findings(
            ours.state or theirs.state,
            ours.nans or theirs.nans,
            theirs.names if ours.names is None else ours.names,
            ours.work | theirs.work,
            ours.modes or theirs.modes,
            tuple(sorted({*ours.unsaved, *theirs.unsaved})[:MOST_NAMED]),
            metrics=largest(ours.metrics, theirs.metrics),
            weights=ours.weights or theirs.weights,
            has_callback=next(iter(callbacks), None),
            layers=layers,
            code=ours.code | theirs.code,
            written=tuple(sorted({*ours.written, *theirs.written})),
            saved_modes=tuple(sorted({*ours.saved_modes, *theirs.saved_modes})[:2]),
            broke=ours.broke or theirs.broke,
            searched=ours.searched and theirs.searched,
            modes_set=ours.modes_set or theirs.modes_set,
            layout=ours.layout or theirs.layout,
            saved=tuple(sorted({*ours.saved, *theirs.saved})[:MOST_NAMED]),
            plain=ours.plain or theirs.plain,
            total=ours.total or theirs.total,
            is_flip=ours.is_flip or theirs.is_flip,
            keepers=merged(ours.keepers, theirs.keepers),
            lost=dict(sorted([*ours.lost.items(), *theirs.lost.items()])),
            collects=ours.collects or theirs.collects,
            delivered=max(ours.delivered, theirs.delivered),
            is_late=ours.is_late or theirs.is_late,
            last_writer=max(ours.last_writer, theirs.last_writer),
        )


def compare_passes(
    ours: Findings, theirs: Findings, step: int, between: Callable[[str], str]
) -> Layers:
    """Raises `MustHalt` if two ranks' passes before `step` did other things that must be alike.

    `between` says which ranks filled a field. Returns what both have done to the layers.
    """
    layers = _merge_layers(ours.layers, theirs.layers, step, lambda: between("layers"))
    if None not in (ours.names, theirs.names) and ours.names != theirs.names:
        raise MustHalt(
            Exit.USAGE,
            f"step {step - 1}: the calls of `job.checkpoint` differ {between('names')}. "
            "Make the same calls on every rank, so that no fault can skip one.",
        )
    return layers


def _merge_layers(ours: Layers, theirs: Layers, step: int, between: Callable[[], str]) -> Layers:
    """Raises `MustHalt` if ranks differ in a setting that one of them has just changed."""
    both = ours | theirs
    for who in ours.keys() & theirs.keys():
        a, b = ours[who].values, theirs[who].values
        values = {key: value if a.get(key) == b.get(key) else 0 for key, value in (a | b).items()}
        both[who] = LayerSettings(ours[who].touched | theirs[who].touched, values)
        if any(values.get(key) == 0 for key in both[who].touched):
            raise MustHalt(
                Exit.NOT_REPRODUCIBLE,
                f"before step {step}: what {who} did to the layers or their settings "
                f"differs {between()}. Change them alike on every rank.",
            )
    return both


def _merge_pieces(ours: HeldPieces, theirs: HeldPieces, step: int) -> HeldPieces:
    if ours.sharding != theirs.sharding:
        raise MustHalt(Exit.USAGE, "the ranks disagree on the arguments of `Sharded`")
    if {ours.updates, theirs.updates} == {False, True}:
        raise MustHalt(Exit.USAGE, f"step {step}: only some ranks called `update` of `Sharded`")
    updates = theirs.updates if ours.updates is None else ours.updates
    footprint = max(filter(None, (ours.footprint, theirs.footprint)), default=None)
    digests, weights = ours.digests | theirs.digests, ours.weights | theirs.weights
    totals, is_flip = ours.totals | theirs.totals, ours.is_flip or theirs.is_flip
    return HeldPieces(ours.sharding, digests, updates, footprint, weights, totals, is_flip)


def _differing(ours: dict[str, int], theirs: dict[str, int]) -> str | None:
    return next((key for key, digest in theirs.items() if ours.get(key, digest) != digest), None)


def _gap(ours: int, theirs: int) -> set[int]:
    """The distance between two sums of digests, if both were taken and they differ."""
    gap = min((ours - theirs) % 2**64, (theirs - ours) % 2**64)
    return {gap} if ours and theirs and gap else set()


def largest(ours: dict[str, float], theirs: dict[str, float]) -> dict[str, float]:
    """Each name's larger value. NaN counts as the largest, so that no rank can hide another's."""
    if ours == theirs or not ours:
        return theirs
    both = ours | theirs
    both |= {name: value for name, value in ours.items() if value > both[name] or value != value}
    return both if len(both) <= MAX_METRICS else dict(sorted(both.items())[:MAX_METRICS])


def _slower(a: Timing | None, b: Timing) -> Timing:
    if a is None:
        return b
    busy_a, busy_b = a.read_us + a.compute_us, b.read_us + b.compute_us
    fastest = min(busy_a - a.wait_us, busy_b - b.wait_us)
    return replace(
        a if busy_a >= busy_b else b,
        wait_us=max(busy_a, busy_b) - fastest,
        reduce_us=min(a.reduce_us, b.reduce_us),
    )
