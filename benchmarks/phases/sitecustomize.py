"""Stamps the calls that bound a step's phases, in the agent and its workers. See record.py.

It keeps nothing in memory, since a worker would take that for the program's own data.
"""

import os
import sys
from pkgutil import resolve_name
from time import time

LARGE_BYTES = 64 << 10  # Smaller contributions are flags and losses.


def stamp(name, began, value=0):
    file = os.open(os.environ["PHASE_STAMPS"], os.O_WRONLY | os.O_APPEND)
    os.write(file, f"{name} {os.getpid()} {began:.4f} {time():.4f} {value}\n".encode())
    os.close(file)


def around(path):
    """Puts the decorated function in a method's place. Its first argument is that method."""

    def replace(wrapper):
        owner, name = path.rsplit(".", 1)
        method = resolve_name(path)
        setattr(resolve_name(owner), name, lambda *args, **more: wrapper(method, *args, **more))

    return replace


def span(name, path, value=lambda *_: 0):
    @around(path)
    def _(method, *args, **more):
        began = time()
        try:
            return method(*args, **more)
        finally:
            stamp(name, began, value(*args))


def stamp_worker():
    run = "samestep.worker.body.run.BodyRun"
    span("body", "samestep.worker.loop.Loop._run_body")
    span("go", "samestep.worker.loop.Loop._wait_for_go")
    is_old = hasattr(resolve_name(run), "wait_for_room")  # Up to 0.6.0.
    span("room", f"{run}.{'wait_for_room' if is_old else '_await_room'}")
    span("claim", f"{run}._claim")
    span("result", f"{run}.wait_for")
    span("finish", f"{run}.finish", lambda run, *_: len(run.held.slots))
    span("update", "samestep.worker.sharded.holder.Holder.serve")
    span("addition", "concurrent.futures.Future.result")  # Both are waits for the courier.
    span("addition", "concurrent.futures.ThreadPoolExecutor.shutdown")


def stamp_agent():
    member = "samestep.protocol.member"
    span("committed", f"{member}.steps.Steps.commit", lambda _, attempt: attempt.step)

    @around(f"{member}.attempt.Attempt._contribute")
    def _(method, attempt, contribution, data):
        if len(data) >= LARGE_BYTES:
            stamp("given", time())
        return method(attempt, contribution, data)

    @around(f"{member}.attempt.Attempt._completed")
    def _(method, attempt, result, outcomes):
        is_norm = result.spec == resolve_name("samestep.core.shards.specs.NORM")
        stamp("norm" if is_norm else "in-hand", time())
        return method(attempt, result, outcomes)

    @around(f"{member}.attempt.Attempt.try_vote")
    def _(method, attempt):
        earlier = attempt.vote
        method(attempt)
        if attempt.vote is not earlier:
            stamp("voted", time())

    @around(f"{member}.exchange.Exchange.send")
    def _(method, exchange, spec, data, sent):
        began, size = time(), len(data)
        return method(exchange, spec, data, lambda: (stamp("subtree", began, size), sent()))


if "PHASE_STAMPS" in os.environ:
    if any(word.endswith("boot.py") for word in sys.orig_argv):
        stamp_worker()
    elif "agent" in sys.orig_argv:
        stamp_agent()
