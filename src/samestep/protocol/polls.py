"""Counts the ranks' digests of their state, so that a difference has a majority and a minority."""

from collections import Counter
from collections.abc import Mapping

from samestep.core.entries import digest_of
from samestep.core.messages.agents import Ballots


class Poll:
    """One field of `Findings`. A rank that is not in `dissent` has the tally's own digests."""

    def __init__(self) -> None:
        self.since: dict[int, int] = {}
        self.dissent: dict[int, int] = {}
        self._ours: Mapping[str, int] = {}

    def add(self, ballots: Ballots, ours: Mapping[str, int], theirs: Mapping[str, int]) -> None:
        self._ours = ours
        self.since.update(ballots.since)
        if ours != theirs:
            self.dissent.update(dict.fromkeys(ballots.since, whole(theirs)))
        self.dissent.update(ballots.dissent)

    def odd_ranks(self) -> set[int]:
        """Those that lack the commonest digests."""
        if not self.dissent:
            return set()
        commonest = self.commonest()
        return {rank for rank, digest in self.digests().items() if digest != commonest}

    def commonest(self) -> int:
        return Counter(self.digests().values()).most_common(1)[0][0]

    def digests(self) -> dict[int, int]:
        """By rank."""
        return dict.fromkeys(self.since, whole(self._ours)) | self.dissent


def whole(digests: Mapping[str, int]) -> int:
    return digest_of(sorted(digests.items()))
