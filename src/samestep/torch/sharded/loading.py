"""`load_optimizer`: a sharded job's first state from a file, which no machine reads whole."""

import copy
from collections.abc import Sequence
from typing import Any, NamedTuple
from weakref import WeakKeyDictionary

from torch import Tensor, nn
from torch.optim import Optimizer
from torch.utils.hooks import RemovableHandle

from samestep.core.errors import UsageError
from samestep.state.tensors import parameters_of
from samestep.torch.sharded.first_state import Reader
from samestep.torch.sharded.known import known_class
from samestep.torch.sharded.parameters import sharded_parameters
from samestep.torch.sharded.replica import as_it_is
from samestep.torch.sharded.saved import Saved, open_saved

# torch's wrappers of a module, which its checkpoints leave out of a parameter's name.
_WRAPPERS = "_orig_mod.", "_checkpoint_wrapped_module."


class Loaded(NamedTuple):
    readers: dict[Tensor, Reader]
    before: Optimizer | None  # A copy from before its counts were loaded, unless it is torch's.
    hook: RemovableHandle


_waiting = WeakKeyDictionary[Optimizer, Loaded]()


def load_optimizer(
    model: nn.Module, optimizer: Optimizer, source: Any, key: str | None = None
) -> None:
    """Takes the place of `optimizer.load_state_dict` before `join`, for `train(..., shard=True)`.

    `source` is a reader of `torch.distributed.checkpoint`, the path of a file that `samestep
    export` has written, or what `torch.load(file, mmap=True)` returns. If that has several
    optimizers, `key` names one. The settings are loaded now. A parameter's state is read in the
    job's first step, by the machines that are to hold it.
    """
    if not isinstance(model, nn.Module) or not isinstance(optimizer, Optimizer):
        raise UsageError("the call is load_optimizer(model, optimizer, source), with one optimizer")
    saved, sharded = open_saved(source, key), sharded_parameters(model, [optimizer])
    names = {each: _bare(name) for name, each in model.named_parameters()}
    places = _by_place if _is_numbered(saved) else _by_name
    known_as = places(saved, optimizer, names)
    groups = {str(each): group for group in saved.groups for each in group["params"]}
    own, readers = optimizer.state_dict(), {}
    for group, listed in zip(optimizer.param_groups, own["param_groups"], strict=True):
        members = [each for each in group["params"] if each in known_as]
        settings = [_settings(groups[known_as[each]]) for each in members]
        for each, its in zip(members, settings, strict=True):
            if repr(its) != repr(settings[0]):
                raise UsageError(
                    f"{names[each]!r} was saved with other settings than {names[members[0]]!r}, "
                    "but the optimizer has both in one group. Give it the groups that were saved"
                )
        listed.update(*settings[:1])
        for each, number in zip(group["params"], listed["params"], strict=True):
            if read := saved.readers.get(known_as.get(each, "")):
                if each in sharded:
                    readers[each] = read
                else:
                    own["state"][number] = copy.deepcopy(read({}))
    own["state"].update(copy.deepcopy(saved.common))
    earlier = take_loaded([optimizer]).get(optimizer)
    before = None if known_class(type(optimizer)) else as_it_is(optimizer, model)
    optimizer.load_state_dict(own)
    hook = optimizer.register_step_pre_hook(_refuse_step)
    _waiting[optimizer] = Loaded(readers, earlier.before if earlier else before, hook)


def take_loaded(optimizers: Sequence[Optimizer]) -> dict[Optimizer, Loaded]:
    """What `load_optimizer` has left for the holders. The optimizers may step from now on."""
    found = {each: _waiting.pop(each) for each in optimizers if each in _waiting}
    for each in found.values():
        each.hook.remove()
    return found


def _refuse_step(optimizer: Optimizer, *_: object) -> None:
    raise UsageError(
        f"load_optimizer has left the state of this {type(optimizer).__name__} in its file, so "
        "give it to train(..., shard=True). Otherwise load it with its load_state_dict"
    )


def _is_numbered(saved: Saved) -> bool:
    return all(type(each) is int for group in saved.groups for each in group["params"])


def _by_place(
    saved: Saved, optimizer: Optimizer, names: dict[nn.Parameter, str]
) -> dict[Tensor, str]:
    sizes = [[len(x["params"]) for x in each] for each in (saved.groups, optimizer.param_groups)]
    if sizes[0] != sizes[1]:
        raise UsageError(
            f"the saved groups have {sizes[0]} parameters, but the optimizer's have {sizes[1]}. "
            "They name none, so give the optimizer the same ones, in the same order"
        )
    numbers = (str(each) for group in saved.groups for each in group["params"])
    return dict(zip(parameters_of(optimizer), numbers, strict=True))


def _by_name(
    saved: Saved, optimizer: Optimizer, names: dict[nn.Parameter, str]
) -> dict[Tensor, str]:
    """It may also have the parameters of the model's other optimizers."""
    listed = {_bare(each): each for group in saved.groups for each in group["params"]}
    if unknown := sorted({*listed, *map(_bare, saved.readers)} - {*names.values()}):
        raise UsageError(
            f"there is saved state for {unknown[0]!r}, but the model has no such parameter"
        )
    found = {}
    for each in parameters_of(optimizer):
        if names.get(each) in listed:
            found[each] = listed[names[each]]
        elif each.requires_grad:  # torch's checkpoints may leave out a frozen one.
            which = repr(names[each]) if each in names else "a parameter outside the model"
            raise UsageError(f"the optimizer has {which}, but the saved one had not")
    return found


def _bare(name: str) -> str:
    for each in _WRAPPERS:
        name = name.replace(each, "")
    return name


def _settings(group: dict[str, Any]) -> dict[str, Any]:
    return {key: group[key] for key in group if key not in ("params", "param_names")}
