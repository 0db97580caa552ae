"""Work that is slow on every rank gets through, and a worker that cannot start holds up nothing."""

from functools import partial

import pytest

from samestep.core.errors import Exit
from samestep.core.messages.agents import ResultList
from samestep.core.messages.workers import Joined
from samestep.protocol.member import attempt

from .roles import Agent
from .test_long_pass_stories import slow_passes
from .test_pass_stories import agent_at, finishes, job_at, known, leader_of
from .worker import Worker


def evictions_until_the_end(job):
    assert job.world.run(5000, job.ended) and job.referee.history.finished
    return job.world.events["eviction"]


def test_a_hang_of_every_rank_is_named_and_then_ended():
    job = job_at(5, deadline_s=1)
    for agent in job.agents():
        agent.local_workers[0].pause(10_000)
    assert job.world.run(5, lambda: "ranks 0-1" in leader_of(job).leader.waiting_for)
    assert evictions_until_the_end(job) == 2


@pytest.mark.parametrize(("seconds", "evictions"), [(29, 0), (45, 2), (100, 4)])
def test_a_pass_that_is_long_on_every_rank_gets_its_time(monkeypatch, seconds, evictions):
    job = job_at(5, deadline_s=1)
    slow_passes(monkeypatch, lambda worker: seconds * (worker.step % 20 == 10))
    assert evictions_until_the_end(job) == evictions


def test_a_pause_of_the_whole_job_is_no_hang(monkeypatch):
    job = job_at(5, deadline_s=1)
    slow_passes(monkeypatch, lambda worker: 103 * (worker.step == 10))
    assert job.world.run(5, lambda: job.referee.history.cursor == 10)
    job.world.run(1)
    leader_of(job).leader.term.roster.expire = lambda _now: None
    for agent in job.agents():
        agent.pause(100)
    assert evictions_until_the_end(job) == 0


def start_slowly(monkeypatch, seconds):
    work = Worker._work

    def slowly(worker, duration_s, then, *arguments):
        work(worker, duration_s + seconds * (worker.step is None), then, *arguments)

    monkeypatch.setattr(Worker, "_work", slowly)


@pytest.mark.parametrize("workers", [1, 2])
def test_a_worker_that_cannot_start_holds_up_no_checkpoint_and_no_resize(monkeypatch, workers):
    job = job_at(6, workers=(workers,) * 3, balance=True, deadline_s=0.4, checkpoint_every_s=0.1)
    world, history = job.world, job.referee.history
    start_slowly(monkeypatch, 10_000)
    agent_at(job, 2).local_workers[0].crash()
    assert world.run(20, lambda: max(history.checkpoints) > 15)
    leader_of(job).leader.request_resize(2)
    assert world.run(20, lambda: len(history.view.machines) == 2)


def drop_joins(monkeypatch, agent):
    """No new worker of that machine gets as far as `join`."""
    receive = Agent.from_worker

    def hear(receiver, worker, message, *data):
        if receiver is not agent or not isinstance(message, Joined):
            receive(receiver, worker, message, *data)

    monkeypatch.setattr(Agent, "from_worker", hear)


def wedge(job, monkeypatch, place):
    drop_joins(monkeypatch, agent := agent_at(job, place))
    agent.local_workers[0].crash()


@pytest.mark.parametrize("workers", [1, 2])
@pytest.mark.parametrize(("place", "breaks_at"), [(0, None), (2, None), (0, 40)])
def test_a_job_finishes_without_a_worker_that_cannot_start(monkeypatch, workers, place, breaks_at):
    job = job_at(6, workers=(workers,) * 3, balance=True, deadline_s=0.4)
    job.habits.breaks_at = breaks_at
    wedge(job, monkeypatch, place)
    assert job.world.run(100, job.ended) and job.referee.history.finished


@pytest.mark.parametrize("workers", [1, 2])
@pytest.mark.parametrize("balance", [False, True])
def test_a_job_stops_without_a_worker_that_cannot_start(monkeypatch, workers, balance):
    job = job_at(6, workers=(workers,) * 3, balance=balance, deadline_s=0.4)
    world, history = job.world, job.referee.history
    wedge(job, monkeypatch, 1)
    job.referee.excused |= {Exit.STOPPED}
    leader_of(job).leader.request_stop()
    assert world.run(15, lambda: history.halt)
    assert history.cursor in history.checkpoints and len(history.view.job_machines) == 3


@pytest.mark.parametrize(("seconds", "matches"), [(22, True), (10_000, False)])
def test_a_stop_waits_long_for_a_new_worker_of_the_only_machine(monkeypatch, seconds, matches):
    job = job_at(6, workers=(2,), deadline_s=2)
    world, history = job.world, job.referee.history
    start_slowly(monkeypatch, seconds)
    agent_at(job, 0).local_workers[0].crash()
    job.referee.excused |= {Exit.STOPPED}
    leader_of(job).leader.request_stop()
    assert world.run(200, lambda: history.halt)
    assert history.checkpoints[history.cursor].state.unmatched != matches


@pytest.mark.parametrize("balance", [False, True])
@pytest.mark.parametrize("workers", [(2,), (3,), (2, 2)], ids=str)
def test_a_stop_saves_the_state_though_each_machine_has_a_worker_that_cannot_start(
    monkeypatch, workers, balance
):
    job = job_at(6, workers=workers, balance=balance, deadline_s=0.4)
    world, history = job.world, job.referee.history
    for place in range(len(workers)):
        wedge(job, monkeypatch, place)
    job.referee.excused |= {Exit.STOPPED}
    leader_of(job).leader.request_stop()
    assert world.run(200, lambda: history.halt)
    assert history.halt.code is Exit.STOPPED and history.cursor in history.checkpoints


def test_a_stop_waits_thirty_deadlines_if_all_of_a_runs_first_workers_hang(monkeypatch):
    job = job_at(6, deadline_s=1)
    world, history = job.world, job.referee.history
    view = history.view.number
    for agent in job.agents():
        agent.die()
    start_slowly(monkeypatch, 10_000)
    job.start_agents()
    assert world.run(30, lambda: history.view.number > view)
    assert not world.run(100, lambda: history.view.number > view + 1)
    job.referee.excused |= {Exit.STOPPED}
    leader_of(job).leader.request_stop()
    assert world.run(50, lambda: history.halt) and "`join`" in history.halt.reason


def test_a_stop_waits_only_once_for_a_runs_first_workers(monkeypatch):
    job = job_at(6, deadline_s=1)
    world, history = job.world, job.referee.history
    view = history.view.number
    for agent in job.agents():
        agent.die()
    job.start_agents()
    drop_joins(monkeypatch, job.agents()[1])
    assert world.run(30, lambda: history.view.number > view)
    job.referee.excused |= {Exit.STOPPED}
    leader_of(job).leader.request_stop()
    assert world.run(50, lambda: history.halt) and "`join`" in history.halt.reason


@pytest.mark.parametrize("balance", [False, True])
@pytest.mark.parametrize("hung", [{0}, {0, 1, 2}], ids=str)
@pytest.mark.parametrize("workers", [(3,), (1, 1, 1)], ids=str)
def test_a_stop_ends_though_all_have_died_and_successors_cannot_start(
    monkeypatch, workers, hung, balance
):
    job = job_at(6, workers=workers, balance=balance, deadline_s=0.4)
    world, history, receive = job.world, job.referee.history, Agent.from_worker
    view, ranks = history.view.number, {}

    def hear(agent, worker, message, *data):
        if not isinstance(message, Joined) or ranks[agent, worker.local_rank] not in hung:
            receive(agent, worker, message, *data)

    monkeypatch.setattr(Agent, "from_worker", hear)
    for agent in job.agents():
        for local_rank, worker in [*agent.local_workers.items()]:
            ranks[agent, local_rank] = len(ranks)
            worker.crash()
    assert world.run(10, lambda: history.view.number > view)
    job.referee.excused |= {Exit.STOPPED}
    leader_of(job).leader.request_stop()
    assert world.run(200, lambda: history.halt) and history.halt.code is Exit.STOPPED


def test_a_recall_does_not_wait_for_a_worker_that_has_yet_to_join(monkeypatch):
    job = job_at(6, workers=(1,) * 4, balance=True, deadline_s=3, checkpoint_every_s=0.01)
    world, history, cover = job.world, job.referee.history, leader_of(job).leader._cover
    slow = agent_at(job, 2)
    slow_passes(monkeypatch, lambda worker: 5 * (worker.agent is slow and worker.step == 8))
    assert world.run(5, lambda: cover.recalls(history.cursor))
    step = history.cursor
    wedge(job, monkeypatch, 1)
    assert world.run(5, lambda: history.cursor > step)


def test_a_follower_has_as_long_to_start_as_a_rank_that_is_awaited(monkeypatch):
    job = job_at(6, workers=(1, 1, 1), balance=True, deadline_s=0.4)
    start_slowly(monkeypatch, 8)
    agent_at(job, 2).local_workers[0].crash()
    assert evictions_until_the_end(job) == 0


def test_a_list_of_results_that_is_lost_is_asked_for_again(monkeypatch):
    monkeypatch.setattr(attempt, "SHORT_LIST", 0)
    job = job_at(5)
    world, history, lost = job.world, job.referee.history, []
    view, send = history.view.number, world.send

    def lossy(sender, recipient, message, *extras, **options):
        if isinstance(message, ResultList) and message.step == 7 and len(lost) < 3:
            lost.append(message)
        else:
            send(sender, recipient, message, *extras, **options)

    world.send = lossy
    assert world.run(10, lambda: history.cursor == 9)
    assert len(lost) == 3 and history.view.number == view


def test_a_newcomer_gets_no_state_during_a_step_that_recalls_another(monkeypatch):
    """It could get an older one, and then run a pass that the recalled machine has missed."""
    job = job_at(6, workers=(1, 1, 1), balance=True, deadline_s=0.4, machine_timeout_s=60)
    world, history, leader = job.world, job.referee.history, leader_of(job).leader
    donor, recalled, newcomer = (agent_at(job, place) for place in range(3))
    joins, receive = {}, Agent.from_worker

    def keep_joins(agent, worker, message, *data):
        if isinstance(message, Joined):
            joins[agent] = partial(receive, agent, worker, message)
        else:
            receive(agent, worker, message, *data)

    monkeypatch.setattr(Agent, "from_worker", keep_joins)
    for agent in recalled, newcomer:
        agent.local_workers[0].crash()
    assert world.run(10, lambda: len(joins) == 2 and history.cursor > 10)
    recalled.member.from_peer = lambda *_: None  # So it gets no state before it is recalled.
    joins[recalled]()
    leader.request_resize(2)
    assert world.run(10, lambda: leader.term.directive.following == (newcomer.machine.id,))
    step = history.cursor
    donor.member.from_leader = lambda _: None  # It still has the state of the step before.
    joins[newcomer]()
    world.run(0.1)
    assert known(newcomer).step is None
    del donor.member.from_leader, recalled.member.from_peer
    world.disturb()  # Messages have been lost until now.
    monkeypatch.undo()
    assert finishes(job) and history.cursor > step
