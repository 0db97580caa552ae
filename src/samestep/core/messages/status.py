"""What the coordinators tell the command line. A `Status` is also what `status --json` prints.

Scripts read these fields by name, so add to them but never rename one.
"""

from typing import Literal

from msgspec import Struct

from samestep.core.entries import Record
from samestep.core.errors import Cause, Exit
from samestep.core.launches import Launch
from samestep.core.os_text import storable
from samestep.core.seats import Holding, Seats

State = Literal["waiting", "running", "replaying", "finished", "stopped", "failed", "interrupted"]


class CoordinatorStatus(Struct):
    address: str | None  # None in a run that is over.
    pid: int | None = None  # None if it did not answer.
    dir: str | None = None
    leader: bool = False
    waiting_for: str = ""
    refuses: bool = False  # No wait will end that: a folder that it was given is the wrong one.

    def __post_init__(self) -> None:
        self.dir = self.dir and storable(self.dir)


class AgentStatus(Struct):
    id: str
    pid: int
    address: str
    home: str
    workers: int
    spare: bool
    leaving: bool = False  # It has had notice.
    starting: bool = False  # It is a spare that gets a place once its workers have called `join`.


class WorkerStatus(Struct):
    rank: int
    pid: int | None
    agent: str


class HaltInfo(Struct, frozen=True):
    """A halt in the ledger. No two are equal, since each names its own agents and time."""

    code: Exit
    reason: str
    time: float
    agents: tuple[str, ...]
    by_command: bool = False
    cause: Cause = Cause.OTHER


class Fault(Struct):
    """Why a view was replaced, and from which step the next one went on."""

    view: int
    step: int
    reason: str
    time: float


class Suspect(Struct):
    """A machine that others have outvoted, and the last time that they did."""

    address: str
    home: str
    findings: int
    step: int
    what: str  # "slot", "state", "piece" or "update".
    kept_out: bool


class Status(Struct, kw_only=True):
    state: State
    waiting_for: str = ""
    shortage: Cause | None = None  # Set if that is more machines.
    committed_steps: int
    total_steps: int | None
    digest: str
    step: int  # Below `committed_steps` during a replay.
    view: int
    world_size: int
    machines: int
    wanted_machines: int
    pool: tuple[int, int] | None = None  # The least and the most machines, with `--pool`.
    turned_away: list[tuple[str, str]] = []  # The last few newcomers' addresses, and why.
    suspects: list[Suspect] = []
    # The first step that a suspect may have spoilt, until a replay has shown that it has not.
    in_doubt_from: int | None = None
    run_s: float = 0.0  # How long this run has lasted,
    first_time_s: float = 0.0  # and how much of that went to steps that were new.
    unsaved: str = ""  # Why checkpoints are failing, if they are.
    steps_per_s: float | None
    step_time_s: dict[str, float]  # The mean of each phase over recent steps.
    # Each rank, and in how many recent steps it was the slowest.
    slowest_ranks: list[tuple[int, int]]
    slow_machines: list[tuple[str, float]] = []  # Each one's address, and its extra seconds a step.
    following: list[str] = []  # With `balance`, the addresses of the machines that hold no slot.
    # How many machines that are not leaving have the piece of sharded state that fewest have.
    weakest_copies: int | None = None
    teams: str = ""  # In which the machines add up large vectors, in words.
    scalars: dict[str, int | float]  # The last step's.
    checkpoints: list[int]
    # If not, nobody could look at the files, and those are listed that the job has not deleted.
    checkpoints_seen: bool = True
    # By the id of each agent that has had notice, its checkpoints that no machine which stays has.
    last_copies: dict[str, tuple[int, ...]] = {}
    named: dict[str, int] = {}  # The step of each checkpoint that the program has named.
    nans: dict[str, int] = {}  # Keys of the state that turned NaN, and when that was first seen.
    # The first step whose pass no second worker has matched. The job must replay from there.
    unmatched_from: int | None = None
    keepers: str = ""  # Which lost workers cost a replay for data outside `state`, in words.
    job: str = ""
    run: int = 1  # The number of the open run, or else of the last.
    run_is_open: bool = True
    checkpoint_dir: str = ""  # The shared folder.
    unreached: str = ""  # Why a running job's status is only its shared folder's copy, if it is.
    faults: list[Fault]
    last_halt: HaltInfo | None  # It may be an earlier run's. `state` says if the job is over.
    coordinators: list[CoordinatorStatus] = []
    agents: list[AgentStatus] = []
    workers: list[WorkerStatus] = []

    @property
    def over(self) -> bool:
        return self.state in ("finished", "stopped", "failed", "interrupted")

    @property
    def pool_machines(self) -> int:
        """With spares, unless it is a copy, which has only the last view's machines."""
        return self.machines if self.unreached else len(self.agents)

    @property
    def first_time_share(self) -> float | None:
        return self.first_time_s / self.run_s if self.run_s else None

    @property
    def next_run(self) -> int:
        """The run that a new start belongs to. All before it have ended."""
        return self.run + (not self.run_is_open)


AT_THE_END = 0
"""The serial of a request that only the leader answers, when it next halts the job."""


class StatusRequest(Record, frozen=True, tag=True):
    """Every coordinator answers with a `Presence`, and the leader with a `Report` too."""

    serial: int
    with_workers: bool = True
    with_report: bool = True
    new_host: str = ""  # From a `launch` that has yet to learn its run: the name of its host.
    launch: Launch | None = None  # From any `launch`.


class Presence(Record, frozen=True, tag=True):
    serial: int
    coordinator: CoordinatorStatus
    seats: Seats
    leads: bool = False  # It may be too busy with the shared folder to report.
    absent: tuple[str, ...] = ()  # From a leader: those of the first list whose hosts are gone.
    other_job: Launch | None = None  # Its own launch, if that is not the asker's.
    holding: Holding | None = None  # None if the asker is to learn nothing of its job.
    hosts: int = 0  # How many have ever called this coordinator from a `launch`.
    is_spent: bool = False  # All that one which is about to leave tells a new `launch`.


class Report(Record, frozen=True, tag=True):
    """Sent only once a majority has confirmed the leader's term, so it is never stale."""

    serial: int
    leader: str
    status: Status
    entries: int = 0  # The length of the ledger.
    launch: Launch | None = None  # What a host must be launched with to belong to the job.


class Knock(Record, frozen=True, tag=True):
    """From a launcher that can start no agent, since it does not reach the leader."""

    caller: int
    machine_timeout_s: float
    next_in_s: float  # The next one comes sooner than this, unless a leader has answered.


class FarStop(Record, frozen=True, tag=True):
    """From a launcher that has had SIGTERM and does not reach the leader. Followers pass it on."""

    job: str
    run: int  # A paused follower may pass it on in a later one.
    is_passed_on: bool = False
    if_short: bool = False  # As in `StopRequest`.


class PageRequest(Record, frozen=True, tag=True):
    """Every coordinator answers with a `Page` of its own ledger."""

    start: int


class Page(Record, frozen=True, tag=True):
    start: int
    payloads: list[bytes]
    length: int  # How many entries this coordinator knows a majority to have.
