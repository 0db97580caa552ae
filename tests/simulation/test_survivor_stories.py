"""A lone survivor waits while new workers replay its last steps, and is then compared with them."""

import pytest

from samestep.core.entries import StateSource
from samestep.core.errors import Exit
from samestep.core.messages.agents import Action
from samestep.protocol.member import recording

from .test_checkpoint_stories import drifting
from .test_pass_stories import agent_at, finishes, leader_of
from .worker import Worker

LAYOUTS = pytest.mark.parametrize("workers", [(2,), (1, 1), (1, 2)], ids=str)


@pytest.fixture(autouse=True)
def large_state(monkeypatch):
    monkeypatch.setattr(recording, "_STATE_BYTES_A_STEP", 1)


def others_of(agent, survivor):
    return [each for each in agent.local_workers.values() if each is not survivor]


def kill_others(job, survivor):
    for agent in job.agents():
        for worker in others_of(agent, survivor):
            worker.crash()


def kill_all_but(job, survivor):
    """Returns once the job replays for it."""
    kill_others(job, survivor)
    assert job.world.run(10, lambda: job.referee.history.view.ahead)


def in_the_pass(job, step):
    worker = min(job.agents(), key=lambda each: each.machine.workers).local_workers[0]
    assert job.world.run(10, lambda: worker.step == step + 1)
    return worker


@LAYOUTS
def test_a_change_in_the_pass_in_which_the_others_die_stops_the_job(workers):
    job = drifting(workers)
    job.referee.excused.add(Exit.NOT_REPRODUCIBLE)
    worker = in_the_pass(job, 20)
    worker.state = worker.state + 1
    kill_all_but(job, worker)
    assert job.world.run(200, job.ended)
    assert job.referee.ending.code is Exit.NOT_REPRODUCIBLE
    assert "before step 21: the state's key 'weights' differs" in job.referee.ending.reason


@LAYOUTS
def test_the_survivor_lives_on_and_no_pass_is_lost(workers):
    job = drifting(workers)
    survivor, history = in_the_pass(job, 20), job.referee.history
    kill_all_but(job, survivor)
    view = history.view
    start = 2 if workers == (2,) else 20  # Two machines compare their states at every step.
    assert (view.source, view.start, view.ahead) == (StateSource.LIVE, start, 21)
    assert job.world.run(60, lambda: history.cursor == 30) and survivor.alive
    assert finishes(job) and history.view is view
    assert {(rank, 20) for rank in range(sum(workers))} <= job.referee.passes.ended


@pytest.mark.parametrize("victim", ["successor", "survivor", "leader"])
def test_a_second_fault_during_the_replay_hides_no_change(victim):
    job = drifting((2,))
    job.referee.excused.add(Exit.NOT_REPRODUCIBLE)
    survivor = in_the_pass(job, 20)
    survivor.state = survivor.state + 1
    kill_all_but(job, survivor)
    assert job.world.run(60, lambda: leader_of(job).leader.term.directive.step == 10)
    if victim == "leader":
        job.ledger.crash(*job.ledger.addresses)
        job.ledger.start()
    else:
        survivor.agent.local_workers[victim == "successor"].crash()
    assert job.world.run(200, job.ended)
    if victim == "survivor":  # Its change has died with it.
        assert job.referee.ending.code is Exit.FINISHED
    else:
        assert "before step 21: the state's key 'weights' differs" in job.referee.ending.reason


def test_a_long_pass_that_only_the_new_worker_runs_is_not_late(monkeypatch):
    job = drifting((2,), deadline_s=1.0)
    kill_all_but(job, in_the_pass(job, 20))
    begin, history = Worker._begin_pass, job.referee.history
    view, long_s = history.view, 10 * job.policy.deadline_s

    def begin_late(worker, fresh):
        worker._work(long_s * (worker.step == 10), begin, worker, fresh)

    monkeypatch.setattr(Worker, "_begin_pass", begin_late)
    assert finishes(job) and history.view is view


def test_a_long_last_pass_that_only_the_new_worker_runs_is_ended_or_reported(monkeypatch):
    job = drifting((2,), deadline_s=1.0)
    kill_all_but(job, in_the_pass(job, 20))
    begin, history = Worker._begin_pass, job.referee.history

    def begin_late(worker, fresh):
        worker._work(10 * job.policy.deadline_s * (worker.step == 21), begin, worker, fresh)

    monkeypatch.setattr(Worker, "_begin_pass", begin_late)
    assert finishes(job)
    assert (1, 20) in job.referee.passes.ended or history.view.cut_short == (1,)


@pytest.mark.parametrize("workers", [(2,), (1, 1)], ids=str)
def test_a_pass_that_kills_every_new_worker_is_given_up_and_reported(monkeypatch, workers):
    monkeypatch.setattr(recording, "_MOST_BYTES", 1)
    job, end = drifting(workers), Worker._end_pass

    def end_or_die(worker, fresh):
        worker.crash() if (worker.step, worker._rank) == (26, 1) else end(worker, fresh)

    monkeypatch.setattr(Worker, "_end_pass", end_or_die)
    assert finishes(job)
    views = [*job.referee.history.recent_views][1:]
    assert [(x.start, x.cut_short) for x in views] == [(25, ()), (26, (1,))]


@pytest.mark.parametrize("workers", [(2,), (1, 1)], ids=str)
def test_a_pass_that_always_hangs_on_one_rank_is_given_up_and_reported(monkeypatch, workers):
    job, end = drifting(workers, deadline_s=1.0), Worker._end_pass

    def end_or_hang(worker, fresh):
        hangs = (worker.step, worker._rank) == (26, 1)
        worker._work(1e6, end, worker, fresh) if hangs else end(worker, fresh)

    monkeypatch.setattr(Worker, "_end_pass", end_or_hang)
    assert job.world.run(25, lambda: job.referee.history.cursor == 27)
    assert job.referee.history.view.cut_short == (1,)


def test_a_recording_ends_once_its_contributions_are_large(monkeypatch):
    monkeypatch.setattr(recording, "_MOST_BYTES", 1)
    assert all(each.state for each in drifting((2,)).referee.history.recent_commits)


def ending_of(job):
    job.referee.excused.add(Exit.NOT_REPRODUCIBLE)
    assert job.world.run(400, job.ended)
    return job.referee.ending


def small_state(workers, **options):
    """A job whose states are compared at every step."""
    job = drifting(workers, **options)
    job.habits.period = 1
    return job


@pytest.mark.parametrize("workers", [(3,), (1, 1, 1), (2, 2)], ids=str)
def test_a_change_in_a_pass_that_several_faults_leave_to_one_worker_is_not_copied(workers):
    job = small_state(workers)
    survivor = in_the_pass(job, 25)
    survivor.state = survivor.state + 1
    survivor.pause(0.5)
    kill_others(job, survivor)
    assert finishes(job) and job.referee.history.view.source is StateSource.CHECKPOINT


def test_a_pass_that_always_kills_all_ranks_but_one_is_replayed_once(monkeypatch):
    job, end = small_state((3,)), Worker._end_pass

    def end_or_die(worker, fresh):
        worker.crash() if worker.step == 26 and worker._rank else end(worker, fresh)

    monkeypatch.setattr(Worker, "_end_pass", end_or_die)
    assert finishes(job)
    views = job.referee.history.recent_views
    assert sum(each.source is StateSource.CHECKPOINT for each in views) == 1
    assert {rank for each in views for rank in each.cut_short} == {1, 2}


def grow(job, machines):
    for number in range(machines - len(job.homes)):
        job.homes[f"new{number}"] = type(job.homes["a0"])(f"new{number}", job.homes["a0"].workers)
    job.start_agents()
    leader_of(job).leader.request_resize(machines)


def kill_in_the_roll_call_of_a_resize(job, survivor):
    grow(job, 3)
    assert job.world.run(60, lambda: leader_of(job).leader.term.directive.action is Action.WAIT)
    for agent in job.agents():
        if agent.member.context.place is not None:
            for worker in others_of(agent, survivor):
                agent.exited(worker, "was killed")


@pytest.mark.parametrize("steps_later", [0, 1])
def test_a_job_that_has_just_grown_from_one_worker_keeps_it_through_a_fault(steps_later):
    job = drifting((1,), slots=4)
    first, history = in_the_pass(job, 20), job.referee.history
    grow(job, 3)
    assert job.world.run(60, lambda: history.view.world_size == 3)
    step = history.view.start + steps_later
    assert job.world.run(60, lambda: history.cursor == step)
    job.ledger.crash(*job.ledger.addresses)
    job.ledger.start()
    assert job.world.run(60, lambda: history.cursor > step + 2) and first.alive


@pytest.mark.parametrize("workers", [(2,), (1, 1)], ids=str)
def test_a_kill_in_the_roll_call_of_a_resize_hides_no_change(workers):
    job = drifting(workers, slots=4)
    survivor = in_the_pass(job, 20)
    kill_in_the_roll_call_of_a_resize(job, survivor)
    assert job.world.run(1, lambda: survivor.step == job.referee.history.cursor)
    survivor.state = survivor.state + 1
    assert "the state's key 'weights' differs" in ending_of(job).reason


def test_a_resize_that_such_a_kill_puts_off_follows_the_replay():
    job = drifting((2,), slots=4)
    survivor, history = in_the_pass(job, 20), job.referee.history
    kill_in_the_roll_call_of_a_resize(job, survivor)
    assert job.world.run(60, lambda: history.view.world_size == 6) and survivor.alive
    assert finishes(job)


@pytest.mark.parametrize("changes", [True, False])
def test_the_only_other_machine_is_swapped_once_the_states_are_compared(monkeypatch, changes):
    job, end = drifting((1, 1, 1), machines=2), Worker._end_pass
    history, survivor, slow = job.referee.history, *(agent_at(job, place) for place in (0, 1))
    pace = leader_of(job).leader.term.pace
    pace.to_swap = lambda _: [slow.machine] * (history.cursor >= 26 and history.view.number == 1)
    pace.are_proven_slow = lambda _: True

    def end_with_a_change(worker, fresh):
        if worker.agent is survivor and worker.step == 26:
            worker.state = worker.state + changes
        end(worker, fresh)

    leader_of(job).leader.term.prepare_next_view = lambda resize: True
    monkeypatch.setattr(Worker, "_end_pass", end_with_a_change)
    ending = ending_of(job)
    if changes:
        assert "before step 26: the state's key 'weights' differs" in ending.reason
    else:
        assert ending.code is Exit.FINISHED and "stayed slow" in history.view.reason
        assert (history.view.start, history.view.ahead, history.view.cut_short) == (26, 0, ())


@pytest.mark.parametrize("changes", [True, False])
@pytest.mark.parametrize("workers", [(2,), (1, 1)], ids=str)
def test_steps_that_outlast_the_deadline_do_not_restart_the_replay(workers, changes):
    job = drifting(workers, deadline_s=1.0)
    survivor, history = in_the_pass(job, 20), job.referee.history
    survivor.state = survivor.state + changes
    job.referee.excused.update([Exit.NOT_REPRODUCIBLE] * changes)
    for home in job.homes.values():
        home.slowness = 6 / job.compute_s
    kill_all_but(job, survivor)
    assert job.world.run(600, lambda: history.view.number == 3)
    assert (history.view.start, history.view.ahead, history.view.cut_short) == (21, 0, ())
    if changes:
        assert "before step 21: the state's key 'weights' differs" in ending_of(job).reason
    else:
        assert job.world.run(600, lambda: history.cursor == 22) and survivor.alive


def test_a_kill_in_the_first_step_after_a_shrink_to_two_workers_copies_no_change():
    job = drifting((1, 1, 1), slots=6)
    history, survivor, other = job.referee.history, *(agent_at(job, place) for place in (0, 1))
    assert job.world.run(10, lambda: survivor.local_workers[0].step == 21)
    survivor.local_workers[0].state = survivor.local_workers[0].state + 1
    job.referee.excused.add(Exit.NOT_REPRODUCIBLE)
    leader_of(job).leader.request_resize(2)
    assert job.world.run(60, lambda: history.view.world_size == 2)
    assert history.view.machines == (survivor.machine, other.machine)
    other.local_workers[0].crash()
    assert "step 21: the replay gave other bits" in ending_of(job).reason
