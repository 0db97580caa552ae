"""The data threads of several machines in one process, joined by real connections."""

import asyncio
import errno
import os
import random
import socket
from contextlib import suppress
from functools import partial
from itertools import count

import numpy as np
import pytest
from msgspec.structs import replace

from samestep.agent import _data_path, data_path, stripes
from samestep.core.entries import Machine, Placement, Sharding, StateSource, View, digest_of
from samestep.core.messages.peers import Greeting
from samestep.core.reduce import arithmetic, schedule, teams
from samestep.core.reduce.spec import Spec
from samestep.core.shards.cut import SHORTEST
from samestep.core.shards.specs import Specs
from samestep.protocol.layout import MachineLayout
from samestep.protocol.member.plans import Plans
from samestep.transport import _cipher, cipher
from samestep.transport.flow import Flow, flow_of
from samestep.transport.memory import region_of
from samestep.transport.tcp import Endpoint

from .records import SENT, flipped, forged

SECRET = b"secret"
MACHINES = 6
EARLY_BYTES = 2 << 20
PLACEMENT = Placement(2, (0, 1, 2), (0,), ((0, 1),))


class Agent:
    def __init__(self, loop, number):
        self.path = data_path.ThreadedDataPath(loop, SECRET, 10)
        self.path.connect(self)
        self.troubles = []
        server = Endpoint(loop, SECRET, Greeting, self._greeted, lambda *_: None).listen(
            "127.0.0.1:0"
        )
        self.machine = Machine(number, f"127.0.0.1:{server.getsockname()[1]}", 1, "")
        self.server = server

    def _greeted(self, link, greeting, _payload):
        self.path.stripes.accept(link, greeting, *greeting.stripe)

    def unreachable(self, machine, reason):
        self.troubles.append(reason)

    def damaged(self, attempt, sender):
        self.troubles.append("damaged")
        self.blamed = sender


class Job:
    """The tests share one, since data threads never end. Each attempt has a view of its own."""

    def __init__(self, loop):
        self.loop, self._numbers, self.running = loop, count(1), []
        self.agents = [Agent(loop, number) for number in range(MACHINES)]

    def enter(self, machines, slots, peers=()):
        """`machines` is a count of the job's own, or a list."""
        if isinstance(machines, int):
            machines = [agent.machine for agent in self.agents[:machines]]
        number = next(self._numbers)
        self.view = View(number, tuple(machines), 0, StateSource.FRESH, None, (), (), (), "", 0)
        self.slots, self.results, self.running, self.step = slots, {}, [], 0
        self.routing = teams.Routing()
        for agent in self.agents:
            agent.troubles.clear()
            agent.path.stripes.enter(len(machines), peers)
            agent.path.move_to(number, 0)
        self.loop.run_until_complete(asyncio.sleep(0))  # The agents review their links.

    def start(self, place, spec, leaves, spent=None):
        layout = MachineLayout(self.view, place, self.slots)
        own = leaves  # For a piece, the caller gives this machine's own.
        if spec.piece is None:
            held = (leaf for run in spec.leaves_of(layout.own_slots) for leaf in range(*run))
            own = {(leaf, leaf + 1): leaves[leaf].view(np.uint8) for leaf in held}
        plans = Plans(layout, lambda: PLACEMENT)
        plans.follow(self.routing)
        results, plan = self.results, plans.plan(spec)

        def done(result, checksum):
            results[place] = result, checksum

        attempt = self.view.number, self.step
        self.running.append(self.agents[place].path.start(attempt, plan, own, done, spent))
        return self.running[-1]

    def cancel(self):
        while self.running:
            self.running.pop().cancel()

    def until(self, condition):
        async def wait():
            while not condition():
                await asyncio.sleep(0.001)

        self.loop.run_until_complete(asyncio.wait_for(wait(), 30))


@pytest.fixture(scope="module")
def shared_job():
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(data_path, "_ADDERS", 2)
        patch.setattr(data_path, "_EARLY_BYTES", EARLY_BYTES)
        loop = asyncio.new_event_loop()
        job = Job(loop)
        yield job
        for agent in job.agents:
            agent.server.close()
        loop.close()


@pytest.fixture
def job(shared_job):
    yield shared_job
    shared_job.cancel()


def spec_of(op, leaves, first=0):
    return Spec("", "key", op, leaves[0].dtype.name, leaves[0].shape, False, (), first, len(leaves))


def expected(op, leaves):
    if op == "gather":
        return np.stack(leaves)
    dtype = leaves[0].dtype
    values = [leaf.astype(arithmetic.partial_dtype(dtype)) for leaf in leaves]
    while len(values) > 1:
        join = np.maximum if op == "max" else np.add
        values = [*map(join, values[::2], values[1::2]), *values[len(values) // 2 * 2 :]]
    total = values[0] / len(leaves) if op == "mean" else values[0]
    return total.astype(arithmetic.result_dtype(dtype, op))


def check(job, places, right):
    job.until(lambda: len(job.results) == places)
    for result, checksum in job.results.values():
        assert result.tobytes() == right.tobytes()
        assert checksum == arithmetic.checksum(right.tobytes())
    assert not any(agent.troubles for agent in job.agents)


@pytest.mark.parametrize("seed", range(60))
def test_every_machine_gets_the_bits_of_the_tree(job, monkeypatch, seed):
    """In teams or not, compressed or not, on one stripe or several, and with machines that lag."""
    choose, values = random.Random(seed), np.random.default_rng(seed)
    monkeypatch.setattr(teams, "TINY_BYTES", 0)
    monkeypatch.setattr(schedule, "MIN_SLICE_BYTES", choose.choice([64, 4096]))
    monkeypatch.setattr(schedule, "CHUNK_BYTES", choose.choice([2048, 1 << 18]))
    machines = choose.randint(1, MACHINES)
    slots = choose.randint(machines, 20)
    first = choose.choice([0, 0, choose.randrange(slots)])  # Machines before it have no leaves.
    dtype = arithmetic.DTYPES[choose.choice(["float32", "float32", "bfloat16", "float64", "int8"])]
    op, length = choose.choice(["sum", "mean", "max", "gather"]), choose.choice([1, 999, 100_003])
    leaves = [(values.normal(size=length) * 30).astype(dtype) for _ in range(first, slots)]
    job.enter(machines, slots)
    best, rival = (teams.Schedule(choose.choice([1, 2, 4, 8]), pairs) for pairs in (True, False))
    shares = bytes(choose.randint(4, 128) for _ in range(machines))
    job.routing = teams.Routing(best, shares, choose.choice([None, teams.Trial(rival, 4)]))
    for place in choose.sample(range(machines), machines):
        path = job.agents[place].path
        path.stripes.compresses = choose.random() < 0.6
        path.stripes._fast = choose.random() < 0.5
        job.start(place, spec_of(op, leaves, first), leaves)
        job.loop.run_until_complete(asyncio.sleep(choose.choice([0, 0.01])))
    check(job, machines, expected(op, leaves))


@pytest.mark.parametrize("seed", range(12))
def test_a_cancelled_transfer_never_reaches_the_next_attempt(job, seed):
    """The pool gives the same memory to each attempt as soon as it can."""
    length, choose = 6_000_000, random.Random(seed)
    old, new = ([np.full(length, first + n, np.float32) for n in range(3)] for first in (1, 10))
    job.enter(3, 3)
    for place in range(3):
        job.agents[place].path.has_moved()
        job.start(place, spec_of("sum", old), old)
    job.until(job.agents[choose.randrange(3)].path.has_moved)
    cancelled, finished = job.results, len(job.results)
    job.cancel()
    job.enter(3, 3)
    for place in range(3):
        job.start(place, spec_of("sum", new), new)
    check(job, 3, expected("sum", new))
    assert len(cancelled) == finished


class Relay:
    """Stands before a machine. It passes `limit` bytes on, and then calls `meddle` on the next."""

    def __init__(self, job, agent, limit, meddle):
        self._address, self._left, self._meddle = agent.machine.address.split(":"), limit, meddle
        self.struck = False
        self.server = job.loop.run_until_complete(asyncio.start_server(self._serve, "127.0.0.1"))
        address = f"127.0.0.1:{self.server.sockets[0].getsockname()[1]}"
        self.machine = Machine(agent.machine.id, address, 1, "")

    async def _serve(self, reader, writer):
        far_reader, far_writer = await asyncio.open_connection(*self._address)
        await asyncio.gather(self._copy(reader, far_writer), self._copy(far_reader, writer))

    async def _copy(self, reader, writer):
        with suppress(ConnectionError):
            while data := await reader.read(4096):
                self._left -= len(data)
                if self._left < 0 and not self.struck:
                    self.struck = True
                    data = await self._meddle(data)
                writer.write(data)
        writer.close()

    def end(self, job):
        job.cancel()
        job.enter(1, 1)
        self.server.close()
        job.until(lambda: len(asyncio.all_tasks()) <= 2)


def through_relay(job, limit, meddle, *, compresses=False):
    """Two machines sum 512 KiB. The second gets 256 KiB of a leaf, and then as much of the sum."""
    relay = Relay(job, job.agents[1], limit, meddle)
    leaves = [np.full(128 << 10, leaf + 1, np.float32) for leaf in range(2)]
    job.enter([job.agents[0].machine, relay.machine], 2)
    for place in range(2):
        job.agents[place].path.stripes.compresses = compresses
        job.agents[place].path.stripes._fast = False
        job.start(place, spec_of("sum", leaves), leaves)
    return relay


def test_a_peer_that_pauses_in_mid_chunk_neither_pins_nor_spoils_the_ended_attempts_memory(job):
    resume = asyncio.Event()

    async def hold(data):
        await resume.wait()
        return data

    relay = through_relay(job, 384 << 10, hold)
    job.until(lambda: relay.struck)
    job.loop.run_until_complete(asyncio.sleep(0.2))  # The thread reads the first half meanwhile.
    region, size, path = region_of(job.running[1].result), 512 << 10, job.agents[1].path
    job.cancel()
    path.move_to(job.view.number, 1)
    taken = []

    def takes_it_back():
        while path._pool.has(size):
            taken.append(path.allocate(size))
        return region in map(region_of, taken)

    job.until(takes_it_back)
    for memory in taken:
        memory[:] = 7
    resume.set()
    relay.end(job)
    job.loop.run_until_complete(asyncio.sleep(0.2))  # The thread reads the second half.
    assert all((memory == 7).all() for memory in taken)
    assert 1 not in job.results


@pytest.mark.parametrize(
    ("limit", "compresses"), [(100 << 10, False), (400 << 10, False), (20 << 10, True)]
)
def test_a_changed_bit_is_reported_and_gives_no_result(job, limit, compresses):
    async def flip(data):
        return bytes([data[0] ^ 1]) + data[1:]

    relay = through_relay(job, limit, flip, compresses=compresses)
    job.until(lambda: job.agents[1].troubles)
    assert (job.agents[1].troubles, job.agents[1].blamed) == (["damaged"], 0)
    assert 1 not in job.results
    relay.end(job)


def test_no_chunk_goes_to_a_peer_with_another_secret(job):
    heard, leaves = [], [np.ones(100_000, np.float32)] * 2
    stranger = Endpoint(
        job.loop, b"other", Greeting, lambda *all: heard.append(all), lambda *_: None
    )
    with stranger.listen("127.0.0.1:0") as server:
        machine = Machine(99, f"127.0.0.1:{server.getsockname()[1]}", 1, "")
        job.enter([job.agents[0].machine, machine], 2)
        job.start(0, spec_of("sum", leaves), leaves)
        job.until(lambda: job.agents[0].troubles)
        job.loop.remove_reader(server.fileno())
    assert not heard


@pytest.mark.parametrize(("round_trip_s", "factor"), [(0.0001, 1), (0.002, 1), (0.03, 15)])
def test_the_bytes_in_flight_follow_the_round_trip(job, monkeypatch, round_trip_s, factor):
    limits, leaves = [], [np.ones(1 << 20, np.float32)] * 3
    monkeypatch.setattr(stripes, "flow_of", lambda _: Flow(round_trip_s=round_trip_s))
    monkeypatch.setattr(stripes, "limit_in_flight", lambda _, size: limits.append(size))
    job.enter(3, 3)
    for place in range(3):
        job.start(place, spec_of("sum", leaves), leaves)
    check(job, 3, expected("sum", leaves))
    assert len(limits) >= 6
    assert limits == pytest.approx([factor * (2 << 20)] * len(limits), rel=0.01)


class RawPeer:
    """Writes chunks by hand, on a connection that has passed the handshake."""

    def __init__(self, job, agent):
        self._job, (self.socket, theirs) = job, socket.socketpair()
        self._ours, receiving = cipher.sending(bytes(16)), cipher.receiving(bytes(16))
        thread = agent.path.stripes._deal(0, 1, incoming=True)
        _data_path.add_receiver(agent.path._engine, thread, receiving, theirs.detach(), 77)
        self.socket.setblocking(False)

    def frame(self, spec, payload, *, index=0, sender=0, is_result=False, size=None, view=None):
        size, wire_size = size or len(payload), len(payload)
        view = self._job.view.number if view is None else view
        names = view, 0, digest_of(spec), index, sender, is_result
        header = np.array([*names, 0, size, wire_size, arithmetic.checksum(payload)], np.uint64)
        return _cipher.seal(self._ours, header.tobytes()) + _cipher.seal(self._ours, payload)

    def is_dropped(self):
        try:
            return not self.socket.recv(1)
        except OSError as error:
            return isinstance(error, ConnectionResetError)


@pytest.mark.parametrize("early", [False, True])
@pytest.mark.parametrize(
    "wrong",
    [{"is_result": True}, {"is_result": False}, {"index": 10**9}, {"sender": 2**63}],
    ids=str,
)
def test_a_chunk_that_fits_no_route_is_reported_and_harms_nobody(job, wrong, early):
    """The last machine contributes nothing and owns no slice, so it has no connection out."""
    leaves, agent = [np.ones(16 << 10, np.float32)], job.agents[MACHINES - 1]
    job.enter(MACHINES, MACHINES)
    specs = (replace(spec_of("broadcast", leaves), key=str(key)) for key in count())
    plans = Plans(MachineLayout(job.view, MACHINES - 1, MACHINES))
    spec = next(each for each in specs if not any(r.children for r in plans.plan(each).routes))
    peer = RawPeer(job, agent)
    with peer.socket:
        if not early:
            running = job.start(MACHINES - 1, spec, leaves)
            job.until(lambda: running.result is not None)
        peer.socket.sendall(peer.frame(spec, bytes(64), **wrong))
        if early:
            job.until(agent.path.has_moved)
            job.start(MACHINES - 1, spec, leaves)
        job.until(lambda: agent.troubles and (early or peer.is_dropped()))
    assert (agent.troubles, agent.blamed) == (["damaged"], 77)


HEAD = 80 + _cipher.TAG_BYTES
TRICKS = {
    "none": lambda _old, chunk, _later: chunk,
    "a bit of the header": lambda _old, chunk, _later: flipped(chunk, 66)[:HEAD],
    "a bit of the header's tag": lambda _old, chunk, _later: flipped(chunk, HEAD - 1),
    "a bit of the payload's tag": lambda _old, chunk, _later: flipped(chunk, -1),
    "a right checksum": lambda _old, chunk, _later: forged(chunk),
    "repeated": lambda old, chunk, _later: old + chunk,
    "reordered": lambda _old, chunk, later: later + chunk,
    "another's payload": lambda old, chunk, _later: chunk[:HEAD] + old[HEAD:],
    "cut": lambda _old, chunk, later: chunk[:-32] + later,
}


@pytest.mark.parametrize("is_result", [False, True])
@pytest.mark.parametrize("trick", TRICKS)
def test_a_chunk_counts_only_whole_and_at_its_place_in_the_stream(job, trick, is_result):
    """The chunks before and after it have the same payload, and are of an attempt that is over."""
    job.enter(2, 2)
    leaves = [np.tile(SENT.view(np.int64), 4096)] * 2
    spec = spec_of("max", leaves)
    (route,) = Plans(MachineLayout(job.view, 0, 2)).plan(spec).routes
    place = int((route.parent is None) == is_result)
    agent, peer = job.agents[place], RawPeer(job, job.agents[place])
    frame = partial(peer.frame, spec, leaves[0].tobytes(), sender=1 - place, is_result=is_result)
    old, chunk, later = frame(view=0), frame(), frame(view=0)
    running = job.start(place, spec, leaves)
    job.until(lambda: running.result is not None)
    with peer.socket:
        with suppress(ConnectionError):
            stream = old + TRICKS[trick](old, chunk, later)
            job.loop.run_until_complete(job.loop.sock_sendall(peer.socket, stream))
        job.until(lambda: job.results or (agent.troubles and peer.is_dropped()))
    if trick == "none":
        check(job, 1, leaves[0])
    else:
        assert (agent.troubles, agent.blamed, job.results) == (["damaged"], 77, {})


def test_a_cipher_that_a_thread_has_taken_is_of_no_more_use_to_the_loop(job):
    """Both would otherwise count on from the same nonce."""
    ours, (near, far) = cipher.sending(bytes(16)), socket.socketpair()
    path = job.agents[0].path
    sender = _data_path.new_sender(path._engine, path.stripes._deal(0, 1, incoming=False), 10**9)
    _data_path.connect_sender(sender, ours, near.detach())
    with far, pytest.raises(ConnectionError):
        _cipher.seal(ours, b"text")


def test_a_thread_sends_nothing_under_a_key_that_is_used_up(job, monkeypatch):
    monkeypatch.setattr(cipher, "MOST_RECORDS", 5)
    leaves = [np.ones(1 << 20, np.float32)] * 2
    job.enter(2, 2)
    job.agents[0].path.stripes._fast = False
    job.start(0, spec_of("sum", leaves), leaves)
    job.until(lambda: job.agents[0].troubles == [os.strerror(errno.EKEYEXPIRED)])


def test_a_header_cannot_place_its_bytes_in_a_result_that_the_receiver_computes(job):
    """A relay could withhold the rest of the payload, so that its tag is never checked."""
    job.enter(2, 2)
    leaves = [np.ones(1 << 16, np.float32)] * 2
    spec = spec_of("sum", leaves)
    routes = [Plans(MachineLayout(job.view, at, 2)).plan(spec).routes[0] for at in range(2)]
    owner = [route.parent for route in routes].index(None)
    running, peer = job.start(owner, spec, leaves), RawPeer(job, job.agents[owner])
    job.until(lambda: running.result is not None)
    with peer.socket:
        result = bytes(4 * routes[owner].stop)
        peer.socket.sendall(peer.frame(spec, result, sender=2**64 - 1, is_result=True)[:1000])
        job.until(lambda: peer.is_dropped() and job.agents[owner].troubles == ["damaged"])


@pytest.mark.parametrize("size", [(64 << 20) + 1, 2**64 - 1])
def test_a_header_that_asks_for_more_than_its_chunk_costs_the_connection(job, size):
    """That is known only once the reduction has begun. Until then the chunk takes no memory."""
    job.enter(2, 2)
    leaves = [np.ones(1 << 16, np.float32)] * 2
    peer, spec = RawPeer(job, job.agents[0]), spec_of("sum", leaves)
    with peer.socket:
        peer.socket.sendall(peer.frame(spec, b"", size=size))
        job.start(0, spec, leaves)
        job.until(lambda: peer.is_dropped() and job.agents[0].troubles == ["damaged"])


@pytest.mark.slow
def test_an_early_chunk_may_be_larger_than_64_mib(job, monkeypatch):
    """A machine that holds many subtrees sends them all in one chunk."""
    monkeypatch.setattr(schedule, "CHUNK_BYTES", 1 << 30)
    leaves = [np.full(((64 << 20) + 4096) // 2, leaf + 1, np.float32) for leaf in range(2)]
    job.enter(2, 2)
    job.agents[0].path.stripes.compresses = False
    job.start(0, spec_of("sum", leaves), leaves)
    links = job.agents[0].path.stripes._stripes

    def has_sent_the_header():
        return any(x.socket and flow_of(x.socket).acknowledged_bytes > 4096 for x in links.values())

    job.until(lambda: job.agents[1].troubles or has_sent_the_header())
    job.loop.run_until_complete(asyncio.sleep(0.1))  # The thread reads it.
    job.start(1, spec_of("sum", leaves), leaves)
    job.until(lambda: job.agents[1].troubles or len(job.results) == 2)
    assert not job.agents[1].troubles
    check(job, 2, expected("sum", leaves))


def test_connections_outlive_a_view_that_ends_within_a_sum(job, monkeypatch):
    def connections():
        return {(at, x.number) for at in job.agents for x in at.path.stripes._stripes.values()}

    leaves = [np.full(4 << 20, leaf + 1, np.float32) for leaf in range(3)]
    for agent in job.agents:  # Each peer gets one connection.
        monkeypatch.setattr(agent.path.stripes, "measure", lambda: None)
        agent.path.stripes._fast = False
    ids, made = [agent.machine.id for agent in job.agents[:3]], []
    job.enter(3, 3)
    for place in range(3):
        job.start(place, spec_of("sum", leaves), [-leaf for leaf in leaves])
    job.until(lambda: len(connections()) == 6)
    for peers in ids, ids[:2]:
        made.append(connections())
        job.cancel()
        job.enter(3, 3, peers)
        kept = connections()
        assert kept <= made[-1] and len(kept) == 2 * len(peers)
        for place in range(3):
            job.start(place, spec_of("sum", leaves), leaves)
        check(job, 3, expected("sum", leaves))


def test_a_connection_that_has_failed_is_dialled_again_in_the_same_view(job):
    """The view goes on if the peer was following, and it may contribute again later."""

    async def reset(_data):
        raise ConnectionError

    relay = through_relay(job, 100 << 10, reset)
    job.until(lambda: job.agents[0].troubles)
    job.cancel()
    job.agents[0].troubles.clear()
    job.step, leaves = 1, [np.full(128 << 10, leaf + 1, np.float32) for leaf in range(2)]
    for place in range(2):
        job.agents[place].path.move_to(job.view.number, job.step)
        job.start(place, spec_of("sum", leaves), leaves)
    check(job, 2, expected("sum", leaves))
    relay.end(job)


def test_early_chunks_beyond_the_room_stay_in_their_socket_until_their_attempt_ends(job):
    job.enter(2, 2)
    peer, spec = RawPeer(job, job.agents[0]), spec_of("sum", [np.ones(1, np.float32)])
    rest = memoryview(
        b"".join(peer.frame(spec, bytes(1 << 18)) for _ in range(3 * EARLY_BYTES >> 18))
    )
    whole = len(rest)

    def sent():
        nonlocal rest
        with suppress(BlockingIOError):
            rest = rest[peer.socket.send(rest) :]
        return whole - len(rest)

    with peer.socket:
        job.until(lambda: sent() > EARLY_BYTES - (1 << 18))
        for _ in range(100):
            job.loop.run_until_complete(asyncio.sleep(0.001))
            assert sent() < EARLY_BYTES + (1 << 20)
        job.enter(2, 2)
        job.until(lambda: sent() == whole)


def test_a_machine_that_lags_by_more_than_its_room_still_gets_the_sum(job):
    leaves = [np.full(2 * EARLY_BYTES, leaf + 1, np.float32) for leaf in range(2)]
    job.enter(2, 2)
    job.agents[1].path.has_moved()
    job.start(0, spec_of("sum", leaves), leaves)
    job.until(job.agents[1].path.has_moved)
    job.loop.run_until_complete(asyncio.sleep(0.2))  # The room fills up.
    job.start(1, spec_of("sum", leaves), leaves)
    check(job, 2, expected("sum", leaves))


def bytes_sent_for(job, vector):
    """Compresses a broadcast, which must arrive with every bit."""
    job.enter(2, 2)
    for place in range(2):
        job.agents[place].path.stripes.compresses = True
        job.start(place, spec_of("broadcast", [vector]), [vector])
    check(job, 2, vector)
    return bytes_sent(job, 0)


def bytes_sent(job, place):
    links = job.agents[place].path.stripes._stripes.values()
    job.until(lambda: not any(flow_of(each.socket).waiting for each in links))
    return sum(flow_of(each.socket).acknowledged_bytes for each in links)


@pytest.mark.parametrize("seed", range(8))
def test_compression_keeps_every_bit_pattern(job, seed):
    """Stretches of noise, NaNs among it, lie between others that have few bits set."""
    values = np.random.default_rng(seed)
    masks = values.choice([0, 0xFF, 0xFF80_0000, 0x83FF_FFFF, 0x7F80_00FF, 2**32 - 1], 300)
    masks[:20] = 0  # Or the coder could give up at once.
    words = values.integers(2**32, size=(300, 700)) & masks[:, None]
    words *= values.random(words.shape) < values.choice([0.1, 0.5, 1], (300, 1))
    vector = words.astype(np.uint32).ravel().view(np.uint8)[: -seed - 1]
    assert bytes_sent_for(job, vector) < vector.nbytes * 0.95


@pytest.mark.parametrize(("dtype", "most"), [("float32", 0.87), ("bfloat16", 0.44)])
def test_compression_shrinks_gradients(job, dtype, most):
    values = np.random.default_rng(0).normal(size=1 << 18)
    vector = values.astype(arithmetic.DTYPES[dtype]).astype(np.float32)
    assert bytes_sent_for(job, vector) < vector.nbytes * most


def test_compression_shrinks_bfloat16_gradients(job):
    vector = np.random.default_rng(0).normal(size=1 << 19).astype(arithmetic.DTYPES["bfloat16"])
    assert bytes_sent_for(job, vector) < vector.nbytes * 0.73


def test_compression_keeps_every_bfloat16_in_either_half_of_a_word(job):
    """Each is near its like, as in a gradient, and then among values that are far from it."""
    draws, every = np.random.default_rng(0), np.arange(1 << 16, dtype=np.uint16)
    alike = np.stack([every, every ^ draws.integers(1 << 8, size=1 << 16, dtype=np.uint16)], 1)
    among = np.full((2, 1 << 16, 8), 0x3C00, np.uint16)
    among[0, :, 0] = among[1, :, 1] = draws.permutation(every)
    vector = np.concatenate([each.ravel() for each in (alike, alike[:, ::-1], among)])
    assert bytes_sent_for(job, vector) < vector.nbytes * 0.8


def test_a_pieces_sum_goes_only_to_its_holders_and_zeros_go_nowhere(job):
    specs, zeros = Specs(Sharding(1, (1 << 20,), b"\1", 2)), np.zeros(1 << 20, np.float32)
    job.enter(3, 3)
    for place, leaves in (0, {}), (2, {(0, 1): zeros.view(np.uint8)}):
        job.start(place, specs.subtree(0, (2, 3), zeros.nbytes), leaves)
    check(job, 1, zeros)
    assert job.results.keys() == {0} and not job.running[1].result.size
    total = np.full(1 << 20, -0.0, np.float32)
    job.results.clear()
    for place, leaves in (0, {(0, 1): total.view(np.uint8)}), (1, {}):
        job.start(place, specs.total(0), leaves)
    check(job, 2, total)
    assert job.results.keys() == {0, 1}
    plan = Plans(MachineLayout(job.view, 0, 3), lambda: PLACEMENT).plan(specs.total(0))
    assert plan.machines == [*job.view.machines[:2]]
    assert bytes_sent(job, 2) < zeros.nbytes / 100


@pytest.mark.parametrize("team", [1, 2, 8])
def test_a_difference_is_passed_on_to_every_machine(job, team):
    vector = np.frombuffer(np.random.default_rng(team).bytes(700_001), np.uint8).copy()
    spec = Specs(Sharding(1, (1 << 20,), b"\1", 2)).difference(0, len(vector))
    spent = []
    job.enter(MACHINES, MACHINES)
    job.routing = teams.Routing(teams.Schedule(team))
    job.start(0, spec, {(0, 1): vector}, partial(spent.append, True))
    for place in range(1, MACHINES):
        job.start(place, spec, {})
    check(job, MACHINES, vector)
    job.until(lambda: spent)


def test_noise_is_sent_as_it_is(job):
    vector = np.frombuffer(np.random.default_rng(0).bytes(1 << 20), np.uint8).copy()
    assert bytes_sent_for(job, vector) < vector.nbytes * 1.01


@pytest.mark.parametrize("length", [0, 1, 2047, 30_000, (1 << 16) - 8])
@pytest.mark.parametrize("byte", [b"\0", b"\1", b"\xff"])
def test_bytes_that_no_coder_wrote_are_reported_and_harm_nobody(job, byte, length):
    job.enter(2, 2)
    peer, spec = RawPeer(job, job.agents[0]), spec_of("sum", [np.ones(1, np.float32)])
    with peer.socket:
        peer.socket.sendall(peer.frame(spec, byte * length, size=1 << 16))
        job.until(lambda: job.agents[0].troubles == ["damaged"])


@pytest.mark.parametrize(
    ("bytes_a_second", "other_host", "compresses"),
    [(5e8, True, True), (3e9, True, False), (1e8, False, True), (5e8, False, False)],
)
def test_chunks_are_compressed_only_for_a_wire_that_is_slower_than_the_coder(
    job, monkeypatch, bytes_a_second, other_host, compresses
):
    leaves, links = [np.ones(1 << 18, np.float32)] * 2, job.agents[0].path.stripes
    if other_host:
        monkeypatch.setattr(stripes, "leaves_host", lambda _: True)
    job.enter(2, 2)
    links.compresses, links._fast = not compresses, False
    for place in range(2):
        job.start(place, spec_of("sum", leaves), leaves)
    check(job, 2, expected("sum", leaves))
    flow = Flow(acknowledged_bytes=10**8, wire_s=1e8 / bytes_a_second)
    monkeypatch.setattr(stripes, "flow_of", lambda _: flow)
    links.measure()
    assert links.compresses == compresses


@pytest.mark.parametrize("other_host", [False, True])
def test_a_link_to_another_host_counts_as_slow_until_it_is_measured(job, monkeypatch, other_host):
    leaves, links = [np.ones(1 << 18, np.float32)] * 2, job.agents[0].path.stripes
    monkeypatch.setattr(stripes, "leaves_host", lambda _: other_host)

    def connect():
        job.enter(2, 2)
        for place in range(2):
            job.start(place, spec_of("sum", leaves), leaves)
        check(job, 2, expected("sum", leaves))

    job.enter(2, 2)
    links.compresses, links._rate = False, 0.0
    connect()
    assert (links.compresses, links.link_rate()) == (other_host, 0 if other_host else np.inf)
    monkeypatch.setattr(stripes, "flow_of", lambda _: Flow(acknowledged_bytes=10**8, wire_s=0.01))
    links.measure()
    connect()
    assert (links.compresses, links.link_rate()) == (False, np.inf)


def test_gradients_that_take_turns_do_not_hide_that_new_weights_fill_the_link(job, monkeypatch):
    leaves, links = [np.ones(1 << 20, np.float32)] * 2, job.agents[0].path.stripes
    monkeypatch.setattr(stripes, "leaves_host", lambda _: True)
    job.enter(2, 2)
    for place in range(2):
        job.start(place, spec_of("sum", leaves), leaves)
    check(job, 2, expected("sum", leaves))
    flow = Flow(acknowledged_bytes=10**10, wire_s=1)
    monkeypatch.setattr(stripes, "flow_of", lambda _: flow)
    spec = Specs(Sharding(1, (1 << 20,), b"\1", 2)).difference(0, leaves[0].nbytes)
    job.start(0, spec, {(0, 1): leaves[0].view(np.uint8)})
    flow = Flow(acknowledged_bytes=10**10 + 10**7, wire_s=2)
    links.measure()
    assert links.compresses and links.link_rate() < 1e8


def test_a_small_models_pieces_go_through_the_coder(job):
    specs, size = Specs(Sharding(1, (SHORTEST,), b"\1", 2)), 2 * SHORTEST
    job.enter(3, 3)
    plans = Plans(MachineLayout(job.view, 0, 3), lambda: PLACEMENT)
    for spec in specs.subtree(0, (1, 2), size), specs.total(0), specs.difference(0, size):
        assert plans.plan(spec).large


@pytest.mark.parametrize("compresses", [False, True])
def test_contributions_are_not_read_once_they_are_spent(job, compresses):
    leaves = list(np.random.default_rng(0).standard_normal((3, 3 << 20), np.float32))
    right, spec, spent = expected("sum", leaves), spec_of("sum", leaves), []

    def ruin(place):
        leaves[place][:] = np.nan
        spent.append(place)

    job.enter(3, 3)
    for place in range(3):
        job.agents[place].path.stripes.compresses = compresses
        job.start(place, spec, leaves, lambda place=place: ruin(place))
        job.loop.run_until_complete(asyncio.sleep(0.05))
        assert place == 2 or not spent  # Each owns chunks that need the last machine's leaf.
    check(job, 3, right)
    job.until(lambda: sorted(spent) == [0, 1, 2])
    assert not any(running.inputs for running in job.running)
