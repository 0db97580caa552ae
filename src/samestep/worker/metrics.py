"""Checks the names that a program gives, and its numbers in `step.metrics` and a loss's sums."""

from contextlib import suppress
from typing import Any

from samestep.core.entries import MAX_METRICS
from samestep.core.errors import UsageError

_MAX_NAME_LENGTH = 100


def as_metrics(values: Any, what: str) -> dict[str, float]:
    """Each value as a float. `what` says where the program put them."""
    if not isinstance(values, dict) or len(values) > MAX_METRICS:
        raise UsageError(f"{what} must be a dict of at most {MAX_METRICS} numbers")
    for name in values:
        check_name(name, f"a name in {what}", _MAX_NAME_LENGTH)
    return {str(name): _number(value, f"{name!r} in {what}") for name, value in values.items()}


def check_name(name: object, what: str, longest: int) -> None:
    if not (isinstance(name, str) and name.isprintable() and 0 < len(name) <= longest):
        raise UsageError(f"{what} is 1 to {longest} printable characters, not {name!r:.120}")


def as_text(name: str, what: str) -> str:
    """A plain `str`, since no message holds a subclass, such as NumPy's."""
    try:
        return name.encode().decode()
    except UnicodeEncodeError:
        raise UsageError(f"{what} must be text, and {name!r:.80} has a lone surrogate") from None


def _number(value: Any, what: str) -> float:
    if not isinstance(value, str | bytes):
        with suppress(TypeError, ValueError, RuntimeError, OverflowError):
            return float(value.item() if hasattr(value, "item") else value)
    raise UsageError(f"{what} must be one real number, not {value!r:.80}")
