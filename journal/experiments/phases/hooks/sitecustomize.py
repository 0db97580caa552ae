"""Stops an agent or a worker where a trap is set, and says so. It keeps nothing in memory."""

import os
import signal
import sys
from pkgutil import resolve_name


def reach(phase, step):
    """A trap is a file, which grows by a byte at each call. It springs at 100 bytes."""
    folder, machine = os.environ["TRAPS"], os.environ["MACHINE"]
    for name in phase, f"{phase}@{machine}":
        try:
            file = os.open(f"{folder}/{name}", os.O_WRONLY | os.O_APPEND)
            os.write(file, b".")
            size = os.fstat(file).st_size
            os.close(file)
            if size >= 100:
                os.rename(
                    f"{folder}/{name}", f"{folder}/hit {phase} {machine} {os.getpid()} {step}"
                )
                signal.raise_signal(signal.SIGSTOP)
        except FileNotFoundError:
            pass


def hook(phase, path, step, when=lambda *_: True):
    owner, name = f"samestep.{path}".rsplit(".", 1)
    method = getattr(resolve_name(owner), name)

    def hooked(*args, **more):
        if when(*args):
            reach(phase, step(*args))
        return method(*args, **more)

    setattr(resolve_name(owner), name, hooked)


def own(self, *_):
    return self._step


def hook_worker():
    holder = "worker.sharded.holder.Holder"
    hook("update", f"{holder}._written", lambda x, *_: x.update.step)
    hook("decode", f"{holder}._decode", lambda x, *_: x.update.step)
    hook("apply", f"{holder}._apply", lambda _, step, *__: step)


def hook_agent():
    member = "protocol.member"
    shards, saver = f"{member}.shards", f"{member}.checkpoints.CheckpointWriter"
    hook("sums", f"{shards}.sums.Sums.received", lambda x, *_: x._attempt[1])
    hook("norm", f"{shards}.step.ShardedStep._publish", own)
    hook("vote", f"{shards}.step.ShardedStep.for_vote", own)
    hook("commit", f"{shards}.step.ShardedStep.commit", own)
    hook(
        "pause", f"{saver}.save", lambda *x: x[2], lambda x, *_: x._context.directive.plan.is_pause
    )
    hook("save", f"{shards}.saving.PieceSaving._put", own)
    hook("saved", f"{saver}._written", lambda _, saved: saved.step)
    hook("join", f"{saver}.join", lambda _, join: join.step)
    hook("read", f"{shards}.moves.Moves._read", own, lambda x, *_: x._stored)
    hook("give", f"{shards}.moves.Moves._serve", own, lambda x, *_: x._me not in x._view.machines)
    hook("take", f"{shards}.moves.Moves._fetch", own, lambda x, piece: x._sources[piece])


if "TRAPS" in os.environ:
    if any(word.endswith("boot.py") for word in sys.orig_argv):
        hook_worker()
    elif "agent" in sys.orig_argv:
        hook_agent()
        if "CODED" in os.environ:  # Differences travel whole on links as fast as the loopback.
            resolve_name("samestep.agent.stripes.Stripes").link_rate = lambda _: 20e6
