"""SIGTERM to a launcher that has started nothing yet is a stop like any other."""

import os
import signal
from contextlib import suppress

from samestep.core.errors import Exit

STOPPED_EARLY = "stopped before any worker started"


def stop_at_sigterm() -> None:
    """It holds until a supervisor's event loop takes the signal over."""

    def stop(*_: object) -> None:
        with suppress(OSError):
            os.write(2, f"samestep: {STOPPED_EARLY}\n".encode())
        os._exit(Exit.STOPPED)  # An exception could be swallowed, or wait for a hung disk's thread.

    signal.signal(signal.SIGTERM, stop)
