"""`Target` under the name by which programs written for version 0.2 import it."""

from samestep.client import Target

__all__ = ["Target"]
