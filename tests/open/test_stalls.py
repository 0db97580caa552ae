"""A wait ends badly. Each reason names the bug's file in journal/bugs."""

import pytest

from tests.open.expected import expect, open_bug

OWN_THREAD = """
import os, queue, threading, time, samestep
from samestep.worker.prepare import preparers

preparers._LOOK_EVERY_MS, preparers._POLLING_S = 100, 8
requests, answers = queue.Queue(), queue.Queue()
serve = lambda: [answers.put(x) for x in iter(requests.get, None)]
threading.Thread(target=serve, name="server", daemon=True).start()

def prepare(part):
    requests.put(1)
    for _ in range(%d):
        if not answers.empty():
            return answers.get()
        %s
        time.sleep(0.1)
    raise LookupError("no answer came")  # With no bound, it would wait for the job's deadline.

data = samestep.Manifest.from_counts([16])
with samestep.join(data, seed=7, global_batch=8, slots=2, state=None) as job:
    list(job.map_reduce(lambda part: {"answers": part.prepared}, prepare=prepare))
"""
LOGS = pytest.param(200, 'os.write(2, b".")', marks=open_bug("prepare-hangs-on-other-pools"))


@pytest.mark.slow
@pytest.mark.usefixtures("leave_nothing")
@pytest.mark.parametrize(("polls", "meanwhile"), [(10**6, "pass"), LOGS], ids=["silent", "logs"])
def test_prepare_that_polls_is_served_or_refused_by_name(shell, polls, meanwhile):
    (shell.folder / "job.py").write_text(OWN_THREAD % (polls, meanwhile))
    job = shell.start("run", "--coordinators", 1, "--dir", "run", "job.py")
    code = job.process.wait(300)
    expect("LookupError: no answer came" not in job.err)
    assert code == 0 or "server" in job.err, job.err
