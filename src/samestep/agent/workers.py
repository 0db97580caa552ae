"""A machine's worker processes. All of them, replacements too, are forks of one template."""

import asyncio
import logging
import os
import re
import signal
import time
from contextlib import suppress
from functools import partial
from typing import NamedTuple

from samestep.agent.farewell import Farewell
from samestep.agent.output import Relay
from samestep.agent.process import Process, Template, WorkerProcess
from samestep.agent.worker_link import WorkerLink
from samestep.core.errors import Exit
from samestep.core.messages.agents import ExitOrder
from samestep.core.messages.workers import Crashing, Ending, FromWorker, Joined, ToWorker
from samestep.data import retry
from samestep.device import visible
from samestep.protocol.member.member import Member
from samestep.storage import former_files
from samestep.storage.former_files import FormerFiles
from samestep.storage.sources import inherited_log
from samestep.system import unread
from samestep.system.cores import confine
from samestep.system.effort import Efforts, is_paused
from samestep.system.log_files import LogFiles
from samestep.system.notice import Notice
from samestep.transport.loans import Borrower
from samestep.transport.memory import Bytes

log = logging.getLogger(__name__)
_FRAME = re.compile(r'File ".*", line \d+')
_RETRY_S = 1.0  # The least time between two templates, in case each one dies at once.
_POLL_S = 0.1
_MOST_MANIFESTS = 4096  # Linux allows 128 KiB for a variable.


class _Worker(NamedTuple):
    process: WorkerProcess
    link: WorkerLink
    farewell: Farewell


class WorkerProcesses:
    def __init__(
        self,
        loop: asyncio.AbstractEventLoop,
        command: list[str],
        *,
        count: int,
        threads: int,
        logs: LogFiles,
        notice: Notice,
        former: FormerFiles,
    ) -> None:
        self._loop, self._count, self._threads = loop, count, threads
        self._unread = unread.inherited_file()
        self._new_template = partial(
            Template, loop, command, threads=threads, source_log=inherited_log(), logs=logs
        )
        self._template = self._new_template()
        self._children: list[Process] = [self._template]
        self._workers: dict[int, _Worker] = {}
        self._leaving: list[_Worker] = []  # They have been told to exit.
        self._retiring: dict[int, _Worker] = {}  # So have these, and a successor waits for each.
        self._efforts = Efforts(lambda: {x.pid for x in self._children if x.pid})
        self._notice, self._former = notice, former
        self._spawned_at = time.monotonic()
        self._closing = False
        self._manifests = ""  # See `retry.LOADED_VARIABLE`.
        self._crash_sites: set[tuple[str, ...]] = set()

    def connect(self, member: Member) -> None:
        self._member = member

    @property
    def pids(self) -> tuple[int, ...]:
        processes = (self._workers[local_rank].process for local_rank in sorted(self._workers))
        return tuple(0 if process.exited.done() else process.pid for process in processes)

    def start(self, local_rank: int, rank: int, world_size: int) -> None:
        process = self._fork()
        farewell = Farewell(process)
        receive = partial(self._receive, local_rank, process, farewell)
        link = WorkerLink(self._loop, process.socket, receive)
        self._workers[local_rank] = _Worker(process, link, farewell)
        process.label = lambda: f"rank {self._rank(local_rank, process, rank)}"
        process.on_exit = partial(self._exited, local_rank)
        places = {"RANK": rank, "LOCAL_RANK": local_rank, "WORLD_SIZE": world_size}
        gpus = visible.variables_for(local_rank, self._count)
        standing = retry.NEW if self._member.heartbeats.is_newcomer else retry.SERVED
        told = {retry.POOL_VARIABLE: standing, retry.LOADED_VARIABLE: self._manifests}
        pool = told if self._member.context.policy.pool else {}
        former = {former_files.VARIABLE: str(self._former.folder)}

        def begin(_: object = None) -> None:
            is_wanted = local_rank in self._workers and self._workers[local_rank].process is process
            if is_wanted and not process.exited.done():
                process.begin(
                    {name: str(value) for name, value in places.items()} | gpus | pool | former,
                    lambda pid: confine(pid, local_rank, self._count, threads=self._threads),
                )

        if last := self._retiring.get(local_rank):
            last.process.exited.add_done_callback(begin)
        else:
            begin()

    def retire(self, local_rank: int) -> None:
        worker = self._retiring[local_rank] = self._workers.pop(local_rank)
        order = ExitOrder(Exit.STOPPED, "it is started anew", is_quiet=True)
        self._tell_to_exit(local_rank, worker, order)

        def forget(_: object) -> None:
            worker.link.close(worker.process.exited)
            self._retiring.pop(local_rank, None)

        worker.process.exited.add_done_callback(forget)

    def kill(self, local_rank: int, *, show_stack: bool = False) -> None:
        worker, context = self._workers.pop(local_rank), self._member.context
        if context.place is None and context.local_workers.all[local_rank].finished:
            # It may have begun to write over its successor's export, with the same bytes.
            order = ExitOrder(Exit.FINISHED, "another machine has taken this one's place")
            return self._send_away(local_rank, worker, order)
        worker.process.kill(show_stack=show_stack)
        if show_stack and not worker.link.link.closed:
            # It runs on for a moment, in which a closed link would look like a crash.
            kept = worker.process.socket.dup()
            worker.process.exited.add_done_callback(lambda _: kept.close())
        worker.link.close(worker.process.exited)
        if show_stack and not worker.process.pid and worker.process.template is self._template:
            # The template never forked this worker, so it is stuck and would hold up the next too.
            self._replace_template()

    def send(self, local_rank: int, message: ToWorker, data: Bytes | None = None) -> None:
        self._workers[local_rank].link.send(message, data)

    def lender(self, local_rank: int) -> Borrower:
        return self._workers[local_rank].link.take_borrower()

    def is_paused(self, local_rank: int) -> bool:
        return is_paused(self._workers[local_rank].process.pid)

    def is_at_work(self, local_rank: int) -> bool:
        pid = self._workers[local_rank].process.pid
        return bool(pid) and self._efforts.is_at_work(pid)

    def tend(self) -> None:
        """Call now and then, so that a template is ready before a worker needs replacing."""
        Relay.outlet.patience_s = self._member.context.policy.deadline_s
        self._reap_orphans()
        self._see_off()
        for worker in self._retiring.values():
            if worker.farewell.is_over(self._member.context.port.now(), self._efforts):
                worker.process.kill()
        if self._template.exited.done() and time.monotonic() - self._spawned_at > _RETRY_S:
            self._replace_template()

    def interrupt(self) -> None:
        """Makes `close` wait for no program."""
        self._leaving.clear()

    async def close(self, exit_order: ExitOrder) -> None:
        self._closing = True
        self._leaving += self._retiring.values()
        for local_rank, worker in self._workers.items():
            self._send_away(local_rank, worker, exit_order)
        while exit_order.code is not Exit.INTERRUPTED and self._see_off():
            exits = [each.process.exited for each in self._leaving]
            await asyncio.wait(exits, timeout=_POLL_S)
        for child in self._children:
            child.kill()
        Relay.outlet.stop_waiting()
        for child in self._children:
            await child.exited
            for relay in child.relays:
                relay.join(1.0)
        if exit_order.code is not Exit.INTERRUPTED:
            Relay.outlet.hand_over(self._unread)

    def _send_away(self, local_rank: int, worker: _Worker, order: ExitOrder) -> None:
        self._tell_to_exit(local_rank, worker, order)
        self._leaving.append(worker)

    def _tell_to_exit(self, local_rank: int, worker: _Worker, order: ExitOrder) -> None:
        context = self._member.context
        known = next(iter(context.local_workers.all[local_rank:]), None)
        failed = order.code not in (Exit.FINISHED, Exit.STOPPED)
        worker.farewell.begin(context.port.now(), known, context.policy.deadline_s, failed=failed)
        worker.process.on_exit = lambda code: None
        worker.link.send(order)

    def _see_off(self) -> bool:
        """Kills the leaving workers that have had their time. Returns whether any is left."""
        now = self._member.context.port.now()
        for worker in [x for x in self._leaving if x.farewell.is_over(now, self._efforts)]:
            worker.link.link.drain()
            worker.process.kill()
            worker.link.close(worker.process.exited)
            self._leaving.remove(worker)
        if self._leaving:
            self._notice.give()
        return bool(self._leaving)

    def _fork(self) -> WorkerProcess:
        if self._template.exited.done():
            self._replace_template()
        fork = WorkerProcess(self._loop, self._template)
        self._children = [*(each for each in self._children if not each.done), fork]
        return fork

    def _replace_template(self) -> None:
        self._template.kill(show_stack=True)
        self._template, self._spawned_at = self._new_template(), time.monotonic()
        self._children = [*(each for each in self._children if not each.done), self._template]

    def _reap_orphans(self) -> None:
        """Reaps the processes that workers have left behind, which the agent adopts as well."""
        ours = {each.pid for each in self._children if not each.exited.done()}
        with suppress(ChildProcessError):
            while 0 not in ours:  # An unknown pid might be a worker that has yet to send its own.
                ended = os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT)
                if ended is None or ended.si_pid in ours:
                    return
                os.waitpid(ended.si_pid, 0)

    def _receive(
        self,
        local_rank: int,
        process: Process,
        farewell: Farewell,
        message: FromWorker,
        data: Bytes,
    ) -> None:
        farewell.hear(message)
        worker = self._workers.get(local_rank)
        if isinstance(message, Ending) or worker is None or worker.process is not process:
            return
        if isinstance(message, Joined):
            self._manifests = " ".join(message.manifests[:_MOST_MANIFESTS])
        if isinstance(message, Crashing) and message.traceback:
            self._log_crash(self._workers[local_rank].process.label(), message)
        if not self._closing:
            self._member.from_worker(local_rank, message, data)

    def _log_crash(self, who: str, words: Crashing) -> None:
        """Logs each distinct traceback once, since all ranks and retries tend to crash alike."""
        site = tuple(_FRAME.findall(words.traceback))
        if site not in self._crash_sites:
            self._crash_sites.add(site)
            log.error("%s crashed:\n%s", who, words.traceback)
        elif words.code is None:  # With a code the job ends, and the reason is printed then.
            lines = words.detail.splitlines()
            headline = next((line for line in lines if not line.startswith(" ")), "")
            log.error("%s crashed in the same place: %s", who, headline)

    def _exited(self, local_rank: int, code: int) -> None:
        worker = self._workers[local_rank]
        worker.link.link.drain()  # It may have said why it was crashing.
        if self._closing or self._workers.get(local_rank) is not worker:
            return
        how = f"was killed ({signal.strsignal(-code)})" if code < 0 else f"exited with code {code}"
        if code < 0:
            log.warning("%s %s", worker.process.label(), how)
        self._member.worker_exited(
            local_rank, how if code else None, killed=code == -signal.SIGKILL
        )

    def _rank(self, local_rank: int, process: Process, first_rank: int) -> int:
        """The worker's rank now, which may differ from its first if the job has been resized."""
        worker, known = self._workers.get(local_rank), self._member.context.local_workers.all
        current = worker is not None and worker.process is process and local_rank < len(known)
        return known[local_rank].rank if current else first_rank
