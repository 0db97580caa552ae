"""The table of roles, and how a stored view is read as roles."""

import pytest
from msgspec.structs import replace

from samestep.core.entries import Machine, Placement, Shards, StateSource, View
from samestep.core.roles import Role
from samestep.protocol.leader.membership.roles import ROLES, Move, Roles, roles_in

MACHINES = tuple(Machine(agent, f"a:{agent}", 1, str(agent)) for agent in (1, 2, 3, 4))
VIEW = View(2, MACHINES, 3, StateSource.LIVE, None, (), (), (), "", 0.0)


def entered(**fields):
    roles = Roles()
    roles.enter_view(replace(VIEW, **fields))
    return roles


def reachable(role, without=()):
    found = [role]
    for each in found:
        found += {new for move, new in ROLES[each].items() if move not in without} - {*found}
    return set(found)


def test_every_role_leads_to_a_vote_and_pieces():
    assert all(Role.HOLDING in reachable(role) for role in Role)


def test_a_machine_that_is_held_back_gets_further_only_by_being_let_go():
    assert reachable(Role.UNHEARD, without=[Move.LET_GO]) == {x for x in Role if x.is_held_back}


def test_no_machine_is_held_back_again_since_it_may_have_taken_a_state():
    assert not any(role.is_held_back for role in reachable(Role.LOADING))


def test_a_view_is_read_as_roles():
    found = roles_in(replace(VIEW, behind=(1,), needy=(3,)))
    assert found == {1: Role.UNHEARD, 2: Role.VOTING, 3: Role.LOADING, 4: Role.VOTING}


def test_a_sharded_views_seats_count_only_the_machines_that_are_not_behind():
    shards = Shards(1, Placement(1, seats=(0,), owners=(0,), copysets=((0,),)), ())
    found = roles_in(replace(VIEW, behind=(1,), needy=(3,), shards=shards))
    assert found == {1: Role.STARTING, 2: Role.HOLDING, 3: Role.LOADING, 4: Role.VOTING}


@pytest.mark.parametrize(("is_sharded", "role"), [(True, Role.HOLDING), (False, Role.VOTING)])
def test_the_first_step_shows_whether_machines_hold_pieces(is_sharded, role):
    roles = entered(start=0, source=StateSource.FRESH, needy=(2, 3, 4))
    roles.step_passed(is_sharded=is_sharded)
    assert roles.having(role) == {1, 2, 3, 4}


def test_a_machine_that_is_let_go_follows_only_if_it_is_covered():
    roles = entered(behind=(1, 2))
    roles.cover(2)
    assert roles.entering == {1: Role.UNHEARD, 2: Role.UNHEARD}
    roles.let_go(1)
    roles.let_go(2)
    assert (roles.of(1), roles.of(2), roles.entering) == (Role.LOADING, Role.FOLLOWING, {})


def test_a_new_view_remembers_who_has_no_state_only_while_it_stays_behind():
    roles = entered(behind=(1, 2))
    roles.move(1, Move.STARTS)
    roles.move(2, Move.STARTS)
    roles.enter_view(replace(VIEW, behind=(1, 3)))
    assert roles.entering == {1: Role.STARTING, 3: Role.UNHEARD}


def test_a_move_that_the_table_lacks_is_a_bug():
    with pytest.raises(AssertionError, match="agent 1 is VOTING, which has no move LET_GO"):
        entered().let_go(1)
