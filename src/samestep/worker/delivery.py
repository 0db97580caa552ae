"""A worker's part in `job.on_metrics`: it calls the callback, where training cannot tell."""

import time
from collections.abc import Callable

from samestep.core.messages.metrics import MetricRows, RowsTaken
from samestep.worker.seeding import generators_kept
from samestep.worker.self_check import SelfCheck
from samestep.worker.session import Session

Callback = Callable[[int, dict[str, float]], object]

# A backlog holds a step up for about this long. But it must shrink, so two rows are always taken.
_BATCH_S, _LEAST_ROWS = 0.2, 2
_FIRST_CHECKS = 3  # So many batches are checked for changes to the state, whatever that costs.
_TIME_PER_CHECK_TIME = 200


class Deliverer:
    def __init__(self, session: Session, self_check: SelfCheck, callback: Callback) -> None:
        self._session, self._self_check, self._callback = session, self_check, callback
        self._batches, self._check_at = 0, 0.0
        self._tripwire = self_check.watch(callback)

    def deliver(self, batch: MetricRows) -> None:
        session, step, failed = self._session, batch.first, False
        was_in_body, session.in_body = session.in_body, True  # It may not evaluate, for one.
        self._batches += 1
        checks = self._batches <= _FIRST_CHECKS or time.monotonic() >= self._check_at
        checks |= not self._self_check.has_peers  # Nothing else would show a change.
        if checks:
            self._self_check.look_once()
        if is_watched := not self._self_check.collects:
            self._tripwire.begin_pass()
        try:
            with generators_kept():
                ends_at = time.monotonic() + _BATCH_S
                for row in batch.rows:
                    self._callback(step, row)
                    step += 1
                    if step - batch.first >= _LEAST_ROWS and time.monotonic() > ends_at:
                        break
            if is_watched and self._tripwire.end_pass():
                self._self_check.note_collecting()
                self._tripwire.renew()
        except Exception:
            failed = True
            raise
        finally:
            self._self_check.delivered = step
            session.tell(RowsTaken(step, failed, self._self_check.collects))
        session.in_body = was_in_body
        if checks:
            self._require_unchanged()

    def _require_unchanged(self) -> None:
        began = time.monotonic()
        why = "It runs on one rank, and at no fixed step"
        self._self_check.require_unchanged("the callback of `job.on_metrics`", why)
        self._check_at = began + 2 * _TIME_PER_CHECK_TIME * (time.monotonic() - began)
