"""Hands each message from another agent to the part of the member that it is meant for.

Most name the dealing and step of an attempt. One from an older attempt is dropped, so that it can
never enter a later result. One from a newer attempt waits until this member gets there.
"""

from collections.abc import Callable
from functools import partial
from typing import NamedTuple

import numpy as np

from samestep.core.messages.agents import Packed, Vote
from samestep.core.messages.blocks import OfBlocks
from samestep.core.messages.following import Fetch, FetchSoon, Gone, OfFollowing, Piece, StateAt
from samestep.core.messages.gathering import BlobOffer
from samestep.core.messages.peers import (
    Chunk,
    OfAttempt,
    Started,
    SubtreeOffer,
    SubtreeWanted,
    Withholding,
)
from samestep.core.reduce.combine import Bytes
from samestep.protocol.halt import MustHalt
from samestep.protocol.member.backlog import Backlog
from samestep.protocol.member.context import Context
from samestep.protocol.member.following.fetcher import Fetcher
from samestep.protocol.member.following.supplier import Supplier
from samestep.protocol.member.heartbeats import Heartbeats
from samestep.protocol.member.reduction import Garbled


class _Damage(NamedTuple):
    """Stands in for a message of that attempt, which did not match its checksum."""

    dealing: int
    step: int
    sender: int


class PeerRouter:
    """`advance` is called when a peer has asked for the state, so that the state is obtained."""

    def __init__(
        self,
        context: Context,
        heartbeats: Heartbeats,
        supplier: Supplier,
        fetcher: Fetcher,
        advance: Callable[[], None],
    ) -> None:
        self._supplier, self._fetcher = supplier, fetcher
        self._context, self._heartbeats, self._advance = context, heartbeats, advance
        context.swarm.on_change, context.swarm.on_damage = advance, heartbeats.damaged
        self._early: list[tuple[OfAttempt | _Damage, Bytes]] = []
        self._backlog = Backlog(context.port, context.note_progress)

    def receive(self, message: OfAttempt | OfFollowing | OfBlocks, payload: Bytes) -> None:
        if isinstance(message, Fetch):
            self._supplier.serve(message)
        elif isinstance(message, FetchSoon):
            self._supplier.expected.add(message.sender)
        elif isinstance(message, Gone | Piece | StateAt):
            self._fetcher.receive(message, payload)
        elif isinstance(message, OfBlocks):
            self._context.swarm.receive(message, payload)
            if len(payload):
                self._context.note_progress()
        else:
            self._to_attempt(message, payload)

    def damaged(self, dealing: int, step: int, sender: int) -> None:
        self._to_attempt(_Damage(dealing, step, sender), np.empty(0, np.uint8))

    def _to_attempt(self, message: OfAttempt | _Damage, payload: Bytes) -> None:
        context = self._context
        theirs, ours = (message.dealing, message.step), (context.dealing, context.step)
        if theirs < ours:
            return
        attempt, current = context.attempt, theirs == ours
        try:
            match message:
                case Chunk() | Started() if current and attempt and attempt.accepts(message.spec):
                    attempt.exchange.receive(message, payload)
                case SubtreeOffer() | SubtreeWanted() | Withholding() if (
                    current and attempt and attempt.shards.knows(message)
                ):
                    attempt.shards.hear(message)
                    if isinstance(message, Withholding):
                        self._advance()
                case Packed() if current and attempt:
                    attempt.packs.hear(message)
                case Vote() if current and attempt:
                    attempt.collect(message)
                case BlobOffer() if current and context.gathering:
                    context.gathering.receive(message)
                    self._advance()
                case _Damage() if current:
                    self._heartbeats.damaged(message.sender)
                case _:
                    self._early.append((message, payload))
                    return
        except Garbled as garbled:
            self._heartbeats.damaged(garbled.sender.id)
        except MustHalt as halt:
            self._heartbeats.fail(halt)
        context.note_progress()

    def retry_early(self) -> None:
        """Offers the messages that came too early again. Call it when the member has moved on."""
        early, self._early = self._early, []
        self._backlog.add(partial(self._to_attempt, *each) for each in early)
