"""What a fix has left open. Each reason names the bug's file in journal/bugs."""

import pytest

from tests.interface.small_jobs import result, write

pytestmark = pytest.mark.slow
RUN = "run", "--coordinators", 1, "--dir"


@pytest.mark.xfail(reason="07-lone-survivor-drift", strict=True)
def test_a_change_by_a_worker_that_goes_on_alone_is_not_copied(shell):
    before = """
        for _ in range(6000 * os.path.exists("died")):
            if not os.path.exists("changed"): time.sleep(0.01)
    """
    loop = """
        if (n, job.rank) == (5, 1): die_once()
        if (n, job.rank) == (8, 0): state["w"] += 100; once("changed")
    """
    write(shell, before=before, loop=loop)
    script = shell.folder / "train.py"
    script.write_text(script.read_text().replace("slots=4", "slots=4, balance=True"))
    job = shell.start(*RUN, "run", "--workers", 2, "train.py")
    assert job.process.wait(120) == 4 or result(job) == 12
