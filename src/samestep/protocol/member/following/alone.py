"""A job's only machine cannot follow, so there a new worker follows *alone*.

It is admitted as soon as it has called `join`, and is absent from the steps that its machine goes
on with. Their results wait in its backlog. It applies them at its own pace, proves itself on one of
them, and then enters. The states are compared at that step.
"""

from samestep.core.messages.agents import Directive, Vote
from samestep.core.messages.workers import Committed
from samestep.protocol.halt import left_early
from samestep.protocol.leader.membership import cover
from samestep.protocol.member.context import Context
from samestep.protocol.member.following.follower import deliver
from samestep.protocol.member.following.parcels import Item, set_aside
from samestep.protocol.member.following.supplier import with_key_list
from samestep.protocol.member.heartbeats import Heartbeats
from samestep.protocol.member.worker import Owed, Worker


def excuse(context: Context) -> bool:
    """Says which workers the step goes on without. Returns False if none may follow alone."""
    workers, directive, view = context.local_workers.all, context.directive, context.view
    is_only = view is not None and len(view.machines) == 1 and view.shards is None
    if not (is_only and directive.covers and any(worker.trusted for worker in workers)):
        return False
    for worker in workers:
        worker.set_absent(worker.step is None or (worker.absent and _stays(worker, directive)))
    return True


def keep(context: Context, results: list[Item], vote: Vote) -> None:
    """Call when the current step is committed."""
    if owing := [x for x in context.local_workers.all if x.absent and x.step is not None]:
        owed = Owed(set_aside(with_key_list(results)), vote.findings)
        for worker in owing:
            worker.owe(owed)


def catch_up(context: Context, heartbeats: Heartbeats) -> None:
    """Takes each worker as far through its backlog as it can go now. Raises `MustHalt`."""
    port, local_workers = context.port, context.local_workers
    for worker in local_workers.all:
        while worker.backlog and worker.step is not None and context.view is not None:
            if worker.left or worker.exited:
                raise left_early(worker.step, [worker.rank])
            results, voted = worker.backlog[0]
            if (run := worker.late_run) is None:
                world_size, proves = context.view.world_size, bool(voted.work)
                run = context.assignments.start_idle(worker, world_size, proves=proves)
                worker.set_late_run(run)
            if not deliver(port, [(worker, run)], context.me.id, results):
                local_workers.replace(worker)
                heartbeats.abort(f"rank {worker.rank} waits for a result that no step had")
            if run.done is None:
                break
            worker.compare_pass(run, voted)
            local_workers.keep_metrics(worker.step - 1, [run.done])
            worker.commit_alone()
            port.workers.send(worker.local_rank, Committed())
            if run.assignment.proof is not None:
                heartbeats.send()


def _stays(worker: Worker, directive: Directive) -> bool:
    """No checkpoint may pass it by, and its backlog is bounded as a follower's results are."""
    steps = len(worker.backlog)
    size = steps and steps * sum(len(each.data) for each in worker.backlog[-1].results)
    if directive.save or steps >= cover.MOST_KEPT_STEPS:
        return False
    if size >= cover.KEPT_BYTES and steps >= cover.LEAST_KEPT_STEPS:
        return False
    return steps > 1 or worker.owes_proof or (worker.untested and directive.witness is None)
