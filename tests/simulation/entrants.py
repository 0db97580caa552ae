"""Jobs with `balance` whose newcomers have slots at once, however short a step is."""

from unittest.mock import patch

from samestep.protocol.leader.membership.entrants import Entrants, _with_at_most
from samestep.protocol.member.following.fetcher import Fetcher
from samestep.protocol.member.following.supplier import Supplier

from . import churn, donors, job


def simulate(world):
    """The leader's guess at an entry's time may be as wrong as it likes."""
    share = world.random.choice([0.0, 0.5, 1.0])
    risk = patch("samestep.protocol.leader.membership.entrants._RISK", -100)
    with patch.multiple(Entrants, is_quick=True, _share=share), risk:
        if (draw := world.random.random()) < 0.25:
            donors.simulate(world)
        elif draw > 0.75:
            world.random.choice([churn.simulate, churn.simulate_any_fault])(world)
        else:
            job.simulate(world, balance=True, has_callback=world.random.random() < 0.2)


BUGS = {
    "a follower forgets who has asked it for the state": (
        Fetcher._get_state,
        "swarm.withdraw(label)",
        "swarm.drop(label)",
    ),
    "an entrant supplies the step whose pass it missed": (
        Supplier.keep,
        "x.since == step",
        "False",
    ),
    "an entrant's spare slots go to nobody": (_with_at_most, "- sum(counts))", "- sum(usual))"),
}
