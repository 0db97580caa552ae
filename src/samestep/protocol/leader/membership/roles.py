"""Each member has one role. A view gives it, and then only a row of `ROLES` changes it.

No role is stored. A view of any release names the machines that are behind, that need the state or
that hold pieces, and `roles_in` reads the roles from those. See journal/roles-and-dealings.md.
"""

from collections.abc import Iterable
from enum import Enum, auto

from samestep.core.entries import View
from samestep.core.roles import Role
from samestep.protocol.layout import contributors, possible_holders


class Move(Enum):
    STARTS = auto()  # It has said that it has no state, and that not all have called `join`.
    WAITS = auto()  # All have, and it is to get the state of the next step.
    LET_GO = auto()  # It may take a state, if it lacks one.
    COVERED = auto()  # The others take its slots, and the step does not await its vote.
    RECALLED = auto()  # The step awaits its vote again.
    VOTED = auto()  # A step has passed with its vote.
    SEATED = auto()  # Likewise, and it is among those on which pieces are placed.


def _stays(role: Role) -> dict[Move, Role]:
    """A step may await a machine that is held back. Only its own word lets it go."""
    return dict.fromkeys((Move.COVERED, Move.RECALLED), role)


# A move that a row does not list is a bug.
ROLES: dict[Role, dict[Move, Role]] = {
    Role.UNHEARD: _stays(Role.UNHEARD) | {Move.STARTS: Role.STARTING, Move.LET_GO: Role.LOADING},
    Role.STARTING: _stays(Role.STARTING) | {Move.WAITS: Role.READY, Move.LET_GO: Role.LOADING},
    Role.READY: _stays(Role.READY) | {Move.LET_GO: Role.LOADING},
    Role.LOADING: {Move.COVERED: Role.FOLLOWING, Move.VOTED: Role.VOTING},
    Role.FOLLOWING: {Move.RECALLED: Role.VOTING},
    Role.VOTING: {Move.COVERED: Role.FOLLOWING, Move.SEATED: Role.HOLDING},
    Role.HOLDING: {},
}


def roles_in(view: View) -> dict[int, Role]:
    """By agent, at the view's first step."""
    found = {machine.id: Role.VOTING for machine in view.machines}
    found |= dict.fromkeys(_seated(view) if view.shards else (), Role.HOLDING)
    found |= dict.fromkeys(view.needy, Role.LOADING)
    # A sharded job leaves only those behind that have no state.
    return found | dict.fromkeys(view.behind, Role.STARTING if view.shards else Role.UNHEARD)


def _seated(view: View) -> set[int]:
    """A view of step 0 has no placement, since the agents work that one out."""
    if view.shards is None:
        return {machine.id for machine in possible_holders(view).values()}
    machines = contributors(view, view.behind)
    return {machines[place].id for place in view.shards.placement.seats}


class Roles:
    """`covered` has the members without a slot or a vote in this step, in the order of leaving."""

    def __init__(self) -> None:
        self.covered: tuple[int, ...] = ()
        self._roles: dict[int, Role] = {}
        self._members: dict[Role, set[int]] = {role: set() for role in Role}
        self._unseated: set[int] = set()  # Those that have yet to be, but will with their vote.

    def enter_view(self, view: View) -> None:
        """Nobody is covered then. One that is still held back can have got no state meanwhile."""
        stateless = self.having(Role.STARTING, Role.READY).intersection(view.behind)
        self.covered, self._roles = (), roles_in(view) | dict.fromkeys(stateless, Role.STARTING)
        self._members = {role: set() for role in Role}
        for agent, role in self._roles.items():
            self._members[role].add(agent)
        self._unseated = _seated(view) - self._members[Role.HOLDING]

    def of(self, agent: int) -> Role | None:
        """None for a spare."""
        return self._roles.get(agent)

    def having(self, *roles: Role) -> set[int]:
        return set[int]().union(*(self._members[role] for role in roles))

    @property
    def entering(self) -> dict[int, Role]:
        """For the directive. They are few, however wide the job is."""
        agents = self.having(*(role for role in Role if role.is_held_back))
        return {agent: self._roles[agent] for agent in sorted(agents)}

    def move(self, agent: int, move: Move) -> None:
        old = self._roles[agent]
        if (new := ROLES[old].get(move)) is None:
            raise AssertionError(f"agent {agent} is {old.name}, which has no move {move.name}")
        self._members[old].remove(agent)
        self._members[new].add(agent)
        self._roles[agent] = new

    def cover(self, agent: int) -> None:
        assert agent not in self.covered
        self.move(agent, Move.COVERED)
        self.covered += (agent,)

    def recall(self, agents: Iterable[int]) -> None:
        recalled = set(agents)
        assert recalled.issubset(self.covered)
        for agent in recalled:
            self.move(agent, Move.RECALLED)
        self.covered = tuple(each for each in self.covered if each not in recalled)

    def let_go(self, agent: int) -> None:
        self.move(agent, Move.LET_GO)
        if agent in self.covered:
            self.move(agent, Move.COVERED)

    def step_passed(self, *, is_sharded: bool) -> None:
        for agent in self.having(Role.LOADING):
            self.move(agent, Move.VOTED)
        for agent in self._unseated if is_sharded else ():
            self.move(agent, Move.SEATED)
        self._unseated = set() if is_sharded else self._unseated
