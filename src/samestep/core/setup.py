"""The aspects in which two programs may have set up one state differently. They are stored data."""

from enum import StrEnum


class Aspect(StrEnum):
    VALUES = "values"  # Of arrays and generators.
    GRADIENTS = "requires_grad"
    LAYERS = "settings"  # A layer's own, such as a dropout's `p`.
    CONTENTS = "contents"  # All else under a top-level key.
