"""Large blocks use the same pages again, in a process that has the library as a worker does."""

import os
import subprocess
import sys

import pytest

from samestep.system import preloads

PRELUDE = """
import ctypes, os, random, resource, threading
from concurrent.futures import ThreadPoolExecutor
from samestep.system.kept import kept_pages

MIB, libc, pointer, number = 1 << 20, ctypes.CDLL(None), ctypes.c_void_p, ctypes.c_size_t
libc.free.argtypes = libc.malloc_usable_size.argtypes = [pointer]
libc.realloc.argtypes, libc.realloc.restype = [pointer, number], pointer

def take(size, fill=1):
    block = pointer()
    assert not libc.posix_memalign(ctypes.byref(block), number(64), number(size))
    return ctypes.memset(block, fill, size)

def faults():
    return resource.getrusage(resource.RUSAGE_THREAD).ru_minflt
"""


def run(program):
    environment = os.environ | {preloads.VARIABLE: preloads.preloaded()}
    done = subprocess.run(
        [sys.executable, "-c", PRELUDE + program], env=environment, capture_output=True, timeout=120
    )
    assert not done.returncode, done.stderr.decode()


def test_only_large_blocks_that_fit_are_served_and_only_to_the_thread_that_asked():
    run("""
with kept_pages(8 * MIB):
    libc.free(first := take(8 * MIB))
    others = [take(MIB - 1), take(9 * MIB), ThreadPoolExecutor().submit(take, MIB).result()]
others.append(take(MIB))
with kept_pages(64 * MIB):
    assert [take(3 * MIB) for _ in range(2)] == [first, first + 3 * MIB]
    others.append(take(3 * MIB))
    libc.free(first)
    assert take(2 * MIB) == first
assert not any(first <= each < first + 8 * MIB for each in others)
""")


def test_blocks_never_overlap_among_threads_forks_and_reallocations():
    run("""
def churn(seed):
    draws, held = random.Random(seed), []
    with kept_pages(24 * MIB):
        for turn in range(120):
            size, fill = draws.randint(MIB, 3 * MIB), seed * 60 + turn % 60
            held.append((take(size, fill), size, fill))
            if len(held) > 3:
                block, size, fill = held.pop(draws.randrange(4))
                assert libc.malloc_usable_size(block) >= size
                block = libc.realloc(block, size + 5) if turn % 5 == 0 else block
                assert ctypes.string_at(block, size).count(fill) == size
                libc.free(block)

with ThreadPoolExecutor(3) as pool:
    ends = [pool.submit(churn, seed) for seed in range(3)]
    for _ in range(10):
        if not (child := os.fork()):
            with kept_pages(24 * MIB):
                libc.free(take(MIB))
            os._exit(0)
        assert os.waitpid(child, 0)[1] == 0
    [each.result() for each in ends]
""")


def test_a_backward_pass_takes_no_fresh_page_for_a_large_gradient():
    pytest.importorskip("torch")
    run("""
import torch

weights, counts = torch.ones(12 * MIB, requires_grad=True), []
for _ in range(3):
    loss, before = weights[::1000].sum(), faults()
    with kept_pages(64 * MIB):
        loss.backward()
    counts.append(faults() - before)
    assert weights.grad.count_nonzero() == len(weights[::1000])
    weights.grad = None
assert counts[-1] < 12 < counts[0], counts
""")


@pytest.mark.parametrize("users", [None, "a.so", "a.so:b.so c.so"])
def test_a_workers_children_get_only_the_users_libraries(monkeypatch, users):
    monkeypatch.setattr(os, "environ", {preloads.VARIABLE: users} if users else {})
    os.environ[preloads.VARIABLE] = preloads.preloaded.__wrapped__()
    preloads.hide_from_children()
    assert os.environ.get(preloads.VARIABLE) == users


def test_a_holders_threads_take_their_copies_from_the_stretch_and_give_them_back():
    run("""
from samestep.worker.sharded.hands import Hands
from samestep.worker.sharded.holder import _private

def work():
    view = _private(3 * MIB)[MIB:]
    view[:] = 7
    found = view.ctypes.data - MIB, _private(3 * MIB).ctypes.data
    return lambda: places.append(found)

with kept_pages(8 * MIB):
    libc.free(first := take(8 * MIB))
places = []
for _ in range(3):
    with Hands(2) as hands:
        hands.give(work)
        hands.finish()
assert places == [(first, first + 3 * MIB)] * 3
assert len(_private(0)) == 0
""")
