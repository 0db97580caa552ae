"""Makes the program's pools of threads, event loops and proxies work in a forked process.

A fork keeps no other thread, and shares the selector and the sockets by which a loop is woken. So
work that is given to either would wait for ever. Python has no public way to renew them.
"""

import gc
import queue
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from typing import Any


def revive() -> None:
    """Call it in the new process, which has one thread."""
    for pool in _instances(ThreadPoolExecutor):
        pool._threads, pool._work_queue = set(), queue.SimpleQueue()
        pool._idle_semaphore, pool._shutdown_lock = threading.Semaphore(0), threading.Lock()
    if asyncio := sys.modules.get("asyncio.selector_events"):
        for loop in _instances(asyncio.BaseSelectorEventLoop):
            if not loop.is_closed():
                _give_own_selector(loop)
    if util := sys.modules.get("multiprocessing.util"):
        # As in that package's own children: a manager's proxies connect anew, and queues get a
        # thread again.
        util._run_after_forkers()


def _give_own_selector(loop: Any) -> None:
    shared, loop._selector = loop._selector, type(loop._selector)()
    for key in shared.get_map().values():
        with suppress(OSError):  # What stands in for a pipe cannot be watched.
            loop._selector.register(key.fileobj, key.events, key.data)
    loop._close_self_pipe()
    loop._make_self_pipe()


def _instances(base: type) -> list[Any]:
    """Unlike a list of all objects, this writes to no page that is shared with the worker."""
    kinds = [base]
    for kind in kinds:
        kinds += kind.__subclasses__()
    return [each for each in gc.get_referrers(*kinds) if type(each) in kinds]
