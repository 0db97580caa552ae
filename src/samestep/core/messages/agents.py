"""What agents say to the leader and to each other.

Whatever belongs to an attempt names its (dealing, step). Anything sent to or by the leader may be
lost or repeated: each heartbeat and its reply repeat all that matters.

A machine's place is its index in the view. A pass is one run of the code in the program's loop.
"""

from enum import IntEnum

from msgspec import field
from msgspec.structs import replace

from samestep.core.common import Showing, Shown
from samestep.core.entries import (
    Budget,
    LateMetrics,
    Machine,
    NextView,
    Policy,
    Record,
    Run,
    Start,
    Timing,
    View,
)
from samestep.core.errors import Cause, Exit
from samestep.core.keepers import Keepers
from samestep.core.messages.audits import Audit, Report
from samestep.core.messages.barriers import Stand
from samestep.core.messages.evaluation import Answer, Ask, Grant
from samestep.core.messages.metrics import MetricRows
from samestep.core.messages.saving import Copy, Join, Saved, SavePlan
from samestep.core.messages.shards import HeldPieces, Misfit
from samestep.core.order.order import ORDER_VERSION
from samestep.core.past import Past
from samestep.core.reduce.spec import Name, Spec
from samestep.core.reduce.teams import Learned, Routing
from samestep.core.reduce.tree import Spans
from samestep.core.roles import Role


class Action(IntEnum):
    """What the ranks do at the current step."""

    WAIT = 0  # Nothing: the leader is calling the roll, in order to make a new view.
    RUN = 1
    SKIP = 2  # Commit the step empty, as a fork asked.
    CLOSE = 3  # Only check and save the state, since the job is about to stop or finish.
    FINISH = 4  # Leave the loop.


class Trust(IntEnum):
    """How far a worker is trusted. `leader.integrity.proofs` has the table that moves it on."""

    NO_STATE = 0
    COMPUTE_UNTESTED = 1
    DOUBTED = 2
    UPDATE_UNTESTED = 3
    TRUSTED = 4


class Reading(Record, frozen=True):
    """What only the ledger knows of the records that a worker is to read."""

    order_version: int = ORDER_VERSION
    skips: tuple[tuple[int, int], ...] = ()  # The start and stop of each run of skipped steps.


class Directive(Record, frozen=True, tag=True):
    """What the leader tells all agents to do now. Each directive replaces the one before.

    Within a view, a directive for a later step means that the earlier step is committed.
    """

    term: int
    serial: int
    view: int
    step: int
    action: Action
    slots: int = 0
    replayed: bool = False
    admit: bool = False  # The members' programs agree with each other and with the ledger.
    save: bool = False  # Checkpoint the state of this step.
    routing: Routing = Routing()
    inquire: bool = False  # The step is slow. Agents report at once, and idle ones with a `Stall`.
    about: tuple[Name, ...] = ()  # The keys whose contributions a `Stall` is to tell of.
    check: bool = False  # Digest the whole state, even if it is not due.
    pass_done: bool = False  # The loop's pass after this step is known to have run to its end.
    last: bool = False  # The loop ends here.
    # An untested worker may run this step only before a witness. See `leader.integrity.proofs`.
    needs_witness: bool = False
    witness: int | None = None  # The rank whose slots such workers compute too.
    restart: int | None = None  # Replace this rank's worker, for the self-test.
    counts: tuple[int, ...] | None = None  # With `balance`, each place's slots. Empty means even.
    # The rest is for `balance` too. See `protocol.leader.membership.cover`.
    following: tuple[int, ...] = ()  # The ids of the machines that hold no slot and have no vote.
    waves: tuple[tuple[int, ...], ...] = ()  # Those of them that have left within this step.
    loads: bytes = b""  # While some do, how busy each place is. The least busy cover first.
    grain: int = 1  # How many slots are dealt at a time. See `protocol.shared_slots`.
    covers: bool = False  # The step does not wait for a new worker that has yet to be admitted.
    lingers: bool = False  # Workers stay in their loop over the parts, in case they must cover.
    keep_from: int = 0  # Followers may still need the results of the steps from this one on.
    all_keep_from: int = 0  # Those of each step before this one are kept by one machine only.
    hashes: bool = False  # Report the digests of slot 0, since a new worker is to repeat it.
    reading: Reading = Reading()  # For new workers.
    written: tuple[str, ...] = ()  # All that the ledger has. See `Commit`.
    past: Past = Past()  # For new workers.
    entering: dict[int, Role] = field(default_factory=dict)  # The members that are held back.
    donors: dict[int, int] = field(default_factory=dict)  # By entrant, who copies it the state.
    may_save: bool = False  # A replay may have to write this step's checkpoint again.
    plan: SavePlan = SavePlan()  # For `save`.
    step_s: float = 0.0  # See `Go`.
    gaps: tuple[int, ...] = ()  # Likewise.
    piece_gaps: tuple[tuple[int, int], ...] = ()  # Each after its piece. See `SeekFlip`.
    all_try: bool = False  # Every holder of a piece tries its update, since one is a suspect.
    asked: tuple[int, ...] | None = None  # With `WAIT`, the agents that are to answer. None: all.
    void: bool = False  # At a roll call: this step's results were spoilt, so forget them.
    voids: int = 0  # Whenever this rises, likewise. See `AuditRecord`.
    audit: Audit | None = None
    self_test: bool = False  # See `Go`.
    budget: Budget | None = None  # In a sharded job, once the ledger has its sizes.
    # Numbers the way in which the slots are dealt. It holds the term, and rises with each view
    # and each wave.
    dealing: int = 0  # Zero until this leader has dealt.
    committed: int = 0  # The dealing under which the step before has passed.

    def asks(self, agent: int) -> bool:
        return self.action is Action.WAIT and (self.asked is None or agent in self.asked)


class HeartbeatReply(Record, frozen=True, tag=True):
    """The leader's answer to one agent's heartbeat. It has the view if the agent may lack it."""

    directive: Directive
    view: View | NextView | None = None
    discard: tuple[tuple[int, int], ...] = ()  # Those of the agent's `files` to delete.
    # For a spare that is to start the program now: its first rank to be, and the world size.
    invitation: tuple[int, int] | None = None
    needed: tuple[tuple[int, int], ...] = ()  # With `discard`, the checkpoints whose blocks stay.
    join: Join | None = None
    before: int = 0  # With `discard`, the first edition that is not meant. See `SavePlan`.
    copy: Copy | None = None
    rank_zero: Stand | None = None  # The latest that a heartbeat has brought.
    newest: tuple[tuple[int, int], ...] = ()  # The files of the checkpoint that was written last.


class Busy(Record, frozen=True, tag=True):
    """A leader's answer to a heartbeat while it waits for the shared folder, or for a run."""


class Enrol(Record, frozen=True, tag=True):
    """The leader's answer to an agent that lacks the open run's number, or its token."""

    run: Run


class KnownWork(Record, frozen=True, tag=True):
    """For a follower's new workers: digests, by key, of what slot 0 gave to a committed step."""

    step: int
    digests: dict[str, int]


class Evict(Record, frozen=True, tag=True):
    """These ranks have had all their time, so their agent is to replace their workers."""

    view: int
    ranks: tuple[int, ...]
    repeat: bool = False  # They may only have been slow, so a pass that this ends must run again.


class ExitOrder(Record, frozen=True, tag=True):
    code: Exit
    reason: str
    cause: Cause = Cause.OTHER
    is_quiet: bool = False  # For a worker whose job goes on. See `worker.leaving.quietly`.


class Drain(Record, frozen=True, tag=True):
    """From `samestep drain`. The leader passes it on to the agents at that address or host."""

    machine: str
    within_s: float
    job: str = ""

    def names(self, address: str) -> bool:
        return self.machine in (address, address.rpartition(":")[0])


class LastCopies(Record, frozen=True, tag=True):
    """To an agent with notice: the steps of its checkpoints that no machine which stays has."""

    steps: tuple[int, ...]


class ResultDigest(Record, frozen=True):
    name: Name
    digest: int  # Of its name, type and bits.
    scalar: int | float | None


class ResultList(Record, frozen=True, tag=True):
    """The results whose first slot this machine holds. See `protocol.member.held_results`."""

    dealing: int
    step: int
    place: int
    results: tuple[ResultDigest, ...]
    size: int  # Their bytes,
    common_size: int  # and the bytes of those that reach every rank.


class ListAgain(Record, frozen=True, tag=True):
    """The leader has this machine's vote, but not its `ResultList`."""

    dealing: int
    step: int


class Batch(Record, frozen=True):
    """Results to which the same slots contribute."""

    digest: int
    count: int
    key: str  # One of them, for the user.


class LayerSettings(Record, frozen=True):
    """What some code did to torch's layers. The names and values of settings are digests.

    Ranks may differ in those that it left alone, since a body may set a layer to suit its records.
    """

    touched: frozenset[int]  # The settings that this code changed.
    values: dict[int, int]  # All that it left unlike those at `join`. 0 means that ranks differ.


Layers = dict[str, LayerSettings]  # By the code that last ran.


class Findings(Record, frozen=True):
    """What a rank knows at the end of a step, besides the results. Ranks must not differ in it."""

    state: dict[str, int] = field(default_factory=dict)  # Digests by name, if the check was due.
    nans: tuple[str, ...] = ()
    # The names that the rank gave to `job.checkpoint`. None if it did not run the loop's pass.
    names: tuple[str, ...] | None = None
    work: dict[str, int] = field(default_factory=dict)  # Digests of the proof's contributions.
    # The modes of torch's modules. They are compared like `state`, but not recorded.
    modes: dict[str, int] = field(default_factory=dict)
    unsaved: tuple[str, ...] = ()  # See `StateCheck`. Here ranks may differ.
    # What the last pass left in `step.metrics`. Ranks may differ in this too.
    metrics: dict[str, float] = field(default_factory=dict)
    layers: Layers = field(default_factory=dict)
    saved_modes: tuple[int, ...] = ()  # Digests of the modes that snapshots hold, two at most.
    code: dict[str, int] = field(default_factory=dict)  # Own modules imported since `join`.
    written: tuple[str, ...] = ()  # See `Commit`.
    broke: bool = False  # Whether it ran the last pass, and then left a loop that had more steps.
    searched: bool = True  # See `StateCheck`.
    # Whether the last pass changed a train or eval mode. Before any pass, whether the body did.
    modes_set: bool = False
    # By key, digests of what a snapshot holds besides values. They are compared, but not recorded.
    layout: dict[str, int] = field(default_factory=dict)
    saved: tuple[str, ...] = ()  # Like `unsaved`.
    # The carried data that its checkpoint could not give it, each up to some step.
    lost: dict[str, int] = field(default_factory=dict)
    # Digests of what it made between `join` and its loop. See `state.outside.preamble`.
    preamble: dict[str, int] = field(default_factory=dict)
    has_callback: bool | None = None  # Whether the program has called `job.on_metrics`.
    # Digests of the weights of its `Sharded`. They are compared at every step, and not recorded.
    weights: dict[str, int] = field(default_factory=dict)
    keepers: dict[str, Keepers] = field(default_factory=dict)  # By the data's name.
    plain: int = 0  # With `state`, a digest of the parts that are not arrays.
    total: int = 0  # And the sum of the digests of those that are.
    is_flip: bool = False  # Whether one flipped bit of its state explains each of `Go.gaps`.
    collects: bool = False  # See `Delivered`.
    delivered: int = 0  # As in `Checkpoint`, but zero if this worker had been given no row.
    is_late: bool = False  # See `Checkpoint`.
    last_writer: int = -1  # At a self-test, the last rank whose restart would spoil a file.
    shown: Shown = Shown()  # Only a worker fills it. A vote has `showing`.

    def with_work(self, digests: dict[str, int]) -> "Findings":
        """A new worker may have built another first state, so a proof compares what came of it."""
        return replace(self, work=digests | self.preamble)


class Ballots(Record, frozen=True):
    """The ranks that have filled one field of a vote's findings. See `protocol.polls`."""

    since: dict[int, int]  # By rank, the step at which its worker got its state.
    dissent: dict[int, int]  # For each that has other digests than the vote, a digest of those.


class Vote(Record, frozen=True, tag=True):
    """These machines' workers have finished the step, and hold these results."""

    dealing: int
    step: int
    machines: tuple[int, ...]  # Places among the view's contributors.
    batches: dict[int, Batch]  # By a digest of their keys.
    lists: tuple[ResultList, ...]  # Only short ones.
    listers: tuple[int, ...]  # The places that have sent the leader a long one by itself.
    findings: Findings  # Of all those workers together.
    ranks: dict[str, int]  # For each field of `findings` that is filled, a rank that filled it.
    timing: Timing
    checked: bool = False  # Every one of them digested its state.
    dispute: str = ""  # How their proofs differ.
    # When results arrived. See `protocol.leader.steps.routing.slice_shares`.
    arrivals: dict[int, dict[int, float]] = field(default_factory=dict)
    busy_s: dict[int, float] = field(default_factory=dict)  # By place, its slowest worker's time.
    late_metrics: LateMetrics = field(default_factory=dict)
    held: dict[int, Spans] = field(default_factory=dict)  # By place, its workers' slots, unmerged.
    delivered: int = 0  # As `Delivered.step`, but of these machines' workers alone.
    lagging: bool = False  # A worker follows alone, so its metrics will be late.
    # By rank, the step at which a worker got its state. It has the earliest two that digested it.
    admitted_at: dict[int, int] = field(default_factory=dict)
    pieces: HeldPieces | None = None
    ballots: dict[str, Ballots] = field(default_factory=dict)  # For `state` and `weights`.
    difference: str = ""  # How those, or the copies of a piece, differ among these machines,
    differs_plainly: bool = False  # and whether their `Findings.plain` do.
    totals: dict[int, int] = field(default_factory=dict)  # Of the arrays, by each ballot's digest.
    audits: dict[int, Report] = field(default_factory=dict)  # By place.
    disputes_bits: bool = False  # The `dispute` is between two proofs that were both completed.
    showing: Showing | None = None  # None if none of their workers has a vote.
    rates: dict[int, tuple[float, float]] = field(default_factory=dict)  # See `Exchange`, by place.


class Stall(Record, frozen=True):
    """What an idle machine waits for, and what its ranks have contributed to the keys `about`."""

    about: tuple[Name, ...]  # As in the directive.
    contributed: tuple[tuple[Spec, dict[int, Spans]], ...]  # By rank, the leaves that it lacks.
    # Each key that ranks wait for, with those ranks, and the first few that only the vote awaits.
    awaited: tuple[tuple[Name, tuple[int, ...]], ...]
    returned: tuple[int, ...]  # Ranks whose body has returned.
    exited: tuple[int, ...]  # Ranks that have left the loop.
    awaiting_state: bool  # Or more slots. Either way, a rank may yet contribute more.
    held: dict[int, Spans]  # Each rank's slots.
    threads_at_work: bool = False  # A rank that waits has other threads, which may yet contribute.
    threaded: bool = False  # Such threads may wait for keys that it has not named.


class Activity(Record, frozen=True):
    """What a machine's workers are doing, by which the leader tells who holds up a step."""

    busy: tuple[int, ...] = ()  # Ranks that are at work, and not blocked in samestep.
    starting: bool = False  # Some of those have yet to call `join`.
    preparing: bool = False  # The ranks that are starting are the first that this agent has had.
    joining: bool = False  # Its new workers have all called `join`, and wait for the state.
    passing: bool = False  # A worker is in the loop's pass, or is loading the state.
    unhurried: bool = False  # Some rank is at work in which it may lag the others.
    waited_s: float = 0.0  # How long a rank has been blocked, with nothing moving.
    idle: bool = False  # Every rank is blocked or gone, and nothing moves.
    stall: Stall | None = None
    quiet_s: float = 0.0  # How long nothing has moved, whether or not a rank is blocked.
    evaluating: tuple[int, ...] = ()  # Ranks that compute parts of an evaluation.
    exempt: tuple[int, ...] = ()  # Ranks that are in `job.unhurried()`, or whose pass has failed.
    worked_s: float = 0.0  # How far into `quiet_s` a rank went on computing, reading or writing.
    paused: tuple[int, ...] = ()  # Busy ranks that a signal has stopped for a machine time-out.
    idle_s: float = 0.0  # In a sharded job, how much of `quiet_s` has passed since a rank worked.


class LoopProgress(Record, frozen=True):
    """How a machine's workers stand with the program's loop, and with its last pass."""

    cut_short: tuple[int, ...] = ()  # Ranks that have lost a pass, which no view has reported yet.
    rewind: bool = False  # The program failed in that pass, which must therefore run again.
    looping: bool = False  # A rank that began the loop's last pass has not left the loop.
    left: bool = False  # A rank has left the loop.
    all_left_at: int | None = None  # The step at which every rank has left the loop.
    exited: bool = False  # Every worker has exited 0.
    passing: tuple[int, ...] = ()  # Ranks that are in a pass.
    owing: bool = False  # A worker that follows alone has passes that it has yet to begin.
    since: int | None = None  # The earliest step from which a worker here has run every pass.
    # As in `Vote`, but by local rank, and of the workers that have the state that it `holds`.
    admitted_at: dict[int, int] = field(default_factory=dict)
    needs_own_slots: bool = False  # The step function has failed when it had a survivor's too.
    has_crashed: bool = False  # The program has failed here since the last commit.
    began_first: bool = False  # Its first worker was started as rank 0.


class Following(Record, frozen=True):
    """With `balance`, how a machine fares as a follower."""

    needs_parts: bool = False  # The program fails on a rank with no part, so each needs a slot.
    followed: bool = False  # It has followed, and has not had a vote committed since.
    caught_up: bool = False  # It follows, and all its workers wait for the results of its step.
    has_other_bits: bool = False  # A new worker has, for the committed slot that it repeated.
    has_metrics: bool = False  # They go with its next vote, even if their workers are gone.
    warm_up_s: float = 0.0  # How much longer a worker's first computing took than its second.


class Process(Record, frozen=True):
    """What only the real agent knows, and not its state machine."""

    pid: int = 0
    worker_pids: tuple[int, ...] = ()
    disk_trouble: str = ""  # Why the heartbeat's `files` may lack a sound checkpoint.
    crew: int = 0  # How many agents its launchers start in all, if a launcher started it.
    disk_hangs: bool = False  # A read of a checkpoint stands still, for now.
    save_still_s: float = 0.0  # How long the writing of one has.


class Enrolled(Record, frozen=True):
    """The run that an agent belongs to."""

    number: int = 0  # Zero until a leader has told an agent that was started by hand.
    token: int = 0  # The last that it has looked for in the shared folder,
    failure: ExitOrder | None = None  # and why it did not find it.
    is_silent: bool = False  # Whether it is still looking, since the folder fails or hangs.


class Heartbeat(Record, frozen=True, tag=True):
    """An agent's whole state, as far as the leader needs it."""

    machine: Machine
    policy: Policy
    number: int  # It rises with each heartbeat, so that a late one can be ignored.
    heard: tuple[int, int]  # The term and serial of the last directive that it has heard.
    view: int
    holds: int | None = None  # The step whose state a live worker could donate.
    files: tuple[tuple[int, int], ...] = ()  # The step and digest of each checkpoint on disk.
    start: Start | None = None
    trouble: str = ""  # Why this view cannot go on.
    unreachable: tuple[int, ...] = ()
    is_cut_off: bool = False  # Its only trouble is that it cannot reach those.
    failure: ExitOrder | None = None  # Why the job cannot go on.
    vote: Vote | None = None
    saved: Saved | None = None
    notice_s: float | None = None  # How long the machine has left, if it has had notice.
    slow_disk: bool = False  # Reading a checkpoint has taken it longer than a deadline.
    job: int = 0  # The id of the job to which the agent's folder belongs, or 0.
    was_spare: bool = False  # That folder last served a spare of the job.
    # The agent has seen this job pass a step, so its `policy` is not a request for new options.
    enlisted: bool = False
    trust: tuple[Trust, ...] = ()  # Of each of its workers.
    learned: Learned | None = None
    delays: bytes = b""  # To each place of the view. See `protocol.borders`.
    step: int = 0  # The step that its workers are at. A follower's may be below the directive's.
    activity: Activity = Activity()
    loop: LoopProgress = LoopProgress()
    follower: Following = Following()
    process: Process = Process()
    delivered: int = 0  # As in `Vote`.
    run: Enrolled = Enrolled()
    pieces: tuple[int, ...] = ()  # Those of the sharded state that it has, as of `step`.
    loose: tuple[int, ...] = ()  # The steps that have left blocks which none of `files` names.
    is_newcomer: bool = False  # See `protocol.leader.membership.newcomers`.
    misfit: Misfit | None = None  # If that is its `failure`, which may then be another's fault.
    uncopied: tuple[Copy, str] | None = None  # The last such order that has failed, and why.
    collects: bool = False  # See `Delivered`.
    rank_zero: Stand | None = None  # If it has that rank.
    dealt: Directive | None = None  # For a new leader, the last by which its step has run.


class Packed(Record, frozen=True, tag=True):
    """The sender's pack `number` of a series has this spec. See `protocol.member.packs`."""

    dealing: int
    step: int
    number: int
    spec: Spec
    differs: bool = False  # From this pack on, the ranks' packs hold different keys.
    listing: bytes = b""  # The pack's keys, for a machine that contributes nothing to it.


class RunRequest(Record, frozen=True, tag=True):
    """Opens this run, if it is the next. The leader answers with `Accepted` once there is one."""

    run: Run
    job: str = ""  # As in `Status`. The leader of another job ignores the request.


class StopRequest(Record, frozen=True, tag=True):
    """The leader answers with `Accepted` once the ledger has it, or the end of its run."""

    job: str = ""
    # From a launcher that has had SIGTERM, and repeats it for as long as it lives. It is neither
    # recorded nor answered, or a job that is killed as it stops would not go on at its next launch.
    is_signal: bool = False
    run: int = 0
    if_short: bool = False  # Its machine is leaving, which stops only a job that lacks machines.


class ResizeRequest(Record, frozen=True, tag=True):
    """From the command line. The leader answers with `Accepted` once the ledger has it."""

    machines: int
    job: str = ""


class Accepted(Record, frozen=True, tag=True):
    """The leader's answer to the command line."""


ToLeader = Heartbeat | Vote | ResultList | Ask
FromLeader = (
    Directive
    | HeartbeatReply
    | KnownWork
    | ListAgain
    | Evict
    | Drain
    | LastCopies
    | ExitOrder
    | Grant
    | Answer
    | Busy
    | MetricRows
    | Enrol
)
