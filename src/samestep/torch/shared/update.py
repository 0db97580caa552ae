"""`clip_grad_norm_` and `optimizer.step()`, bit for bit, done once by a machine's workers together.

A shared parameter never gets a whole gradient. Each piece of its sum is divided, clipped and
applied while it is in the cache.
"""

from collections import defaultdict
from typing import Any

import torch
from torch import Tensor, nn
from torch.optim import Optimizer

from samestep.device import cuda
from samestep.torch.buckets import gradient_dtype
from samestep.torch.inventory import held_by
from samestep.torch.outcome import PendingUpdate
from samestep.torch.shared.clipping import clip_factor, norm_of, total_norm, unclipped_norm
from samestep.torch.shared.entries import WEIGHT, Entry, list_entries
from samestep.torch.shared.one_copy import OneCopy
from samestep.torch.shared.pieces import cut_share, whole_share
from samestep.torch.shared.rules import STEP, Group, Rule, State, is_elementwise
from samestep.torch.shared.sharing import Sharing
from samestep.torch.shared.trials import can_share

_PIECE = 1 << 18  # In elements. Smaller ones cost more in calls than they gain from the cache.
_LEAST_ELEMENTS = 1 << 18  # A smaller model is updated in less time than the meetings take.


def _is_never_shared(parameters: list[Tensor]) -> bool:
    """Whether this model's update is the plain one, with no meeting."""
    is_small = sum(each.numel() for each in parameters) < _LEAST_ELEMENTS
    return is_small or any(cuda.holds(x) or gradient_dtype(x) != x.dtype for x in parameters)


class Update:
    """The update of one step."""

    def __init__(
        self,
        sharing: Sharing,
        outcome: PendingUpdate,
        optimizers: list[Optimizer],
        parameters: list[Tensor],
        clip: float | None,
    ) -> None:
        """`parameters` are the model's, which are clipped. Only the first optimizer is shared."""
        self._sharing, self._outcome = sharing, outcome
        self._optimizer, *self._later = optimizers
        self._clip, self._parameters = clip, parameters
        self._trained = [each for each in self._parameters if each in outcome.used]
        self._norm = torch.zeros((), device="cpu")
        self._factors: dict[Tensor, Tensor] = {}  # What clipping multiplies by, unless that is 1.

    def run(self, step: int, *, is_first: bool) -> float:
        """Returns the norm of the model's gradient. Pass `is_first` in the worker's first step."""
        outcome, optimizer, parameters = self._outcome, self._optimizer, self._parameters
        shared: set[Tensor] | None = None
        if _is_never_shared(parameters):
            self._sharing.stay_away()
        elif can_share() and is_elementwise(optimizer) and not outcome.touched and self._is_apart():
            shared = self._update_shared(step)
        else:
            with self._sharing.together(step, [], {}, None, {}):
                pass  # Nothing is shared, but the machine's other workers may be waiting here.
        outcome.set_gradients(leaving_out=shared or ())
        if shared is None and self._clip is not None:
            self._norm = nn.utils.clip_grad_norm_(parameters, self._clip)
        elif shared is None:
            self._norm = unclipped_norm([x.grad for x in self._trained if x.grad is not None])
        for parameter, factor in self._factors.items():
            if parameter.grad is not None:
                parameter.grad.mul_(factor)
        norm = cuda.read_later(self._norm)
        # A scheduler warns unless `step` has been called once.
        if is_first or shared != outcome.used:
            optimizer.step()
        for each in self._later:
            each.step()
        return norm()

    def _is_apart(self) -> bool:
        """Whether no later optimizer needs the gradients that sharing would use up."""
        later = held_by(self._later)
        return not later or later.isdisjoint(held_by([self._optimizer]))

    @torch.no_grad()
    def _update_shared(self, step: int) -> set[Tensor]:
        """Updates the parameters that the machine's workers can share, and returns them."""
        sharing, used, optimizer = self._sharing, self._outcome.used, self._optimizer
        groups = [Group(optimizer, group) for group in optimizer.param_groups]
        entries = list_entries(groups, optimizer.state)
        due = {i: each for i, each in enumerate(entries) if each.parameter in used}
        sizes = {index: each.numel() for index, each in enumerate(self._trained)}
        norms = self._norms(whole_share(sizes, sharing.index, sharing.count))
        with sharing.together(step, entries, due, self._plan(due), norms) as (shared, norms):
            # Some norms are missing if a worker has died, or if its plan was different.
            norms |= self._norms([index for index in sizes if index not in norms])
            self._find_factor([norms[index] for index in sizes])
            if sharing.copy is not None:
                self._write_share(sharing.copy, shared)
                self._note_update(sharing.copy, groups, shared)
        return {entry.parameter for entry in shared.values()}

    def _plan(self, due: dict[int, Entry]) -> object:
        """Everything besides the tensors that workers must agree on to share an update."""
        names = self._outcome.inventory.names
        groups = {entry.group: number for number, entry in enumerate(due.values())}
        each = [
            (index, names[x.parameter], groups[x.group], len(x.state), float(x.state.get(STEP, 0)))
            for index, x in due.items()
        ]
        settings = type(self._optimizer).__name__, [group.settings for group in groups]
        trained = [names[parameter] for parameter in self._trained]
        return each, settings, self._clip, trained, torch.get_num_threads()

    def _norms(self, indices: list[int]) -> dict[int, float]:
        gradients = self._outcome.means.in_turn([self._trained[index] for index in indices])
        return dict(zip(indices, map(norm_of, gradients), strict=True))

    def _find_factor(self, norms: list[float]) -> None:
        if norms:
            self._norm = total = total_norm(self._trained, norms)
            if self._clip is not None and (factor := clip_factor(total, self._clip)) != 1:
                self._factors = dict.fromkeys(self._trained, factor)

    def _write_share(self, copy: OneCopy, shared: dict[int, Entry]) -> None:
        sizes = {index: entry.parameter.numel() for index, entry in shared.items()}
        place = self._sharing.index, self._sharing.count
        if torch.get_num_threads() == 1:
            pieces = list(cut_share(sizes, *place, _PIECE))
        else:
            # With several threads torch splits each tensor itself, and would split a piece at other
            # places than the whole. So tensors are not cut.
            pieces = [(index, slice(0, sizes[index])) for index in whole_share(sizes, *place)]
        batch: list[tuple[int, slice]] = []
        elements = 0
        for index, part in pieces:
            if batch and elements + part.stop - part.start > _PIECE:
                self._apply(copy, shared, batch)
                batch, elements = [], 0
            batch.append((index, part))
            elements += part.stop - part.start
        self._apply(copy, shared, batch)

    def _apply(
        self, copy: OneCopy, shared: dict[int, Entry], pieces: list[tuple[int, slice]]
    ) -> None:
        # A first update is kept apart, since SGD takes a whole group to be at its first or not.
        states: defaultdict[tuple[Any, bool], dict[Tensor, State]] = defaultdict(dict)
        first: list[tuple[int, slice, State]] = []
        for index, part in pieces:
            (parameter, group, state, _), cells = shared[index], copy.cells[index]
            piece = cells[WEIGHT].shared[part]
            piece.grad = gradient = self._outcome.means.piece(parameter, part)
            if parameter in self._factors:
                gradient.mul_(self._factors[parameter])
            own = {x: state[x].clone() if x == STEP else cells[x].shared[part] for x in state}
            states[group, not state][piece] = own
            if not state:
                first.append((index, part, own))
        by_rule: defaultdict[Rule, list[Any]] = defaultdict(list)
        for (group, _), own_pieces in states.items():
            by_rule[group.rule].append((group.options, own_pieces))
        for rule, groups in by_rule.items():
            rule.apply(self._optimizer.defaults, groups)
        for index, part, made in first:
            for key in made.keys() - {STEP}:
                copy.cells[index][key].shared[part] = made[key]

    def _note_update(self, copy: OneCopy, groups: list[Group], shared: dict[int, Entry]) -> None:
        """Makes the changes to this worker's own objects that `optimizer.step` would have made.

        It raises the step counts and version counters, and adds the state after a first update.
        """
        states = self._optimizer.state
        # The state's digest depends on the order of its entries, so keep that of `step`.
        for group in groups:
            for parameter in group.parameters if group.rule.first_state else ():
                if parameter in self._outcome.used:
                    states.setdefault(parameter, {})
        if steps := [entry.state[STEP] for entry in shared.values() if STEP in entry.state]:
            torch._foreach_add_(steps, 1)
        for index, (parameter, own_group, state, tensors) in shared.items():
            torch.autograd.graph.increment_version(parameter)
            for key, first in own_group.rule.first_state.items() if not state else ():
                if key != STEP:
                    tensors[key] = copy.cells[index][key].new_tensor()
                states[parameter][key] = first.clone() if key == STEP else tensors[key]
