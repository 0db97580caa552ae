"""A restored set behaves as the original does, whatever is done to both later."""

import random

import pytest

from samestep.state.outside.interpreter import CannotSave
from samestep.state.outside.set_tables import lay_out, layout_of
from tests.state.test_restored_data import program  # noqa: F401


def change(members, draws, make):
    some = [make(draws.randrange(300)) for _ in range(draws.choice([1, 3, 90]))]
    choice = draws.randrange(5)
    if choice == 0:
        return members and members.pop()
    name = ("update", "difference_update", "symmetric_difference_update", "update")[choice - 1]
    getattr(members, name)(some)
    return list(members)


@pytest.mark.parametrize("make", [int, str, lambda k: (k % 7, -k)], ids=["int", "str", "tuple"])
def test_a_set_with_another_sets_layout_has_its_future(make):
    for seed in range(200):
        original, draws = set(), random.Random(seed)
        for _ in range(seed % 20):
            change(original, draws, make)
        copy = set(ordered := list(original))
        lay_out(copy, ordered, layout_of(original))
        futures = [
            [change(each, later, make) for _ in range(30)]
            for each, later in ((original, random.Random(0)), (copy, random.Random(0)))
        ]
        assert futures[0] == futures[1]


def test_members_with_other_hashes_can_still_be_found():
    members = set(ordered := [1000, 2001, 3002])
    lay_out(members, ordered, layout_of({5, 6, 7}))
    assert all(each in members for each in ordered) and len(list(members)) == 3


@pytest.mark.parametrize("slots", [b"", b"\1" + bytes(8), b"\1" + b"\2" * 7])
def test_a_layout_that_no_set_has_is_refused(slots):
    with pytest.raises(CannotSave):
        lay_out({0}, [0], [0, slots])


THINNED = "set(range(999)); s -= set(range(999)) - set(range(0, 999, 64))"
SETS = {
    "a member that is put back": ("s = set(range(5))", "see(x := s.pop()); s.add(x)"),
    "a large one": ("s = set(range(2000))", "see(x := s.pop()); s.add(x)"),
    "one of many": (
        "a = [{1, 2, 3, 4} for _ in range(2000)]",
        "see(x := a[999].pop()); a[999].add(x)",
    ),
    "a new one": ("s = None", f"if not n: s = {THINNED}\ns.add(7 * n); see(s.pop(), s)"),
    "a frozen one": ("f = None", f"if not n: s = {THINNED}; f = frozenset(s); del s\nsee(n, f)"),
    "texts": ("s = set(map(str, range(99)))", "s.add(f'{n}.'); see(s.pop(), s.pop())"),
    "objects": ("class A: pass\ns = set()", "s.add(a := A()); see(len(s), all(x in s for x in s))"),
}


@pytest.mark.parametrize("case", SETS)
def test_a_carried_set_goes_on_as_it_would_have(program, case):  # noqa: F811
    program.write(*SETS[case]).assert_resumes()
