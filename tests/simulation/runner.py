"""Runs one seed of a scenario, and says how to see a failure again."""

from functools import partial

from . import (
    audits,
    changes,
    churn,
    consensus,
    dealings,
    departures,
    donors,
    entrants,
    forks,
    hardware,
    job,
    keepers,
    kept_sums,
    lasting,
    launches,
    links,
    moves,
    pools,
    seats,
    sets,
    shards,
    slips,
    stages,
    stores,
    warming,
)
from .world import Violation, World

SCENARIOS = {
    "ledger": consensus.simulate,
    "moves": moves.simulate,
    "seats": seats.simulate,
    "launches": launches.simulate,
    "elections": launches.simulate_lost_hosts,
    "doubles": partial(launches.simulate_lost_hosts, swaps=True),
    "job": job.simulate,
    "followers": partial(job.simulate, balance=True),
    "entrants": entrants.simulate,
    "dealings": dealings.simulate,
    "alone": partial(job.simulate, balance=True, alone=True),
    "pairs": partial(job.simulate, pair=True),
    "metrics": job.simulate_with_callback,
    "survivors": job.simulate_survivors,
    "keepers": keepers.simulate,
    "donors": donors.simulate,
    "shards": shards.simulate,
    "churn": churn.simulate,
    "sums": kept_sums.simulate,
    "entering": churn.simulate_any_fault,
    "warming": warming.simulate,
    "stores": stores.simulate,
    "forks": forks.simulate,
    "hardware": hardware.simulate,
    "relogging": partial(hardware.simulate, has_callback=True),
    "holders": hardware.simulate_holders,
    "stages": stages.simulate,
    "pools": pools.simulate,
    "lasting": lasting.simulate,
    "sets": sets.simulate,
    "links": links.simulate,
    "slips": slips.simulate,
    "audits": audits.simulate,
    "departures": departures.simulate,
    "changes": changes.simulate,
    "pauses": changes.simulate_pauses,
}


def run_seed(scenario, seed, trace=False):
    """Returns a count of what happened."""
    world = World(seed, trace)
    try:
        SCENARIOS[scenario](world)
    except Exception as error:
        raise Violation(
            f"at {world.now:.4f} s, {type(error).__name__}: {error}\n"
            f"replay: python -m tests.simulation {scenario} --first {seed} --seeds 1 --trace"
        ) from error
    return world.events
