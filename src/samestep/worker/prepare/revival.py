"""Makes the program's pools of threads, event loops and proxies work in a forked process.

A fork keeps no other thread, and shares the selector and the sockets by which a loop is woken. So
work that is given to either would wait for ever. Python has no public way to renew them. What
cannot be renewed is refused when it is used.
"""

import gc
import queue
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from typing import Any, NoReturn

from samestep.core.errors import UsageError

# Each with the method by which all work reaches it.
_BEYOND_REVIVAL = (
    ("multiprocessing.pool", "Pool", "_check_running"),
    ("concurrent.futures.process", "ProcessPoolExecutor", "submit"),
)


def revive() -> None:
    """Call it in the new process, which has one thread."""
    gc.unfreeze()  # The search would miss what the program or the template has frozen.
    for pool in _instances(ThreadPoolExecutor):
        pool._threads, pool._work_queue = set(), queue.SimpleQueue()
        pool._idle_semaphore, pool._shutdown_lock = threading.Semaphore(0), threading.Lock()
    if asyncio := sys.modules.get("asyncio.selector_events"):
        for loop in _instances(asyncio.BaseSelectorEventLoop):
            if loop.is_running():  # To run it here would also run the program's other tasks.
                loop.call_soon_threadsafe = partial(_refuse, loop)
            elif not loop.is_closed():
                _give_own_selector(loop)
    for module, kind, method in _BEYOND_REVIVAL:
        for pool in _instances(getattr(sys.modules[module], kind)) if module in sys.modules else ():
            setattr(pool, method, partial(_refuse, pool))
    gc.freeze()  # A collection would copy every page that is shared with the worker.
    if util := sys.modules.get("multiprocessing.util"):
        # As in that package's own children: a manager's proxies connect anew, and queues get a
        # thread again.
        util._run_after_forkers()


def _refuse(served: object, *_: object, **__: object) -> NoReturn:
    raise UsageError(
        f"`prepare` uses a {type(served).__name__} from before the loop, whose threads do not "
        "exist in the processes that run it. Make one in `prepare`"
    )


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
