"""The names of the data that a program carries outside its state."""

from collections.abc import Iterable

HARMLESS = "~"  # Version 0.4 put it before the names that a job could go on without.
MOST_NAMED = 8
MADE = "(after join) "  # Before the name of a variable that is set between `join` and the loop.
EFFECT = "the effect of "  # Before a call that leaves something where no search can see it.
PLACE_IN = "the place in "
WAIT = "the line at which the program waits for a step"
GATHERED = "what a call such as sum() or list() has gathered from the passes"
BESIDE_FIRST = "the count that is computed with `job.first_step`, "  # Before its name.
UNKNOWN_PYTHON = "the variables and loops of this version of Python"
# Before what a checkpoint lacks if that version wrote it. Only the ledger may know whether it did.
OLDER = "what version 0.5 did not save of "
READ = "(read)"  # Among the names if the step function can reach data that a pass has changed.
ALL_STEPS = 2**63 - 1  # For data that lacks what every pass so far has done.
# A worker that has carried nothing gives this, and the step at which it began, in decimal.
NOTHING_SINCE = b"nothing since "
_REMEDIES = {
    EFFECT: "Make such a call in each pass, from the step's number or from `state`. One on which "
    "training does not depend may go into a function with the attribute samestep_scratch = True",
    WAIT: "Take all steps in one place, and choose what a pass does by `step.number`",
    GATHERED: "Gather the passes' values in a `for`, or a list comprehension",
    BESIDE_FIRST: "Count by `step.number`",
    UNKNOWN_PYTHON: "Use CPython 3.11 to 3.14, with its global lock",
}


def listed(names: Iterable[str]) -> str:
    names = (name.removeprefix(MADE) for name in names if name != READ)
    return ", ".join(name if name.startswith(("the ", "what ")) else f"`{name}`" for name in names)


def remedy_for_effects(names: Iterable[str]) -> str:
    """A sentence for each kind of these names that `state` would not help."""
    names = list(names)
    return "".join(
        f". {x}" for key, x in _REMEDIES.items() if any(n.startswith(key) for n in names)
    )
