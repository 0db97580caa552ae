"""A correct job stands still. Each reason names the bug's file in journal/bugs."""

import pytest

pytestmark = [pytest.mark.slow, pytest.mark.usefixtures("leave_nothing")]
RUN = "run", "--coordinators", 1, "--dir", "run"
