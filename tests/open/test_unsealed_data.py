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
ADAM = f"""{MODEL}
weight = state["model"].layer.weight
state["optimizer"] = optimizer = torch.optim.Adam([weight])
"""
NORMS = """
state["w"] += len(x or ())
weight.grad = torch.ones_like(weight)
optimizer.step()
optimizer.zero_grad()
x = {key: float(value.norm()) for key, value in optimizer.state[weight].items()}
"""


def resumes_in_a_new_home(shell, before, loop):
    write(shell, before=before, loop=loop, after="print(x)")
    as_another_user(shell, *RUN, "--until", 8, "train.py", code=75)
    code = (resumed := shell.start(*RUN, "train.py")).process.wait()
    assert code == 0 or (code == 2 and "--trust" in resumed.err), resumed.err
    return code == 0


@open_bug("harmless-data-needs-a-seal")
@pytest.mark.parametrize("library", HABITS)
def test_a_copy_of_the_model_or_a_log_in_memory_resumes_in_a_new_home(shell, library):
    pytest.importorskip(library)
    expect(resumes_in_a_new_home(shell, *HABITS[library]))


@open_bug("new-home-refuses-optimizers-keys")
def test_numbers_under_an_optimizers_keys_resume_in_a_new_home(shell):
    pytest.importorskip("torch")
    expect(resumes_in_a_new_home(shell, ADAM, NORMS))


@open_bug("new-home-refuses-a-kept-state-dict")
def test_a_copy_of_a_state_dict_resumes_in_a_new_home(shell):
    pytest.importorskip("torch")
    loop = "if n == 3: x = copy.deepcopy(state['model'].state_dict())"
    expect(resumes_in_a_new_home(shell, MODEL, loop))


@open_bug("new-home-refuses-a-list-of-loggers")
def test_the_levels_of_listed_loggers_resume_in_a_new_home(shell):
    loop = "if n == 1:\n    for name in x: logging.getLogger(name).setLevel(40)"
    expect(resumes_in_a_new_home(shell, "import logging; x = ['noisy.pool', 'chatty']", loop))
