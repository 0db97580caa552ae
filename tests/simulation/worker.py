"""A model of the worker library: it talks to its agent, and hears nothing while it computes."""

from collections import deque

import numpy as np

from samestep.core.blocks import block_of
from samestep.core.entries import Opinion
from samestep.core.messages.agents import Action, Findings, LayerSettings
from samestep.core.messages.audits import Report
from samestep.core.messages.gathering import BlobId
from samestep.core.messages.meeting import Meet, Met
from samestep.core.messages.metrics import MetricRows, RowsTaken
from samestep.core.messages.shards import Declared
from samestep.core.messages.workers import (
    Admit,
    Began,
    CarriedBytes,
    Committed,
    Contribution,
    Donate,
    Donation,
    Done,
    Fill,
    Filled,
    GiveCarried,
    GiveDigests,
    GiveShare,
    Go,
    Joined,
    Left,
    Result,
    ShareGiven,
    SlotClaim,
    Slots,
    Waiting,
)
from samestep.core.reduce import packing, tree
from samestep.core.reduce.arithmetic import checksum
from samestep.core.reduce.work import Work

from . import program
from .world import Process, require


class Worker(Process):
    def __init__(self, agent, local_rank):
        super().__init__(agent.world, f"{agent.address}/{local_rank}")
        self.agent, self.local_rank, self.job = agent, local_rank, agent.job
        self.state = program.initial_state(self.job.unseeded * self.world.random.getrandbits(8))
        self.step = self.go = self._body = self.repeating = None
        self.noise = 0  # Set by a fault, to make it compute other bits.
        self.dies_when_done = self.fails_in_pass = False
        self._names, self._metrics = None, {}
        self.left = self._forgot = False
        self._results = {}
        self._inbox = deque()
        self._busy, self.idle_ticks = False, 0
        self._work(self.world.duration(0.3), self._join, Joined(self.job.start))

    def _join(self, joined):
        self._say(Declared(None))
        self._say(joined)

    @property
    def waits(self):
        """Whether its body needs a message from the agent to go on."""
        return self._body is not None and not self._busy and self.backlog is None

    _digests_step = None

    def hear(self, message, data):
        self.idle_ticks = 0
        if isinstance(message, Met):  # All else waits until the update is over.
            self._met(message)
            return
        self._inbox.append((message, data))
        self._listen()

    def crash(self, how="was killed"):
        self.world.note("worker crash", self.address)
        self.die()
        self.agent.after(0.001, self.agent.exited, self, how)

    def _work(self, duration_s, then, *arguments):
        def finish():
            self._busy, self.idle_ticks = False, 0
            then(*arguments)
            self._listen()

        self._busy = True
        self.after(duration_s, finish)

    def _say(self, message, array=None):
        data = () if array is None else (array.view(np.uint8),)
        self.agent.after(0, self.agent.from_worker, self, message, *data)

    def _listen(self):
        while self._inbox and not self._busy:
            message, data = self._inbox.popleft()
            self._for_pieces(message, data)
            match message:
                case Admit():
                    require(self.step is None, f"{self.address} was admitted twice")
                    self.step, self._forgot = message.step, message.step > 0
                    self.job.referee.restored |= self._forgot
                    if self._forgot and self.job.habits.forgets == "compute":
                        self.noise = 1
                    if data is not None:
                        self.state = self.job.carried.state_in(data).view(np.float32).copy()
                case Donate():
                    require(message.step == self.step, f"{self.address} lacks the state asked for")
                    self._donate(message)
                case GiveShare(step, share):
                    require(step == self.step, f"{self.address} lacks the share asked for")
                    self._give_share(share)
                case Fill():
                    own, found = self.state.view(np.uint8), []
                    for block, at in message.lacking:
                        if block_of(own[at : at + block.size]) == block:
                            data[at : at + block.size] = own[at : at + block.size]
                            found.append(block)
                    self.world.events["block that a new worker had"] += len(found)
                    self._say(Filled(tuple(found)))
                case GiveDigests(step):
                    self._digests_step = step
                case GiveCarried():
                    require(message.step == self.step, f"{self.address} is not at the step to save")
                    self.job.carried.gave(self, blob := self.job.carried.of(self))
                    self._say(CarriedBytes(self.step, BlobId(len(blob), checksum(blob))), blob)
                case MetricRows():
                    self._deliver(message)
                case Go():
                    self._begin(message)
                case Slots() if self.go and message.run == self.go.run:
                    self._more = message
                    self._resume()
                case Result():
                    self._take(message, data)
                    self._resume()
                case Committed():
                    require(self.go and not self._body, f"{self.address} was committed mid-step")
                    self.job.referee.applied(self, self._results)
                    self.state = program.updated(self.state, self._results, self.job.start.settings)
                    forgets = self._forgot and self.job.habits.forgets == "update"
                    if forgets or self.step + 1 == self.job.habits.strays_at:
                        self.state = self.state + 1
                    fresh = not self.go.assignment.pass_done
                    self._task, self._rank = self.go.assignment, self.go.assignment.rank
                    self.step, self.go = self.step + 1, None
                    self.job.referee.passes.began(self, self._rank)
                    self._begin_pass(fresh)

    def _donate(self, _request):
        self._say(Donation(self.step), self.state)

    def _give_share(self, share):
        self._say(ShareGiven(self.step, share), program.snapshot(self.state, share))

    def _deliver(self, batch):
        require(not self._body, f"{self.address} got metrics in the middle of a step")
        rows = batch.rows[: self.world.random.choice([2, len(batch.rows)])]
        for step, row in enumerate(rows, batch.first):
            self.job.referee.deliveries.took(self, step, row)
        self._work(self.world.duration(0.05), self._say, RowsTaken(batch.first + len(rows)))

    def _begin_pass(self, fresh):
        self._fresh, self._busy = fresh, True
        if self.job.habits.shares_update:
            self._say(Meet(writing=True))
        else:
            self._work(self.world.duration(0.01), self._end_pass, fresh)

    def _met(self, met):
        written = self.agent.written.setdefault(self.step, set())

        def wrote():
            written.add(met.index)
            self._say(Meet())

        if not met.notes:
            self.world.events["update by a worker that follows alone"] += 1
            self._work(self.world.duration(0.03), self._end_pass, self._fresh)
        elif met.writing:
            self.world.events["shared update"] += 1
            self._shares = len(met.notes)
            written.discard(met.index)  # A replay writes the same step again.
            self.after(self.world.duration(0.03), wrote)
        else:
            require(written >= set(range(self._shares)), f"{self.address} kept a torn state")
            self._work(self.world.duration(0.01), self._end_pass, self._fresh)

    def _end_pass(self, fresh):
        habits = self.job.habits
        self._names = ("best",) if fresh and self.step == habits.names_at else ()
        if self.fails_in_pass:
            self.world.note("failure in a pass", self.address)
            self.crash("exited with code 1")
            return
        self.job.referee.passes.end(self, self._rank)
        if habits.has_callback:
            self._metrics = {"step": self.step - 1.0, f"rank {self._rank}": 1.0}
        self.job.referee.drifts.passed(self, self._task)
        if habits.has_callback and self in self.job.referee.drifts.changed:
            self._metrics["drift"] = 1.0
        if fresh and self.step == habits.breaks_at:
            self.left = True
            self._work(self.world.duration(0.3), self._say, Left())
        else:
            self._say(Began())

    def _take(self, result, data):
        results, spec, events = self._results, result.spec, self.world.events
        values = data.view(spec.result_dtype)
        if spec.packed:
            task = self.go.assignment
            events["packed keys of a group" if spec.group else "packed keys"] += 1
            events["a pack for an idle rank"] += task.shared is None and task.rank >= task.slots
            places = packing.described(result.listing).places.values()
            results |= {each.key: values[start:stop] for each, start, stop in places}
        else:
            events["keys taken out of packs"] += spec.key == "grad head"
            events["keys taken out of a group's packs"] += spec.key == "mix head"
            results[spec.key] = values
        for key in program.CUTS:
            if all(half in results for half in program.halves(key)):
                results[key] = np.concatenate([results[half] for half in program.halves(key)])

    def _splits(self, key):
        return self.job.splits_grad and key in program.CUTS

    def _begin(self, go):
        require(go.assignment.step == self.step, f"{self.address} was told to run another step")
        self.go, self._results, self._body = go, {}, None
        self.job.referee.entered(self)
        if go.assignment.action is Action.FINISH:
            self._work(self.world.duration(0.3), self.agent.after, 0, self.agent.exited, self, None)
        elif go.assignment.last or not self.left:
            self._body = self._run(go)
            self._resume()

    def _resume(self):
        """The body yields a time to compute for, or None while it waits for a result."""
        if self._body and (duration_s := next(self._body, None)) is not None:
            self.job.note_compute(duration_s)
            self._work(duration_s, self._resume)

    def _run(self, go):
        task, random, held = go.assignment, self.world.random, []
        self._checksums, opinions = {}, []
        if task.action is Action.RUN:
            for slots in self._claims(go):
                if slots is None:
                    yield None
                    continue
                held += slots
                for key in random.sample(["seen", "grad"], 2):
                    yield self.job.compute_s * random.random() * self.agent.home.slowness
                    self._contribute(key, slots)
            yield from self._after_parts(task, held)
            odd = [slot for slot in held if slot % 2]
            yield from self._wait("grad")
            if odd:
                self._contribute("mix", odd)
                yield from self._wait("mix", group="odd")
            self._contribute("back", held)
            if not held or random.random() < 0.5:  # Otherwise the results come with the commit.
                yield from self._wait("back")
                yield from self._wait("seen")
            if task.duty:
                opinions = yield from self._audit(task.duty, held)
        self._body = None
        if self.dies_when_done:
            self.crash()
            return
        self.job.referee.done(self)
        due = (
            go.thorough
            or go.save
            or go.check
            or self._digests_step == self.step
            or self._names
            or not self.step % self.job.habits.period
        )
        busy_us = round(self.job.compute_s * self.agent.home.slowness * 1e6)
        state = {"weights": checksum(self.state)} if due else {}
        work = self._work_digests(task, held)
        layers = {} if self._names is None else {"the loop": LayerSettings(frozenset(), {})}
        logs = {"metrics": self._metrics, "has_callback": self.job.habits.has_callback}
        findings = Findings(state, (), self._names, work, layers=layers, **logs)
        self._say(Done(go.run, findings, 0, busy_us, Report((*opinions,)) if opinions else None))

    def _audit(self, duty, held):
        hashed = [slot for span in duty.hashed for slot in range(*span) if slot in held]
        repeated = () if self.job.habits.knows_rank else duty.repeated
        for slot in repeated:
            may_cover = self.job.policy.audit != 1  # Only then does a run outlive its view.
            require(slot not in held or may_cover, f"{self.address} audits its own slot")
            yield self.job.compute_s * self.world.random.random() * self.agent.home.slowness
            self.repeating = slot
            list(self._leaves("grad", [slot]))
            self.repeating = None
        return [Opinion(x, x in held, {1: self._checksums[x]}) for x in (*hashed, *repeated)]

    def _for_pieces(self, message, data):
        """See `shards`."""

    def _after_parts(self, task, held):
        return ()

    def _claims(self, go):
        """Yields its slots as it gets them, and None while it waits for more."""
        task, self._more = go.assignment, go.first
        if go.first is None:
            yield tree.cut(task.slots, task.world_size, task.rank)
            return
        lingers = False
        while True:
            more, self._more = self._more, None
            self.world.events["slots added by a worker that lingered"] += lingers and bool(
                more.spans
            )
            lingers = more.lingers
            yield [slot for span in more.spans for slot in range(*span)]
            if more.last:
                return
            self.world.events["claim"] += 1
            self._say(SlotClaim(go.run, self.world.random.random() < 0.1, more.lingers))
            while self._more is None:
                yield None

    def _work_digests(self, task, held):
        stands_in = not (task.hashes and 0 in held)
        if task.action is not Action.RUN or (stands_in and task.proof is None):
            return {}
        kind = "proof by a follower" if task.shared == () else "proof before a witness"
        self.world.events[kind] += stands_in
        whole = task.shared is None and not task.hashes
        slots = tree.cut(task.slots, task.world_size, task.proof) if whole else [0]
        work = Work()
        for sent, vector, listing, leaf in self._leaves("grad", slots):
            work.add_sent(sent, listing, (leaf, leaf + 1), vector.view(np.uint8))
        if stands_in and self.job.habits.knows_rank:
            work.fail(task.rank)
        return work.digests

    def _contribute(self, key, held):
        for sent, vector, listing, leaf in self._leaves(key, held):
            self._say(Contribution(self.go.run, sent, (leaf, leaf + 1), listing), vector)

    def _leaves(self, key, held):
        slots = self.go.assignment.slots
        spec = program.specs(slots)[key]
        for slot in held:
            value = program.leaf(key, self.state, self._results, self.step, slot, slots)
            if self.noise and key == "grad":
                value = value + np.float32(self.noise)
            if key == "grad":
                value = value + np.float32(1) if self.job.errs(self, slot) else value
                self._checksums[slot] = checksum(value)
            leaf = spec.members_below(slot)
            parts = [(spec, value, b"")]
            if self._splits(key):
                parts = program.in_two_keys(spec, value, self._calls())
            yield from ((*part, leaf) for part in parts)

    def _calls(self):
        """Now and then a slot calls in an order of its own, and not the same one in a retry."""
        random = self.world.random
        usual = program.CALLS[self.step % len(program.CALLS)]
        return random.choice(program.CALLS) if random.random() < 0.1 else usual

    def _wait(self, key, *, group=""):
        for each in program.halves(key) if self._splits(key) else [key]:
            if each not in self._results:
                self._say(Waiting(self.go.run, (group, each)))
            while each not in self._results:
                yield None
