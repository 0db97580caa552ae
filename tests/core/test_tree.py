from itertools import combinations, pairwise
from random import Random

import pytest

from samestep.core.reduce import tree


def levels(leaves):
    """Every subtree as {span: nested pairs}, built in the way that the manual words it."""
    level = [((leaf, leaf + 1), leaf) for leaf in range(leaves)]
    subtrees = dict(level)
    while len(level) > 1:
        pairs = zip(level[::2], level[1::2], strict=False)
        odd = level[-1:] if len(level) % 2 else []
        level = [((left[0], right[1]), (a, b)) for (left, a), (right, b) in pairs] + odd
        subtrees.update(level)
    return subtrees


def run(merges, values):
    stack = []
    for value, count in zip(values, merges, strict=True):
        stack.append(value)
        for _ in range(count):
            stack[-2:] = [tuple(stack[-2:])]
    (root,) = stack
    return root


def test_golden_tree():
    merges = tree.merges(tuple(pairwise(range(8))), 7)
    assert run(merges, range(7)) == (((0, 1), (2, 3)), ((4, 5), 6))
    assert tree.cover(3, 13, 13) == ((3, 4), (4, 8), (8, 13))


def test_cut_gives_consecutive_runs_with_the_larger_first():
    for total in range(30):
        for parts in range(1, 12):
            runs = [tree.cut(total, parts, index) for index in range(parts)]
            sizes = [len(run) for run in runs]
            assert [item for run in runs for item in run] == list(range(total))
            assert sizes == sorted(sizes, reverse=True)
            assert sizes[0] - sizes[-1] <= 1


def test_cover_is_the_largest_subtrees_inside_a_run():
    for leaves in range(1, 27):
        subtrees = levels(leaves)
        for start, stop in combinations(range(leaves + 1), 2):
            inside = [(a, b) for a, b in subtrees if start <= a and b <= stop]
            largest = [s for s in inside if sum(a <= s[0] and s[1] <= b for a, b in inside) == 1]
            assert list(tree.cover(start, stop, leaves)) == sorted(largest)


def test_every_placement_on_three_machines_rebuilds_the_same_tree():
    for leaves in range(1, 35):
        subtrees = levels(leaves)
        for cuts in combinations(range(leaves + 1), 2):
            machines = pairwise([0, *cuts, leaves])
            spans = tuple(span for a, b in machines for span in tree.cover(a, b, leaves))
            values = [subtrees[span] for span in spans]
            assert run(tree.merges(spans, leaves), values) == subtrees[0, leaves]


def test_leaves_in_any_order_merge_into_the_same_tree():
    random = Random(1)
    for leaves in range(1, 70):
        subtrees, waiting = levels(leaves), {}
        for leaf in random.sample(range(leaves), leaves):
            span, siblings = tree.merge_siblings((leaf, leaf + 1), waiting, leaves)
            value = leaf
            for (start, _), other in siblings:
                value = (other, value) if start < leaf else (value, other)
            waiting[span] = value
        assert waiting == {(0, leaves): subtrees[0, leaves]}


def test_a_final_subtree_is_merged_no_further():
    waiting = {(0, 1): "a", (2, 4): "b"}
    assert tree.merge_siblings((1, 2), waiting, 4, final={(0, 2)}) == ((0, 2), [((0, 1), "a")])
    assert waiting == {(2, 4): "b"}


@pytest.mark.parametrize(
    "spans", [(), ((1, 2), (2, 3)), ((0, 1), (2, 4)), ((0, 2), (0, 2)), ((2, 4), (0, 2))]
)
def test_spans_that_are_not_one_subtree_are_refused(spans):
    with pytest.raises(ValueError, match="do not make up one subtree"):
        tree.merges(spans, 4)
