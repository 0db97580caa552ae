"""A run is opened by a request alone, begins at its size, and takes only agents of its number."""

from msgspec.structs import replace

from samestep.core import entries
from samestep.core.entries import Policy, Run
from samestep.core.errors import Exit

from .job import Job
from .test_request_stories import goes_on, job_at_step_three, leader_of
from .world import World


def stop(job):
    """Returns the operator's way to start agents, which it no longer uses by itself."""
    start_agents, job.start_agents = job.start_agents, lambda *_: None
    job.referee.excused.add(Exit.STOPPED)
    leader_of(job).leader.request_stop()
    assert job.world.run(5, lambda: job.referee.history.halt)
    job.world.run(1)
    return start_agents


def test_a_resume_after_a_shrink_takes_its_new_size_at_once():
    policy = Policy(3, machine_timeout_s=1.0, self_test=False)
    settings = {"steps": 200, "slots": None, "compute_s": 0.1, "stateless": True}
    job = Job(World(0), coordinators=1, workers=[1, 2, 3], policy=policy, **settings)
    world, history = job.world, job.referee.history
    assert goes_on(job)
    leader_of(job).leader.request_resize(2)
    assert world.run(10, lambda: len(history.view.machines) == 2) and goes_on(job)
    start_agents, last = stop(job), history.view
    start_agents(*(each.address for each in last.machines))
    assert not world.run(10, lambda: history.view != last)
    start_agents()
    assert goes_on(job)
    assert (history.view.number, history.view.world_size) == (last.number + 1, 6)


def test_a_heartbeat_that_was_sent_before_a_stop_does_not_resume_the_job():
    job = job_at_step_three(1, agents=1)
    world, history, job.by_hand, held = job.world, job.referee.history, True, []
    job.homes["late"] = type(job.homes["a0"])("late", 1)
    job.start_agents("late")
    late = world.processes["late"]
    call, late.call = late.call, held.append
    stop(job)
    call(held[0])
    assert not world.run(5, lambda: history.view.number > 1)
    assert history.halt and not late.alive


def test_a_late_spare_does_not_resume_a_job_whose_rebooted_leader_has_a_wrong_clock():
    job = job_at_step_three(1, agents=1)
    world, history, job.by_hand = job.world, job.referee.history, True
    job.homes["late"] = type(job.homes["a0"])("late", 1)
    job.start_agents("late")
    (late := world.processes["late"]).pause(10)
    skew_s = leader_of(job).leader.term.port._skew_s
    stop(job)
    restart_coordinators(job)
    leader_of(job).leader.term.port._skew_s = skew_s + 1000
    assert world.run(15, lambda: not late.alive)
    assert history.halt and history.view.number == 1


def restart_coordinators(job):
    for address in job.ledger.addresses:
        job.ledger.crash(address)
    job.ledger.start()
    assert job.world.run(5, lambda: any(each.leader for each in job.ledger.running()))


def test_any_number_of_requests_open_one_run_and_a_late_one_opens_none():
    job = job_at_step_three(1, agents=1)
    runs, start_agents = job.referee.history.runs, stop(job)
    start_agents()
    for _ in range(64):
        leader_of(job).leader.request_run(Run(2, 1))
    assert goes_on(job)
    stop(job)
    assert leader_of(job).leader.request_run(Run(2, 1))
    assert not leader_of(job).leader.request_run(Run(4, 1))
    assert not job.world.run(5, lambda: runs.is_open)
    recorded = map(entries.decode, job.ledger.reported)
    assert [each.number for each in recorded if isinstance(each, Run)] == [1, 2]


def test_a_run_outlives_a_crash_of_every_process():
    job = job_at_step_three(2, agents=2, coordinators=3)
    job.by_hand = True
    for agent in job.agents():
        agent.die()
    restart_coordinators(job)
    job.start_agents()
    assert goes_on(job) and job.referee.history.runs.number == 1


def test_a_stop_that_the_ledger_has_outlives_its_leader():
    job = job_at_step_three(2, agents=2, coordinators=3)
    history, job.start_agents = job.referee.history, lambda *_: None
    job.referee.excused.add(Exit.STOPPED)
    leader_of(job).leader.request_stop(by_command=True)
    assert job.world.run(5, lambda: history.runs.is_stopping)
    leader_of(job).die()
    assert job.world.run(10, lambda: history.halt)
    assert history.halt.by_command and history.halt.reason.startswith("stopped at step")


def test_a_resume_does_not_begin_with_an_agent_of_another_size():
    job = job_at_step_three(2, agents=3)
    history, start_agents = job.referee.history, stop(job)
    start_agents("a2")
    job.agents()[0].member.heartbeats.own_policy = replace(job.policy, machines=1)
    assert not job.world.run(10, lambda: history.runs.has_begun and history.runs.is_open)
    assert "--machines 2" in leader_of(job).leader.waiting_for
    start_agents()
    assert goes_on(job) and history.view.world_size == 2


def test_a_run_does_not_begin_if_a_machine_finds_no_token():
    job = job_at_step_three(2, agents=2)
    history, start_agents = job.referee.history, stop(job)
    job.referee.excused.add(Exit.USAGE)
    job.homes["a1"].is_mounted, last = False, history.view
    start_agents()
    assert job.world.run(10, lambda: not job.agents())
    assert history.view == last and history.last_halt.reason == "a1: it is not mounted"


def test_a_newcomer_that_finds_no_token_is_sent_away_and_the_run_goes_on():
    job, told = job_at_step_three(1, agents=2), []
    job.left = lambda agent, order: told.append((agent.address, order.code))
    (member,) = (each.address for each in job.referee.history.view.machines)
    job.world.processes[member].die()
    job.homes[member].is_mounted = False
    job.start_agents()
    assert goes_on(job) and told == [(member, Exit.USAGE)]


def test_a_run_does_not_begin_while_a_machines_folder_hangs():
    job = job_at_step_three(2, agents=2)
    history, start_agents = job.referee.history, stop(job)
    job.homes["a1"].share_hangs, last = True, history.view
    start_agents()
    assert not job.world.run(10, lambda: history.view != last)
    job.homes["a1"].share_hangs = False
    assert goes_on(job)


def test_a_newcomer_whose_folder_hangs_takes_part_until_that_shows_no_token():
    job, told = job_at_step_three(2, agents=2), []
    job.left = lambda agent, order: told.append((agent.address, order.code))
    job.world.processes["a1"].die()
    job.homes["a1"].share_hangs, job.homes["a1"].is_mounted = True, False
    job.start_agents()
    assert goes_on(job) and not told
    job.homes["a1"].share_hangs = False
    assert job.world.run(5, lambda: told == [("a1", Exit.USAGE)])


def test_an_agent_that_comes_while_the_halt_is_on_its_way_does_not_resume_the_job(monkeypatch):
    job = job_at_step_three(1, agents=1)
    leader, history, job.by_hand = leader_of(job).leader, job.referee.history, True
    append = leader.term.port.append

    def hear_of_one_more(entry):
        if isinstance(entry, entries.Halt):
            old = leader.term.member_heartbeats[0]
            leader.heartbeat(replace(old, machine=replace(old.machine, id=99, home="late")))
        append(entry)

    job.addresses_by_id[99] = "a0"
    monkeypatch.setattr(leader.term.port, "append", hear_of_one_more)
    stop(job)
    assert not job.world.run(5, lambda: history.view.number > 1) and history.halt
