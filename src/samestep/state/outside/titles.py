"""The names by which the user is told of carried data."""

from typing import Any, NamedTuple

from samestep.state.outside.parts.base import CONTENT, HOOKS
from samestep.state.outside.parts.running import FOR, LOOPS, OPERAND

_LONGEST = 200


class Title(NamedTuple):
    """`full` is the way to a value, and `name` ends at the last variable or attribute on it."""

    full: str = ""
    name: str = ""
    is_closed: bool = False  # Whether all that lies inside goes by this name too.

    def of(self, key: str) -> str:
        """The name for one of the value's parts."""
        if not self.full and key.startswith((FOR, LOOPS)):
            targets = key.removeprefix(FOR).rpartition(" ")[0]
            return f"the place in `for {targets}`" if targets else "the place in a `for`"
        if not self.full and key.startswith(OPERAND):
            return "the statement that waits for a step"
        if self.is_closed or (key.startswith(("(", "[")) and key != HOOKS):
            return self.name
        name = f"{self.full}.{key}".removeprefix(".").removesuffix("(buffer)")
        return name[:_LONGEST].encode(errors="backslashreplace").decode()

    def inner(self, key: str, steps: tuple[int, ...], value: Any) -> "Title":
        """That of a value which the part holds at these indices."""
        if self.is_closed:
            return self
        if key == "(globals)":
            return Title(name := str(value.get("__name__")), name)
        if key in ("(class)", "(bases)"):
            return Title(value.__name__, value.__name__)
        full = name = self.of(key)
        if key.startswith(("(", "[")) and self.full:
            full = self.full + (f"[{key[1:41]!r}]" if key[0] == "[" else "")
        if key == CONTENT or not key.startswith("("):
            full += "".join(f"[{each}]" for each in steps)
        return Title(full[:_LONGEST], name, type(value).__name__ == "generator")
