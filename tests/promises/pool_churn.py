"""What happens to a pool: storms of overlapping faults, and spells of one change each.

A fault is a generator that does its harm, yields what it did, then undoes what can be undone.
"""

import contextlib
import itertools
import shutil
import signal
import threading
import time

from .cluster import Broken, send
from .records import Fault, Recorder, Spell

FAULTS = {
    "come": 5,
    "kill": 4,
    "warn": 5,
    "pause": 3,
    "cut": 3,
    "kill_workers": 2,
    "trap": 4,
    "halve": 2,
    "all_go": 2,
    "strike_coordinator": 3,
}
LASTING = "pause", "cut", "deafen", "freeze_workers", "keep_killing"
POINTS = "Updated", "Updated", "Updated", "Read", "Returning", "Yielded", "Joining"


class Churn:
    def __init__(self, pool, rng, copies, timeout, plant=None):
        self.pool, self.rng, self.copies, self.timeout = pool, rng, copies, timeout
        self.plant, self._record = plant, Recorder(pool.records, "nemesis")
        self._serial = itertools.count()
        self._old = {machine: [] for machine in pool.machines}
        self._struck, self._since = set(), None  # Hosts, and since when, until the pool settles.
        self._seats, self._replacing = [], None
        self._sets = set()  # Those of its own coordinators that the pool had formed by then.

    def note(self, kind, detail):
        self._record(Fault(kind, str(detail)))
        print(f"{time.strftime('%X')} step {self.pool.highest}: {kind}: {detail}")

    def settle(self):
        """Every live machine must come to work, with all copies and all seats in place."""
        pool = self.pool
        for trap in pool.traps.iterdir():
            trap.unlink(missing_ok=True)

        def whole(status):
            size = min(len(pool.live), pool.most)
            hosts = {agent["address"].split(":")[0] for agent in status["agents"]}
            return (
                (status["state"], status["machines"], status["following"]) == ("running", size, [])
                and hosts == {machine.host.address for machine in pool.live}
                and (status["weakest_copies"] or 0) >= min(self.copies, size)
                and all(c["pid"] and not c["waiting_for"] for c in status["coordinators"])
            )

        since = None

        def steady(status):
            nonlocal since
            seats = sorted(c["address"].split(":")[0] for c in status["coordinators"])
            now = status["view"], seats
            if not whole(status) or len(set(seats)) < min(len(seats), len(pool.live)):
                since = None
            elif not since or since[0] != now:
                since = now, pool.highest
            self._seats = seats if since else self._seats
            return since and status["committed_steps"] >= since[1] + 4

        began = time.monotonic()
        pool.wait("every machine to work", steady, lambda: self._fill(pool.least))
        if (seconds := time.monotonic() - began) > 30:
            print(f"slow: {seconds:.0f} s until every machine worked")
        if self._replacing:
            if code := self._replacing.wait(120):
                raise Broken(f"replace-coordinator exited {code}")
            self._replacing = None
            pool.list_coordinators()
        sets, self._sets = self._sets, set(pool.shared.glob("history/set*.formed"))
        if self._since and self._sets - sets and len(self._struck) > 1:
            self._record(Spell("no majority", self._since, len(pool.live)))
        self._struck, self._since = set(), None

    def storm(self):
        for _ in range(self.rng.choice([1, 2, 2])):  # The second meets the first's recovery.
            with contextlib.ExitStack() as undo:
                kinds = self.rng.choices(list(FAULTS), FAULTS.values(), k=self.rng.randint(1, 3))
                for kind in kinds:
                    self.note(kind, undo.enter_context(self._fault(kind)))
                    time.sleep(self.rng.choice([0, 0.1, 0.5, 1.5]) * self.rng.random())
                self.pool.watch(self.rng.choice([0, 0.5, 1, 1.3, 2]) * self.timeout)
            self._fill(self.pool.least + self.rng.choice([0, 1, 2]))
            self.pool.watch(self.rng.random() * 3)
        self.settle()

    def spell(self, kind):
        """One change to a settled pool, which has a machine more than it needs."""
        pool = self.pool
        if kind != "arrival" and len(pool.live) <= pool.least:
            self.spell("arrival")
        if kind == "arrival" and len(pool.live) == len(pool.machines):
            self.spell("notice")
        began = time.time()
        getattr(self, f"_{kind}")()
        self.settle()
        self._record(Spell(kind, began, min(len(pool.live), pool.most)))

    def make_faulty(self):
        """A working machine of a settled pool computes wrongly, until the job keeps it out."""
        pool, machine = self.pool, self._one_to_spare()
        self.note("faulty", machine)
        machine.may_exit = {81}  # As any that is turned away.
        (pool.folder / f"faulty-{machine.process.pid}").touch()
        pool.wait("it to be kept out", lambda now: any(x["kept_out"] for x in now["suspects"]))
        self._kill([machine])
        self.settle()

    def outlast(self, kind):
        """The fault stays while the shared history twice gains steps, and a checkpoint of them."""
        pool, machine = self.pool, self._one_to_spare()
        self.note(f"lasting {kind}", machine)
        machine.may_exit = {81}
        self._strike([machine])
        with self._fault(kind, [machine]):
            for _ in range(2):
                goal = pool.highest + 20
                pool.wait(f"step {goal} to be saved", lambda _, at=goal: pool.last_saved() >= at)
            self._kill([machine])
        self.settle()

    def _one_to_spare(self):
        pool = self.pool
        self._fill(pool.least + 1)
        self.settle()
        working = {worker["agent"] for worker in pool.latest["workers"]}
        hosts = [a["address"].split(":")[0] for a in pool.latest["agents"] if a["id"] in working]
        return self.rng.choice([m for m in pool.live if m.host.address in hosts])

    def _arrival(self):
        self.note("arrival", self._start())

    def _notice(self):
        pool, machine = self.pool, self.rng.choice(self.pool.live)
        way = self.rng.choice(["SIGTERM", "drain"] if self.timeout < 30 else ["drain"])
        self.note("notice", f"{machine} by {way}")
        if self.plant == "no-notice":
            return self._kill_workers([machine])
        machine.may_exit = {75 if way == "SIGTERM" else 0}
        if way == "SIGTERM":
            machine.process.terminate()
        else:
            pool.must("drain", "--dir", machine.folder, "--within", 600, on=machine)
        pool.wait_for_exits([machine])
        self._keep_disk(machine)

    def _loss(self):
        pool, before = self.pool, self.pool.live
        way, machine = self.rng.choice(["kill", "trap", "pause", "cut"]), self.rng.choice(before)
        self.note("loss", f"{'a machine' if way == 'trap' else machine} by {way}")
        if self.plant == "all-lost":
            self._kill(before)
        elif self.plant == "no-keepers":
            (pid,) = (worker["pid"] for worker in pool.latest["workers"] if worker["rank"] == 1)
            send([p for m in before for p in m.family() if p.pid == pid], signal.SIGKILL)
        elif way == "trap":
            self._set_trap("Updated" if self.copies else "Returning", "machine")
            pool.wait("the trap", lambda _: pool.live != before)
        elif way == "kill":
            self._kill([machine])
        else:
            with self._fault(way, [machine]):
                pool.watch(2 * self.timeout)

    def _fault(self, kind, *arguments):
        return contextlib.contextmanager(getattr(self, kind))(*arguments)

    def _some(self):
        live = self.pool.live
        return self.rng.sample(live, min(len(live), self.rng.choice([1, 1, 1, 2])))

    def _strike(self, machines):
        self._since = self._since or time.time()
        self._struck.update(machines)
        self._struck.update(range(2 * any(self._seats.count(m.host.address) > 1 for m in machines)))

    def _keep_disk(self, machine):
        if machine.folder.exists():
            copy = machine.folder.with_name(f"old-{machine}-{next(self._serial)}")
            self._old[machine].append(shutil.copytree(machine.folder, copy, symlinks=True))

    def _kill(self, machines):
        self._strike(machines)
        send([process for machine in machines for process in machine.family()], signal.SIGKILL)
        for machine in machines:
            machine.kill()
            with contextlib.suppress(shutil.Error):  # Its last processes may still be dying.
                self._keep_disk(machine)

    def _kill_workers(self, machines, how=signal.SIGKILL):
        agents = {
            agent["id"]
            for agent in self.pool.latest.get("agents", [])
            if agent["address"].split(":")[0] in [machine.host.address for machine in machines]
        }
        pids = {w["pid"] for w in self.pool.latest.get("workers", []) if w["agent"] in agents}
        send([p for m in machines for p in m.family() if p.pid in pids], how)

    def _start(self):
        down = [machine for machine in self.pool.machines if not machine.alive]
        if not down:
            return "nobody"
        self.pool.check_exits()
        machine, disk = self.rng.choice(down), self.rng.choice(["its", "an empty", "an old"])
        if disk != "its":
            shutil.rmtree(machine.folder, ignore_errors=True)
        if disk == "an old" and self._old[machine]:
            shutil.copytree(self._old[machine][0], machine.folder, symlinks=True)
        self.pool.start(machine, workers := self.rng.choice([1, 1, 2]))
        return f"{machine} with {workers} workers and {disk} disk"

    def _fill(self, machines):
        while len(self.pool.live) < machines:
            self.note("come", self._start())

    def _set_trap(self, point, victim):
        (draft := self.pool.folder / "trap").write_text(f"{victim} {signal.SIGKILL:d}")
        draft.rename(self.pool.traps / point)

    def come(self):
        yield [self._start() for _ in range(self.rng.choice([1, 1, 2]))]

    def kill(self):
        self._kill(machines := self._some())
        yield machines

    def halve(self):
        self._kill(machines := self.rng.sample(self.pool.live, (len(self.pool.live) + 1) // 2))
        yield machines

    def all_go(self):
        if self.rng.random() < 0.5:
            yield from self.warn(self.pool.live)
        else:
            self._kill(self.pool.live)
            yield "unwarned"

    def warn(self, machines=None):
        """The notice may be too short: whoever is still there at the storm's end is killed."""
        machines = self._some() if machines is None else machines
        self._strike(machines)
        processes = [machine.process for machine in machines]
        for machine in machines:
            machine.may_exit = {75, 69, -signal.SIGTERM}  # The last is for one that was starting.
            machine.process.terminate()
        yield machines
        self._kill([machine for machine in machines if machine.process in processes])

    def pause(self, machines=None):
        self._strike(machines := machines or self._some())
        processes = [process for machine in machines for process in machine.family()]
        send(processes, signal.SIGSTOP)
        yield machines
        send(processes, signal.SIGCONT)

    def deafen(self, machines):
        yield from self.cut(machines, "in")

    def freeze_workers(self, machines):
        yield from self.keep_killing(machines, signal.SIGSTOP)

    def keep_killing(self, machines, how=signal.SIGKILL):
        def strike():
            while not over.wait(0.2):
                self._kill_workers(machines, how)

        over = threading.Event()
        threading.Thread(target=strike, daemon=True).start()
        yield machines
        over.set()

    def cut(self, machines=None, ways="both"):
        ways = ways if machines else self.rng.choice(["both", "both", "in", "out"])
        self._strike(machines := machines or self._some())
        inside = [machine.host for machine in machines]
        nodes = self.pool.machines + self.pool.coordinators
        outside = [node.host for node in nodes if node not in machines]
        rules = [(host, outside) for host in inside if ways != "out"]
        rules += [(host, inside) for host in outside if ways != "in"]
        table = f"cut{next(self._serial)}"
        for host, senders in rules:
            host.block(table, senders, "drop")
        yield f"{machines}, {ways}"
        for host, _ in rules:
            host.unblock(table)

    def kill_workers(self):
        self._kill_workers(machines := self._some())
        yield machines

    def trap(self):
        point, victim = self.rng.choice(POINTS), self.rng.choice(["worker", "machine", "machine"])
        self._strike([])
        self._struck.update([object()] * (victim == "machine"))
        self._set_trap(point, victim)
        yield f"a {victim} at {point}"

    def strike_coordinator(self):
        """A pool's own loses the leader's machine. One that is apart is lost for good."""
        pool = self.pool
        if not pool.coordinators:
            leaders = [c["address"] for c in pool.latest["coordinators"] if c["leader"]]
            hosts = [address.split(":")[0] for address in leaders]
            self._kill(machines := [m for m in pool.live if m.host.address in hosts])
            yield machines
        elif self._replacing:
            yield "none, since one is being replaced"
        else:
            node = self.rng.choice(pool.coordinators)
            node.kill()
            shutil.rmtree(node.folder)
            node.port += 1
            pool.start_coordinator(node)
            old, new = (f"{node.host.address}:{port}" for port in (node.port - 1, node.port))
            line = "replace-coordinator", old, new, "--timeout", 120, *pool.target
            self._replacing = pool.command(*line)
            yield f"{old} by {new}"
