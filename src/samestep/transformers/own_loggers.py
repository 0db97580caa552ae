"""Subclasses of loggers whose `on_log` is the program's.

That method may fill the program's data, which a restart restores, or read the model. So it hears
each log in its pass, like any callback. It hears the earlier ones again only if it does neither.
Otherwise it is marked. The mark is rank 0's own data, so a pass that is lost is run again.
"""

import ast
import linecache
from collections.abc import Callable, Iterator
from functools import partial
from typing import Any

from samestep.core.errors import UsageError
from samestep.state.outside.kinds import is_own_code
from samestep.state.outside.relative import scopes_in, scopes_of, word_of
from samestep.state.tensors import is_module, is_optimizer
from samestep.worker.function_digests import reads_digest, walk_from
from samestep.worker.seeding import generators_kept

Hearer = Callable[..., object]

_MARK = "hears_no_old_logs"  # An attribute of the logger, so it is carried with the others.
_OF_THE_LOG = {"self", "args", "state", "control", "logs"}
# What a `TrainerState` has as of today, even in the copy that comes with an earlier log.
_OF_TODAY = {"log_history", "total_flos", "num_input_tokens_seen", "stateful_callbacks"}
_OF_TODAY |= {"best_metric", "best_global_step", "best_model_checkpoint"}


class OwnLogger:
    def __init__(self, logger: Any) -> None:
        self.logger = logger
        self._digest: int | None = None  # Of what it could reach after its last log.
        self._first_digest: int | None = None  # The same, before any restore.

    @property
    def is_marked(self) -> bool:
        return _MARK in vars(self.logger)

    def begin(self) -> None:
        self._first_digest = reads_digest(self.logger.on_log, 0)

    def hear(self, args: Any, state: Any, control: Any, **context: Any) -> None:
        on_log = self.logger.on_log
        before = None if self.is_marked else reads_digest(on_log, 0)
        with generators_kept():
            on_log(args, state, control, **context)
        if before is None:
            return
        has_changed = self._sees_today() if self._digest is None else self._digest != before
        # With two ranks, the digests also differ if a value is left unread.
        self._digest = reads_digest(on_log, 1)
        if has_changed or before != self._digest:
            vars(self.logger)[_MARK] = True

    def hear_in_pass(self, size: int, args: Any, state: Any, control: Any, **context: Any) -> None:
        before = dict(vars(control))
        self.hear(args, state, control, **context)
        if size > 1 and vars(control) != before:
            raise UsageError(
                f"{type(self.logger).__name__}.on_log changes `control`, but a logger runs on rank "
                "0 alone. Make that change in a TrainerCallback that is no logger"
            )

    def hearers_of_old_logs(self) -> list[Hearer]:
        if not self.is_marked and self._first_digest == reads_digest(self.logger.on_log, 1):
            return [self._hear_again]
        return self._librarys()

    def _hear_again(self, *arguments: Any, logs: dict[str, Any], **context: Any) -> None:
        try:
            self.hear(*arguments, logs=dict(logs), **context)
        except Exception:  # A log from a restored history lacks its timings.
            for each in self._librarys():
                each(*arguments, logs=logs, **context)

    def _librarys(self) -> list[Hearer]:
        if "on_log" not in walk_from(self.logger.on_log).spelled:  # It passes nothing to its base.
            return []
        bases = [each for each in _classes_with_on_log(self.logger) if not is_own_code(each)]
        return [partial(each.on_log, self.logger) for each in bases[:1]]

    def _sees_today(self) -> bool:
        walk = walk_from(self.logger.on_log)
        own = filter(is_own_code, _classes_with_on_log(self.logger))
        return (
            bool(walk.spelled & _OF_TODAY)
            or any(is_module(each) or is_optimizer(each) for each in walk.objects.values())
            or any(_uses_context(each.on_log) for each in own)
        )


def has_own_on_log(logger: Any) -> bool:
    return any(map(is_own_code, _classes_with_on_log(logger)[:1]))


def _uses_context(on_log: Any) -> bool:
    """Whether it may do more with the model and the like than to pass them to another `on_log`."""
    if (code := getattr(on_log, "__code__", None)) is None:
        return True
    found = scopes_of(code, scopes_in("".join(linecache.getlines(code.co_filename))))
    nodes = [node for each in found for node in ast.walk(each)]
    heads = (each.args for each in found if type(each) is ast.FunctionDef)
    context = {x.arg for each in heads for x in ast.walk(each) if type(x) is ast.arg} - _OF_THE_LOG
    passed = set(_passed_on(nodes))
    used = (x for x in nodes if type(x) is ast.Name and type(x.ctx) is ast.Load)
    return not found or any(x.id in context and x not in passed for x in used)


def _passed_on(nodes: list[ast.AST]) -> Iterator[ast.AST]:
    for call in (x for x in nodes if type(x) is ast.Call and word_of(x.func) == "on_log"):
        for each in *call.args, *call.keywords:
            yield each.value if isinstance(each, ast.Starred | ast.keyword) else each


def _classes_with_on_log(logger: Any) -> list[Any]:
    return [each for each in type(logger).__mro__ if "on_log" in vars(each)]
