"""A job with sharded state, and the checks that no piece is lost, or updated twice or not at all.

A piece's state is a digest of its first state and of every sum that it has been updated with.
"""

from functools import cache, partial
from unittest.mock import patch

import numpy as np
from msgspec.structs import replace

from samestep.core.blocks import block_of
from samestep.core.entries import (
    Checkpoint,
    Commit,
    Footprint,
    Machine,
    Sharding,
    StateSource,
    View,
)
from samestep.core.errors import DataError
from samestep.core.messages.agents import Action
from samestep.core.messages.saving import Saved, digest_of_pieces
from samestep.core.messages.shards import (
    Build,
    Declared,
    Decode,
    NewWeights,
    PieceDone,
    PieceSum,
    Room,
    RoomWanted,
    Update,
    Writing,
)
from samestep.core.messages.workers import Admit, Committed, Contribution
from samestep.core.order.steps import slots_at
from samestep.core.reduce.arithmetic import DTYPE_CODES, checksum
from samestep.core.reduce.spec import Spec
from samestep.core.shards.budget import Load
from samestep.core.shards.ends import HEAD, Ends
from samestep.core.shards.specs import GROUP, NORM, NORM_CALL, UPDATE_CALL, Specs
from samestep.protocol.member.shards import moves, sums

from . import job as jobs
from . import roles
from .loans import LendingWorker
from .referee import Referee
from .roles import Agent
from .stores import STORE, BlockDisk, StoreFaults, in_blocks, opened
from .world import require

LENGTHS, PIECE_BYTES = (200, 200, 3, 640, 200), 800
DTYPES = bytes([DTYPE_CODES[np.dtype("f4")]] * len(LENGTHS))
# It names no least need, so that no memory is refused, however small.
FOOTPRINT = Footprint(0, 0, 0, 0, PIECE_BYTES * len(LENGTHS))


@cache
def gradient(step, slot, piece):
    """None where the slot leaves the piece out."""
    draws = np.random.default_rng([step, slot, piece])
    if (step + piece) % 4 == 3 or draws.random() < 0.3:
        return None
    return np.float32(draws.normal(size=LENGTHS[piece]) * 10 ** draws.uniform(-3, 0))


@cache
def total(step, slots, piece):
    values = [gradient(step, slot, piece) for slot in range(slots)]
    if all(each is None for each in values):
        return None
    values = [np.zeros(LENGTHS[piece], "f4") if each is None else each for each in values]
    while len(values) > 1:
        pairs = [values[at : at + 2] for at in range(0, len(values), 2)]
        values = [pair[0] + pair[1] if pair[1:] else pair[0] for pair in pairs]
    return values[0]


def calls(step):
    return [NORM_CALL] * (step % 3 != 1) + [UPDATE_CALL] * (step % 5 != 3)


def changed(step, slots):
    pieces = range(len(LENGTHS)) if UPDATE_CALL in calls(step) else ()
    return [piece for piece in pieces if total(step, slots, piece) is not None]


def mixed(*arrays):
    digest = checksum(b"".join(each.tobytes() for each in arrays))
    return np.full(PIECE_BYTES // 8, digest, np.uint64).view(np.uint8)


def weights_of(piece, state):
    return np.resize(state, 4 * LENGTHS[piece])


def difference_of(piece, old, new):
    """Between the weights of two states. Like a real one, it has a size that nobody foresees."""
    ends = Ends(*(checksum(weights_of(piece, state)) for state in (old, new)))
    coded = weights_of(piece, new)[: 1 + ends.result % (4 * LENGTHS[piece])]
    return np.frombuffer(HEAD.pack(*ends) + coded.tobytes(), np.uint8).copy()


def decoded(piece, difference):
    return np.resize(difference, HEAD.size + 4 * LENGTHS[piece])


class ShardedWorker(LendingWorker):
    def _join(self, joined):
        self._say(joined)

    def _for_pieces(self, message, data):
        super()._for_pieces(message, data)
        referee = self.job.referee
        match message:
            case Admit():
                self._say(Declared(self.job.specs.sharding, FOOTPRINT))
                self._new = []
            case Build(piece):
                require(self.step == 0, f"{self.address} built piece {piece} anew")
                state = mixed(self.state, np.array(piece))
                self._work(0.001, self._say, PieceDone(0, block_of(state)), state)
            case Room(run):
                require(self.go and run == self.go.run, f"{self.address} got room for another run")
                self._room.append(data)
                self._resume()
            case PieceSum():
                self._sum = data
            case Update(piece, writing):
                self._update(piece, writing, data)
            case Decode(piece):
                self._decode(piece, self._sum, data)
            case NewWeights(piece):
                old, new = (referee.piece_at(x, piece) for x in (self.step, self.step + 1))
                right = data if new is None else difference_of(piece, old, new)
                is_right = any(np.array_equal(data, x) for x in (right, decoded(piece, right)))
                require(is_right, f"{self.address} got wrong weights for piece {piece}")
                self._new.append(piece)
            case Committed():
                task = self.go.assignment
                wanted = changed(self.step, task.slots) if task.action is Action.RUN else []
                require(sorted(self._new) == wanted, f"{self.address} missed new weights")
                self._new = []

    def _decode(self, piece, coded, room):
        require(self.go and not self._body, f"{self.address} got a difference in mid-step")
        self.world.events["difference decoded for all"] += 1
        room[:] = decoded(piece, coded)
        answer = [room] * bool(Ends.of(coded).result % 8)  # Now and then it cannot.
        self._work(0.001, self._say, PieceDone(0, None), *answer)

    def _update(self, piece, writing, state):
        def end():
            if writing is Writing.NOWHERE:
                self._say(PieceDone(checksum(weights), None), difference)
            elif writing is Writing.COPY:
                self._say(PieceDone(checksum(weights), block_of(new)), new)
            else:
                state[:] = new
                self._say(PieceDone(checksum(weights), block_of(new)))

        step, referee = self.step, self.job.referee
        require(self.go and not self._body, f"{self.address} got a piece in mid-step")
        is_sum = np.array_equal(self._sum.view("f4"), total(step, self.go.assignment.slots, piece))
        require(is_sum, f"step {step}: piece {piece} got a wrong sum")
        referee.require_piece(step, piece, state, self.address)
        new = mixed(state, self._sum)
        weights, difference = weights_of(piece, new), difference_of(piece, state, new)
        self.world.events[f"update written {writing.name}"] += 1
        if writing is not Writing.NOWHERE:
            require(step < referee.history.cursor, f"piece {piece} changed before the commit")
        if writing is Writing.IN_PLACE:
            state[:400] = new[:400]
        self._work(self.world.duration(0.02), end)

    def _claims(self, go):
        """It asks for a slot's first room before it computes, and then piece by piece."""
        self._unended, self._room = [], []
        for slots in super()._claims(go):
            if not slots:
                yield slots
            for slot in slots or ():
                pieces = [
                    x for x in range(len(LENGTHS)) if gradient(self.step, slot, x) is not None
                ]
                self._ask(slot, pieces[:1])
                yield [slot]
                for at, piece in enumerate(pieces):
                    while not self._room:
                        yield None
                    (room := self._room.pop()).view("f4")[:] = gradient(self.step, slot, piece)
                    self._give(slot, piece, room)
                    self._ask(slot, pieces[at + 1 : at + 2])
                if self.world.random.random() < self.job.withholds:
                    self._unended.append(slot)
                else:
                    self._end(slot)

    def _ask(self, slot, pieces):
        if sizes := tuple(4 * LENGTHS[piece] for piece in pieces):
            lowest = min([slot, *self._unended])
            self._say(RoomWanted(self.go.run, lowest, sizes, sum(sizes), 4 * sum(LENGTHS)))

    def _give(self, slot, piece, data):
        spec = self.job.specs.sum(piece, self.go.assignment.slots)
        self._say(Contribution(self.go.run, spec, (slot, slot + 1)), data)

    def _end(self, slot):
        for piece in range(len(LENGTHS)):
            if gradient(self.step, slot, piece) is None:
                self._give(slot, piece, np.empty(0, np.uint8))

    def _after_parts(self, task, held):
        step, run, pieces = self.step, self.go.run, range(len(LENGTHS))
        if self._unended:
            self.world.events["slot withheld in a wait"] += 1
            yield from self._wait("seen")
        for slot in self._unended:
            self._end(slot)
        flags = {
            x: np.uint8([gradient(step, x, each) is not None for each in pieces]) for x in held
        }
        for name in calls(step):
            spec = Spec(*name, "max", "uint8", (len(pieces),), False, (), 0, task.slots)
            for slot in held:
                self._say(Contribution(run, spec, (slot, slot + 1)), flags[slot])
            yield from self._wait(name[1], group=GROUP)
            if name == NORM_CALL:
                yield from self._wait(NORM.key, group=GROUP)
                sums = [x for piece in pieces if (x := total(step, task.slots, piece)) is not None]
                norm = np.linalg.norm(np.concatenate([[0.0], *sums]))
                require(np.isclose(self._results[NORM.key][0], norm, 1e-12, 0), "a wrong norm")


class ShardDisk(BlockDisk):
    has_room = None  # Unless a story says, most machines have a disk of their own.

    def put(self, step, pieces, plan, then):
        def write(job):
            store = STORE.in_edition(plan.edition)
            blocks.extend(store.put(step, [[each] for each in pieces], job=job, base=plan.base))
            return Saved(0, step, 0)

        blocks, context = [], self.member.context
        if context.pieces.specs is not None and pieces[1:]:
            room = context.pieces.budget.batch
            require(sum(map(len, pieces)) <= room, "a save holds more pieces than can be copied")
        self._write(Saved(0, step, 0), write, lambda saved: then(tuple(blocks), saved.error))

    def set_aside(self, pieces, then):
        def copy():
            has_room = self._agent.machine.id % 8 if self.has_room is None else self.has_room
            self.world.events["batch set aside"] += bool(has_room)
            then([each.copy() for each in pieces] if has_room else None)

        self.after(self.world.duration(0.02), copy)

    def listing(self, step, digest, then):
        def add_pieces(found):
            pieces = found and self._read(step, digest, lambda reader: reader.listing.pieces)
            then(None if pieces is None else replace(found, pieces=pieces))

        super().listing(step, digest, add_pieces)

    def get(self, step, digest, block, offset, into, then):
        def read(reader):
            reader.read_block(block, offset, into)
            return True

        if block.size != PIECE_BYTES:
            return super().get(step, digest, block, offset, into, then)
        self.after(self.world.duration(0.1), lambda: then(bool(self._read(step, digest, read))))

    def _read(self, step, digest, read):
        try:
            with opened(self._files):
                return read(STORE.open(step, digest))
        except DataError:
            self._hidden.add((step, digest))


class ShardedAgent(Agent):
    def __init__(self, job, home):
        with patch.object(roles, "Machine", partial(Machine, memory=job.memory)):
            super().__init__(job, home)
        self.disk.member = self.member

    def from_worker(self, worker, message, *data):
        super().from_worker(worker, message, *data)
        workers = self.member.context.local_workers.all
        self.world.events["worker held back"] += any(x.run and x.run.asks for x in workers)

    def start(self, local_rank, rank, world_size):
        self.local_workers[local_rank] = ShardedWorker(self, local_rank)

    def _note_vote(self):
        context, referee = self.member.context, self.job.referee
        if context.attempt and context.attempt.vote and context.step:
            held = context.pieces.held
            referee.holdings[context.dealing, context.step, self.machine] = set(held)
            for piece, each in held.items():
                referee.require_piece(context.step, piece, each.data, self.address)
            layout = context.attempt.layout
            if layout.survivor is not None and self.job.start.balance:
                self.world.events["replay for a survivor, with balance"] += 1
                require(layout.width, "a replay ignores the machines' memory")
            if context.pieces.specs is not None:
                part = sum(LENGTHS[piece] for piece in held) / sum(LENGTHS)
                view = context.view
                stock = view.shards.stock if view.shards and context.step == view.start else ()
                load = Load.of(LENGTHS, context.pieces.placement, layout.view.machines, stock)
                require(part <= load.held, f"{self.address} has more pieces than it has room for")
        super()._note_vote()


class ShardedReferee(Referee):
    def __init__(self, job):
        super().__init__(job)
        self.holdings, self._pieces = {}, {}

    def piece_at(self, step, piece):
        """Its true state. None before the first commit, and if the program may have gone wrong."""
        if not (self._states and self._sound):
            return None
        if not step:
            return mixed(self._states[0], np.array(piece))
        if (step, piece) not in self._pieces:
            state, slots = self.piece_at(step - 1, piece), self._commits[step - 1].slots
            if piece in changed(step - 1, slots):
                state = mixed(state, total(step - 1, slots, piece))
            self._pieces[step, piece] = state
        return self._pieces[step, piece]

    def digest_of_pieces(self, step):
        return step and digest_of_pieces(
            [block_of(self.piece_at(step, x)) for x in range(len(LENGTHS))]
        )

    def require_piece(self, step, piece, state, who):
        true = self.piece_at(step, piece) if step else None  # A fresh state is still on trial.
        is_right = true is None or np.array_equal(state, true)
        require(is_right, f"{who} has piece {piece} of step {step} torn, stale or updated twice")

    def reported(self, index, entry):
        view, events = self.history.view, self._world.events
        if isinstance(entry, Commit) and entry.step:
            voters = [each for each in view.machines if each.id not in view.behind]
            held = [self.holdings[entry.dealing, entry.step, each] for each in voters]
            least = min(self._job.copies, len(voters) - (view.survivor is not None))
            for piece in range(len(LENGTHS)):
                copies = sum(piece in each for each in held)
                require(copies >= max(least, 1), f"piece {piece} has only {copies} copies")
        if isinstance(entry, Checkpoint) and entry.step:
            true = (self.piece_at(entry.step, piece) for piece in range(len(LENGTHS)))
            names = {block_of(each).digest.hex() for each in true if each is not None}
            listed = self._job.keeper.listings[entry.digest]
            require(names <= listed, f"checkpoint {entry.step} has a wrong piece")
        if isinstance(entry, View):
            events["pieces moved"] += bool(entry.piece_sources)
            events["pieces from a leaver"] += any(
                each.id in entry.dismissed for each in entry.piece_sources
            )
            events["pieces restored"] += bool(entry.shards and entry.source is not StateSource.LIVE)
        super().reported(index, entry)


class ShardedJob(jobs.Job):
    AGENT, REFEREE = ShardedAgent, ShardedReferee

    def __init__(self, world, *, copies=None, memory=0, withholds=0, **options):
        self.memory, self.withholds = memory, withholds
        self.copies = copies or world.random.choice([1, 2, 2, 3])
        self.specs = Specs(Sharding(1, LENGTHS, DTYPES, self.copies))
        super().__init__(world, **options | {"stateless": False})

    @property
    def compute_alone_s(self):
        """Its workers take `compute_s` for each slot, and not for each claim."""
        slowness = max(each.slowness for each in self.homes.values())
        slots = sum(slots_at(self.slots, step) or 1 for step in range(self.start.limit))
        return slots * self.compute_s * slowness


class ShardFaults(StoreFaults):
    TRIGGERS = (
        *("Build", "Update", "PieceDone", "NewWeights", "ListRequest", "BlockList"),
        *("BlockRequest", "BlockPart", "Vote", "Directive", "Committed", "Stored"),
        *("SubtreeOffer", "SubtreeWanted", "Withholding", "RoomWanted"),
    )

    def __init__(self, job, budget):
        super().__init__(job, budget)
        self.kinds += ["kill_worker", self.random.choice(["crash", "resize"])]
        self.triggers = {name: chance / 3 for name, chance in self.triggers.items()}


def with_pieces(*, is_shared):
    stack = in_blocks(is_shared=is_shared)
    stack.enter_context(patch.object(roles, "Disk", ShardDisk))
    stack.enter_context(patch.object(moves, "AT_ONCE", 2))
    return stack


def simulate(world):
    with with_pieces(is_shared=world.random.random() < 0.5):
        memory = world.random.choice([0, 10_000, 10_000, 30_000])
        job = partial(ShardedJob, memory=memory, withholds=world.random.choice([0, 0.2]))
        with patch.object(sums, "IN_FLIGHT_BYTES", world.random.choice([1, 1 << 20])):
            jobs.simulate(world, faults=ShardFaults, job_class=job)
