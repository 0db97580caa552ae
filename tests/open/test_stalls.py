"""A wait ends badly. Each reason names the bug's file in journal/bugs."""

import pytest

OWN_THREAD = """
import queue, threading, time, samestep

requests, answers = queue.Queue(), queue.Queue()
serve = lambda: [answers.put(x) for x in iter(requests.get, None)]
threading.Thread(target=serve, daemon=True).start()

def prepare(part):
    requests.put(1)
    for _ in range(60):  # With no bound, it would wait for the job's deadline.
        if answers.empty():
            time.sleep(0.1)
    return answers.get_nowait()

data = samestep.Manifest.from_counts([16])
with samestep.join(data, seed=7, global_batch=8, slots=2, state=None) as job:
    list(job.map_reduce(lambda part: {"answers": part.prepared}, prepare=prepare))
"""


@pytest.mark.slow
@pytest.mark.usefixtures("leave_nothing")
@pytest.mark.xfail(reason="prepare-hangs-on-other-pools", raises=AssertionError)
def test_prepare_that_polls_is_served_by_the_programs_thread_or_refused_by_name(shell):
    (shell.folder / "job.py").write_text(OWN_THREAD)
    job = shell.start("run", "--coordinators", 1, "--dir", "run", "job.py")
    assert job.process.wait(120) in (0, 2)
