"""What a fix has left open. Each reason names the bug's file in journal/bugs."""

from pathlib import Path

import pytest

from samestep.core.errors import Exit
from tests.interface.small_jobs import result, write
from tests.simulation.runner import run_seed
from tests.simulation.test_request_stories import job_at_step_three, leader_of
from tests.simulation.world import Violation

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


@pytest.mark.xfail(reason="30-late-spare-resumes-a-stopped-job", strict=False)
def test_a_late_spare_does_not_resume_a_job_whose_rebooted_leader_has_a_wrong_clock():
    job = job_at_step_three(1, agents=1)
    world, history, job.by_hand = job.world, job.referee.history, True
    job.referee.excused.add(Exit.STOPPED)
    job.homes["late"] = type(job.homes["a0"])("late", 1)
    job.start_agents("late")
    job.start_agents = lambda *_: None
    (late := world.processes["late"]).pause(10)
    skew_s = leader_of(job).leader.term.port._skew_s
    leader_of(job).leader.request_stop()
    assert world.run(5, lambda: history.halt)
    world.run(1)
    job.ledger.crash(*job.ledger.addresses)
    job.ledger.start()
    assert world.run(5, lambda: any(each.leader for each in job.ledger.running()))
    leader_of(job).leader.term.port._skew_s = skew_s + 1000
    assert world.run(15, lambda: not late.alive)
    assert history.halt and history.view.number == 1


@pytest.mark.xfail(reason="shared-status-shows-old-halt", strict=True)
@pytest.mark.usefixtures("leave_nothing")
def test_the_shared_folder_of_a_job_that_is_resuming_does_not_read_as_stopped(shell):
    line = *RUN, "run", "--checkpoint-dir", "shared", "--deadline", 600
    shell.run(*line, "--until", 5, shell.script, code=75)
    held = "import os, time\nopen('began', 'w')\nwhile not os.path.exists('go'): time.sleep(0.02)\n"
    (shell.folder / "held.py").write_text(held + Path(shell.script).read_text())
    job = shell.start(*line, "held.py")
    shell.until((shell.folder / "began").exists)
    state = shell.run("status", "--dir", "shared", "--json").json["state"]
    (shell.folder / "go").touch()
    job.process.wait(120)
    assert state != "stopped"


@pytest.mark.xfail(reason="resume-after-shrink-grows-late", strict=False, raises=Violation)
def test_a_resume_after_a_shrink_takes_its_new_size_at_once():
    run_seed("job", 42065225)  # Any change to the messages makes it another run.
