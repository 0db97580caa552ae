"""The one way in which a worker that has called `join` becomes part of the job."""

from samestep.core.entries import StateSource, View
from samestep.core.messages.agents import Directive
from samestep.core.messages.workers import Admit
from samestep.core.reduce.combine import Bytes
from samestep.protocol.leader.integrity.proofs import Evidence
from samestep.protocol.member.local_workers import LocalWorkers
from samestep.protocol.member.worker import Worker
from samestep.protocol.ports import MemberPort
from samestep.protocol.succession import host_in


def admit_worker(
    port: MemberPort,
    local_workers: LocalWorkers,
    worker: Worker,
    view: View,
    directive: Directive,
    step: int,
    state: Bytes | None,
    *,
    follows: bool = False,
) -> None:
    """Gives it the state of `step`, or with None lets it keep its own."""
    is_copied = follows or (view.source is StateSource.LIVE and step > 0)
    worker.admit(step, Evidence.COPIED if is_copied else Evidence.RESUMED)
    if worker.start and worker.edition:
        port.disk.keep_program(worker.start, worker.edition)
        worker.edition = ()
    if worker.local_rank == 0 and (directive.past.collects or local_workers.collects):
        local_workers.delivered = 0  # What the last worker had collected is gone.
    order = Admit(
        step,
        worker.rank,
        view.world_size,
        directive.replayed,
        directive.past,
        directive.reading,
        view.job,
        len(view.machines),
        len(view.machines) > 1 and len({host_in(each.address) for each in view.machines}) == 1,
    )
    port.workers.send(worker.local_rank, order, state)
