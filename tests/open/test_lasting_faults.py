"""A fault that stays on one machine of a simulated pool."""

from tests.open.expected import expect, open_bug
from tests.simulation import lasting
from tests.simulation.world import Violation, World


@open_bug("failed-restart-fails-a-pool")
def test_an_older_machine_whose_program_no_longer_starts_costs_only_itself():
    try:
        lasting.simulate(World(0), ["fails to start"])
    except Violation as violation:
        assert "before its first step, 3 times" in str(violation)
        expect(False)
