"""What an agent and its workers say to each other, over a link that loses nothing.

Arrays travel beside these messages. `run` numbers a worker's `Go` orders, so that whatever an
abandoned run of the body sent can be ignored.
"""

from samestep.core.blocks import Block
from samestep.core.entries import Record, SourceFile, Start
from samestep.core.errors import Exit
from samestep.core.messages.agents import Action, ExitOrder, Findings, Reading
from samestep.core.messages.audits import Duty, Report
from samestep.core.messages.barriers import Reached
from samestep.core.messages.evaluation import Answer, Evaluated, Grant, Wanted
from samestep.core.messages.gathering import BlobId
from samestep.core.messages.meeting import Meet, Met
from samestep.core.messages.metrics import MetricRows, RowsTaken
from samestep.core.messages.shards import FromHolder, ToHolder
from samestep.core.past import Past
from samestep.core.reduce.spec import Name, Spec
from samestep.core.reduce.tree import Span, Spans


class Assignment(Record, frozen=True):
    """While this stays the same, a new view needs nothing from the worker."""

    step: int
    action: Action
    slots: int
    rank: int
    world_size: int
    replayed: bool
    pass_done: bool = False  # See `Directive`.
    last: bool = False
    proof: int | None = None  # Stand in for this rank too. With `balance`, for slot 0.
    shared: Spans | None = None  # With `balance`, the machine's slots, which its workers claim.
    all_work: bool = False  # With `balance`, whether every rank of the job gets a slot.
    hashes: bool = False  # Hash what slot 0 contributes, if it comes to this worker.
    duty: Duty | None = None


class Slots(Record, frozen=True, tag=True):
    """With `balance`: these slots are the worker's too."""

    run: int
    spans: Spans
    last: bool  # No more slots will follow, so the worker need not ask again.
    # More will follow only if another machine is late. The worker sends all that it has held back
    # before it asks again, and is then left to linger until the others have contributed too.
    lingers: bool = False


class Go(Record, frozen=True, tag=True):
    """Abandon any run of the body, and do this."""

    run: int
    assignment: Assignment
    check: bool = False  # Digest the state, even if it is not due.
    thorough: bool = False  # Also look for changes that the body makes, and for unsaved objects.
    first: Slots | None = None  # With `balance`, the first slots,
    likely: Span = (0, 0)  # and those that are worth reading ahead.
    save: bool = False  # A checkpoint is made of this step's state.
    saves_soon: int = 0  # It is likely to be asked for one of so many shares of its state soon.
    step_s: float = 0.0  # The least that a recent step took, which says how often to digest.
    gaps: tuple[int, ...] = ()  # At the end of a review, each `Finding.gap`.
    self_test: bool = False  # A worker may be restarted after this run.
    shows: bool = False  # Digest the carried data, whatever that costs. See `core.common`.


class GiveDigests(Record, frozen=True, tag=True):
    """As if this step's `Go` had said `check`. It does nothing if the body has returned."""

    step: int


class Result(Record, frozen=True, tag=True):
    """Comes with the result's bytes."""

    spec: Spec
    more: bool = False  # Another result follows at once, so there is no need to ask for it.
    listing: bytes = b""  # For a pack, the keys that it holds.


class Committed(Record, frozen=True, tag=True):
    """The step is committed, so the loop's pass may begin."""


class Donate(Record, frozen=True, tag=True):
    """Asks a worker for a copy of its state, which must be that of `step`."""

    step: int
    common: tuple[str, ...] = ()  # The carried data that is to come with it.
    checked_at: int = 0  # The last step whose check is in the ledger, which so knows of that data.
    may_lend: bool = False  # See `Lent`.


class GiveShare(Record, frozen=True, tag=True):
    """Like `Donate`, for the header and one share. See `core.listing.share_of`."""

    step: int
    share: tuple[int, int]


class Fill(Record, frozen=True, tag=True):
    """Comes with memory for the job's state. A worker in `join` writes the blocks that it has."""

    lacking: tuple[tuple[Block, int], ...]  # Each with its offset.


class GiveCarried(Record, frozen=True, tag=True):
    """Asks for `CarriedBytes`, unless the worker has sent those of this step already."""

    step: int


class Admit(Record, frozen=True, tag=True):
    """Ends `join`. Comes with the state of `step`, unless the worker's own is to be kept."""

    step: int
    rank: int
    world_size: int
    replayed: bool = False  # That step is committed already.
    past: Past = Past()
    reading: Reading = Reading()
    job: int = 0
    machines: int = 1
    is_crowded: bool = False  # There are several machines, and all are on one host.


class FirstWanted(Record, frozen=True, tag=True):
    """After `Admit`, a worker has found that it has built another first state than the job's."""


class FirstState(Record, frozen=True, tag=True):
    """Answers `FirstWanted`. Comes with the checkpoint of step 0, if any machine has it."""


class Joined(Record, frozen=True, tag=True):
    start: Start
    edition: tuple[SourceFile, ...] = ()  # The files of `start.code`, for its agent to keep.
    manifests: tuple[str, ...] = ()  # See `retry.loaded`.
    # The other files that it has read, each with a digest of its size and time, never its content.
    # That is zero if the file is as it was at the launch.
    stamps: tuple[tuple[str, int], ...] = ()


class Began(Record, frozen=True, tag=True):
    """The loop's pass has ended."""


class Left(Record, frozen=True, tag=True):
    """The program has left its loop on purpose, and waits for the job's end."""


class Contribution(Record, frozen=True, tag=True):
    """Comes with the bytes of one leaf, or of the sum of a subtree."""

    run: int
    spec: Spec
    span: tuple[int, int]
    listing: bytes = b""  # For a pack, the keys that it holds. See `core.reduce.packing`.


class SlotClaim(Record, frozen=True, tag=True):
    """With `balance`: the worker is ready for more slots."""

    run: int
    settle: bool  # It must know all of its slots now, so it takes the rest of its own share.
    lingers: bool = False  # It has sent everything, as `Slots.lingers` asked.


class Waiting(Record, frozen=True, tag=True):
    run: int
    name: Name
    threaded: bool = False  # Other threads may wait too, so every result is to be sent at once.
    may_contribute: bool = False  # Another thread may yet do so.


class Done(Record, frozen=True, tag=True):
    run: int
    findings: Findings
    read_us: int
    compute_us: int
    report: Report | None = None


class Lent(Record, frozen=True):
    """A sharded job's worker has copied nothing, and gives these blocks until the step's commit.

    The message comes with a socket to ask for them. See `transport.loans`.
    """

    blocks: tuple[Block, ...]
    heads: int  # So many are the header's.


class Donation(Record, frozen=True, tag=True):
    """Comes with the state, unless that is `lent`."""

    step: int
    sizes: tuple[int, ...] = ()  # Of its blocks.
    is_enough: bool = True  # False if a new worker may need carried data, which a copy lacks.
    lent: Lent | None = None


class Filled(Record, frozen=True, tag=True):
    blocks: tuple[Block, ...]


class ShareGiven(Record, frozen=True, tag=True):
    step: int
    share: tuple[int, int]
    lent: Lent | None = None


class CarriedBytes(Record, frozen=True, tag=True):
    """Comes with what the program carries outside its state, as of entering `step`."""

    step: int
    blob: BlobId
    modes: str = ""  # Its layers' modes and settings, as its snapshot would have them.


class Unhurried(Record, frozen=True, tag=True):
    on: bool


class Ending(Record, frozen=True, tag=True):
    """The program has begun to run its `finally` blocks and handlers, or is through with them."""

    on: bool


class PassFailed(Record, frozen=True, tag=True):
    """An exception has ended the loop's pass. The program's handlers run, and then it crashes."""


class Crashing(Record, frozen=True, tag=True):
    """The worker is about to fail, and says why. With a `code`, a retry cannot help."""

    detail: str
    code: Exit | None = None
    traceback: str = ""


Give = Donate | GiveShare | GiveCarried | Fill | GiveDigests
Given = Donation | ShareGiven | CarriedBytes | Filled
ToRun = Slots | Result | ToHolder | Committed
ToJoining = Admit | FirstState
ToWorker = Go | ToRun | Give | ToJoining | ExitOrder | Grant | Answer | Met | MetricRows | Reached
OfRun = Contribution | SlotClaim | Waiting | Done | FromHolder
OfLoop = Began | Meet | Left | PassFailed | RowsTaken
OfJoin = Reached | Joined | FirstWanted
FromWorker = OfJoin | OfRun | OfLoop | Given | Unhurried | Ending | Crashing | Wanted | Evaluated
