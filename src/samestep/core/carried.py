"""The names of the data that a program carries outside its state."""

from collections.abc import Iterable

HARMLESS = "~"  # Version 0.4 put it before the names that a job could go on without.
MOST_NAMED = 8
MADE = "(after join) "  # Before the name of a variable that is set between `join` and the loop.
EFFECT = "the effect of "  # Before a call that leaves something where no search can see it.
PLACE_IN = "the place in "
READ = "(read)"  # Among the names if the step function can reach data that a pass has changed.
ALL_STEPS = 2**63 - 1  # For data that lacks what every pass so far has done.
# A worker that has carried nothing gives this, and the step at which it began, in decimal.
NOTHING_SINCE = b"nothing since "


def listed(names: Iterable[str]) -> str:
    names = (name.removeprefix(MADE) for name in names if name != READ)
    return ", ".join(name if name.startswith(("the ", "what ")) else f"`{name}`" for name in names)


def remedy_for_effects(names: Iterable[str]) -> str:
    """A sentence, if one of these is a call's effect. Moving its flag into `state` would not do."""
    return (
        ". Make such a call in each pass, from the step's number or from `state`. One on which "
        "training does not depend may go into a function with the attribute samestep_scratch = True"
    ) * any(name.startswith(EFFECT) for name in names)
