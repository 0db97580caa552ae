"""Subclasses of loggers whose `on_log` is the program's.

That method may fill the program's data, which a restart restores. So it hears each log in its pass,
like any callback, and it hears the earlier ones again only if none has changed that data.
"""

from collections.abc import Callable
from functools import partial
from typing import Any

from samestep.state.outside.kinds import is_own_code
from samestep.worker.function_digests import reads_digest, walk_from
from samestep.worker.seeding import generators_kept

Hearer = Callable[..., object]

_KEEPS_LOGS = "keeps_what_it_hears"  # An attribute of the logger, so it is carried with the others.


def has_own_on_log(logger: Any) -> bool:
    return any(map(is_own_code, _classes_with_on_log(logger)[:1]))


def hearer(logger: Any) -> Hearer:
    return partial(_hear, logger)


def hearers_of_old_logs(logger: Any) -> list[Hearer]:
    if _KEEPS_LOGS not in vars(logger):
        return [hearer(logger)]
    if "on_log" not in walk_from(logger.on_log).spelled:  # It passes nothing on to its base.
        return []
    bases = [each for each in _classes_with_on_log(logger) if not is_own_code(each)]
    return [partial(each.on_log, logger) for each in bases[:1]]


def _hear(logger: Any, /, *arguments: Any, **context: Any) -> None:
    before = None if _KEEPS_LOGS in vars(logger) else reads_digest(logger.on_log, 0)
    with generators_kept():
        logger.on_log(*arguments, **context)
    # With two ranks, the digests also differ if a value is left unread.
    if before is not None and before != reads_digest(logger.on_log, 1):
        vars(logger)[_KEEPS_LOGS] = True


def _classes_with_on_log(logger: Any) -> list[Any]:
    return [each for each in type(logger).__mro__ if "on_log" in vars(each)]
