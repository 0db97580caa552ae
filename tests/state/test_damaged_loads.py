"""Whatever a checkpoint holds, even a trusted one, a restore ends or raises a clear error.

A child does the restores, with a cap on its memory, since a bad write would kill the interpreter.
Run this file with a folder and a range of seeds for a longer search.
"""

import os
import random
import resource
import subprocess
import sys
from contextlib import suppress
from pathlib import Path
from traceback import extract_tb

import msgspec
import numpy as np
import pytest

from samestep.core.blocks import Block
from samestep.core.errors import DataError, UsageError
from samestep.core.listing import Listing, listing_in
from samestep.state import generators
from samestep.state.outside.decoding import Decoder
from samestep.state.outside.parts import foreign, running
from samestep.state.outside.saved import Saved
from tests.state.test_restored_data import Program

BEFORE = """
its = [
    itertools.count(), itertools.cycle([1, 2]), itertools.repeat(1, 99), enumerate(range(99)),
    itertools.islice(range(99), 0, 99, 2), itertools.chain([1], range(99)), iter(range(99)),
    zip(range(99), [0] * 99), map(abs, range(99)), filter(None, range(99)), reversed([0] * 99),
    iter(set(range(99))), (each for each in range(99)),
]
seen, table, grid, made = set(), {"a": 0}, np.zeros((3, 3)), None
draws = [np.random.RandomState(0), np.random.Generator(np.random.Philox(0)), random.Random(0)]
"""
INSIDE = """
see([next(x, 0) for x in its], [x.random() for x in draws], made and next(made[0]), made, seen)
seen |= {n * 8, n * 16}; seen.discard(8); table[str(n)] = grid[0, 0] = n
made = itertools.islice(itertools.cycle([1, 2]), 9), grid[::2].T, frozenset(seen), np.ones(n)
"""
ODD = [
    *(None, True, -1, 0, 1, 2, 7, 625, 1 << 20, 1 << 31, sys.maxsize, -sys.maxsize - 1, 0.5),
    *("", "O", "(place)", "(taken)", "(0)", "(1)", "(-1)", "(0 0)", "(operand 0)", b"", [], {}),
    *(["absent"], ["tuple", []], ["int", hex(1 << 70)]),
]


def spots(node):
    inner = node.items() if type(node) is dict else enumerate(node) if type(node) is list else ()
    return [found for key, item in inner for found in ((node, key), *spots(item))]


def damaged(data, rng):
    if rng.random() < 0.1:
        at = rng.randrange(len(data))
        return data[:at] + rng.randbytes(rng.randrange(2)) + data[at + 1 :]
    everywhere = spots(tree := msgspec.msgpack.decode(data))
    for holder, key in rng.sample(everywhere, rng.randint(1, 3)):
        other, at = rng.choice(everywhere)
        copy = msgspec.msgpack.decode(
            msgspec.msgpack.encode(rng.choice([other[at], rng.choice(ODD)]))
        )
        holder[key] = copy
    return msgspec.msgpack.encode(tree)


def restore_damaged(folder, seeds):
    running.LONGEST_SKIP_S = foreign.LONGEST_SKIP_S = 0.1
    program = Program(folder / "train.py", in_function=True)
    program.write(BEFORE, INSIDE, "k, n in zip(itertools.count(), job.steps())")
    unbroken = program.run()
    size = int(Path("/proc/self/statm").read_text().split()[0]) * resource.getpagesize()
    resource.setrlimit(resource.RLIMIT_AS, (size + (1 << 30),) * 2)
    for seed in seeds:
        print(seed, flush=True)
        os.environ["SAMESTEP_TRUST"] = str(int(seed % 5 > 0))
        try:
            program.run(
                unbroken, 7, saved=[b"\1" + damaged(unbroken.data[7][1:], random.Random(seed))]
            )
        except (DataError, UsageError):
            pass
        except Exception as error:  # The program itself may fail on the values that it gets.
            if any(each.name == "_restore" for each in extract_tb(error.__traceback__)):
                raise


@pytest.mark.slow
def test_damaged_carried_data_is_restored_or_refused(tmp_path):
    line = sys.executable, "-m", "tests.state.test_damaged_loads", tmp_path, "0", "200"
    root = Path(__file__).parents[2]
    child = subprocess.run(line, capture_output=True, text=True, cwd=root, timeout=600)
    assert (child.returncode, child.stdout.split()[-1:]) == (0, ["199"]), child.stderr[-3000:]


@pytest.mark.parametrize("seed", range(3))
def test_a_damaged_listing_is_read_or_refused(seed):
    rng, blocks = random.Random(seed), (Block(digest=bytes(16), size=8),) * 2
    body, count = msgspec.msgpack.encode(Listing(blocks, blocks, blocks)), 0
    for _ in range(300):
        with suppress(DataError):
            found = listing_in(bytes(8) + damaged(body, rng))
            assert all(type(x.digest) is bytes and 0 <= x.size < 1 << 40 for x in found.blocks)
            count += 1
    assert 0 < count < 300


@pytest.mark.parametrize("index", [-1, 1 << 20])
def test_a_generator_is_not_set_to_read_outside_its_buffer(index):
    twister = generators.get_state(np.random.RandomState(0))
    philox = generators.get_state(np.random.Generator(np.random.Philox(0)))
    twister["state"]["pos"] = philox[0]["buffer_pos"] = index
    for kind, state in ("RandomState", twister), ("Philox", philox):
        with pytest.raises(DataError, match="random generator"):
            generators.with_state(kind, state, None)


@pytest.mark.parametrize("stride", [1 << 62, -1 << 62, 9])
def test_a_view_stays_within_its_base(stride):
    base = ["new", 1, "array", ["elements", "uint8", [8], [bytes(8)]], [0]]
    with pytest.raises(DataError, match="outside"):
        Decoder(Saved({}), id).decode(
            ["new", 0, "view", base, False, "uint8", [5], 0, [stride]], ""
        )


if __name__ == "__main__":
    restore_damaged(Path(sys.argv[1]), range(*map(int, sys.argv[2:])))
