"""The real launcher ends real nodes, whose followers are slower to exit than their leader."""

import asyncio
from types import SimpleNamespace

import pytest

from samestep.core.errors import Exit
from samestep.core.messages.status import CoordinatorStatus
from samestep.launcher.supervisor import RunResult, Supervisor

from .ledger import Coordinator, Ledger
from .world import World


def terms_after_exit(size, seed, *, knows_leader):
    ledger = Ledger(world := World(seed), size, Coordinator)
    ledger.start()
    world.run(5)
    (leader,) = (each.address for each in ledger.leaders())

    def service(number, address):
        process, exit_s = world.processes[address], 0.01 if address == leader else 3

        def signal(_number):
            if process.alive:
                process.after(exit_s, ledger.crash, address)

        return SimpleNamespace(number=number, process=process, signal=signal)

    async def see_off(each, limit_s):
        assert world.run(limit_s, lambda: not each.process.alive)

    launcher = SimpleNamespace(
        agents={},
        commands=SimpleNamespace(addresses=ledger.addresses),
        _coordinators=[service(*each) for each in enumerate(ledger.addresses)],
        _see_off=see_off,
    )
    known = [CoordinatorStatus(each, leader=each == leader) for each in ledger.addresses]
    status = SimpleNamespace(last_halt=None, coordinators=known * knows_leader)
    asyncio.run(Supervisor.wind_down(launcher, RunResult(Exit.STOPPED, "", status)))
    assert not ledger.running()
    return {host.head.outline.term for host in ledger.hosts.values()}


@pytest.mark.parametrize("size", [3, 5])
@pytest.mark.parametrize("seed", range(3))
def test_no_election_is_held_while_the_coordinators_exit(size, seed):
    assert len(terms_after_exit(size, seed, knows_leader=False)) > 1  # All get SIGTERM at once.
    assert len(terms_after_exit(size, seed, knows_leader=True)) == 1
