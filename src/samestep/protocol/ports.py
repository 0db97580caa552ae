"""The interfaces through which the leader and the member reach the outside world.

Those two state machines do no input or output of their own. The real processes implement these
interfaces, and so does the simulator. No method may call back into a state machine before it has
returned.
"""

from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import NamedTuple, Protocol, TypeVar

from samestep.core.blocks import Block
from samestep.core.entries import Entry, Machine, Run, SourceFile, Start, View
from samestep.core.listing import ALL, Lacking, Listing
from samestep.core.messages.agents import Directive, ExitOrder, FromLeader, ToLeader
from samestep.core.messages.peers import FromPeer
from samestep.core.messages.saving import Copy, Join, Saved, SavePlan
from samestep.core.messages.workers import ToWorker
from samestep.core.reduce.combine import Bytes
from samestep.protocol.member.plans import Parts, Plan

Value = TypeVar("Value")


class LeaderPort(Protocol):
    def now(self) -> float:
        """Seconds on a steady clock."""

    def date(self) -> float:
        """Seconds since 1970. It may be wrong or jump."""

    def send(self, agent: int, message: FromLeader) -> None:
        """Sends a message, which may be lost."""

    def append(self, entry: Entry) -> None:
        """Adds an entry to the ledger.

        Once a majority of coordinators has it, the history applies it and `Leader.learned` runs.
        """

    def confirm(self, then: Callable[[], None]) -> None:
        """Calls back once a majority has confirmed the lead anew; never, if it is lost first."""

    def read(self, index: int) -> Entry: ...

    def entries_everywhere(self) -> int:
        """How many of the ledger's first entries each copy that a resume may use is known to have.

        The shared history may lag behind the coordinators.
        """

    def warn(self, text: str) -> None:
        """Shows a warning to the user."""

    def note(self, text: str) -> None:
        """Tells of an ordinary event, under `--verbose`."""


class Network(Protocol):
    def to_leader(self, message: ToLeader) -> None:
        """Sends a message, which may be lost."""

    def to_peer(
        self, machine: Machine, message: FromPeer | Directive, payload: Bytes | None = None
    ) -> None:
        """Sends a message. If it is lost, `Member.unreachable` is called sooner or later."""

    def enter(self, view: View) -> None:
        """A new view has begun. Messages that are still unsent are out of date, and may be lost."""


class RunningReduction(Protocol):
    """A reduction that has been started."""

    @property
    def heard_at(self) -> Iterable[float]:
        """When each machine's results last came, or 0. For this machine, when it started."""

    def cancel(self) -> None:
        """Stops it. It then reports no result, and never writes to memory that has been reused."""


class Arena(Protocol):
    """The memory of sharded steps. None is given out again while any process has a view of it."""

    def take(self, size: int) -> Bytes:
        """Any thread may call this. It is slow if the arena must grow."""

    def order(self, sizes: Sequence[int], then: Callable[[list[Bytes]], None]) -> None:
        """Takes an array of each size. It calls `then` at once, unless the arena must grow."""

    def prepare(self, size: int, largest: int) -> None:
        """Grows to `size` in the background, within its limit, for arrays up to `largest`."""

    def resize(self, limit: int) -> None:
        """What it has beyond so many bytes is given up, as that comes free."""


class DataPath(Protocol):
    """Runs large reductions away from the member, over connections of its own."""

    @property
    def arena(self) -> Arena: ...

    def now(self) -> float:
        """Seconds on the clock of `RunningReduction.heard_at`."""

    def allocate(self, size: int) -> Bytes:
        """Memory for a result. It is not given out again while any view of it exists."""

    def move_to(self, dealing: int, step: int) -> None:
        """Drops the chunks of older attempts. Other chunks wait for their reduction to start."""

    def start(
        self,
        attempt: tuple[int, int],
        plan: Plan,
        own: Parts,
        done: Callable[[Bytes, int], None],
        spent: Callable[[], None] | None,
    ) -> RunningReduction:
        """Starts a reduction. `done` is called with its result and the result's checksum.

        `spent` is called once it has let go of `own`.
        A lost chunk leads to a call of `Member.unreachable`, and a bad one to `Member.damaged`.
        """

    def has_moved(self) -> bool:
        """Whether any chunk has been computed or received since the last call."""

    def link_rate(self) -> float:
        """Its links' bytes a second: infinite if coding would not pay, and 0 until it is known."""

    def delays(self) -> Mapping[int, float]:
        """By agent id, the seconds that a round trip took when chunks were last sent, or 0."""


class Lender(Protocol):
    """The worker's end of one `Lent`."""

    def read(self, index: int, into: Bytes, then: Callable[[bool], None]) -> None:
        """Reads end in their order. One fails if the block has changed, or the loan is over."""

    def close(self) -> None: ...


class Workers(Protocol):
    """The machine's worker processes, each known by its local rank."""

    def start(self, local_rank: int, rank: int, world_size: int) -> None: ...

    def kill(self, local_rank: int, *, show_stack: bool = False) -> None:
        """Kills the process. The member hears nothing more of it, not even that it has exited."""

    def retire(self, local_rank: int) -> None:
        """Like `kill`, but it closes its files, and before the next one here begins."""

    def lender(self, local_rank: int) -> Lender:
        """Call at most once, while a message of that worker's with a `Lent` is in hand."""

    def is_paused(self, local_rank: int) -> bool:
        """Whether a signal has stopped the process."""

    def is_at_work(self, local_rank: int) -> bool:
        """Whether it or its children have lately computed, read or written. Asking costs time."""

    def send(self, local_rank: int, message: ToWorker, data: Bytes | None = None) -> None: ...


class Gathered(NamedTuple):
    """What the ranks carry outside the state, for a checkpoint."""

    by_rank: Sequence[int | None] = ()  # An index into `blobs`, or None if the rank gave none.
    blobs: Sequence[Sequence[Bytes]] = ()  # Each is in pieces.
    modes: str | None = None  # Those of the highest rank that gave its own. See `CarriedBytes`.


class SaveOrder(NamedTuple):
    view: int
    step: int
    state: Bytes  # A snapshot, or its header and this share.
    gathered: Gathered | None = Gathered()  # None unless this machine is one of the writers.
    share: tuple[int, int] = ALL
    base: tuple[int, int] | None = None  # See `SavePlan`.
    pieces: Mapping[int, Block] = {}  # By number, those of a sharded state that it has `put`.
    piece_count: int = 0
    edition: int = 0  # See `SavePlan`.
    tensors: tuple[Block, ...] = ()  # If it has `put` all of them, `state` is only the header.


class Disk(Protocol):
    @property
    def is_shared(self) -> bool:
        """Whether it writes to the job's shared folder."""

    @property
    def job(self) -> int:
        """The job that this agent's folder belongs to, or 0 if it is free."""

    @property
    def spare(self) -> bool:
        """Whether this folder had no place in the last view for which it was claimed."""

    def claim(self, job: int, *, spare: bool) -> None:
        """Makes a free folder this job's. It is called on hearing of a view."""

    def keep_program(self, start: Start, files: Sequence[SourceFile]) -> None:
        """Stores an edition of the program that the job has accepted. No step waits for it."""

    def read_back(
        self, run: Run, then: Callable[[ExitOrder | None], None], silent: Callable[[], None]
    ) -> None:
        """Takes the folder with the run's token for the shared one. `then` is told if none has.

        If that fails or hangs, `silent` is called first, and all writes wait for the token.
        """

    def share(self) -> None:
        """Copies this folder's checkpoints to the shared one, if any. Later saves wait."""

    def note_newest(self, files: Sequence[tuple[int, int]]) -> None:
        """While this is repeated, a shared folder is listed only if `files()` has none of these."""

    def files(self) -> Sequence[tuple[int, int]]:
        """The step and digest of each checkpoint."""

    def listing(self, step: int, digest: int, then: Callable[[Listing | None], None]) -> None:
        """Calls `then` with the listing, or None for a damaged file, which `files` then omits.

        A file that holds its blocks is read whole.
        """

    def get(
        self,
        step: int,
        digest: int,
        block: Block,
        offset: int,
        into: Bytes,
        then: Callable[[bool], None],
    ) -> None:
        """Reads and checks the block at `offset` of the listing's blocks, or fails likewise.

        A read that has failed never writes to `into` later.
        """

    def put(
        self,
        step: int,
        pieces: list[Bytes],
        plan: SavePlan,
        then: Callable[[tuple[Block, ...], str], None],
    ) -> None:
        """Stores blocks for a later `save`. `then` gets their names, or an error."""

    def set_aside(self, pieces: list[Bytes], then: Callable[[list[Bytes] | None], None]) -> None:
        """`then` gets copies that lie on this machine's own disk, or None if it has no room."""

    def save(self, order: SaveOrder, then: Callable[[Saved], None]) -> None:
        """Calls `then` once this machine's part is durable, unless it turns out to have none."""

    def join(self, join: Join, then: Callable[[Saved], None]) -> None:
        """Completes the checkpoint of the last `save`."""

    def stored(
        self, file: tuple[int, int], block: Block | None, then: Callable[[Bytes | None], None]
    ) -> None:
        """Reads a block of a checkpoint, or else its own file. It fails as `listing` does."""

    def lacking(
        self, order: Copy, file: list[Bytes], then: Callable[[Sequence[Lacking], str], None]
    ) -> None:
        """`then` gets the blocks that a copy of this file needs to have added, or an error."""

    def add(
        self, order: Copy, block: Lacking | None, parts: list[Bytes], then: Callable[[str], None]
    ) -> None:
        """Checks and stores what another disk's `stored` gave. `then` gets any error."""

    def is_saved_as(self, state: Bytes, digest: int) -> bool:
        """Whether a checkpoint of this first state has that digest. Any thread may call this."""

    def loose(self) -> Sequence[int]:
        """See `Heartbeat`."""

    def discard(
        self, files: Sequence[tuple[int, int]], needed: Sequence[tuple[int, int]], before: int
    ) -> None:
        """Deletes these checkpoints, and those of their steps' blocks that no other names.

        It spares files of edition `before` or later. It may be asked again until
        `files` and `loose` no longer list them.
        """


class MemberPort(Protocol):
    @property
    def network(self) -> Network: ...

    @property
    def workers(self) -> Workers: ...

    @property
    def disk(self) -> Disk: ...

    @property
    def data(self) -> DataPath: ...

    def now(self) -> float:
        """Seconds on a steady clock."""

    def step_began(self) -> None:
        """Called whenever the member moves to another attempt."""

    def allocate(self, size: int) -> Bytes:
        """Memory that can be sent to workers, for one use. Any thread may call this."""

    def soon(self, task: Callable[[], None]) -> None:
        """Calls `task` once the events and timers that are due have had their turn."""

    def compute(self, work: Callable[[], Value], then: Callable[[Value], None]) -> None:
        """Runs `work` on another thread, and then calls `then` on the member's own thread."""

    def note_last_copies(self, steps: tuple[int, ...]) -> None:
        """These checkpoints would leave with this machine, which `samestep drain` must know."""

    def leave(self, exit_order: ExitOrder) -> None:
        """Ends this agent."""
