"""The ledger's entries. They are stored data: never reorder or remove a field or reuse a tag.

A new field goes last and has a default, so that every older ledger still opens.
"""

import struct
from enum import IntEnum, StrEnum

import msgspec
from xxhash import xxh3_64_intdigest

from samestep.core.errors import Cause, DataError, Exit
from samestep.core.launches import Launch
from samestep.core.old_halts import cause_of_old_halt

MAX_SHORT_DIGESTS = 256
MAX_SCALARS = 16
MAX_METRICS = 256


class Record(msgspec.Struct, array_like=True, frozen=True):
    """An immutable value that is encoded as a list of its fields."""


class Settings(Record, frozen=True):
    """What decides the job's result, besides its program. No resume changes it for past steps."""

    manifest: str  # The manifest's fingerprint.
    seed: int
    global_batch: tuple[tuple[int, int], ...]
    slots: int | tuple[tuple[int, int], ...] | None  # Read it with `order.steps.slots_at`.
    order_version: int
    stateless: bool


class DataPhase(Record, frozen=True):
    """A manifest that the job reads from `step` on. The fields are as in `Settings` and `Start`."""

    step: int
    manifest: str
    manifest_path: str
    sources: tuple[tuple[int, float, bool], ...]
    numbers: tuple[int, ...]  # Each source's number among those of all phases.


class Start(Record, frozen=True, tag=1):
    """The program, and what it passed to `join`. It is written again whenever that changes."""

    settings: Settings
    limit: int  # The job ends when this many steps are committed.
    manifest_path: str  # Empty for a manifest that was never saved.
    command: tuple[str, ...]
    directory: str
    environment: dict[str, str]  # Library versions and the like, to explain a later mismatch.
    # Each source's records and weight, and whether it is read in blocks. That is enough to work out
    # most orders with no manifest at hand, and small enough to send in every heartbeat.
    sources: tuple[tuple[int, float, bool], ...] = ()
    code: dict[str, int] = {}  # A digest of each of the program's own files, by its name.
    values: dict[str, str] = {}  # The first plain values of the state, before any restore.
    balance: bool = False  # Whether slots may move from slow ranks to faster ones.
    later_phases: tuple[DataPhase, ...] = ()
    inputs: dict[str, int] = {}  # Like `code`, for the small text files read before `join`.
    # Those of both that have changed since the worker's machine was launched, each with the digest
    # that it had when that machine first read it. It is not recorded.
    altered: dict[str, int] = {}
    # None up to 0.3. Version 0.4 listed the variables that it let a job go on without.
    harmless: tuple[str, ...] | None = None
    setup: dict[str, dict[str, int]] = {}  # Digests of the first state, by `Aspect` and name.
    eager_value_sizes: bool = False  # See `worker.value_sizes`. Only a job's first counts.

    @property
    def program(self) -> "Start":
        """Without `setup`, which differs at each launch if the first weights have no seed.

        Nor does it have what only an upgrade changes.
        """
        return msgspec.structs.replace(self, setup={}, eager_value_sizes=False)

    @property
    def phases(self) -> tuple[DataPhase, ...]:
        numbers = tuple(range(len(self.sources)))
        first = DataPhase(0, self.settings.manifest, self.manifest_path, self.sources, numbers)
        return first, *self.later_phases


class SourceFile(Record, frozen=True):
    """One of the files of `Start.code`. The ledger has only its digest."""

    module: str
    path: str
    source: bytes


class Recover(StrEnum):
    """Where the job goes on from when a worker is lost."""

    LATEST = "latest"  # The state of a live worker, or else the newest checkpoint.
    # The first step, which also rebuilds all that the program keeps outside `state`. It is not the
    # default because a fault then costs the whole run so far. See journal/recover-origin.md.
    ORIGIN = "origin"
    LOSSY = (
        "lossy"  # As `LATEST`, even if no worker is left with the data that the program carries.
    )


class Policy(Record, frozen=True):
    """The options of `samestep agent` that hold for the whole job."""

    machines: int
    min_machines: int | None = None
    deadline_s: float = 60.0
    machine_timeout_s: float = 10.0
    checkpoint_every_s: float = 300.0
    keep_checkpoints: int = 2  # Besides those that are kept for good.
    until: int | None = None  # Checkpoint and stop on entering this step.
    replay_from: int | None = None  # Start from no later state than this step's.
    keep_every: int | None = None  # Keep a checkpoint of each multiple of this step for good.
    self_test: bool = True  # After a resume. See `leader.integrity.proofs`.
    # This shows hidden state in a job's first minute. It is off because the worker that it restarts
    # loses whatever else it has collected. Use it to try a program. See journal/recover-origin.md.
    self_test_new_job: bool = False
    recover: Recover = Recover.LATEST
    keep_older: int = 0  # See `Retention.older`. Versions up to 0.4 kept none.
    # `--pool`: any number of machines from `min_machines` up will do, and they come and go.
    # It is off because it needs fixed slots and a shared folder, and waits without limit for
    # machines. Use it for preemptible ones. See journal/pool.md.
    pool: bool = False
    audit: float | None = None  # The share of slots to repeat. See `leader.integrity.audits`.
    # What the program that committed the steps has rebuilt for `until`, as `StateCheck.whole`.
    until_state: int | None = None
    # `checkpoint_every_s` is then only the most. See `leader.checkpoints.period`.
    chooses_period: bool = False

    @property
    def heartbeat_s(self) -> float:
        return min(self.machine_timeout_s / 10, self.deadline_s / 4, 1.0)

    @property
    def least_at_work(self) -> int:
        """How few machines may compute a step while the rest follow. One alone can audit none."""
        return max(self.min_machines or 1, 2 if self.audit == 1 else 1)

    def keeps(self, step: int) -> bool:
        """Whether `keep_every` asks for a checkpoint of this step."""
        return self.keep_every is not None and step > 0 and step % self.keep_every == 0


class Machine(Record, frozen=True):
    id: int  # Random for each agent process.
    address: str
    workers: int
    home: str  # The agent's host and folder. The folder is locked, so only one live agent has it.
    zone: str = ""  # Machines of one zone are near each other in the network.
    host_number: int = 0  # Its index in `--hosts`, if `launch` started it.
    cores: int = 0  # How many of its workers can compute at once, if that is not all of them.
    memory: int = 0  # In bytes, if it is known.
    hardware: str | None = None  # See `system.hardware`. None up to version 0.6.

    def is_apart_from(self, hardware: str | None) -> bool:
        """Whether it is sure to be on another physical host than the one that has this id."""
        return bool(self.hardware and hardware) and self.hardware != hardware


class StateSource(IntEnum):
    """Where a view's first state comes from."""

    LIVE = 0
    CHECKPOINT = 1
    FRESH = 2  # Rank 0's state as its program built it.


class Sharding(Record, frozen=True):
    """How the program's `Sharded` is cut. See `core.shards.cut`."""

    tensors: int  # A digest of their names, types and shapes, of which are whole, and of `rounds`.
    lengths: tuple[int, ...]  # Each piece's elements,
    dtypes: bytes  # and its type's code.
    copies: int  # How many machines are to hold each piece.
    rounds: bool = False  # Whether every partial sum is rounded to its piece's type.


class Footprint(Record, frozen=True, order=True):
    """A sharded job's bytes, less those of frozen weights' pieces. See `core.shards.budget`."""

    weights: int  # With the frozen ones.
    state: int
    gradient: int
    partial_sum: int
    thawed: int = 0  # The state, were nothing frozen. Up to version 0.6 it was not recorded.


class Placement(Record, frozen=True):
    """Which machines hold each piece. See `core.shards.placement`."""

    copies: int
    seats: tuple[int, ...]  # Places among the view's machines that are not `behind`.
    owners: tuple[int, ...]  # For each piece, an index into `copysets`.
    copysets: tuple[tuple[int, ...], ...] = ()  # Such places, with the owner first.


class Stock(Record, frozen=True):
    """Pieces that a machine has at the start of a view, and that a new holder lacks."""

    machine: Machine
    pieces: tuple[int, ...]


class Budget(Record, frozen=True):
    """What each machine may use beside the weights and the pieces. Sizes are in bytes."""

    width: int  # The most slots that a machine adds before their sum leaves.
    sending: int  # For its workers' leaves and stacks, and for subtrees that have yet to leave.
    owning: int  # For subtrees on their way here, and for its own pieces' sums so far.
    errands: int  # For a newcomer's or a checkpoint's blocks, and copies of pieces being saved.
    kept: int  # For each worker's stretch of kept pages.
    batch: int  # How much of the pieces one write to a checkpoint may take. It is in `errands`.
    keeping: int = 0  # For subtrees that have left, so that a new attempt need not compute them.


class Shards(Record, frozen=True):
    """What a view says of sharded state."""

    tensors: int  # As in `Sharding`.
    placement: Placement
    stock: tuple[Stock, ...]
    saved: int = 0  # If a live state lacks some piece, the digest of its step's checkpoint.


class View(Record, frozen=True, tag=2):
    """Assigns ranks to machines, in order, and says how they get the state of step `start`."""

    number: int
    machines: tuple[Machine, ...]
    start: int
    source: StateSource
    state_digest: int | None  # What that state must hash to, if the ledger knows.
    donors: tuple[Machine, ...]
    needy: tuple[int, ...]  # Ids of the machines that must fetch the state from another.
    dismissed: tuple[int, ...]  # Ids of the machines that a resize sends away.
    reason: str
    time: float
    job: int = 0  # The job's id, which the first view sets and a fork changes.
    policy: Policy | None = None  # Version 0.2 did not record it.
    unproven: bool = False  # The only checkpoint left allowed no replay to test it.
    planned: bool = False  # The view before this one was not ended by a fault.
    cut_short: tuple[int, ...] = ()  # Ranks that may have lost the loop's pass before `start`.
    restores: bool = False  # Some worker is new, and is given the state.
    # With `balance`, ids of the machines that may be short of `start`, and get there by following.
    behind: tuple[int, ...] = ()
    shared: str = ""  # The shared folder, if the leader has found one.
    # If the view only saves the survivors' state for a stop, the machines of the job as a whole.
    stands_for: tuple[Machine, ...] = ()
    ahead: int = 0  # The step at which a lone survivor waits for the replay of new workers.
    failed_pass: int | None = None  # The step of a pass that failed, and that must run again.
    survivor: int | None = None  # The rank that waits `ahead`. Until then it holds no slot.
    shards: Shards | None = None  # At step 0 there are no pieces yet.
    launch: Launch | None = None  # That of the machines, if `samestep launch` runs them.
    tested_rank: int | None = None  # The self-test restores only this one from the checkpoint.
    # The last step in which a machine was blamed for a failure of the program, and its id.
    first_failure: tuple[int, int] | None = None
    # If no roll was called, the dealing whose votes passed the step before `start`.
    committed: int = 0

    @property
    def piece_sources(self) -> tuple[Machine, ...]:
        return tuple(each.machine for each in self.shards.stock) if self.shards else ()

    @property
    def job_machines(self) -> tuple[Machine, ...]:
        return self.stands_for or self.machines

    @property
    def world_size(self) -> int:
        return sum(machine.workers for machine in self.machines)


class NextView(Record, frozen=True, tag=31):
    """A view, less what it has in common with the last. See `core.next_views`."""

    view: View
    left: tuple[int, ...]  # Places in the last view.
    joined: tuple[tuple[int, Machine], ...]  # Each after its place in this one.

    def follows(self, last: View | None) -> bool:
        return last is not None and last.number + 1 == self.view.number


class Timing(Record, frozen=True):
    """Where a step's time went, in microseconds. It is no part of any digest."""

    slowest_rank: int = 0
    read_us: int = 0  # The slowest rank's.
    compute_us: int = 0  # The slowest rank's, including the update after the last commit.
    wait_us: int = 0  # How much sooner the fastest rank was done.
    reduce_us: int = 0  # From the last contribution to the last result.
    commit_us: int = 0  # How long the ledger took to store the previous entry.


class Common(Record, frozen=True):
    """The carried data that the votes on a step have shown to be equal. See `core.common`."""

    names: tuple[str, ...] = ()
    apart: tuple[int, int] | None = None  # The first and last rank above 0 that needs more.
    is_partial: bool = False  # Some rank had no vote, and counts as it did at its last.

    @property
    def keepers(self) -> set[int]:
        """Rank 0 is always one, since its files may depend on the data, so it may lose no pass."""
        return {0, *(range(self.apart[0], self.apart[1] + 1) if self.apart else ())}


class StateCheck(Record, frozen=True):
    """What the ranks agreed their whole state to be, on entering a step."""

    digest: int
    part_digests: bytes  # Two bytes for each part of the state, laid out as `Commit.key_digests`.
    nans: tuple[str, ...]  # The state's keys that hold a NaN.
    unsaved: tuple[str, ...] = ()  # What the program carries outside it that cannot be saved.
    tidy: bool = False  # Whether look-ups in an optimizer's state are left out. 1f57569 kept them.
    mixed_modes: bool = False  # The ranks' train or eval modes differed, and no body followed.
    searched: bool = True  # Whether `unsaved` is from a search at this step, and not an earlier.
    modes_kept: bool = False  # Whether the pass before is known to have changed no such mode.
    saved: tuple[str, ...] = ()  # What the program carries outside it that checkpoints hold.
    unmatched: bool = False  # One process alone stands behind it. See `protocol.matching`.
    alone: bool = False  # Only one worker took part.
    # For each piece of that data, the lowest rank that carries it and the highest,
    keepers: dict[str, int] = {}
    last_keepers: dict[str, int] = {}
    needed: tuple[int, ...] = ()  # and, in that order, the highest with a value of its own.
    pieces: int = 0  # A digest of the sharded state. Zero: not recorded, as up to 0.5.
    names_all: bool = False  # Whether `unsaved` has all that a checkpoint lacks, as after 0.5.
    common: Common = Common()

    @property
    def whole(self) -> int:
        """A digest of the state with its pieces."""
        return digest_of((self.digest, self.pieces))

    def has_other_pieces(self, other: "StateCheck") -> bool:
        return len({self.pieces, other.pieces} - {0}) > 1


class Pacing(Record, frozen=True):
    """What a leader knows of the machines' speeds, for the next one. No result depends on it."""

    slowness: dict[int, float] = {}  # By agent id, its time for a slot over the usual machine's.
    noise: float = 0.0  # By what fraction that time varies from step to step.
    workers: tuple[int, ...] = ()  # Each place's,
    counts: tuple[int, ...] = ()  # and its slots. Empty means an even split.


LateMetrics = dict[int, dict[str, float]]
"""By step, what the passes of a machine that was following left in `step.metrics`."""


class Audited(Record, frozen=True):
    """What a commit says of audits. It is no part of any digest."""

    credit: float  # How many slots may be repeated from now on.
    norms: dict[str, float] = {}  # Of the step's sums, roughly, by dtype.
    held: tuple[int, ...] = ()  # How many slots each place had. Empty: as when last recorded.
    passed: tuple[int, ...] = ()  # How many of those another machine gave too. Empty: no audit.


class Commit(Record, frozen=True, tag=3):
    """One saved step. Its size is bounded, apart from the fields that are seldom filled."""

    step: int
    slots: int
    next_slots: int
    digest: int  # The digest of the step's results.
    chain: int  # The digest of all the steps' digests so far.
    state_sample: int  # Zero, except from version 0.2, whose commits had no `state` field.
    keys: tuple[str, ...] | None  # The results' names in order. None: as at the step before.
    # Two bytes of each result's digest, which is enough to name the key on which two runs differ.
    # Key i has pair i % MAX_SHORT_DIGESTS, and the keys that share a pair are XORed into it.
    key_digests: bytes
    scalars: dict[int, int | float]  # The first few scalar results, by their place in `keys`.
    timing: Timing
    time: float
    state: StateCheck | None = None  # A large state is not checked at every step.
    pacing: Pacing | None = None  # None: as at the step before.
    metrics: dict[str, float] = {}  # What the loop's pass left in the step before's `metrics`.
    late_metrics: LateMetrics = {}
    # Files of `Start.inputs` that the program has turned out to write, so that a change is no edit.
    written: tuple[str, ...] = ()
    retired: tuple[str, ...] = ()  # Only version 0.4 filled this, and nothing reads it.
    delivered: int = 0  # As `Delivered.step`.
    sharding: Sharding | None = None  # None: as at the step before.
    footprint: Footprint | None = None  # None: as at the step before.
    # As `StateCheck.saved`, if the step function has just been found to read such data.
    carried: tuple[str, ...] = ()
    audited: Audited | None = None  # None if the job makes no audits.
    # The checkpoints that this program has replayed past, and that hold another's carried data.
    outdates: tuple[int, ...] = ()
    collects: bool = False  # As in `Delivered`.
    common: Common | None = None  # None: as in `state`, or else as at the step before.
    dealing: int = 0  # As in `Directive`. Zero up to version 0.6.
    paused: bool = False  # One dealing of this step was a pause. See `leader.checkpoints.pauses`.


class Checkpoint(Record, frozen=True, tag=4):
    """The state as of entering `step` is synced to disk."""

    step: int
    digest: int  # The digest of the file.
    time: float
    state: StateCheck | None = None
    names: tuple[str, ...] = ()  # Given by `job.checkpoint`.
    lasting: bool = False  # `--keep-every` asked for it.
    metrics: dict[str, float] = {}  # As in `Commit`, since no commit may follow.
    late_metrics: LateMetrics = {}
    # Only version 0.4 filled this. Its writers could save one state in different bytes.
    other_digests: tuple[int, ...] = ()
    delivered: int | None = None  # As `Delivered.step`, when its carried data was taken.
    is_late: bool = False  # That data was taken after this step's function may have changed it.
    lacks: tuple[str, ...] = ()  # What the rerun that wrote it could not restore of that data.
    paused: bool = False  # Its `state` repeats that of a pause's `Compared`.

    @property
    def files(self) -> list[tuple[int, int]]:
        """The step and digest of each file that holds it."""
        return [(self.step, each) for each in (self.digest, *self.other_digests)]


class Finish(Record, frozen=True, tag=5):
    """The last step and the final checkpoint are durable, so the loops may end."""

    step: int


class Halt(Record, frozen=True, tag=6):
    """Ends the open run, whose agents exit with this code. These are the ones that were heard."""

    code: Exit
    reason: str
    agents: tuple[int, ...]
    time: float
    by_command: bool = False  # Whether `samestep stop` had asked for it, and not signals alone.
    acquits: bool = False  # See `leader.integrity.suspects.Acquittal`.
    cause: Cause = Cause.OTHER

    def __post_init__(self) -> None:
        if self.cause is Cause.OTHER:
            msgspec.structs.force_setattr(self, "cause", cause_of_old_halt(self.reason))


class Resize(Record, frozen=True, tag=7):
    """Overrides `--machines` until the job stops, for agents that were started with `base`."""

    machines: int
    base: int


class Fork(Record, frozen=True, tag=8):
    """The history so far is a copy of another run's. Steps in `skips` are committed empty."""

    parent: str
    step: int
    skips: tuple[tuple[int, int], ...]  # Half-open runs of steps.
    time: float
    metrics: LateMetrics = {}  # Those of the parent's steps that no entry of the copy holds.
    carried: tuple[str, ...] = ()  # What the parent had outside `state` at this step, and needed.
    # The parent ended here, and its last pass may have set train or eval modes for that reason.
    doubts_modes: bool = False
    collects: bool = False  # As in `Delivered`. The parent may have found that only later.


class Evaluation(Record, frozen=True, tag=9):
    """The sums of one call of `job.evaluate`, made on the way to `step`."""

    step: int
    key: int
    sums: bytes
    time: float


class Break(Record, frozen=True, tag=10):
    """The program left its loop instead of running `step`. That ends the job for good."""

    step: int
    time: float


class Restart(IntEnum):
    """Which workers a trial replaces, and where they get their state."""

    LAST_RANK = 0  # One worker, from the live ranks.
    ALL = 1  # Every worker, from the newest checkpoint.
    FROM_ORIGIN = 2  # Only 1f57569 wrote this, for a lone worker. It is taken for `ALL`.


class Trial(Record, frozen=True, tag=11):
    """A step's results are held back, until restored workers have computed the same."""

    commit: Commit  # What would have been committed.
    restart: Restart


class TakeUp(Record, frozen=True, tag=12):
    """The entries so far are a shared folder's, whose run had no halt and may have gone on."""


class Delivered(Record, frozen=True, tag=16):
    """The callback of `job.on_metrics` has returned for every step below `step`.

    Commits say so too, so this is written only where a run ends.
    """

    step: int
    collects: bool = False  # Whether the callback is known to change carried data.


class Relogged(Record, frozen=True, tag=30):
    """A replay's metrics for this step. They replace those that a wrong state may have given."""

    step: int
    metrics: dict[str, float]


class Run(Record, frozen=True, tag=13):
    """Opens a run. It is written again, with the same number, for another size or token."""

    number: int
    machines: int = 0  # The `--machines` at which it begins. Zero leaves that to its agents.
    workers: int = 0  # The `--workers` that it was asked for with. Some machines may have others.
    shared: str = ""  # The shared folder, at the leader's path.
    token: int = 0  # Random, and already in that folder. An agent must find it to get a place.


class Stop(Record, frozen=True, tag=14):
    """`samestep stop` has asked this run to stop. Whoever leads next goes on to halt it."""

    run: int


class Matched(Record, frozen=True, tag=15):
    """A second process has run every pass before `step`, and has come to the same state."""

    step: int
    state: StateCheck | None = None  # That state, unless another entry has it.


class Alike(Record, frozen=True, tag=27):
    """What the ranks have in common from this replayed step on, which no `Commit` can say."""

    step: int
    common: Common


class Compared(Record, frozen=True, tag=20):
    """The state on entering `step`, by which a replay from the checkpoint before it is checked."""

    step: int
    state: StateCheck


class Opinion(Record, frozen=True):
    """What one worker has computed for a slot."""

    slot: int
    is_own: bool  # Whether it went into the step's sums.
    # A stage ends wherever the step function waits for a result, and at its end. It is named by the
    # bytes that the slot has given so far, and in its low bits by their keys. It has their digest.
    stages: dict[int, int]


class Grounds(StrEnum):
    NOT_FINITE = "a sum was not finite"
    SPIKE = "its sums were far above recent ones"
    FLAG = "the program asked for that"
    DISPUTE = "two machines differed on a slot"
    UNCHECKED = "another machine could not repeat a slot"
    RETRY = "a retry gave other bits"


class Doubt(Record, frozen=True, tag=24):
    """The step's results are thrown away, and its retry is audited whole, or else put on trial."""

    step: int
    cause: Grounds
    digest: int | None  # Of those results, as in `Commit`.
    time: float
    opinions: tuple[tuple[Machine, Opinion], ...] = ()  # On the slots of a dispute.
    difference: str = ""  # If a retry has differed, the reason for the halt that may follow.


class Wrong(StrEnum):
    """What a machine has got wrong."""

    SLOT = "slot"
    STATE = "state"
    PIECE = "piece"  # Of sharded state.
    UPDATE = "update"  # The weights that it has published for such a piece.

    @property
    def is_work(self) -> bool:
        """Whether it is a part of the step's results."""
        return self in (Wrong.SLOT, Wrong.UPDATE)


class Finding(Record, frozen=True, tag=21):
    """Other machines have outvoted this one at `step`. See `leader.integrity.suspects`."""

    machine: Machine
    rank: int  # The first of its ranks that differed.
    step: int
    what: Wrong
    sound_at: int  # Its work before this step needs no new look.
    difference: str  # The reason for the halt, should the program turn out to be the cause.
    time: float
    doubt: str = ""  # Why no review can clear the program, if none can.
    is_final: bool = False  # The machine is kept out for the rest of the run.
    gap: int = 0  # How far its state's digests were from the others', if known. See `state.flips`.
    piece: int | None = None  # The one that has the gap, if that is not the state's.
    is_slight: bool = False  # Whether that piece differed by too little for a program to mean it.
    others: "tuple[Finding, ...]" = ()  # The machines that were outvoted together with it.

    @property
    def each(self) -> "tuple[Finding, ...]":
        return self, *self.others


class Claim(Record, frozen=True):
    machine: Machine
    rank: int  # Its first.
    digest: int


class Tie(Record, frozen=True, tag=22):
    """Two holders of a piece differ, so a replay must decide. The rest is as in `Finding`."""

    step: int
    piece: int
    of_weights: bool  # Whether the digests are of its new weights, or of its state before the step.
    claims: tuple[Claim, ...]
    sound_at: int
    difference: str
    doubt: str
    gap: int = 0
    is_slight: bool = False


Entry = (
    Start
    | View
    | Commit
    | Checkpoint
    | Finish
    | Halt
    | Resize
    | Fork
    | Evaluation
    | Break
    | Trial
    | TakeUp
    | Delivered
    | Run
    | Stop
    | Matched
    | Compared
    | Alike
    | Finding
    | Tie
    | Doubt
    | Relogged
    | NextView
)

encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(Entry).decode


def decode(payload: bytes) -> Entry:
    try:
        entry: Entry = _decode(payload)
    except msgspec.DecodeError as error:
        raise DataError(f"a ledger entry is damaged, or from a later release: {error}") from None
    return entry


def digest_of(value: object) -> int:
    return xxh3_64_intdigest(encode(value))


def chained(chain: int, step: int, digest: int) -> int:
    return xxh3_64_intdigest(struct.pack("<QQQ", chain, step, digest))
