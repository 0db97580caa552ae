"""Whether the preparers' copies of the data set and the collator still equal this process's.

Preparers are forked once. The stock loader forks anew in each epoch, so a program may change its
data. No step can afford to compare all of it. So if the code of the passes can reach any of it,
there are no preparers. Each step looks only for what that code may have done by another way.
"""

from operator import is_
from types import BuiltinFunctionType, CellType, FunctionType, ModuleType
from typing import Any

from samestep.state.holders import spots
from samestep.state.outside.kinds import attributes_of, is_own_code
from samestep.state.outside.parts.process import codes_in
from samestep.state.tree import CONTAINERS, is_array
from samestep.transformers.belongings import tokenizers_of
from samestep.transformers.callbacks import own_methods, run_by_passes
from samestep.worker.function_digests import globals_read_by, sampled_digest, walk_from

_CODE = type, ModuleType, FunctionType, BuiltinFunctionType, CellType
_NO_DATA = *_CODE, tuple


class Forked:
    def __init__(self, trainer: Any, loader: Any, steps_in_epoch: int) -> None:
        owners = [loader.dataset, trainer.data_collator]
        skipped = trainer, trainer.model, trainer.processing_class
        found = spots([x for x in owners if type(x) is not list], skipped)
        inner = (x for _, x in found if not any(x is each for each in skipped))
        self._objects = owners + [x for x in inner if not (type(x) in CONTAINERS or is_array(x))]
        self._tokenizers = tokenizers_of(trainer, loader)
        self._objects += self._tokenizers
        self._methods = own_methods(self._objects)  # They lead to the globals that they read.
        self._end = steps_in_epoch if hasattr(loader.dataset, "set_epoch") else None
        data, passes = walk_from(self._roots()), walk_from(run_by_passes(trainer))
        self._functions = [x for x in data.objects.values() if type(x) is FunctionType]
        self._first, self._held, self._step = sampled_digest(self._roots()), self._values(), -1
        self.is_usable = not (
            any(
                not isinstance(x, _NO_DATA)
                for at, x in data.objects.items()
                if at in passes.objects
            )
            or {"dataset", "collate_fn"} & passes.spelled
            or (self._tokenizers and any(map(_names_tokenizer, passes.objects.values())))
        )

    def is_current(self, step: int) -> bool:
        if self.is_usable and step != self._step:
            self._step, values = step, self._values()
            self.is_usable = (
                (self._end is None or step < self._end)
                and len(values) == len(self._held)
                and all(map(is_, values, self._held))
                and sampled_digest(self._roots()) == self._first
            )
        return self.is_usable

    def _roots(self) -> list[Any]:
        sizes = [len(each.added_tokens_decoder) for each in self._tokenizers]
        return [self._methods, [(x, attributes_of(x)) for x in self._objects], sizes]

    def _values(self) -> list[Any]:
        values = [x for each in self._objects for x in attributes_of(each).values()]
        return values + [x.__globals__.get(y) for x in self._functions for y in globals_read_by(x)]


def _names_tokenizer(value: Any) -> bool:
    """A callback is given it under this name, and the trainer has it so."""
    codes = codes_in(value.__code__) if type(value) is FunctionType and is_own_code(value) else ()
    return any("processing_class" in x.co_names + x.co_varnames + x.co_consts for x in codes)
