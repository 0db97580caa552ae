"""Names all that a restore overrides, of what a program set up otherwise than the job's first."""

from collections.abc import Iterator
from typing import Any

from samestep.core.entries import Start
from samestep.core.setup import Aspect

_MOST_LISTED = 8


def overrides(first: Start, now: Start, *, is_edited: bool) -> Iterator[str]:
    """Sentences for the log. `is_edited` says that the program or its arguments have changed."""
    named = [name for name, value in first.values.items() if now.values.get(name, value) != value]
    for name in named[:_MOST_LISTED]:
        yield (
            f"the state's {name!r} began as {first.values[name]} and is now given as "
            f"{now.values[name]}, which the restored state overrides"
        )
    found = {each: _differing(first.setup.get(each), now.setup.get(each)) for each in Aspect}
    found[Aspect.CONTENTS] += named[_MOST_LISTED:]
    if layers := found.pop(Aspect.LAYERS):
        yield (
            f"this program gives other settings to the layer {_listed(layers)} than the job's "
            "first did. They take effect, but a restore overrides any that training changed"
        )
    if what := [f"the {aspect} of {_listed(names)}" for aspect, names in found.items() if names]:
        yield (
            "the restored state overrides what this program sets up otherwise than the job's "
            f"first did: {'; '.join(what)}"
        )
    if is_edited and now.setup and not first.setup:
        yield (
            "the restored state also overrides any change to the first arrays or to requires_grad. "
            "The release that began this job did not record those, so none can be named"
        )


def _differing(first: dict[str, Any] | None, now: dict[str, Any] | None) -> list[str]:
    if first is None or now is None:
        return []
    return [name for name in first | now if first.get(name) != now.get(name)]


def _listed(names: list[str]) -> str:
    """Many names are given by their common beginnings, so that none is left out."""
    depth = max(name.count(".") for name in names)
    while len(names) > _MOST_LISTED and depth:
        split = (name.removesuffix(".*").split(".") for name in names)
        cut = (".".join([*x[:depth], "*"] if len(x) > depth else x) for x in split)
        names, depth = list(dict.fromkeys(cut)), depth - 1
    return ", ".join(repr(name) if name else "the state" for name in names)
