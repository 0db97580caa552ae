"""Where a missing seal refuses a harmless program, and where a stranger can supply the seal."""

import pytest

from tests.interface.small_jobs import write
from tests.launcher.test_slurm_script import submit
from tests.open.expected import expect, open_bug
from tests.postmortem.test_trusted_folders import RUN, as_another_user, has_run

pytestmark = pytest.mark.slow
MODEL = """
import copy, torch
class Net(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.layer = torch.nn.Linear(2, 2)
torch.manual_seed(0)
state["model"], x = Net(), None
"""
HABITS = {
    "torch": (MODEL, "if n == 3: x = copy.deepcopy(state['model'])"),
    "io": ("import io; x = io.StringIO()", "print(n, file=x)"),
}


@open_bug("harmless-data-needs-a-seal")
@pytest.mark.parametrize("library", HABITS)
def test_a_copy_of_the_model_or_a_log_in_memory_resumes_in_a_new_home(shell, library):
    pytest.importorskip(library)
    before, loop = HABITS[library]
    write(shell, before=before, loop=loop, after="print(x)")
    as_another_user(shell, *RUN, "--until", 8, "train.py", code=75)
    code = (resumed := shell.start(*RUN, "train.py")).process.wait()
    assert code == 0 or (code == 2 and "--trust" in resumed.err), resumed.err
    expect(code == 0)


@open_bug("slurm-script-trusts-a-found-secret")
def test_the_slurm_script_calls_nothing_from_a_strangers_folder(shell):
    before, loop = "from functools import partial; report = int", "if n == 9: report()"
    write(shell, before=before, loop=f"{loop}\nif n == 1: report = partial(os.mknod, 'ran')")
    theirs = {"XDG_STATE_HOME": str(shell.folder / "their home")}
    submit(shell, "--until", 8, "train.py", then="exit 75", env=theirs).ends_with(75)
    write(shell, before=before, loop=loop)
    assert submit(shell, "train.py", then="exit 0").process.wait() in (0, 2)
    expect(not has_run(shell))
