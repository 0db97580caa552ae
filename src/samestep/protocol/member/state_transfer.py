"""Gets the state of the current step onto this machine, for whoever needs it.

The state comes from a live worker, a checkpoint file or other machines, as the view says. It goes
to new workers, to other machines and to disk. Each attempt has a `StateTransfer` of its own.
"""

from collections.abc import Callable

from samestep.core.entries import Machine, StateSource, View
from samestep.core.messages.agents import Directive, StateRequest
from samestep.core.messages.peers import StatePiece
from samestep.core.messages.workers import Admit, Donate
from samestep.core.reduce.arithmetic import checksum
from samestep.core.reduce.combine import Bytes
from samestep.protocol.leader.proofs import Evidence
from samestep.protocol.leader.recovery import OTHER_INITIAL_STATE, no_way_back
from samestep.protocol.member.local_workers import LocalWorkers
from samestep.protocol.member.worker import Worker
from samestep.protocol.ports import MemberPort

PIECE_BYTES = 1 << 20
_FAN_OUT = 4


def supplier(view: View, machine: int) -> Machine:
    """The machine that one without the state asks for it.

    The first few such machines ask the donors, and the rest get the state from those, down a tree.
    A lone donor outside the view is asked by the first alone, as no other link to it may work.
    """
    turn, roots = view.needy.index(machine), max(2, len(view.donors))
    if len(view.donors) == 1 and view.donors[0] not in view.machines:
        roots = 1
    if turn < roots:
        return view.donors[turn % len(view.donors)]
    parent = view.needy[(turn - roots) // _FAN_OUT]
    return next(each for each in view.machines if each.id == parent)


class StateTransfer:
    """`changed(trouble)` is called when the state arrives, or with the reason why it cannot.

    If it arrives damaged, `damaged(sender)` is called instead.
    """

    def __init__(
        self,
        port: MemberPort,
        local_workers: LocalWorkers,
        me: Machine,
        view: View,
        step: int,
        changed: Callable[[str], None],
        damaged: Callable[[int], None],
        *,
        directive: Directive,
    ) -> None:
        self.loading = False
        self._reading_since: float | None = None
        self._port, self._local_workers = port, local_workers
        self._me, self._view, self._step = me, view, step
        self._changed, self._damaged, self._directive = changed, damaged, directive
        self._state: Bytes | None = None
        self._digest, self._is_another = 0, False
        self._asked = False
        # A request would come when the donor has begun its body, and wait for that to end.
        needy = view.needy if step == view.start and me in view.donors else ()
        self._will_be_asked = any(
            me == supplier(view, each) for each in needy[: len(view.donors) + 1]
        )
        self._takers: list[Callable[[Bytes], None]] = []
        self._arriving: Bytes | None = None
        self._pieces: set[int] = set()  # Their offsets.
        self._unplaced: list[tuple[StatePiece, Bytes]] = []

    @property
    def reading_s(self) -> float:
        """How long the current read of a checkpoint file has lasted, or 0 if there is none."""
        return 0.0 if self._reading_since is None else self._port.now() - self._reading_since

    def give(self, taker: Callable[[Bytes], None]) -> None:
        """Hands the state to `taker` now, or once `advance` has obtained it."""
        if self._state is None:
            self._takers.append(taker)
        else:
            taker(self._state)

    def advance(self, *, admit: bool) -> None:
        """Asks for the state if anyone needs it, and with `admit` gives it to joining workers.

        Raises `MustHalt` if a checkpoint does not give the state that the view names.
        """
        newcomers = [
            worker
            for worker in self._local_workers.all
            if worker.step is None and not worker.exited and self._me in self._view.machines
            if not worker.absent or (worker.joining and self._local_workers.admits_absent)
        ]
        if self._state is None:
            if (newcomers or self._takers or self._will_be_asked) and not self._asked:
                self._asked = self._ask(admit)
            return
        if self._is_another:
            self._refuse()
            return
        for worker in newcomers:
            if admit and worker.start is not None and worker.step is None:
                self._admit(worker, self._state)

    def obtained(self, state: Bytes, expected: int | None = None) -> None:
        """Takes the state. If it came over the network, `expected` is the digest it must have."""

        def examine() -> int:
            wanted, is_read = view.state_digest, view.source is StateSource.CHECKPOINT
            if wanted is not None and not is_read:  # A disk checks what it reads.
                self._is_another = not self._port.disk.is_saved_as(state, wanted)
            return checksum(state)

        def hashed(digest: int) -> None:
            self.loading = False
            if expected not in (None, digest):
                self._damaged(supplier(view, self._me.id).id)
                return
            self._state, self._digest = state, digest
            while self._takers:
                self._takers.pop()(state)
            self._changed("")

        view = self._view
        if self._step == view.start and (view.needy or view.state_digest is not None):
            self.loading = True
            self._port.compute(examine, hashed)
        else:  # No machine will fetch it, and there is nothing to compare it with.
            hashed(0)

    def serve(self, fetch: StateRequest) -> None:
        """Sends another machine the state."""

        def send(state: Bytes) -> None:
            for offset in range(0, len(state), PIECE_BYTES):
                piece = StatePiece(fetch.view, fetch.step, len(state), self._digest, offset)
                payload = state[offset : offset + PIECE_BYTES]
                self._port.network.to_peer(fetch.sender, piece, payload)

        self.give(send)

    def receive(self, piece: StatePiece, payload: Bytes) -> None:
        if piece.offset in self._pieces:
            return
        if not self._pieces:  # Taking gigabytes of memory can last longer than a heartbeat.
            self.loading = True
            self._port.compute(lambda: self._port.allocate(piece.size), self._allocated)
        self._pieces.add(piece.offset)
        self._unplaced.append((piece, payload))
        if self._arriving is not None and not self.loading:
            self._place_pieces(self._arriving)

    def _allocated(self, memory: Bytes) -> None:
        self._arriving = memory
        self._place_pieces(memory)

    def _place_pieces(self, state: Bytes) -> None:
        """Copies the pieces that have come so far, on another thread."""
        pieces, self._unplaced = self._unplaced, []

        def copy() -> None:
            for piece, payload in pieces:
                state[piece.offset : piece.offset + len(payload)] = payload

        def copied(_: None) -> None:
            self.loading = False
            if self._unplaced:
                self._place_pieces(state)
            elif len(self._pieces) * PIECE_BYTES >= len(state):
                self.obtained(state, expected=pieces[0][0].digest)

        self.loading = True
        self._port.compute(copy, copied)

    def _ask(self, admit: bool) -> bool:
        """Asks the nearest source for the state. Returns False if it is too early to ask."""
        view, workers = self._view, self._local_workers.all
        at_start = self._step == view.start
        if at_start and view.source is StateSource.FRESH and self._me in view.donors:
            if not admit or workers[0].start is None:
                return False
            self._admit(workers[0], None)
        holders = [worker for worker in workers if worker.can_donate and worker.step == self._step]
        # A worker's snapshot would lack the carried bytes of the file that it was restored from.
        if holders and not (at_start and view.source is StateSource.CHECKPOINT):
            holders = [worker for worker in holders if worker.trusted] or holders
            donor = next((worker for worker in holders[::-1] if worker.blocked), holders[-1])
            donor.begin_donation(self._step)
            self._port.workers.send(donor.local_rank, Donate(self._step))
        elif at_start and self._me.id in view.needy:
            fetch = StateRequest(view.number, self._step, self._me)
            self._port.network.to_peer(supplier(view, self._me.id), fetch)
        elif at_start and view.source is StateSource.CHECKPOINT and view.state_digest is not None:
            self.loading, self._reading_since = True, self._port.now()
            self._port.disk.load(self._step, view.state_digest, self._loaded)
        else:
            self._changed("a machine lost its last copy of the state")
        return True

    def _loaded(self, state: Bytes | None) -> None:
        self.loading, self._reading_since = False, None
        if state is None:
            self._changed(f"a copy of the checkpoint of step {self._step} is damaged or missing")
        else:
            self.obtained(state)

    def _refuse(self) -> None:
        """The state is not the job's. The leader may know of a checkpoint to wait for."""
        if self._view.source is StateSource.CHECKPOINT:
            raise no_way_back()
        self._local_workers.replace_all()
        self._changed(OTHER_INITIAL_STATE)

    def _admit(self, worker: Worker, state: Bytes | None) -> None:
        copied = self._view.source is StateSource.LIVE and self._step > 0
        worker.admit(self._step, Evidence.COPIED if copied else Evidence.RESUMED)
        directive = self._directive
        order = Admit(
            self._step,
            worker.rank,
            self._view.world_size,
            directive.replayed,
            directive.past,
            directive.reading,
            self._view.job,
            len(self._view.machines),
        )
        self._port.workers.send(worker.local_rank, order, state)
