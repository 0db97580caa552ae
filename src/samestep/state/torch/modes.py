"""The settings of torch modules that no `state_dict` saves: train or eval mode, and the like.

A dropout layer's `p` is another example. These settings are kept apart from the other state,
because a program may also set them between `join` and the loop, or in the function that computes
the loss. A snapshot holds those that have changed since `join`, as they were at the end of the
loop's last pass. Train or eval mode counts from the loop's start.

That function may set them to suit its own records, so ranks need not have the same settings. They
have drifted only if they differ in one that the loop has just changed, or if that function has left
them in different modes.
"""

from collections.abc import Iterator
from typing import Any, NamedTuple

import numpy as np
from xxhash import xxh3_64_intdigest

from samestep.core.messages.agents import Layers, LayerSettings
from samestep.state import settings
from samestep.state.contents import Content
from samestep.state.tensors import is_module
from samestep.state.torch.modules import setting_names, unrestorable
from samestep.state.tree import Builder, child_name

Settings = dict[str, dict[str, Any]]  # By the name of the module, and then of the attribute.

_PLAIN = (bool, int, float, str, type(None))
_FROZEN, _CLASS = "(frozen)", "(class)"


class _Other(NamedTuple):
    """A setting that can change in place, or that no snapshot can hold."""

    node: Any  # As a snapshot holds it, or None.
    digest: str


class Modes:
    def __init__(self, parts: list[Content]) -> None:
        self.changed: Settings = {}
        self.set_by_loop: Layers = {}
        # A digest of the train or eval modes as the last pass left them, once there has been one.
        self.after_pass: tuple[int, ...] = ()
        self.layers: list[Any] = []  # As they were last seen.
        self._roots = [part for part in parts if is_module(part.get())]
        self._first, self._before_pass = self._read(), self._read()
        self._originals = {name: module for name, module, _ in self._modules()}
        self._prepared: Settings = {}
        self._rebuilt = self._pass_set_modes = False
        self._at_begin: dict[str, int] = {}

    def follow(self, parts: list[Content]) -> None:
        """Looks for the same modules in `parts`, since their containers may have been replaced."""
        now = {part.name: part for part in parts}
        self._roots = [now.get(root.name, root) for root in self._roots]

    def restore(self, changed: Settings, *, rebuilt: bool) -> None:
        """Keeps a snapshot's settings for `begin` to apply.

        If they were applied now, a `model.train()` between `join` and the loop would undo them.
        """
        build = Builder({}).build
        self.changed = {
            name: {key: x if key == _FROZEN else _kept(build(x)) for key, x in own.items()}
            for name, own in changed.items()
        }
        self._rebuilt, self._before_pass = rebuilt, self._read()

    def first(self) -> Settings:
        """Call before the loop. It leaves out the modes, which count from the loop's start."""
        return {
            name: {key: x for key, x in own.items() if key not in ("training", _FROZEN)}
            for name, own in self._first.items()
        }

    def saved(self) -> Settings:
        """`changed` as a snapshot holds it. Raises `UsageError` if none can."""
        return {
            name: {key: _node(name, key, value) for key, value in own.items()}
            for name, own in self.changed.items()
        }

    def end_preamble(self) -> None:
        """Notes what the code between `join` and the loop has set. Only the first call counts."""
        if not self._originals:
            return
        now = self._read()
        self._note_setting("the code before the loop", self._before_pass, now)
        self._prepared = _changes(self._before_pass, now, but="training")
        for name, module in self._originals.items():
            self._first[name]["training"] = module.training
        self._originals = {}

    def begin(self) -> None:
        """Call when the loop begins. Applies the restored settings."""
        self.end_preamble()
        now = self._read()
        for name, module, _ in self._modules():
            # A rebuilt model may have another module under a name whose settings are unchanged.
            first = self._first.get(name, {}) if self._rebuilt else {}
            first = {k: x for k, x in first.items() if k == _FROZEN or _are_plain(x, now[name], k)}
            for key, value in (first | self.changed.get(name, {})).items():
                if key == _FROZEN:
                    for label, parameter in module.named_parameters(recurse=False):
                        parameter.requires_grad = label not in value
                elif key == "training" or key in vars(module):
                    is_other = type(value) is _Other
                    setattr(module, key, Builder({}).build(value.node) if is_other else value)
        self._at_begin = self.digests()

    def begin_pass(self) -> None:
        self._before_pass = self._read()

    def note(self) -> None:
        """Call after each pass of the loop. Sets `changed` to the settings that now differ."""
        now = self._read()
        self.changed = _changes(self._first, now, but=_CLASS)
        # A new worker's code before the loop may set these again, so any value of theirs counts.
        for name in filter(now.__contains__, self._prepared):
            keys = [key for key in self._prepared[name] if key in now[name] and key != _CLASS]
            self.changed[name] = self.changed.get(name, {}) | {key: now[name][key] for key in keys}
        self.after_pass = (_digest(sorted((name, own["training"]) for name, own in now.items())),)
        self._pass_set_modes = any(
            own["training"] != now.get(name, own)["training"]
            for name, own in self._before_pass.items()
        )
        self._note_setting("the loop", self._before_pass, now)

    def were_set(self) -> bool:
        """Whether the last pass changed a train or eval mode. Before any, whether the body has."""
        return self._pass_set_modes if self.after_pass else self.digests() != self._at_begin

    def digests(self) -> dict[str, int]:
        modes: dict[str, list[bool]] = {}
        for _, module, root in self._modules():
            modes.setdefault(f"{root.name} (train or eval mode)", []).append(bool(module.training))
        return {name: xxh3_64_intdigest(bytes(each)) for name, each in modes.items()}

    def _note_setting(self, who: str, before: Settings, now: Settings) -> None:
        def digests(since: Settings) -> dict[int, int]:
            gone: Settings = {name: {_CLASS: None} for name in since if name not in now}
            return {
                _digest((name, key)): _digest(value)
                for name, own in (_changes(since, now, but="training") | gone).items()
                for key, value in own.items()
            }

        done = LayerSettings(frozenset(digests(before)), digests(self._first))
        self.set_by_loop = {who: done} if now else {}

    def _read(self) -> Settings:
        found, self.layers = {}, []
        for name, module, root in self._modules():
            self.layers.append(module)
            own = vars(module)
            keys = setting_names(type(module))
            found[name] = {key: _kept(own[key]) for key in keys if key in own}
            found[name] |= {"training": module.training, _CLASS: type(module).__name__}
            # A snapshot's tree lists frozen parameters only for a module that is not inside another
            # object.
            if root.wrapped:
                parameters = module.named_parameters(recurse=False)
                found[name][_FROZEN] = [label for label, p in parameters if not p.requires_grad]
        return found

    def _modules(self) -> Iterator[tuple[str, Any, Content]]:
        seen: set[Any] = set()
        for root in self._roots:
            if is_module(root.get()):
                for label, module in root.get().named_modules(seen):
                    yield child_name(root.name, label) if label else root.name, module, root


def _kept(value: Any) -> Any:
    """A value that can be compared with a later one."""
    items = value if type(value) is tuple else [value]
    if all(type(each) in _PLAIN or isinstance(each, np.generic) for each in items):
        return value
    return _Other(settings.plain_node(value), settings.setting_of(value).whole)


def _node(name: str, key: str, value: Any) -> Any:
    if type(value) in _PLAIN or key == _FROZEN:
        return value
    if (node := value.node if type(value) is _Other else settings.plain_node(value)) is None:
        raise unrestorable(name, f"was given a setting {key!r} that is no plain value")
    return node


def _are_plain(value: Any, others: dict[str, Any], key: str) -> bool:
    """Only such settings are in the snapshots of every release."""
    return type(value) in _PLAIN and type(others.get(key, ...)) in _PLAIN


def _digest(value: object) -> int:
    return xxh3_64_intdigest(ascii(value).encode())


def _changes(before: Settings, now: Settings, *, but: str) -> Settings:
    changes = {
        name: {k: v for k, v in own.items() if k != but and before.get(name, {}).get(k, ...) != v}
        for name, own in now.items()
        if own != before.get(name)
    }
    return {name: own for name, own in changes.items() if own}
