"""One attempt's reductions on one machine, as the rest of the protocol sees them.

The exchange starts a reduction when this machine's leaves are all there, hears that it is done, and
cancels it. A large one runs on the data threads meanwhile, and none of its chunks comes by the
event loop. A small one runs on the loop, since waking a thread would take longer than the work.
"""

from collections import Counter, defaultdict
from collections.abc import Callable
from functools import partial

from samestep.core.combine import Bytes
from samestep.core.spec import Spec
from samestep.core.tree import Span
from samestep.protocol.plans import Plans
from samestep.protocol.ports import MemberPort
from samestep.protocol.reduction import Reduction


class Exchange:
    """`on_result(spec, data, checksum)` is called once for each reduction that completes."""

    def __init__(
        self,
        port: MemberPort,
        plans: Plans,
        step: int,
        on_result: Callable[[Spec, Bytes, int], None],
    ) -> None:
        self._port, self._plans, self._layout = port, plans, plans.layout
        self._attempt = plans.layout.view.number, step
        self._on_result: Callable[[Spec, Bytes, int], None] | None = on_result
        self._own: defaultdict[Spec, dict[Span, Bytes]] = defaultdict(dict)
        self._own_leaves: Counter[Spec] = Counter()
        self._reductions: dict[Spec, Reduction] = {}
        self._withdrawn: set[Spec] = set()
        self._lock = port.threads.lock()  # For `_reductions`, to which the data threads add.
        self._began_at = port.threads.now()

    @property
    def arrivals(self) -> dict[int, list[float]]:
        """This machine's part of `balance.Arrivals`, if it took part in a large reduction."""
        heard = [each.heard_at for each in self._all() if each.plan.balanced]
        places = range(len(self._layout.view.machines))
        whole = [times for times in heard if len(times) == len(places)]
        if not whole:
            return {}
        latest = [max(times[place] for times in whole) for place in places]
        return {self._layout.place: [time - self._began_at for time in latest]}

    def has_moved(self) -> bool:
        """Whether any chunk has been worked on since the last call."""
        active = [each for each in self._all() if each.moved or each.adding]
        for each in active:
            each.moved = False
        return bool(active)

    def close(self) -> None:
        """Cancels every reduction, and lets go of all memory."""
        with self._lock:
            reductions, self._reductions, self._on_result = self._reductions, {}, None
        for reduction in reductions.values():
            reduction.cancel()
        self._own.clear()

    def contribute(self, spec: Spec, span: Span, data: Bytes) -> None:
        self._own[spec][span] = data
        self._own_leaves[spec] += span[1] - span[0]
        reduction = self.reduction(spec)
        if reduction is not None and self._own_leaves[spec] == reduction.plan.own_leaves:
            reduction.start(self._own[spec])

    def withdraw(self, spec: Spec) -> dict[Span, Bytes]:
        """Gives back this machine's contributions to a reduction that can never complete."""
        with self._lock:
            self._withdrawn.add(spec)
            self._reductions.pop(spec).cancel()
        return self._own.pop(spec)

    def reduction(self, spec: Spec) -> Reduction | None:
        """None if it is cancelled. Any thread may call this."""
        with self._lock:
            found = self._reductions.get(spec)
            if found is None and self._on_result is not None and spec not in self._withdrawn:
                plan, done = self._plans.plan(spec), partial(self._done, spec)
                path = self._port.threads if plan.large else self._port.inline
                found = self._reductions[spec] = Reduction(path, self._attempt, spec, plan, done)
            return found

    def _all(self) -> list[Reduction]:
        with self._lock:
            return list(self._reductions.values())

    def _done(self, spec: Spec, result: Bytes, checksum: int) -> None:
        if self._on_result is not None and spec not in self._withdrawn:
            self._on_result(spec, result, checksum)
