"""Starts a worker again, and tells its successor which state to show in `join`."""

import os
import sys
from collections.abc import Callable
from typing import ClassVar, NoReturn

from samestep.worker.ending import be_replaced
from samestep.worker.start import own_job, restart
from samestep.worker.start.program import Program

_VARIABLE = "SAMESTEP_SKIPS_LOOP"


class SecondStart:
    """For a worker that has no step left. The launch's log has a mark for each change of mind."""

    current: ClassVar["SecondStart"]

    def __init__(self, step: int, rank: int) -> None:
        SecondStart.current = self
        self._log = Program.running.sources if Program.running else None
        self._name = f"rank {rank} starts again at step {step}"
        if self._log:
            self._log.catch_up()
        events = self._log.times if self._log else [os.environ.pop(_VARIABLE, "")]
        marks = [x.partition(":")[2] for x in events if x.startswith(f"{self._name}, ")]
        self._marks = len(marks)
        # The variables that the first state makes as it did in the run that went through the loop.
        self.as_before = "".join(marks[-1:]).split()

    @property
    def skips(self) -> bool:
        """Whether this rank's last worker did not go to its loop."""
        return self._marks % 2 == 1

    def begin(self, end_job: Callable[[], None], variables: dict[str, str]) -> None:
        """It returns only if no second start is possible, as in a notebook.

        Plain `python` has nobody to replace it, so it calls `end_job`, and replaces itself.
        """
        mark = f"{self._name}, {self._marks}: {' '.join(self.as_before)}"
        if self._log:
            self._log.note_time(mark)
            self._leave(be_replaced)
        if not self.skips and own_job.is_running():
            end_job()
            own_job.end()
            if restart.is_possible():
                self._leave(lambda _: restart.start_again(variables | {_VARIABLE: mark}))

    def _leave(self, how: Callable[[str], NoReturn]) -> NoReturn:
        did, had, gets = ("goes to", "last", "first") if self.skips else ("skips", "first", "last")
        why = (
            f"the program {did} its loop, and all that it has done since `join` was with the job's "
            f"{had} state. So it starts again, with the {gets}"
        )
        print(f"samestep: {why}", file=sys.stderr, flush=True)
        how(why)
