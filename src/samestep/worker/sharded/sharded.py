"""State that no machine has all of, as the program sees it."""

from collections.abc import Callable, Collection, Mapping
from typing import Any

from numpy.typing import NDArray

from samestep.core.errors import UsageError
from samestep.core.messages.shards import Declared
from samestep.core.order.steps import whole_number
from samestep.core.shards.budget import Crew, kept
from samestep.core.shards.specs import NORM, NORM_CALL, UPDATE_CALL
from samestep.state.tensors import as_array
from samestep.system.memory_limit import memory_limit
from samestep.worker.body.run import BodyRun
from samestep.worker.body.stand_in import StandIn
from samestep.worker.session import Session
from samestep.worker.sharded import hands
from samestep.worker.sharded.fit import require_room
from samestep.worker.sharded.gradients import Gradients, Habits
from samestep.worker.sharded.holder import First, Holder, Piece, StepUpdate
from samestep.worker.sharded.weights import Weights
from samestep.worker.step import Part, Step, run_of


class Sharded:
    """An optimizer's state for `weights`, cut into pieces that each lie on `copies` machines.

    `first(piece)` returns a piece's first state, as a dict of arrays. The tensors named in `whole`
    are never cut, and those in `frozen` get their state only with their first gradient. With
    `round_sums`, every partial sum is rounded to its tensor's dtype. Put this and the weights in
    `state`.
    """

    def __init__(
        self,
        weights: Mapping[str, NDArray[Any]],
        first: First,
        *,
        whole: Collection[str] = (),
        frozen: Collection[str] = (),
        copies: int = 3,
        # It halves the bytes and the memory of 16-bit weights' partial sums. It is off because it
        # doubles a sum's error, and so gives other bits than an unsharded job. Turn it on when
        # links or memory set a step's time. See journal/streaming-gradients.md.
        round_sums: bool = False,
    ) -> None:
        if not callable(first):
            raise UsageError(f"Sharded needs a function of a piece, not {first!r:.80}")
        if not isinstance(round_sums, bool):
            raise UsageError(f"round_sums must be True or False, not {round_sums!r:.80}")
        copies = whole_number("copies", copies, 1)
        self._link = Link(Weights(weights, whole, copies, frozen=frozen, rounds=round_sums), first)

    def contribute(self, part: Part, name: str, gradient: Any, *, start: int = 0) -> None:
        """Adds this part's gradient for a tensor, or for its flat elements from `start` on.

        Elements that a part leaves out count as zeros. `gradient` may be reused afterwards.
        """
        weights, values = self._link.weights, as_array(gradient)
        if name not in weights.indexes:
            raise UsageError(f"`Sharded` has no weights named {name!r:.80}")
        tensor, start = weights.tensors[weights.indexes[name]], whole_number("start", start, 0)
        fits = values.ndim == 1 or values.shape[1:] == tensor.shape[1:]
        if values.dtype != tensor.dtype or not fits or start + values.size > tensor.size:
            raise UsageError(
                f"a gradient of {values.dtype}{list(values.shape)} at element {start} does not fit "
                f"the weights {name!r}, which are {tensor.dtype}{list(tensor.shape)}"
            )
        gradients = self._link.gradients(run_of(part))
        gradients.add(part.slot, weights.indexes[name], start, values.ravel())

    def finish(self, part: Part) -> None:
        """Says that a part which has left something out contributes no more. It saves memory."""
        self._link.gradients(run_of(part)).end(part.slot)

    def norm(self, step: Step) -> float:
        """Waits for the sums, and returns the L2 norm of them all."""
        run = run_of(step)
        self._link.gradients(run).call(NORM_CALL)
        run.wait_for(NORM.name)
        return float(run.result(NORM.name))

    def update(self, step: Step, function: Callable[[Piece], object]) -> None:
        """Has `function` change each piece's `weights` and `state`, as the step is committed.

        It runs after the step function, on the piece's holders, and maybe more than once. Tensors
        to which no part has contributed are skipped.
        """
        run = run_of(step)
        gradients = self._link.gradients(run)
        if UPDATE_CALL in gradients.calls or not callable(function):
            raise UsageError("call `update` at most once in a step, with a function of a piece")
        update = StepUpdate(function, step.number, gradients.call(UPDATE_CALL))
        if not isinstance(run, StandIn):
            self._link.holder.update = update

    def state_dict(self) -> dict[str, Any]:
        """The pieces are saved and moved apart from the rest of the state."""
        return {}

    def load_state_dict(self, _values: dict[str, Any]) -> None:
        """See `state_dict`."""


class Link:
    """What ties a `Sharded` to the job's loop."""

    def __init__(self, weights: Weights, first: First) -> None:
        self.weights, self._first = weights, first
        self._session: Session | None = None
        self._gradients: dict[BodyRun, Gradients] = {}
        self._habits = Habits()
        self.kept = 0  # As in `Budget`.

    @staticmethod
    def of(sharded: Sharded) -> "Link":
        return sharded._link

    def begin_loop(self, session: Session, seed: int, crew: Crew, *, is_crowded: bool) -> None:
        count = hands.count_for(max(self.weights.lengths), crew.workers, is_crowded=is_crowded)
        self._session = session
        self.holder = Holder(session, self.weights, self._first, seed, count)
        self.kept = kept(memory_limit(), crew.workers)
        footprint = require_room(self.weights, self.holder, crew)
        session.serve_piece = self.holder.serve
        session.queue(Declared(self.weights.specs.sharding, footprint, hands=count))

    def gradients(self, run: BodyRun) -> Gradients:
        if self._session is None:
            raise UsageError("put the `Sharded` in `state`, or give it to `job.shard`")
        run.check_open()
        found = self._gradients.get(run) or Gradients(run, self.weights, self._habits)
        return self._gradients.setdefault(run, found)

    def before_write(self, step: Step, function: Callable[[], None]) -> None:
        """Calls `function` between the step's commit and its first new weights, if it has any."""
        if not isinstance(run_of(step), StandIn):
            self.holder.before_write = function

    def forget(self, run: StandIn) -> None:
        self._gradients.pop(run, None)

    def end_run(self) -> None:
        self.weights.forget_digests()
        self._gradients, self.holder.update, self.holder.before_write = {}, None, None
