"""`prepare` beside the program's threads, open files, socket settings and own containers."""

import asyncio
import gc
import multiprocessing
import os
import signal
import socket
import subprocess
import sys
import threading
import time
from collections import Counter, OrderedDict, UserDict, defaultdict, namedtuple
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager
from multiprocessing.pool import ThreadPool
from pathlib import Path
from queue import Queue

import numpy as np
import pytest

from samestep.core.errors import UsageError
from samestep.core.order.order import Order
from samestep.data.feed import Feed
from samestep.data.manifest import Manifest
from samestep.system.deadlock import Seclusion
from samestep.worker.prepare.preparers import Place, Preparers
from samestep.worker.prepare.value_file import PrepareError

DATA = Manifest.from_counts([1000])
ORDER = Order(DATA, seed=0, global_batch=8)


@contextmanager
def preparing(function, skips=(), count=2):
    with closing(Preparers(function, count, ORDER, Feed(DATA, ORDER, *skips), 100)) as preparers:
        preparers.start()
        yield lambda step, slot=0: preparers.value(Place(step, slot, 8), range(8))


def test_each_thread_gets_its_own_parts_value():
    places = [(step, slot) for step in range(12) for slot in range(8)]
    with preparing(lambda part: (part.step, part.slot)) as value, ThreadPoolExecutor(4) as threads:
        assert list(threads.map(lambda place: value(*place), places)) == places


def test_each_process_has_its_own_place_in_an_open_file(tmp_path):
    (tmp_path / "data").write_bytes(bytes(range(200)))
    with open(tmp_path / "data", "rb", 0) as data, open(tmp_path / "log", "wb", 0) as log:

        def prepare(part):
            log.write(b".")
            began = data.tell()
            data.seek(part.slot)
            return began, data.read(1)[0]

        data.seek(100)
        with preparing(prepare) as value:
            assert [value(0, slot) for slot in range(2)] == [(100, 0), (100, 1)]
            assert data.tell() == 100
            assert log.tell() >= 2


def test_a_default_time_out_is_not_the_preparers():
    socket.setdefaulttimeout(0.01)
    try:
        with preparing(lambda part: time.sleep(0.05) or part.step) as value:
            assert value(0) == 0
            time.sleep(0.3)  # They are idle for far longer than the time-out.
            assert value(50) == 50
    finally:
        socket.setdefaulttimeout(None)


def test_containers_of_any_class_arrive_at_any_depth():
    pair = namedtuple("Pair", "query passage")

    class Own(dict):
        pass

    def prepare(_part):
        tokens = pair(UserDict(ids=np.arange(2)), [Own(a=UserDict(b=1))])
        return tokens, OrderedDict(c=Counter("aa")), defaultdict(list, d=[(1,)])

    with preparing(prepare) as value:
        tokens, ordered, lists = value(0)
    assert (tokens.query["ids"].tolist(), tokens.passage) == ([0, 1], [{"a": {"b": 1}}])
    assert (type(tokens), type(tokens.passage[0])) == (pair, Own)
    assert (type(ordered), ordered["c"].most_common()) == (OrderedDict, [("a", 2)])
    assert (lists["d"], lists["new"]) == ([(1,)], [])


def test_a_packed_sequence_arrives_as_one():
    torch = pytest.importorskip("torch")
    rnn = torch.nn.utils.rnn
    with preparing(lambda _: rnn.pack_sequence([torch.ones(2), torch.ones(1)])) as value:
        packed = value(0)
    assert type(packed) is rnn.PackedSequence
    assert rnn.pad_packed_sequence(packed)[0].tolist() == [[1, 1], [1, 0]]


class Noted(dict):
    def __init__(self):
        self.note = "not among the items"


class Backwards(list):
    def __iter__(self):
        return reversed(self)


@pytest.mark.parametrize(
    ("name", "make"),
    [
        ("defaultdict", lambda: defaultdict(lambda: 7)),
        ("Noted", Noted),
        ("Backwards", lambda: Backwards([1, 2])),
        ("struct_time", lambda: time.gmtime(0)),
        ("Late", lambda: namedtuple("Late", "a")(1)),
    ],
)
def test_a_container_that_cannot_arrive_as_it_is_is_refused_by_name(name, make):
    with preparing(lambda _: [make()]) as value, pytest.raises(UsageError, match=name):
        value(0)


def test_a_skipped_step_is_not_prepared(tmp_path):
    with preparing(lambda part: (tmp_path / str(part.step)).touch(), [[(1, 3)]]) as value:
        for step in 0, 3:
            for slot in range(8):
                value(step, slot)
    assert {path.name for path in tmp_path.iterdir()} - {"4"} == {"0", "3"}


def test_two_processes_never_talk_over_one_connection():
    with (
        socket.create_server(("127.0.0.1", 0)) as server,
        socket.create_connection(server.getsockname()) as ours,
        server.accept()[0] as theirs,
    ):
        theirs.sendall(b"an answer that is meant for the program")
        with preparing(lambda _part: ours.recv(1)) as value:
            assert [value(0, slot) for slot in range(2)] == [b"", b""]  # As if it had been closed.
        assert ours.recv(9) == b"an answer"


def test_no_process_writes_over_anothers_lines(tmp_path):
    with open(tmp_path / "log", "w+b", 0) as log, preparing(lambda _: log.write(b"p")) as value:
        for slot in range(8):
            value(0, slot)
            log.write(b"w")
    text = (tmp_path / "log").read_bytes()
    assert text.count(b"w") == 8 <= text.count(b"p")
    with (
        open(tmp_path / "log", "r+b", 0) as log,
        preparing(lambda _: log.write(b"x")) as value,
        pytest.raises(PrepareError, match="Bad file descriptor"),
    ):
        value(0)
    assert (tmp_path / "log").read_bytes() == text


@pytest.mark.parametrize("kind", [socket.SOCK_STREAM, socket.SOCK_SEQPACKET, socket.SOCK_DGRAM])
def test_two_processes_never_ask_over_one_unix_socket(kind):
    ours, theirs = socket.socketpair(type=kind)
    with ours, theirs, preparing(lambda _: ours.send(b"?")) as value:
        with pytest.raises(PrepareError, match="BrokenPipe") as failure:
            value(0)
        assert "was open before the loop" in str(failure.value.__notes__)
        ours.send(b"!")
        assert theirs.recv(9) == b"!"


@pytest.mark.parametrize("family", [socket.AF_INET, socket.AF_UNIX])
@pytest.mark.parametrize("connects", [False, True])
def test_each_process_sends_datagrams_from_an_address_of_its_own(family, connects):
    with (
        socket.socket(family, socket.SOCK_DGRAM) as server,
        socket.socket(family, socket.SOCK_DGRAM) as client,
    ):
        for each in server, client:
            each.bind("" if family is socket.AF_UNIX else ("127.0.0.1", 0))
        address = server.getsockname()
        if connects:
            client.connect(address)

        def ask(part):
            if part.step == 0 and part.slot < 2:
                client.send(b"?") if connects else client.sendto(b"?", address)

        with preparing(ask) as value:
            value(0, 0), value(0, 1)
        assert len({client.getsockname(), server.recvfrom(1)[1], server.recvfrom(1)[1]}) == 3


def test_two_processes_never_read_one_pipe_but_may_write_to_it():
    reader, writer = os.pipe()
    with open(reader, "rb", 0) as answers, open(writer, "wb", 0) as log:
        with (
            preparing(lambda _: log.write(b".") and answers.read(1)) as value,
            pytest.raises(PrepareError, match="Bad file descriptor"),
        ):
            value(0)
        assert answers.read(1) == b"."


def test_prepare_may_use_an_event_loop_that_the_program_has_used():
    with closing(asyncio.new_event_loop()) as loop:

        def prepare(part):
            work = asyncio.to_thread(lambda: time.sleep(0.01) or part)
            return loop.run_until_complete(work).slot

        assert prepare(Place(0, 7, 8)) == 7
        with preparing(prepare) as value:
            assert [value(0, slot) for slot in range(8)] == list(range(8))
            assert prepare(Place(0, 7, 8)) == 7


def test_prepare_may_use_a_pool_of_threads_that_the_program_has_used():
    with ThreadPoolExecutor(1) as pool:
        assert pool.submit(abs, -1).result() == 1
        with preparing(lambda part: pool.submit(abs, -part.slot).result(60)) as value:
            assert [value(0, slot) for slot in range(8)] == list(range(8))


def test_a_program_that_prepare_starts_can_be_terminated():
    def prepare(_part):
        child = subprocess.Popen(["sleep", "20"])
        child.terminate()
        return child.wait()

    with preparing(prepare) as value:
        assert value(0) == -signal.SIGTERM


@pytest.mark.parametrize("count", [1, 2])
def test_each_process_has_its_own_connection_to_a_manager(count):
    def line(proxy):
        len(proxy)
        return os.fstat(proxy._tls.connection.fileno()).st_ino

    with multiprocessing.get_context("fork").Manager() as manager:
        cache = manager.dict(a=1)
        ours = line(cache)
        with preparing(lambda _: (line(cache), cache["a"]), count=count) as value:
            found = [value(0, slot) for slot in range(8)]
        assert {each for _, each in found} == {1}
        assert len({each for each, _ in found} - {ours}) == count


def test_a_queue_that_was_in_use_gets_what_a_process_puts():
    with closing(multiprocessing.get_context("fork").Queue()) as queue:
        queue.put("before")
        assert queue.get(timeout=120) == "before"
        with preparing(lambda _: queue.put("prepared")) as value:
            value(0)
            assert queue.get(timeout=120) == "prepared"


def test_prepare_may_use_a_pool_of_threads_that_is_frozen():
    with ThreadPoolExecutor(1) as pool, ExitStack() as stack:
        assert pool.submit(abs, -1).result() == 1
        gc.freeze()
        stack.callback(gc.unfreeze)
        with preparing(lambda part: pool.submit(abs, -part.slot).result(60)) as value:
            assert value(0, 3) == 3


@pytest.mark.parametrize("kind", [ThreadPool, ProcessPoolExecutor])
def test_a_pool_that_cannot_be_renewed_is_refused_by_name(kind):
    with kind(1) as pool:
        assert list(pool.map(abs, [-1])) == [1]
        with (
            preparing(lambda _: list(pool.map(abs, [-1]))) as value,
            pytest.raises(UsageError, match=kind.__name__),
        ):
            value(0)


def test_an_event_loop_that_another_thread_runs_is_refused_by_name():
    with closing(asyncio.new_event_loop()) as loop:
        (thread := threading.Thread(target=loop.run_forever)).start()
        try:

            def prepare(_part):
                return asyncio.run_coroutine_threadsafe(asyncio.sleep(0, 7), loop).result(60)

            assert prepare(None) == 7
            with preparing(prepare) as value, pytest.raises(UsageError, match="EventLoop"):
                value(0)
        finally:
            loop.call_soon_threadsafe(loop.stop)
            thread.join()


@pytest.mark.slow
def test_a_wait_for_a_thread_of_the_programs_is_refused_by_name():
    requests, answers = Queue(), Queue()

    def serve():
        for request in iter(requests.get, None):
            answers.put(request)

    def prepare(_part):
        requests.put(1)
        return answers.get()

    threading.Thread(target=serve, name="server", daemon=True).start()
    try:
        assert prepare(None) == 1
        with (
            preparing(prepare) as value,
            pytest.raises(ChildProcessError, match=r"for ever.*server"),
        ):
            value(0)
    finally:
        requests.put(None)


@pytest.mark.parametrize("way", ["sleeps", "times out", "has a thread"])
def test_polling_for_a_thread_of_the_programs_is_refused_by_name(monkeypatch, way):
    monkeypatch.setattr("samestep.worker.prepare.preparers._LOOK_EVERY_MS", 5)
    monkeypatch.setattr("samestep.worker.prepare.preparers._POLLING_S", 0.2)
    asked, answered = threading.Event(), threading.Event()

    def prepare(_part):
        asked.set()
        if way == "has a thread":
            threading.Timer(10**6, print).start()
        while not answered.wait({"sleeps": 0, "times out": 0.05}.get(way)):
            time.sleep(0.05)

    threading.Thread(target=lambda: asked.wait() and answered.set(), name="server").start()
    try:
        with preparing(prepare) as value, pytest.raises(ChildProcessError, match=r"poll.*server"):
            value(0)
    finally:
        asked.set()


@pytest.mark.parametrize("way", ["reads", "waits for a process"])
def test_a_process_in_touch_with_others_is_not_secluded(way):
    code = {
        "reads": "while True: os.read(0, 1); os.write(1, b'.'); time.sleep(0.05)",
        "waits for a process": "os.read(0, 1)",
    }
    command = [sys.executable, "-c", f"import os, time\n{code[way]}"]
    with subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0
    ) as child:
        try:
            while Path(f"/proc/{child.pid}/syscall").read_text().split()[1:4:2] != ["0x0", "0x1"]:
                time.sleep(0.01)
            seclusion = Seclusion(child.pid)
            for _ in range(3):
                assert way != "reads" or (child.stdin.write(b".") and child.stdout.read(1))
                assert seclusion.measure_s() == 0
        finally:
            child.kill()


@pytest.mark.parametrize("waker", ["a time-out", "its own thread", "another process"])
def test_a_wait_that_can_end_is_never_refused(monkeypatch, waker):
    monkeypatch.setattr("samestep.worker.prepare.preparers._LOOK_EVERY_MS", 5)
    shared = multiprocessing.get_context("fork").Semaphore(0)

    def prepare(part):
        if (part.step, part.slot) != (0, 0):
            return None
        if waker == "a time-out":
            threading.Event().wait(0.3)
        elif waker == "its own thread":
            with ThreadPoolExecutor(1) as pool:
                pool.submit(time.sleep, 0.3).result()
        else:
            shared.acquire()
        return 7

    with preparing(prepare) as value:
        (timer := threading.Timer(0.3, shared.release)).start()
        assert value(0) == 7
        timer.join()


HELD_ONCE = """
import os, threading, types
import numpy as np, samestep
shared = types.SimpleNamespace(samestep_scratch=True, lock=threading.Lock())
if not os.path.exists("held"):  # As if another thread had it at the moment of the fork.
    open("held", "w").close()
    shared.lock.acquire()
def prepare(part):
    with shared.lock:
        return float(part.ids.sum())
data, state = samestep.Manifest.from_counts([40]), {"w": np.zeros(1)}
with samestep.join(data, seed=3, global_batch=8, state=state) as job:
    for step, total in job.map_reduce(lambda part: {"g": part.prepared}, prepare=prepare):
        state["w"] += total["g"]
print("total", state["w"][0])
"""


@pytest.mark.slow
def test_a_lock_that_one_fork_finds_held_costs_only_that_worker(shell):
    (shell.folder / "train.py").write_text(HELD_ONCE)
    done = shell.run("run", "--dir", "run", "--coordinators", 1, "train.py")
    assert f"total {float(sum(range(40)))}" in done.out
    assert "would wait for ever" in done.err


def test_jagged_tensors_come_back_and_fit_together():
    torch = pytest.importorskip("torch")
    rows = [torch.ones(1, 2), torch.arange(6.0).view(3, 2)]

    def prepare(_):
        return [first := torch.nested.nested_tensor(rows, layout=torch.jagged), first * 2]

    with preparing(prepare) as value:
        first, second = value(0)
    assert [x.tolist() for x in (first + second).unbind()] == [(3 * x).tolist() for x in rows]


@pytest.mark.parametrize("count", [1, 2])
def test_each_array_arrives_as_a_plain_copy_of_its_own_whether_foreseen_or_not(count):
    table = np.arange(6).reshape(2, 3)
    with preparing(lambda _: [table.T, table.T, table[:, 1:]], count=count) as value:
        for step in 0, 1, 50:
            first, second, cut = value(step)
            first += 1
            assert (second.tolist(), cut.tolist()) == (table.T.tolist(), table[:, 1:].tolist())
            assert all(each.flags.c_contiguous for each in (first, second, cut))
