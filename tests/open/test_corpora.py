"""A corpus that is indexed wrongly, and one that is away for a while."""

import os
import re
import signal

import numpy as np
import pytest

from samestep.core.errors import UsageError
from samestep.data.index import build
from tests.data.test_not_tokens import documents
from tests.data.test_retry import POOL_JOB
from tests.open.expected import expect, open_bug


@open_bug("unnamed-labels-taken-for-tokens")
def test_labels_of_unrelated_lengths_need_a_choice(tmp_path):
    (corpus := tmp_path / "corpus").mkdir()
    np.save(corpus / "articles", documents(50, 200))
    np.save(corpus / "highlights", documents(50, 37, seed=1))
    try:
        build([corpus], tmp_path / "corpus.json", jobs=1, window=8)
        refusal = ""
    except UsageError as error:
        refusal = str(error)
    expect("several kinds" in refusal)


@open_bug("manifest-load-fails-a-pool")
@pytest.mark.slow
@pytest.mark.usefixtures("leave_nothing")
def test_a_pool_waits_for_a_manifest_that_its_program_loads(shell):
    (corpus := shell.folder / "corpus").mkdir()
    for number in range(80):
        (corpus / f"{number}.txt").write_text(f"{number}\n")
    build([corpus], shell.folder / "corpus.json", jobs=1)
    loading = POOL_JOB.replace('join("corpus.json"', 'join(samestep.Manifest.load("corpus.json")')
    (shell.folder / "job.py").write_text(loading)
    job = shell.start("run", "--pool", "1-1", "--dir", "run", "--checkpoint-dir", "all", "job.py")

    def waits_for(name):
        shell.until(lambda: re.search(f"the pool waits.*{name}", job.err) or job.process.poll())
        return job.process.poll() is None

    assert waits_for(r"\.txt"), job.err
    os.kill(shell.status_when(lambda now: now.workers).workers[0].pid, signal.SIGKILL)
    if not (goes_on := waits_for(r"corpus\.json")):
        assert "corpus.json" in job.ends_with(1).err
    expect(goes_on)
