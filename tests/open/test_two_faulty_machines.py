import pytest

from tests.faults.test_wrong_states import Job, model
from tests.open.expected import expect, open_bug

pytestmark = pytest.mark.slow


@open_bug("two-faulty-machines-go-unnamed")
def test_three_sound_machines_outvote_two_faulty_ones(shell):
    loop = "if n == 11 and rank > 2 and once(f'flipped{rank}'): flip(state['w'], rank)"
    job = Job(shell, machines=5, loop=loop)
    assert model(job.fork_from(job.with_fault(code=4))) == job.sound_model()
    expect(len(job.suspects()) == 2)
