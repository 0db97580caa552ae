"""Simulated time, processes and a network. One seed decides everything that happens here."""

from collections import Counter, defaultdict
from heapq import heappop, heappush
from itertools import count
from random import Random


class Violation(AssertionError):
    """The system broke a promise."""


def require(condition, complaint):
    if not condition:
        raise Violation(complaint)


class Process:
    """One life of a program. Its events wait while it is paused, and vanish when it dies."""

    def __init__(self, world, address):
        self.world, self.address = world, address
        self.alive = True
        self.backlog = None  # A list while paused.
        world.processes[address] = self

    def after(self, delay_s, callback, *arguments):
        self.world.after(delay_s, callback, *arguments, process=self)

    def pause(self, duration_s):
        if self.backlog is None:
            self.backlog = []
            self.world.after(duration_s, self.resume)
            self.world.disturb(duration_s)

    def resume(self):
        backlog, self.backlog = self.backlog or [], None
        for callback, arguments in backlog:
            self.after(0, callback, *arguments)

    def die(self):
        self.alive = False
        self.world.disturb()


class World:
    def __init__(self, seed, trace=False):
        self.random = Random(seed)
        self.now = 0.0
        self.trace = trace
        self.processes = {}
        self.events = Counter()  # What happened, so that tests can confirm that faults fired.
        self.loss = self.repeats = self.stragglers = 0.0
        self.cuts = Counter()  # Of (sender, recipient).
        self.disturbed_until = 0.0  # By a death, a pause, or a message that is lost or late.
        self.on_send = None
        self._queue = []
        self._order = count()
        self._link_free_at = defaultdict(float)

    def after(self, delay_s, callback, *arguments, process=None):
        heappush(self._queue, (self.now + delay_s, next(self._order), process, callback, arguments))

    def run(self, duration_s, until=lambda: False):
        """Returns whether `until` came true in time."""
        end, queue = self.now + duration_s, self._queue
        while queue and queue[0][0] <= end:
            self.now, _, process, callback, arguments = heappop(queue)
            if process is None or (process.alive and process.backlog is None):
                callback(*arguments)
                if until():
                    return True
            elif process.alive:
                process.backlog.append((callback, arguments))
        self.now = end
        return until()

    def note(self, event, *details):
        self.events[event] += 1
        if self.trace:
            print(f"{self.now:9.4f} ** {event}", *details)

    def announce(self, sender, recipient, message):
        if self.trace:
            print(f"{self.now:9.4f} {sender} > {recipient} {message}")
        if self.on_send:
            self.on_send(sender, recipient, message)

    def send(self, sender, recipient, message, *extras, lost=lambda: None):
        """In order, unless the message is lost, straggles or is repeated."""
        random, link = self.random.random, (sender, recipient)
        self.announce(sender, recipient, message)
        if link in self.cuts or (self.loss and random() < self.loss):
            self.disturb()
            lost()
            return
        arrival = max(self._link_free_at[link], self.now + 0.0001 + 0.001 * random())
        self._link_free_at[link] = arrival = arrival + 1e-9
        delay_s, parcel = arrival - self.now, (sender, recipient, message, extras, lost)
        if self.stragglers and random() < self.stragglers:
            delay_s += self.duration()
            self.disturb(delay_s)
        self.after(delay_s, self._arrive, *parcel)
        if self.repeats and random() < self.repeats:
            self.after(delay_s + self.duration(), self._arrive, *parcel)

    def cut(self, links, duration_s):
        self.cuts += Counter(links)
        self.after(duration_s, self._mend, links)

    def disturb(self, duration_s=0.0):
        self.disturbed_until = max(self.disturbed_until, self.now + duration_s)

    def calm(self):
        self.loss = self.repeats = self.stragglers = 0.0
        self.on_send = None
        self.cuts.clear()

    def duration(self, longest_s=2.0):
        """Milliseconds are as likely as seconds: both hide bugs, of different kinds."""
        return longest_s * 1000 ** -self.random.random()

    def _mend(self, links):
        self.cuts -= Counter(links)

    def _arrive(self, sender, recipient, message, extras, lost):
        # Whoever has the address now gets the message, even if it was meant for an earlier life.
        process = self.processes.get(recipient)
        if process is None or not process.alive:
            self.disturb()
            lost()
            return
        if self.trace:
            print(f"{self.now:9.4f} {recipient} < {sender} {type(message).__name__}")
        if process.backlog is None:
            process.receive(sender, message, *extras)
        else:
            process.backlog.append((process.receive, (sender, message, *extras)))
