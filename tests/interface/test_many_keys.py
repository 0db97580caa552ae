"""Small keys travel in packs however they are called, and a gather's rows travel together."""

import re
from pathlib import Path

import numpy as np
import pytest

from samestep.core.messages.agents import Packed
from samestep.core.reduce import packing
from samestep.core.reduce.spec import Spec
from samestep.protocol.member.packs import Packs
from samestep.transport.memory import Pool
from samestep.worker.body.rows import Rows

PROGRAM = Path(__file__).with_name("programs") / "many_keys.py"


def results_by_step(shell, machines, workers, *arguments):
    layout = "--machines", machines, "--workers", workers, "--coordinators", 1, "--no-self-test"
    out = shell.run("run", *layout, "--dir", "run", PROGRAM, *arguments).out
    found = [set() for _ in range(5)]
    for step, count in re.findall(r"step (\d) had (\d+) results", out):
        found[int(step)].add(int(count))
    return found


def slow(*arguments):
    return pytest.param(*arguments, marks=pytest.mark.slow)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("machines", "workers", "flags"),
    [(3, 1, "group"), (3, 3, ""), (4, 2, "group"), (2, 2, "group balance")],
    ids=["a group", "an idle machine", "machines outside a group", "claimed slots"],
)
def test_keys_in_one_order_are_always_packed(shell, machines, workers, flags):
    assert results_by_step(shell, machines, workers, "alike", *flags.split()) == [{2}] * 5


@pytest.mark.parametrize(
    ("machines", "workers", "arguments"),
    [
        slow(2, 2, "shuffled"),
        (1, 3, "interleaved"),
        slow(1, 1, "shuffled"),
        slow(1, 4, "interleaved"),
        slow(3, 3, "shuffled"),
        slow(3, 2, "shuffled group"),
        slow(2, 2, "shuffled balance"),
    ],
)
def test_keys_in_any_order_are_packed_from_the_second_step(shell, machines, workers, arguments):
    first, *later = results_by_step(shell, machines, workers, *arguments.split())
    assert min(first) > 50
    assert later == [{2}] * 4


@pytest.mark.slow
def test_a_new_worker_soon_packs_like_the_others(shell):
    assert results_by_step(shell, 2, 1, "shuffled", "crash")[3:] == [{2}] * 2
    assert (shell.folder / "crashed").exists()


def test_packs_are_remembered_only_while_they_are_used():
    def pack(key):
        return packing.following(None, (("", (), 2), "sum", "float32"), ((key, (3,), False),))

    used, unused = pack("used"), pack("unused")
    for step in range(20):
        packing.enter_step(step)
        assert pack("used") is used
    assert pack("unused") is not unused


@pytest.mark.parametrize("listing_first", [True, False])
def test_an_idle_machine_reads_a_pack_once_it_has_the_result_and_the_listing(listing_first):
    """They come over different links."""
    pack = packing.following(None, (("", (), 2), "sum", "float32"), (("loss", (), False),))
    read = []
    packs = Packs(None, None, 0, None, lambda pack, data: read.append((*pack.places, data)), None)
    events = [
        lambda: packs.hear(Packed(1, 0, 0, pack.spec, listing=pack.listing)),
        lambda: packs.reduced(pack.spec, b"sum"),
    ]
    first, second = events if listing_first else events[::-1]
    first()
    assert not read
    second()
    assert read == [(("", "loss"), b"sum")]


def rows_of(own, leaves):
    sent, spec = {}, Spec("", "rows", "gather", "int16", (3,), False, (), 0, leaves)

    def send(span, data):
        sent[span] = data.view(np.int16)[::3].tolist()

    return Rows(spec, own, Pool(), send), sent


def test_the_rows_of_a_whole_subtree_travel_as_one():
    rows, sent = rows_of(((3, 4096),), 12_800)
    rows.expect(((8192, 12_800),))
    for leaf in [*range(4095, 2, -1), *range(8192, 12_800)]:
        rows.add(leaf, np.full(6, leaf, np.int16)[::2], None)
    assert len(sent) == 12
    assert all(values == list(range(*span)) for span, values in sent.items())
    assert sum(map(len, sent.values())) == 4093 + 4608


def test_no_row_is_held_back_after_giving_up():
    rows, sent = rows_of(((0, 4),), 8)
    rows.add(2, np.full(3, 2, np.int16), None)
    assert not sent
    rows.give_up()
    rows.add(0, np.full(3, 7, np.int16), None)
    assert sent == {(2, 3): [2], (0, 1): [7]}
