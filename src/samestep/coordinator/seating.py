"""A leader's part in replacing coordinators: it answers the command, and summons launchers."""

from collections.abc import Callable

from samestep.coordinator.replica import Replica
from samestep.core.messages.seats import Offer, ReplaceRequest, Replacing, Summons
from samestep.protocol.succession import Succession, host_in, moved_to
from samestep.transport.link import Link

_REVIEW_S = 0.1
_STEP_S = 10.0  # A leader that is to leave waits so long for the step's end, which it would redo.
_COMMAND_S = 2.0  # For so long after a command was last repeated, no other seat moves.


class Seating:
    def __init__(
        self, address: str, replica: Replica, now: Callable[[], float], *, launched: bool
    ) -> None:
        self._address, self._replica, self._now, self._launched = address, replica, now, launched
        self._succession = Succession()
        self._links: dict[str, Link] = {}  # By host.
        self.callers: set[str] = set()  # Every host that a launcher has called from.
        self._review_at = 0.0
        self._heir: tuple[str, float] | None = None  # Who is to have its own seat, and since when.

    @property
    def absent(self) -> tuple[str, ...]:
        """Those of the first list whose hosts a leader does not hear."""
        voters, now = set(map(host_in, self._replica.voters)), self._now()
        return tuple(
            address
            for address in self._replica.seats.first
            if not (
                host_in(address) in voters or self._succession.is_present(host_in(address), now)
            )
        )

    def hear(self, link: Link, offer: Offer) -> None:
        self._links[offer.host] = link
        self.callers.add(offer.host)
        self._succession.hear(offer, self._now())

    def closed(self, link: Link) -> None:
        for host in [host for host, each in self._links.items() if each is link]:
            del self._links[host]
            self._succession.forget(host)

    def tick(self, machine_timeout_s: float | None, *, is_in_step: bool, spreads: bool) -> None:
        """The time-out is None unless this coordinator leads a run that is to go on."""
        seats, now = self._replica.seats, self._now()
        if machine_timeout_s is None or len(seats.addresses) == 1:
            self._succession.start_over()
            self._heir = None
        elif now > self._review_at:
            self._review_at, voters = now + _REVIEW_S, self._replica.voters
            move = self._succession.next_move(
                seats, self._address, voters, machine_timeout_s, now, spreads=spreads
            )
            is_own = move is not None and move[0] == self._address
            since = self._heir[1] if self._heir else now
            self._heir = (move[1], since) if move and is_own else None
            if move:
                self._summon(move[1])
            if move and not (is_own and is_in_step and now < since + _STEP_S):
                self._replica.replace(*move)

    @property
    def waits_for_commit(self) -> bool:
        return self._heir is not None

    def pass_lead(self) -> None:
        """Call between two steps."""
        addresses = self._replica.seats.addresses
        if self._heir and self._address in addresses and self._heir[0] not in addresses:
            self._replica.replace(self._address, self._heir[0])

    def answer(self, request: ReplaceRequest) -> Replacing:
        """Call only on the leader."""
        old, new, replica = request.old, request.new, self._replica
        if new in replica.seats.addresses and old not in replica.seats.addresses:
            return Replacing("" if new in replica.voters else f"{new} has yet to copy the ledger")
        if refusal := self._refusal(old, new):
            return Replacing(refusal, refuses=True)
        self._review_at = self._now() + _COMMAND_S
        self._summon(new)
        return Replacing(replica.replace(old, new) or "the change is under way")

    def _summon(self, address: str) -> None:
        if link := self._links.get(host_in(address)):
            link.send(Summons(address))

    def _refusal(self, old: str, new: str) -> str:
        addresses = self._replica.seats.addresses
        if old not in addresses:
            return f"{old} is not one of the coordinators, which are {','.join(addresses)}"
        if new in addresses:
            return f"{new} is a coordinator already"
        if len(addresses) == 1:
            return "a job's only coordinator cannot be replaced while it runs. Move its folder"
        if self._launched and host_in(new) not in self._links:
            return f"a launcher starts this job's coordinators, and none runs as {host_in(new)}"
        if self._launched and new != (wanted := moved_to(host_in(new), old)):
            return f"under `launch` a seat keeps its port, so give {wanted}"
        return ""
