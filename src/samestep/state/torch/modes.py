"""The settings of torch modules that no `state_dict` saves: train or eval mode, and the like.

A dropout layer's `p` is another example. These settings are kept apart from the other state,
because a program may also set them between `join` and the loop, or in the function that computes
the loss. A snapshot holds those that have changed since the loop began, as they were at the end of
its last pass.
"""

from collections.abc import Iterator
from typing import Any

from xxhash import xxh3_64_intdigest

from samestep.state.contents import Content
from samestep.state.tensors import is_module
from samestep.state.tree import child_name

Settings = dict[str, dict[str, Any]]  # By the name of the module, and then of the attribute.

_PLAIN = (bool, int, float, str, type(None))
_FROZEN = "(frozen)"


class Modes:
    def __init__(self, parts: list[Content]) -> None:
        self.changed: Settings = {}
        self._roots = [part for part in parts if is_module(part.get())]
        self._first = self._read()
        self._originals = {name: module for name, module, _ in self._modules()}
        self._rebuilt = False

    def follow(self, parts: list[Content]) -> None:
        """Looks for the same modules in `parts`, since their containers may have been replaced."""
        now = {part.name: part for part in parts}
        self._roots = [now.get(root.name, root) for root in self._roots]

    def restore(self, changed: Settings, *, rebuilt: bool) -> None:
        """Keeps a snapshot's settings for `begin` to apply.

        If they were applied now, a `model.train()` between `join` and the loop would undo them.
        """
        self.changed, self._rebuilt = changed, rebuilt

    def begin(self) -> None:
        """Call when the loop begins. Notes each module's mode, and applies restored settings."""
        for name, module in self._originals.items():
            self._first[name]["training"] = module.training
        self._originals = {}
        for name, module, _ in self._modules():
            # A rebuilt model may have another module under a name whose settings are unchanged.
            first = self._first.get(name, {}) if self._rebuilt else {}
            for key, value in (first | self.changed.get(name, {})).items():
                if key == _FROZEN:
                    for label, parameter in module.named_parameters(recurse=False):
                        parameter.requires_grad = label not in value
                elif key == "training" or key in vars(module):
                    setattr(module, key, value)

    def note(self) -> None:
        """Call after each pass of the loop. Sets `changed` to the settings that now differ."""
        self.changed = {}
        for name, now in self._read().items():
            first = self._first.get(name, {})
            if now != first and (new := {k: v for k, v in now.items() if first.get(k, ...) != v}):
                self.changed[name] = new

    def digests(self) -> dict[str, int]:
        modes: dict[str, list[bool]] = {}
        for _, module, root in self._modules():
            modes.setdefault(f"{root.name} (train or eval mode)", []).append(bool(module.training))
        return {name: xxh3_64_intdigest(bytes(each)) for name, each in modes.items()}

    def _read(self) -> Settings:
        found = {}
        for name, module, root in self._modules():
            own = vars(module)
            # torch's layers list their constructor's settings in `__constants__`.
            keys = getattr(type(module), "__constants__", ())
            found[name] = {key: own[key] for key in keys if type(own.get(key, ...)) in _PLAIN}
            found[name]["training"] = module.training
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
