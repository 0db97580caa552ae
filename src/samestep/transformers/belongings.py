"""What a trainer has besides the job's state, shown to the search for carried data.

That search enters no plain object of a library, such as the arguments, `TrainerState`, a collator
or a model's config. So after each pass their attributes are mirrored in dicts, which it saves and
restores, and a new process copies them back. See journal/trainer-rule.md.
"""

import json
from collections import UserDict
from collections.abc import Iterator
from enum import Enum
from types import FunctionType, MethodType, ModuleType, SimpleNamespace
from typing import Any

from torch import nn
from transformers import PreTrainedTokenizerBase

from samestep.state.holders import LONGEST_ATTRIBUTE
from samestep.state.outside.kinds import has_state_dict, is_a, is_own_code, is_scratch
from samestep.state.tree import is_array
from samestep.transformers.callbacks import own_methods
from samestep.transformers.progress import OF_STATE, Progress
from samestep.transformers.vocabulary import Vocabulary
from samestep.worker.function_digests import walk_from

# `Progress` restores these, or they depend on the rank.
_NOT_OF_STATE = {*OF_STATE, "log_history", "best_model_checkpoint", "is_world_process_zero"}
# `save_pretrained` writes these into a config, on the one rank that saves.
_OF_SAVING = {"architectures", "dtype", "transformers_version", "auto_map"}
_OF_SAVING |= {"base_model_name_or_path", "auto_mapping"}
_NOT_MIRRORED = {*_OF_SAVING, "_fingerprint", "distributed_state"}
# A tokenizer's other attributes change with its last call.
_OF_TOKENIZER = {"model_max_length", "padding_side", "truncation_side", "chat_template"}
_NO_DATA = type, ModuleType, FunctionType, MethodType, Enum, UserDict, PreTrainedTokenizerBase
_LIBRARIES = "transformers.", "peft.", "trl.", "torch.utils.data.", "datasets.arrow_dataset"
_CALLBACKS, _HISTORY = "callback_handler.callbacks", "state.log_history"
MIRRORS = "(mirrors)"
"""The trainer's class holds them so. The job leaves such a key out of the names that it prints."""


class Belongings:
    """Make it when the loop is about to begin."""

    def __init__(self, trainer: Any, loader: Any, progress: Progress) -> None:
        self._trainer, self._history = trainer, progress.history
        roots = {"args": trainer.args, "model": trainer.model}
        roots |= {"data_collator": trainer.data_collator, "collate_fn": loader.collate_fn}
        roots |= {"train_dataset": loader.dataset, "eval_dataset": trainer.eval_dataset}
        self._owners = dict(_of_libraries(roots, trainer))
        self._tokenizers = tokenizers_of(trainer, loader)
        self._vocabularies = {
            f"tokenizer{at or ''}.tokens": Vocabulary(x) for at, x in enumerate(self._tokenizers)
        }
        self._first_callbacks = list(trainer.callback_handler.callbacks)
        self._is_new = True
        self.mirrors = SimpleNamespace(**{name: {} for name, _, _ in self._tables()})
        self._mirrors = vars(self.mirrors)
        self._mirrors[_CALLBACKS] = []
        self.note()

    def note(self) -> None:
        """Call after each pass."""
        for name, table, left_out in self._tables():
            _copy(table, self._mirrors[name], left_out)
        places = {id(each): at for at, each in enumerate(self._first_callbacks)}
        callbacks = self._trainer.callback_handler.callbacks
        self._mirrors[_CALLBACKS][:] = [places.get(id(each), each) for each in callbacks]
        self._mirrors[_HISTORY] = self._history.carried
        self._mirrors.update({name: each.changed() for name, each in self._vocabularies.items()})

    def put_back(self) -> None:
        """Call once the loop has begun, before the program's code. Only the first call acts."""
        if not self._is_new:
            return
        self._is_new = False
        for name, table, left_out in self._tables():
            _copy(self._mirrors[name], table, left_out)
        self._trainer.callback_handler.callbacks[:] = [
            self._first_callbacks[x] if type(x) is int else x for x in self._mirrors[_CALLBACKS]
        ]
        for name, each in self._vocabularies.items():
            if (tokens := self._mirrors[name]) is not None:
                each.restore(tokens)
        self._history.carried = lines = self._mirrors[_HISTORY]
        if lines is not None:
            self._trainer.state.log_history[:] = map(json.loads, lines)

    def _tables(self) -> Iterator[tuple[str, dict[str, Any], set[str]]]:
        yield "state", vars(self._trainer.state), _NOT_OF_STATE
        for name, owner in self._owners.items():
            yield name, vars(owner), _NOT_MIRRORED
        for at, each in enumerate(self._tokenizers):
            yield f"tokenizer{at or ''}", vars(each), vars(each).keys() - _OF_TOKENIZER


def tokenizers_of(trainer: Any, loader: Any) -> list[Any]:
    """Those that the data set, the collator or the trainer holds, or that their code names."""
    owners = [trainer.processing_class, trainer.data_collator, loader.dataset]
    owners += (x for each in owners[:] for x in getattr(each, "__dict__", {}).values())
    found = walk_from([own_methods(owners), owners]).objects.values()
    return [each for each in found if is_a(each, PreTrainedTokenizerBase)]


def _copy(source: dict[str, Any], target: dict[str, Any], left_out: set[str]) -> None:
    for name in target.keys() - source.keys() - left_out:
        del target[name]
    target.update({name: x for name, x in source.items() if name not in left_out})


def _of_libraries(roots: dict[str, Any], trainer: Any) -> Iterator[tuple[str, Any]]:
    """The plain objects of libraries that the roots lead to, by their paths."""
    todo, seen = list(roots.items()), {id(trainer), id(trainer.state), id(trainer.control)}
    for path, value in todo:
        if id(value) in seen or isinstance(value, _NO_DATA) or is_array(value):
            continue
        seen.add(id(value))
        kind, inside = type(value), list[tuple[Any, Any]]()
        if isinstance(value, dict | list | tuple):
            if len(value) <= LONGEST_ATTRIBUTE:
                items = value.items() if isinstance(value, dict) else enumerate(value)
                # A list of lists or dicts is records. The search reads those itself.
                inside += (x for x in items if hasattr(x[1], "__dict__"))
        elif hasattr(value, "__dict__") and not is_scratch(value):
            is_own = any(map(is_own_code, kind.__mro__))
            is_known = kind.__module__.startswith(_LIBRARIES)
            if is_known and not (is_own or has_state_dict(kind)):
                yield path, value
            if is_own or is_known or isinstance(value, nn.Module):
                inside += vars(value).items()
        todo += (
            (path if key == "_modules" else f"{path}.{key}", each)
            for key, each in inside
            if type(key) in (str, int)
        )
