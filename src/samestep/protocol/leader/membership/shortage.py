"""What stands in for a list of machines when the job has too few."""

from typing import Self

from samestep.core.errors import Cause


class Shortage(str):
    """Words that go after "waiting for", with their cause."""

    cause: Cause

    def __new__(cls, words: str, cause: Cause) -> Self:
        shortage = super().__new__(cls, words)
        shortage.cause = cause
        return shortage
