"""The carried data that version 0.5.0 saved is restored whole."""

import msgspec
import pytest

from tests.state.test_restored_data import program
from tests.state.written.loads import FILE, PROGRAMS

__all__ = ["program"]


@pytest.mark.parametrize("case", PROGRAMS)
def test_a_program_goes_on_with_it(program, case, request, monkeypatch):
    if "bar" in case:
        pytest.importorskip("tqdm")
    monkeypatch.setenv("SAMESTEP_TRUST", "1")  # Another home has sealed it.
    saved = msgspec.msgpack.decode(FILE.read_bytes())[request.node.callspec.id]
    unbroken = program.write(*PROGRAMS[case]).run()
    resumed = program.run(unbroken, 3, saved=[saved])
    for first, run in (3, resumed), (5, program.run(resumed, 5)):
        assert not run.carried.lost
        assert run.seen == {n: x for n, x in unbroken.seen.items() if n >= first}
