"""A wait ends badly. Each reason names the bug's file in journal/bugs."""

import os
import threading
from contextlib import suppress

import pytest

from tests.interface.test_prepare_beside_the_program import preparing
from tests.open.expected import expect, open_bug


@pytest.mark.slow
@open_bug("prepare-hangs-on-other-pools")
def test_prepare_that_logs_while_it_polls_is_served_or_refused_by_name(monkeypatch):
    monkeypatch.setattr("samestep.worker.prepare.preparers._LOOK_EVERY_MS", 5)
    monkeypatch.setattr("samestep.worker.prepare.preparers._POLLING_S", 30)
    asked, answered = threading.Event(), threading.Event()

    def prepare(_part):
        asked.set()
        # With no bound, it would wait for the job's deadline.
        return any(os.write(2, b".") and answered.wait(1) for _ in range(35))

    threading.Thread(target=lambda: asked.wait() and answered.set()).start()
    try:
        with preparing(prepare) as value, suppress(ChildProcessError):
            expect(value(0))
    finally:
        asked.set()
