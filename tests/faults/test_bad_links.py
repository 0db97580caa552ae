"""Links that stay bad to the end, while enough others work. No retry may repeat what has failed."""

import pytest

from samestep.core.entries import StateSource, View

from .network import Network

pytestmark = pytest.mark.slow
RESET = {"verdict": "reject with tcp reset"}


def held(make, machines, spares=0, **options):
    """Rank 0 is held in step 5. Returns the job, the trap, and the agents by rank."""
    job = make(Network, machines=machines, **{"machine_timeout": 2} | options)
    trap = job.hold("between", 5, 0)
    job.status(lambda status: status.world_size == machines)
    ranks = [job.agent_of(rank) for rank in range(machines)]
    for number in range(machines, machines + spares):
        job.start(f"agent-{number}")
    job.status(lambda status: len(status.agents) == machines + spares)
    return job, trap, ranks


def ends_well(job, trap, fault_free):
    """Returns the reasons for the views that the job needed."""
    trap.release()
    assert job.result() == fault_free(job)
    return [fault.reason for fault in job.status().faults]


def test_two_spares_replace_an_end_of_two_links(make, fault_free):
    job, trap, ranks = held(make, 4, spares=2)
    job.cut(ranks[:1], ranks[1:2], **RESET)
    job.cut(ranks[2:3], ranks[3:], **RESET)
    ends_well(job, trap, fault_free)


def test_a_job_that_may_shrink_drops_every_machine_that_is_cut_off(make, fault_free):
    job, trap, ranks = held(make, 5, min_machines=2, program={"slots": 5})
    job.cut(ranks[:3], ranks[3:], **RESET)
    assert ends_well(job, trap, fault_free)


def test_a_machine_that_was_replaced_for_its_links_is_no_donor(make, fault_free):
    job, trap, ranks = held(make, 5, spares=1)
    job.cut(ranks[:1], {*job.agents} - {ranks[0]}, **RESET)
    later = job.trap("between", 7, 0)
    trap.release()
    job.caught(later)
    job.kill(*map(job.pid_of, range(5)))
    ends_well(job, later, fault_free)
    job.close()
    restore = next(view for view in job.ledger(View) if view.source is StateSource.CHECKPOINT)
    assert not any(donor.home.endswith(ranks[0]) for donor in restore.donors)


def test_a_spare_replaces_a_machine_whose_data_arrives_damaged(make, fault_free):
    """No checksum is verified between namespaces, so the changed bytes reach the agent."""
    job, trap, ranks = held(make, 2, spares=1, program={"floats": 300_007})
    ends = [job.address_of(name) for name in ranks]
    others = {*job.agents} - {ranks[1]}
    job.cut(others, ranks[1:], one_way=True, over=4000, verdict="@th,1600,32 set 0x5a5a5a5a")
    # The receiver hangs up on such data. If the sender saw that, either could report first.
    job.cut(ranks[1:], ranks[:1], one_way=True, verdict="tcp flags & (rst | fin) != 0 drop")
    reasons = ends_well(job, trap, fault_free)
    assert any(f"damaged on its way from {ends[0]} to {ends[1]}" in each for each in reasons)


def test_a_link_that_drops_only_large_packets_is_named_by_the_first_attempt(make, fault_free):
    """It takes the leader two time-outs to see that nothing moves, and it can name no link."""
    job, trap, ranks = held(make, 2, spares=1, machine_timeout=5, program={"floats": 300_007})
    job.cut(ranks[:1], ranks[1:], over=1000)
    reasons = ends_well(job, trap, fault_free)
    assert reasons and not any("nothing moved" in each for each in reasons)


def test_a_coordinator_that_gets_only_small_packets_loses_the_lead(make, fault_free):
    job, trap, _ = held(make, 2)
    job.status(job.all_vote)
    job.cut(job.followers(), [leader := job.leader()], one_way=True, over=1000)
    job.until(lambda: job.leader() != leader)
    ends_well(job, trap, fault_free)


def test_a_job_that_waits_for_a_machine_behind_a_wrong_mtu_names_the_link(make, fault_free):
    job, trap, ranks = held(make, 3)
    address = job.address_of(ranks[2])
    job.cut([*job.coordinators, *ranks[:2]], ranks[2:], one_way=True, over=400)
    job.kill(job.pid_of(1))
    trap.release()
    job.waits_for(f"the link from the leader to {address}")
    job.heal()
    assert job.result() == fault_free(job)


def test_the_lead_comes_to_the_coordinator_that_hears_every_machine(make, fault_free):
    job, trap, ranks = held(make, 2, machine_timeout=1.5)
    *others, last = job.coordinators
    if job.leader() == last:
        job.kill(last)
        job.status()
        job.start(last).status(job.all_vote)
    job.cut(others[:1], ranks[:1])
    job.cut(others[1:], ranks[1:])
    ends_well(job, trap, fault_free)


def test_a_restarted_agent_that_reaches_only_followers_brings_a_takeover(make, fault_free):
    job, trap, ranks = held(make, 2)
    job.kill(ranks[1])
    job.cut([job.leader()], ranks[1:])
    job.start(ranks[1])
    ends_well(job, trap, fault_free)
