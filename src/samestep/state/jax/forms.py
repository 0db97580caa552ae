"""The forms of the JAX nodes that the state had at `join`.

A form may hold functions, so no snapshot has one. A node is restored in a form that the program
itself has made, and the record names that one for each node that lies elsewhere than it began.
"""

from typing import Any

from samestep.core.errors import UsageError
from samestep.state.jax.values import FunctionForm, forms_in, nnx_of
from samestep.state.tree import Flattener
from samestep.state.weak import reference


def place_of(form: Any, forms: dict[str, Any]) -> str | None:
    return next((place for place, each in forms.items() if each == form), None)


class Forms:
    def __init__(self, flat: Flattener) -> None:
        self.first = {place: node.form for place, node in flat.jax_nodes.items()}
        self.of_results = dict(self.first)
        """Those, and the forms that objects of nnx have as trees, which their gradients share."""
        for place, node in flat.jax_nodes.items():
            if nnx_of(node.value):
                self.of_results |= {f"{place}/{n}": x for n, x in enumerate(forms_in(node.value))}
        self._began = {
            place: (reference(node.value), [*map(reference, node.children)])
            for place, node in flat.jax_nodes.items()
            if node.children
        }

    def release(self) -> None:
        """Lets go of the children of the first nodes that have been freed."""
        self._began = {place: x for place, x in self._began.items() if x[0]() is not None}

    def describe(self, flat: Flattener) -> dict[str, str]:
        """Raises `UsageError` for a node that a restore could not make."""
        moved = {}
        for place, node in flat.jax_nodes.items():
            kind = type(node.value).__name__
            if place in self._began:
                value, children = self._began[place]
                is_same = [*map(id, node.children)] == [id(each()) for each in children]
                if value() is node.value and not is_same:
                    raise UsageError(
                        f"state {place!r} is a {kind} that was changed in place, and a restore "
                        "would make a new one; put a new one in the state at each update"
                    )
            if place not in self.first or self.first[place] != node.form:
                if (first := place_of(node.form, self.first)) is None:
                    what = f"{kind} whose static fields, such as functions,"
                    what = "function that" if type(node.form) is FunctionForm else what
                    raise UsageError(
                        f"state {place!r} became a {what} no value of the state had at join, so it "
                        "cannot be restored; keep what changes in arrays, as "
                        "optax.inject_hyperparams does"
                    )
                moved[place] = first
        return moved

    def at(self, moved: dict[str, str]) -> dict[str, Any]:
        """The form for each place of a snapshot."""
        return self.first | {x: self.first[was] for x, was in moved.items() if was in self.first}
