"""No job finishes on a state that only one of its several workers stands behind."""

import pytest
from msgspec.structs import replace

from samestep.core.entries import StateSource
from samestep.core.errors import Exit
from samestep.core.messages.agents import Action, Process
from samestep.protocol.member.directives import Directives
from samestep.protocol.member.heartbeats import Heartbeats

from .planted import SURVIVOR_BUGS, plant
from .test_checkpoint_stories import drifting, files, new_job
from .test_long_pass_stories import slow_passes
from .test_pass_stories import agent_at, finishes, leader_of
from .worker import Worker
from .world import Violation

LAYOUTS = pytest.mark.parametrize("workers", [(2,), (1, 1), (1, 2), (3,), (2, 2)], ids=str)
PAIRS = pytest.mark.parametrize("workers", [(2,), (1, 1)], ids=str)
CHANGES = pytest.mark.parametrize("changes", [True, False], ids=["a change", "no change"])


def small_state(workers, **options):
    """A job whose states are compared at every step."""
    job = drifting(workers, **options)
    job.habits.period = 1
    return job


STATES = pytest.mark.parametrize("make", [drifting, small_state])


def balancing(workers, **options):
    job = new_job(workers=workers, slots=4, **options)
    job.start = replace(job.start, balance=True)
    return job


def in_the_pass(job, step):
    assert job.world.run(60, lambda: job.referee.history.cursor >= step)
    worker = min(job.agents(), key=lambda each: each.machine.workers).local_workers[0]
    assert job.world.run(10, lambda: worker.step == step + 1)
    return worker


def change(job, worker):
    job.referee.excused.add(Exit.NOT_REPRODUCIBLE)
    worker.state = worker.state + 1


def kill_others(job, survivor):
    for agent in job.agents():
        for worker in [*agent.local_workers.values()]:
            if worker is not survivor:
                worker.crash()


def lose_the_other_machine(job, survivor):
    next(x for x in (agent_at(job, 0), agent_at(job, 1)) if x is not survivor.agent).die()


def grow(job, machines):
    for number in range(machines - len(job.homes)):
        job.homes[f"new{number}"] = type(job.homes["a0"])(f"new{number}", job.homes["a0"].workers)
    job.start_agents()
    leader_of(job).leader.request_resize(machines)


def restores(job):
    """The steps from which the job has replayed."""
    views = [*job.referee.history.recent_views][1:]
    return [each.start for each in views if each.source is not StateSource.LIVE]


def stops_at(job, step, words="key 'weights'"):
    """Whether the job halts for other bits, and names this step and a key.

    A survivor that has begun the step without digesting its large state does so at the next.
    """
    job.referee.excused.add(Exit.NOT_REPRODUCIBLE)
    assert job.world.run(2000, job.ended)
    halt = job.referee.ending
    was_ahead = any(each.ahead == step for each in job.referee.history.recent_views)
    steps = step, step + (job.habits.period > 1 and was_ahead)
    assert halt.code is Exit.NOT_REPRODUCIBLE and any(f"step {x}: " in halt.reason for x in steps)
    return words in halt.reason


def in_each_pass(monkeypatch, act):
    """`act` takes a worker. If it returns True, the pass does not end."""
    end = Worker._end_pass
    monkeypatch.setattr(Worker, "_end_pass", lambda x, fresh: act(x) or end(x, fresh))


@LAYOUTS
@STATES
def test_a_change_in_the_pass_in_which_the_others_die_stops_the_job(workers, make):
    job = make(workers)
    survivor = in_the_pass(job, 22)
    change(job, survivor)
    kill_others(job, survivor)
    assert stops_at(job, 23)


@LAYOUTS
def test_the_survivor_lives_on_and_no_pass_is_lost(workers):
    job = drifting(workers)
    survivor, history = in_the_pass(job, 20), job.referee.history
    kill_others(job, survivor)
    assert job.world.run(60, lambda: history.finished) and survivor.alive
    assert finishes(job) and (history.view.start, history.view.ahead) == (0, 21)
    assert {(rank, 20) for rank in range(sum(workers))} <= job.referee.passes.ended


def test_two_survivors_need_no_replay():
    job = drifting((3,))
    in_the_pass(job, 20).crash()
    assert finishes(job) and not restores(job)


def test_a_copy_of_the_survivor_does_not_vouch_for_it():
    job = drifting((1, 1, 1))
    survivor = in_the_pass(job, 20)
    second, third = (agent_at(job, place).local_workers for place in (1, 2))
    change(job, survivor)
    second[0].pause(5)
    third[0].agent.exited(third[0], "was killed")
    assert job.world.run(4, lambda: third[0].step == 21)
    second[0].crash()
    assert stops_at(job, 21)


@pytest.mark.parametrize("victim", [0, 1, "leader"])
def test_a_second_fault_during_the_replay_hides_no_change(victim):
    job = drifting((2,))
    job.referee.drifts.always = 0, 21
    survivor = in_the_pass(job, 20)
    kill_others(job, survivor)
    assert job.world.run(60, lambda: leader_of(job).leader.term.directive.step == 10)
    if victim == "leader":
        job.ledger.crash(*job.ledger.addresses)
        job.ledger.start()
    else:
        survivor.agent.local_workers[victim].crash()
    assert stops_at(job, 21)


@PAIRS
@CHANGES
def test_no_worker_is_evicted_from_a_long_pass_that_is_replayed(monkeypatch, workers, changes):
    job, begin = small_state(workers, deadline_s=1.0), Worker._begin_pass

    def begin_late(worker, fresh):
        worker._work(10 * job.policy.deadline_s * (worker.step in (10, 23)), begin, worker, fresh)

    monkeypatch.setattr(Worker, "_begin_pass", begin_late)
    job.referee.drifts.always = (0, 23) if changes else None
    kill_others(job, in_the_pass(job, 22))
    assert stops_at(job, 23) if changes else finishes(job)
    assert (1, 22) in job.referee.passes.ended and not job.world.events["eviction"]


@PAIRS
@CHANGES
@STATES
def test_steps_that_outlast_the_deadline_do_not_restart_the_replay(workers, changes, make):
    job = make(workers, deadline_s=1.0)
    job.referee.drifts.always = (0, 23) if changes else None
    survivor, history = in_the_pass(job, 22), job.referee.history
    for home in job.homes.values():
        home.slowness = 6 / job.compute_s
    kill_others(job, survivor)
    assert job.world.run(600, lambda: history.view.ahead)
    assert job.world.run(600, lambda: leader_of(job).leader.term.directive.step == 23)
    assert history.view.number == 2
    if changes:
        assert stops_at(job, 23)
    else:
        assert job.world.run(600, lambda: history.cursor == 24) and survivor.alive


@pytest.mark.parametrize("workers", [(2,), (3,), (1, 1)], ids=str)
def test_a_change_in_a_pass_that_kills_the_other_ranks_twice_is_not_kept(monkeypatch, workers):
    job, deaths = small_state(workers), []
    job.referee.drifts.always = 0, 26

    def die_twice(worker):
        if dies := worker.step == 26 and worker._rank and deaths.count(worker._rank) < 2:
            deaths.append(worker._rank)
            worker.crash()
        return dies

    in_each_pass(monkeypatch, die_twice)
    assert stops_at(job, 26) and deaths.count(1) == 2


@pytest.mark.parametrize("workers", [(2,), (3,), (1, 1)], ids=str)
@pytest.mark.parametrize(
    ("fate", "words"),
    [
        (Worker.crash, "was killed after step 25, 20 times"),
        (lambda worker: worker._work(1e6, worker.crash), "did not end the pass of step 25 in 3"),
    ],
    ids=["kills", "hangs"],
)
def test_a_pass_that_only_one_rank_can_end_fails_the_job(monkeypatch, workers, fate, words):
    job = small_state(workers, deadline_s=1.0)
    job.referee.failure, history = words, job.referee.history
    job.referee.excused.add(Exit.FAILED)
    in_each_pass(monkeypatch, lambda x: x.step == 26 and x._rank and not fate(x))
    assert job.world.run(600, lambda: history.halt)
    assert history.halt.code is Exit.FAILED and history.matching.upto == 25


def test_a_stop_does_not_wait_for_a_long_replay():
    job = new_job(workers=(2,), steps=120, checkpoint_every_s=300.0)
    job.referee.excused.add(Exit.STOPPED)
    survivor, history = in_the_pass(job, 100), job.referee.history
    kill_others(job, survivor)
    assert job.world.run(10, lambda: history.view.ahead)
    leader_of(job).leader.request_stop()
    assert job.world.run(3, lambda: history.halt) and history.matching.owed.start == 100
    assert finishes(job)


@PAIRS
@CHANGES
def test_with_balance_the_survivor_goes_on_and_the_checkpoint_from_before_is_kept(workers, changes):
    job = balancing(workers, steps=90, keep_checkpoints=1)
    survivor, history = in_the_pass(job, 10), job.referee.history
    other = next(x for x in job.agents() if x is not survivor.agent or workers == (2,))
    dead = other.local_workers[other.machine.workers - 1]
    other.exited(dead, "was killed")
    other.local_workers[dead.local_rank].pause(8)
    if changes:
        job.referee.drifts.always = 0, 16
    assert job.world.run(7.9, lambda: history.cursor == 25) and survivor.alive
    owed = history.matching.owed
    assert (owed.start, owed.stop) == (10, 24) and max(files(job)) > 20
    before = max(step for step in history.checkpoints if step <= 10)
    assert stops_at(job, 16) if changes else finishes(job)
    assert restores(job) == [before] != [0]


def test_a_follower_that_comes_back_matches_the_steps_without_a_replay():
    job = balancing((1, 1), machine_timeout_s=10.0)
    in_the_pass(job, 10).pause(3)
    assert finishes(job) and job.world.events["commit without every rank"] and not restores(job)


@CHANGES
def test_a_job_that_a_fault_has_left_with_one_worker_replays_before_it_finishes(changes):
    job = balancing((1, 1), steps=30)
    survivor, history = in_the_pass(job, 10), job.referee.history
    lose_the_other_machine(job, survivor)
    assert in_the_pass(job, 25) is survivor and history.view.world_size == 1
    if changes:
        change(job, survivor)
    assert job.world.run(60, lambda: 30 in history.checkpoints) and survivor.alive
    assert stops_at(job, 26) if changes else finishes(job)
    assert len(restores(job)) == 1 and restores(job)[0] <= 10


@CHANGES
def test_a_survivor_is_kept_until_the_end_if_no_checkpoint_from_before_is_left(changes):
    job = small_state((2,))
    survivor, history = in_the_pass(job, 22), job.referee.history
    job.homes["a0"].files.clear()
    kill_others(job, survivor)
    if changes:
        change(job, survivor)
    assert job.world.run(60, lambda: history.cursor == 70) and survivor.alive
    assert stops_at(job, 23) if changes else finishes(job)


@CHANGES
@pytest.mark.parametrize("machines", [1, 2])
def test_a_stop_without_the_other_machine_leaves_the_replay_to_the_resume(machines, changes):
    job = small_state((1, 1), slots=4)
    survivor, history = in_the_pass(job, 22), job.referee.history
    job.referee.excused.add(Exit.STOPPED)
    if changes:
        change(job, survivor)
    lose_the_other_machine(job, survivor)
    leader_of(job).leader.request_stop()
    assert job.world.run(60, lambda: history.halt)
    assert 23 in history.checkpoints and history.matching.owed == range(22, 23)
    job.policy = replace(job.policy, machines=machines)
    job.start_agents()
    assert stops_at(job, 23) if changes else finishes(job)


@pytest.mark.parametrize("place", [0, 1])
def test_a_change_is_not_copied_to_a_spare_of_another_size(place):
    job = small_state((1, 1), slots=4)
    job.homes["spare"] = type(job.homes["a0"])("spare", 2)
    in_the_pass(job, 20)
    survivor = agent_at(job, place).local_workers[0]
    assert job.world.run(10, lambda: survivor.step == 21)
    change(job, survivor)
    lose_the_other_machine(job, survivor)
    job.start_agents("spare")
    if not place:  # The larger machine gets rank 0. So it starts again, and its change is gone.
        assert job.world.run(2000, job.ended) and job.referee.ending.code is Exit.FINISHED
        assert restores(job)
    else:
        assert stops_at(job, 21)


@pytest.mark.parametrize("is_foreseen", [True, False])
def test_a_new_rank_0_that_was_named_as_the_witness_has_a_stand_in(monkeypatch, is_foreseen):
    if not is_foreseen:  # As if a heartbeat from before the restart had come late.
        monkeypatch.setattr(
            "samestep.protocol.leader.membership.first_rank.starts_again", lambda *_: False
        )
    job = new_job(workers=(2, 2, 2), slots=12, steps=30)
    job.homes["spare"] = type(job.homes["a0"])("spare", 1)
    assert job.world.run(60, lambda: job.referee.history.cursor)
    job.start_agents("spare")
    assert job.world.run(60, lambda: job.referee.history.cursor == 20)
    agent_at(job, 0).die()
    assert job.world.run(200, job.ended) and job.referee.ending.code is Exit.FINISHED
    assert job.referee.history.view.world_size == 5 and not restores(job)


def test_a_change_in_a_pass_that_several_faults_end_just_after_a_restore_is_not_kept():
    job = small_state((3,))
    in_the_pass(job, 25)
    kill_others(job, None)
    assert job.world.run(60, lambda: restores(job))
    survivor = in_the_pass(job, 25)
    change(job, survivor)
    survivor.pause(0.5)
    kill_others(job, survivor)
    assert stops_at(job, 26)


@CHANGES
@pytest.mark.parametrize("workers", [(1, 1), (1, 1, 1)], ids=str)
def test_states_are_compared_after_the_last_pass_before_a_shrink_to_one(workers, changes):
    job = drifting(workers, slots=4)
    survivor, history = in_the_pass(job, 20), job.referee.history
    leader_of(job).leader.request_resize(1)
    assert job.world.run(60, lambda: survivor.agent.member.context.directive.action != Action.RUN)
    assert job.world.run(1, lambda: survivor.step == history.cursor)
    if changes:
        change(job, survivor)
        assert stops_at(job, history.cursor)
    else:
        assert finishes(job) and history.view.world_size == 1 and not restores(job)


@CHANGES
def test_the_only_other_machine_is_swapped_once_the_states_are_compared(changes):
    job = drifting((1, 1, 1), machines=2)
    history, slow, term = job.referee.history, agent_at(job, 1), leader_of(job).leader.term
    term.pace.to_swap = lambda _: [slow.machine] * (history.cursor >= 26 > 25 * history.view.number)
    term.pace.are_proven_slow = lambda _: True
    term.prepare_next_view = lambda resize: True
    if changes:
        job.referee.drifts.always = 0, 26
        assert stops_at(job, 26)
    else:
        assert finishes(job) and "stayed slow" in history.view.reason and not restores(job)
        assert (history.view.start, history.view.cut_short) == (26, ())


def test_a_machine_that_may_be_left_alone_gets_a_checkpoint_of_its_own():
    job = small_state((1,), slots=4)
    (first,), history = job.agents(), job.referee.history
    grow(job, 2)
    assert job.world.run(60, lambda: history.view.world_size == 2)
    grown_at = history.cursor
    assert job.world.run(60, lambda: history.cursor == grown_at + 8)
    first.die()
    first.home.files.clear()
    job.start_agents()
    assert finishes(job) and restores(job) == [grown_at + 1]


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


def test_a_job_that_balances_grows_from_one_worker_without_a_replay():
    job = balancing((1,))
    in_the_pass(job, 10)
    grow(job, 2)
    assert finishes(job) and job.referee.history.view.world_size == 2 and not restores(job)


@PAIRS
@CHANGES
@STATES
def test_a_kill_in_the_roll_call_of_a_resize_hides_no_change(workers, changes, make):
    job = make(workers, slots=4)
    survivor, history = in_the_pass(job, 20), job.referee.history
    grow(job, 3)
    assert job.world.run(60, lambda: leader_of(job).leader.term.directive.action is Action.WAIT)
    for agent in job.agents():
        for worker in [*agent.local_workers.values()]:
            if agent.member.context.place is not None and worker is not survivor:
                agent.exited(worker, "was killed")
    assert job.world.run(1, lambda: survivor.step == history.cursor)
    if changes:
        change(job, survivor)
        assert stops_at(job, history.cursor)
    else:
        assert job.world.run(60, lambda: len(history.view.machines) == 3) and survivor.alive
        assert finishes(job)


def test_a_kill_in_the_first_step_after_a_shrink_to_two_workers_copies_no_change():
    job = drifting((1, 1, 1), slots=6)
    history, survivor, other = job.referee.history, *(agent_at(job, place) for place in (0, 1))
    assert job.world.run(10, lambda: survivor.local_workers[0].step == 21)
    change(job, survivor.local_workers[0])
    leader_of(job).leader.request_resize(2)
    assert job.world.run(60, lambda: history.view.world_size == 2)
    assert history.view.machines == (survivor.machine, other.machine)
    other.local_workers[0].crash()
    assert stops_at(job, 21, "the replay gave other bits")


@PAIRS
@CHANGES
def test_the_job_goes_on_while_the_checkpoint_for_its_replay_hangs(monkeypatch, workers, changes):
    job = small_state(workers)
    survivor, history, build = in_the_pass(job, 22), job.referee.history, Heartbeats.build
    with monkeypatch.context() as hang:
        for home in job.homes.values():
            hang.setattr(home, "reads_hang", True)
        kill_others(job, survivor)
        if changes:
            change(job, survivor)
        assert job.world.run(5, lambda: history.view.ahead == 23)
        told = Process(disk_hangs=True)
        hang.setattr(Heartbeats, "build", lambda self: replace(build(self), process=told))
        assert job.world.run(20, lambda: history.cursor == 40) and history.matching.upto == 22
    assert job.world.run(5, lambda: history.view.ahead >= 40) and survivor.alive
    assert stops_at(job, 23) if changes else finishes(job)
    assert restores(job) == [0, 0]


def shrink_to_a_survivor_with_a_change():
    job = small_state((1, 1), slots=4, min_machines=1)
    survivor, history = in_the_pass(job, 22), job.referee.history
    change(job, survivor)
    lose_the_other_machine(job, survivor)
    assert job.world.run(60, lambda: history.cursor == 30)
    leader_of(job).leader.request_resize(1)
    assert job.world.run(2000, job.ended)
    return job.referee.ending.code


def test_a_shrink_to_the_survivor_forgives_no_replay():
    assert shrink_to_a_survivor_with_a_change() is Exit.NOT_REPRODUCIBLE
    bug = plant(*SURVIVOR_BUGS["a shrink forgives the replay"])
    with bug, pytest.raises(Violation, match="only one process ran"):
        shrink_to_a_survivor_with_a_change()


def test_a_machine_that_returns_during_the_replay_at_the_end_causes_no_second_one():
    job = small_state((1, 1), slots=4, min_machines=1)
    survivor, history = in_the_pass(job, 22), job.referee.history
    lose_the_other_machine(job, survivor)
    assert job.world.run(60, lambda: history.cursor == 70 and restores(job))
    job.start_agents()
    assert finishes(job) and restores(job) == [0]


@pytest.mark.parametrize(("spare", "rank", "lost"), [(2, 2, (2,)), (4, 4, ()), (8, 8, ())])
def test_a_survivor_that_takes_a_lost_rank_drops_no_pass_in_silence(spare, rank, lost):
    job = small_state((4, 1), slots=12, min_machines=2)  # A survivor keeps off rank 0.
    history = job.referee.history
    assert job.world.run(60, lambda: history.cursor == 20)
    leader, large = leader_of(job).leader, agent_at(job, 0)
    assert large.machine.workers == 4
    assert job.world.run(5, lambda: leader.term.directive.step == 20 and leader._appended_at)
    large.die()
    job.homes["spare"] = type(job.homes.pop(large.address))("spare", spare)
    job.start_agents()
    assert job.world.run(60, lambda: history.view.ahead)
    view = history.view
    assert finishes(job)
    job.referee.passes.require_none_dropped()
    assert (view.ahead, view.survivor, view.cut_short) == (21, rank, lost)


@LAYOUTS
def test_the_successor_of_a_survivor_that_dies_in_the_roll_call_has_its_slots(monkeypatch, workers):
    def enter(directives, view):
        if view.ahead and survivor.alive and directives._context is survivor.agent.member.context:
            survivor.die()
            survivor.agent.exited(survivor, "was killed")
        real_enter(directives, view)

    job, tasks = drifting(workers), []
    real_enter, begin = Directives._enter, Worker._begin
    kill_others(job, survivor := in_the_pass(job, 20))
    monkeypatch.setattr(Directives, "_enter", enter)
    monkeypatch.setattr(Worker, "_begin", lambda x, go: tasks.append(go.assignment) or begin(x, go))
    assert job.world.run(2000, job.ended) and job.referee.ending.code is Exit.FINISHED
    assert not survivor.alive and all(each.shared != () for each in tasks)


@pytest.mark.parametrize("workers", [(1, 1, 1), (3,)], ids=str)
def test_a_pass_that_hangs_in_the_replay_for_a_survivor_misses_its_deadline(monkeypatch, workers):
    job, hung = small_state(workers, deadline_s=1), []

    def hang_once(worker):
        if is_struck := worker.step == 5 and not hung:
            hung.append(worker)
        return 10**6 * is_struck

    kill_others(job, in_the_pass(job, 22))
    slow_passes(monkeypatch, hang_once)
    assert job.world.run(20, lambda: hung) and job.referee.history.view.ahead == 23
    assert job.world.run(5, lambda: not hung[0].alive) and finishes(job)
