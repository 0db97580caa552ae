"""The update of one whole tensor by any other optimizer: its own `step`, run on a `Replica`.

The program's optimizer steps in the pass, without those tensors, and so keeps its own counts. That
gives plain PyTorch's weights if no tensor's update depends on another's, and none leaves anything
behind but its tensor's state. Every update checks both. See `watch`.
"""

from collections.abc import Container, Iterator
from contextlib import contextmanager
from functools import cached_property

import torch
from torch import Tensor, nn, optim
from torch.utils._pytree import tree_leaves

from samestep.core.errors import UsageError
from samestep.state.tensors import parameters_of
from samestep.state.torch.packed import MASTER, Packed
from samestep.torch.inventory import Names
from samestep.torch.sharded.first_state import FirstState, fitted, misfit
from samestep.torch.sharded.parameters import working_dtype
from samestep.torch.sharded.replica import Replica, cannot_divide, difference, twin_of
from samestep.torch.sharded.update import Arrays, PieceUpdate
from samestep.torch.sharded.watch import Watch, is_vetted
from samestep.torch.shared.rules import State
from samestep.torch.shared.trials import sample
from samestep.worker.seeding import SavedGenerators
from samestep.worker.sharded.holder import Piece


class OtherUpdate(PieceUpdate):
    is_whole = True

    def __init__(
        self,
        optimizer: optim.Optimizer,
        names: Names,
        model: nn.Module,
        at_first: "OtherUpdate | None" = None,
    ) -> None:
        """`at_first` has the first counts, since many make their state only at a count of 1."""
        super().__init__(optimizer, names)
        self._names, self._model, self._at_first = names, model, at_first
        self._is_watched = bool(self.named) and not is_vetted(type(optimizer))
        if self._is_watched and any(each not in names for each in parameters_of(optimizer)):
            why = "it also has parameters that are not sharded, such as some outside the model"
            raise cannot_divide(optimizer, why, has_many=True)

    def try_without_tensors(self) -> None:
        """Much of what cannot be sharded shows here already, before any slot is computed."""
        _ = self._idle

    def require_gradients(self, used: Container[Tensor]) -> None:
        """The holders skip a tensor that has none, so `step` must do the same."""
        for name, (parameter, _) in self.named.items() if self._is_watched else ():
            if parameter not in used:
                twin = twin_of(parameter, torch.empty_like(parameter, device="meta"), None)
                self._step(name, twin, {})

    def step_the_rest(self) -> None:
        with self._without_sharded():
            self._optimizer.step()

    def step_alone(self, name: str, weights: Tensor, gradient: Tensor, state: State) -> Tensor:
        """Updates `state`, and returns the new weights."""
        parameter, _ = self.named[name]
        twin = twin_of(parameter, weights, gradient)
        replica = self._step(name, twin, state)
        if any(vars(parameter).get(key, twin) is not value for key, value in vars(twin).items()):
            raise cannot_divide(self._optimizer, f"it keeps state in attributes of {name!r}")
        try:
            new = dict(replica.optimizer.state[twin])
            Packed.of(new)
        except UsageError as error:
            raise cannot_divide(self._optimizer, f"for {name!r}, its {error}") from error
        if self._is_watched:  # A piece keeps each tensor apart.
            tensors = (x for x in (twin.detach(), *tree_leaves(new)) if type(x) is Tensor)
            addresses = [each.data_ptr() for each in tensors if each.numel()]
            if len(set(addresses) - replica.addresses) < len(addresses):
                why = f"its state for {name!r} shares memory with another tensor"
                raise cannot_divide(self._optimizer, why)
        state.clear()
        state.update(new)
        return twin.detach()

    def _step(self, name: str, twin: Tensor, state: State) -> Replica:
        idle, replica = (
            self._idle,
            Replica(self._optimizer, self._model, {self.named[name][0]: twin}),
        )
        replica.optimizer.state.update({twin: state} if state else {})
        self._run(replica)
        if changed := difference(replica.settings(), idle):
            raise cannot_divide(self._optimizer, f"updating {name!r} changes its {changed}")
        return replica

    def _run(self, replica: Replica) -> None:
        if self._is_watched:
            Watch(replica, is_one_of_many=len(self.named) > 1).step()
        else:
            replica.step()

    @cached_property
    def _idle(self) -> dict[str, object]:
        """The optimizer's settings as the pass is going to leave them."""
        generators = SavedGenerators()
        try:
            self._run(replica := Replica(self._optimizer, self._model, {}))
        except UsageError:
            raise
        except Exception as error:
            why = f"with no parameter, its step raises {error!r:.200}"
            raise cannot_divide(self._optimizer, why) from error
        if not generators.are_current():  # Each piece has its own seed.
            raise cannot_divide(self._optimizer, "its step draws one random number for all tensors")
        return replica.settings()

    def _first(self, piece: Piece, given: FirstState) -> tuple[Arrays, Tensor | None]:
        name, (parameter, _) = piece.name, self.named[piece.name]
        has_master = working_dtype(parameter) != parameter.dtype
        entry = given.own(name)
        master = entry.pop(MASTER, None) if has_master else None
        made = self._tried(piece, entry)
        if saved := given.saved(name, made):
            master = saved.pop(MASTER, None) if has_master else None
            entry = {
                key: made[key].copy_(value) if isinstance(made[key], Tensor) else value
                for key, value in fitted(name, saved, made).items()
            }
        room, packed = Packed.of(made).room(), Packed.of(entry)
        if lack := packed.misfit(room):
            raise misfit(name, f"has {lack}, which an update by {self._title} does not keep")
        packed.write(room)
        return room, master

    def _tried(self, piece: Piece, entry: State) -> State:
        """What an update makes of this state."""
        parameter, _ = self.named[piece.name]
        weights = self._shaped(piece.weights, parameter).to(working_dtype(parameter), copy=True)
        values = sample(weights.numel(), weights.dtype).view(weights.shape)
        state = Packed.of(entry).entry()
        gradient = torch.empty_like(weights).copy_(values)
        try:
            (self._at_first or self).step_alone(piece.name, weights, gradient, state)
        except Exception as error:
            if not entry or isinstance(error, UsageError):
                raise
            raise misfit(piece.name, f"makes {self._title} raise {error!r:.200}") from error
        return state

    def _change(self, name: str, weights: Tensor, gradient: Tensor, kept: Arrays) -> Tensor:
        state = Packed.in_piece(kept).entry()
        weights = self.step_alone(name, weights, gradient, state)
        if lack := (packed := Packed.of(state)).misfit(kept):
            why = f"for {name!r} it now keeps {lack}, which its first update did not"
            raise cannot_divide(self._optimizer, why)
        packed.write(kept)
        return weights

    @contextmanager
    def _without_sharded(self) -> Iterator[None]:
        """Some optimizers move a parameter even if it has no gradient."""
        lists = [(group["params"], group["params"][:]) for group in self._optimizer.param_groups]
        try:
            for own, members in lists:
                own[:] = [each for each in members if each not in self._names]
            yield
        finally:
            for own, members in lists:
                own[:] = members
