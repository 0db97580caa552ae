"""Random seeds find nothing wrong with the product, and do find each planted bug."""

import os
import subprocess
import sys
from collections import Counter
from contextlib import suppress
from pathlib import Path

import pytest

from samestep.core.entries import Policy
from samestep.core.reduce import teams
from tests.scheduling import results

from . import scale
from .catching import PLANTED, first_to_catch, key_of, search
from .job import Job
from .planted import plant
from .runner import run_seed
from .world import World

slow, searching = pytest.mark.slow, pytest.mark.search
_LEDGER_FAULTS = {"coordinator reboot", "disk rollback", "outage", "partition", "pause", "follow"}
MUST_HAPPEN = {
    "ledger": {*_LEDGER_FAULTS, "slow disk", "confirmed"},
    "moves": {"take-up", "old log met", "diverged", "partition"},
    "keepers": {"rows from a checkpoint", "View from LIVE", "state for a follower"},
    "donors": {
        *("count from a donor", "state for a follower", "Compared", "new world size"),
        "copy in a replay",
    },
    "job": {
        *_LEDGER_FAULTS,
        *("agent crash", "worker crash", "eviction", "checkpoint rot", "new world size"),
        *("View from LIVE", "View from CHECKPOINT", "replayed by a worker", "extension"),
        *("Halt with FINISHED", "Halt with STOPPED", "packed keys", "keys taken out of packs"),
        *("uneven shares", "Break", "named checkpoint", "failure in a pass", "failed proof"),
        *("trial of LAST_RANK", "replay from the origin", "proof before a witness"),
        *("packed keys of a group", "keys taken out of a group's packs", "a pack for an idle rank"),
        *("probe of a schedule", "trial of a schedule", "inferred border", "carried bytes saved"),
        *("claim", "uneven counts", "slow machine swapped", "start on invitation", "shared update"),
        "block that a new worker had",
    },
    "followers": {
        *("commit without every rank", "followed by a worker", "state for a follower"),
        *("late machine covered", "follower taken back", "shared update", "Break"),
        *("slots added by a worker that lingered", "proof by a follower"),
    },
    "entrants": {"vote of an entrant", "vote without a pass, beside a follower"},
    "changes": {"change", "sharded change", "fault in a change"},
    "pauses": {"overdue pause"},
    "dealings": {
        *("late machine covered", "follower taken back", "slots added by a worker that lingered"),
        "slots added after the body had returned",
    },
    "warming": {"follower taken back", "proof by a follower", "state for a follower"},
    "sums": {
        *("holder left behind within a step", "run with kept subtrees", "run with freed subtrees"),
        "notice",
    },
    "alone": {"proof by a follower", "update by a worker that follows alone", "failed proof"},
    "pairs": {"lone survivor ahead", "Break", "shared update", "new world size"},
    "metrics": {"metrics delivered again", "followed by a worker", "Break", "new world size"},
    "survivors": {"Matched", "drift found by a replay", "commit on an unmatched state", "Finish"},
    "stores": {
        *("shares joined", "loose blocks swept", "damaged block mended", "block deleted"),
        *("checkpoint given up", "hung disk", "View from CHECKPOINT"),
    },
    "shards": {
        *("pieces moved", "pieces from a leaver", "pieces restored", "update written COPY"),
        *("new world size", "lone survivor ahead", "worker held back", "slot withheld in a wait"),
    },
    "departures": {
        *("leave at no cost", "pieces from a machine with notice", "notice ran out"),
        *("replay of one step after a save", "Compared", "Halt with STOPPED"),
    },
    "hardware": {
        *("faulty machine kept out", "review passed", "first wrong step named"),
        "difference that follows the rank",
    },
    "relogging": {"row replaced", "review passed", "metrics delivered"},
    "holders": {"Tie", "wrong piece", "wrong update", "review passed", "first wrong step named"},
    "audits": {
        *("sample", "step audited whole", "doubt: DISPUTE", "Finding", "pieces moved"),
        "review of slots",
    },
    "slips": {"retry in doubt", "step computed alone"},
    "forks": {"fork", "fork at the end", "commit without every rank", "Halt with STOPPED"},
    "links": {
        *("takeover", "damaged payload", "new world size", "View from CHECKPOINT"),
        *("replay from the origin", "state for a follower"),
    },
}
_QUICKLY_FOUND = {
    *("early rejoin", "an acknowledgement counted twice", "acknowledged before the sync"),
    *("no fence on frames", "no fence on votes", "a vote counted twice"),
}


@pytest.mark.parametrize(
    ("scenario", "first"),
    [
        pytest.param(scenario, first, marks=[slow] * (first >= quick) + [searching] * (first > 0))
        for scenario, quick, seeds in [
            ("ledger", 1, 3000),
            ("moves", 1, 900),
            ("job", 1, 3000),
            ("followers", 0, 900),
            ("entrants", 0, 450),
            ("dealings", 0, 600),
            ("sums", 0, 300),
            ("warming", 0, 300),
            ("changes", 0, 600),
            ("pauses", 0, 300),
            ("alone", 0, 450),
            ("pairs", 0, 450),
            ("metrics", 0, 300),
            ("survivors", 0, 450),
            ("keepers", 0, 300),
            ("donors", 0, 600),
            ("shards", 0, 450),
            ("stores", 0, 300),
            ("departures", 0, 150),
            ("hardware", 0, 150),
            ("relogging", 0, 150),
            ("holders", 0, 150),
            ("forks", 0, 300),
            ("audits", 0, 150),
            ("slips", 0, 150),
            ("links", 0, 600),
        ]
        for first in range(0, seeds, 150)
    ],
)
def test_every_promise_holds(scenario, first):
    events = sum((run_seed(scenario, seed) for seed in range(first, first + 150)), Counter())
    # The rarest events come in one seed of fifty, so a batch may need more to show their rate.
    seeds = 150
    while rare := {name for name in MUST_HAPPEN[scenario] if 150 * events[name] < seeds}:
        assert seeds < 600, f"fewer than one in 150 seeds had {rare}"
        events += run_seed(scenario, 10_000 + 3 * first + seeds - 150)
        seeds += 1


@pytest.mark.parametrize(
    ("scenario", "seed"),
    [
        ("job", 32107625),
        ("followers", 8005),
        ("job", 17571359),
        ("links", 2081),
        ("pairs", 249),
        ("entrants", 136),
        ("job", 2428),
        ("alone", 41100095),
        ("departures", 2308),
        *(("keepers", seed) for seed in (3, 1600, 1603)),
        ("forks", 8100209),
    ],
)
def test_a_seed_that_once_failed(scenario, seed):
    run_seed(scenario, seed)


@pytest.mark.parametrize("scenario", MUST_HAPPEN)
def test_a_seed_replays_exactly(scenario, capsys):
    traces = []
    for _ in range(2):
        run_seed(scenario, 5, trace=True)
        traces.append(capsys.readouterr().out)
    assert traces[0] == traces[1] != ""


@pytest.mark.slow
def test_a_seed_replays_in_another_process():
    """The order of a set may depend on addresses, which one process keeps."""
    code = "from simulation.runner import run_seed as f; print(sorted(f('followers', 415).items()))"
    line, folder = [sys.executable, "-c", code], Path(__file__).parents[1]
    assert len({subprocess.check_output(line, cwd=folder) for _ in range(3)}) == 1


@pytest.mark.parametrize(
    "name",
    [
        pytest.param(name, marks=[pytest.mark.slow] * (name.split(": ")[1] not in _QUICKLY_FOUND))
        for name in PLANTED
    ],
)
def test_a_planted_bug_is_caught(name, record_property):
    """The seed that last caught it goes first. A change to the messages makes that another run."""
    last = results.read(results.SEEDS).get(key_of(name), 0)
    if (seed := first_to_catch(name, [last])) is None:
        ((_, seed),) = search([name], {}, len(os.sched_getaffinity(0)) // 4 + 1)
    assert seed is not None
    record_property("seed", seed)


def test_every_bug_can_be_planted():
    """So a change of a phrase shows among the quick tests."""
    outdated = set(PLANTED)
    for name, bug in PLANTED.items():
        with suppress(LookupError), plant(*bug):
            outdated.remove(name)
    assert not outdated


def test_an_unsettled_last_entry_does_not_replace_a_settled_one():
    assert run_seed("moves", 1152)["old log met"]


def test_fixed_slots_give_one_digest_on_any_machines():
    chains = set()
    for workers in [1], [3, 1, 2], [4, 4, 4]:
        world = World(0)
        policy = Policy(len(workers))
        job = Job(world, coordinators=1, workers=workers, policy=policy, steps=5, slots=7)
        assert world.run(10, job.ended)
        chains.add(job.referee.history.chain)
    assert len(chains) == 1


@pytest.mark.parametrize("machines", [150, pytest.param(1000, marks=pytest.mark.slow)])
def test_no_process_talks_to_every_machine_in_a_step(machines):
    loads = scale.measure(machines)
    assert loads.leader == (2 * -(-machines // 32), -(-machines // 32))
    assert loads.agent_votes.peers == 32
    team = teams.FEW_HOPS.team
    assert loads.agent_data.peers <= 4 * (team + machines / team) < machines  # Four reductions.
