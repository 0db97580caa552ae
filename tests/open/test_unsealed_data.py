"""Where a missing seal refuses a harmless program."""

import pytest

from tests.interface.small_jobs import write
from tests.open.expected import expect, open_bug
from tests.postmortem.test_trusted_folders import RUN, as_another_user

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
