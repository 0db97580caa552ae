"""Sets of coordinators form and write in one store, and may pause or die before any request.

The product's own code makes the requests, each machine's on a thread that runs only in its turn.
After each request, what a reader would find must hold every entry that a set has counted as saved,
and must have no entry that a set wrote after a later one had formed.
"""

import threading
from contextlib import suppress
from functools import reduce
from unittest.mock import patch

from samestep.core.errors import DataError
from samestep.core.seats import Seats
from samestep.protocol.consensus.lineage import extended
from samestep.storage import pool_sets
from samestep.storage.archive import Archive, Segment, Superseded
from samestep.system.stores import Url

from .world import require

FOLDER = Url("sim://pool")


class Machine(threading.Thread):
    def __init__(self, store, name):
        super().__init__(name=name, daemon=True)
        self.store, self.turn, self.error = store, threading.Semaphore(0), None
        self.is_over, self.paused_until = False, 0
        self.start()
        store.back.acquire()

    def wait_for_turn(self):
        self.store.back.release()
        self.turn.acquire()
        if self.is_over:
            raise SystemExit

    def take_turn(self):
        self.turn.release()
        self.store.back.acquire()
        if self.error:
            raise self.error

    def run(self):
        try:
            with suppress(Superseded, DataError, SystemExit):
                self._serve()
        except Exception as error:
            self.error = error
        self.is_over = True
        self.store.back.release()

    def _serve(self):
        """It takes the last set for dead at once, which is the worst guess."""
        store, number = self.store, pool_sets.latest(FOLDER).claimed + 1
        if not pool_sets.form(FOLDER, pool_sets.Sign(number, self.name, Seats.of(["a:1"]), 0)):
            return store.world.note("set not formed")
        require(store.formers.setdefault(number, self) is self, f"set {number} formed twice")
        archive = Archive(FOLDER, number)
        ledger = archive.read()
        store.world.note("set taken up" if ledger else "first set")
        while True:
            start = store.world.random.choice([0, len(ledger)])  # As when small files are merged.
            ledger.append(f"{number} {len(ledger)}".encode())
            store.written_after[ledger[-1]] = store.formed
            try:
                segment = Segment(start, len(ledger), reduce(extended, ledger, 0))
                archive.write(segment, ledger[start:])
            except Superseded:
                return store.world.note("write fenced")
            store.counted.append(list(ledger))


class Store:
    def __init__(self, world):
        self.world, self.files, self.back = world, {}, threading.Semaphore(0)
        self.counted, self.formers, self.written_after, self.formed = [], {}, {}, 0

    def request(self, url, method, content=None, *, mode="", detail=False):
        if isinstance(machine := threading.current_thread(), Machine):
            machine.wait_for_turn()
            if self.world.trace:
                print(machine.name, method, url)
        if method == "ls":
            return [name for name in self.files if name.startswith(f"{url}/")]
        if method == "pipe_file":
            if mode == "create" and url.text in self.files:
                raise FileExistsError(url.text)
            self.files[url.text] = content
        elif url.text not in self.files:
            raise FileNotFoundError(2, "it is not there")
        return self.files.pop(url.text) if method == "rm_file" else self.files[url.text]

    def check(self):
        try:
            history = (archive := Archive(FOLDER)).read()
        except DataError as error:
            require(False, f"the history cannot be read: {error}")
        self.formed = archive.sets().formed
        for saved in self.counted:
            require(history[: len(saved)] == saved, f"{saved[-1]} was counted, and is lost")
        for entry in history:
            require(self.written_after[entry] <= int(entry.split()[0]), f"{entry} came too late")


def simulate(world):
    store, random, machines = Store(world), world.random, []
    births, pauses = random.choice([0.02, 0.05, 0.2]), random.choice([0.02, 0.1])
    with patch.object(Url, "_call", lambda *given, **named: store.request(*given, **named)):
        try:
            for turn in range(300):
                awake = [x for x in machines if not x.is_over and x.paused_until <= turn]
                if not awake or random.random() < births:
                    machines.append(Machine(store, f"m{len(machines)}"))
                elif random.random() < pauses:
                    random.choice(awake).paused_until = turn + random.choice([10, 30, 80, 1000])
                else:
                    random.choice(awake).take_turn()
                    store.check()
        finally:
            for machine in (each for each in machines if not each.is_over):
                machine.is_over = True
                machine.take_turn()
