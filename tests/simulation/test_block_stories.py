"""The production `Swarm` alone, on links that have a speed. A byte here stands for a KiB."""

from collections import Counter, defaultdict
from unittest.mock import patch

import numpy as np
import pytest
from msgspec.structs import replace

from samestep.core import blocks
from samestep.core.entries import Machine, Placement, Shards, StateSource, View
from samestep.core.listing import Listing
from samestep.core.messages.blocks import BlockPart, Label
from samestep.protocol.member.blocks import assembly, download
from samestep.protocol.member.blocks.download import Stored
from samestep.protocol.member.blocks.routes import route
from samestep.protocol.member.blocks.swarm import Swarm, blocks_in

from .world import World

GIB, BYTES_A_SECOND, DELAY_S = 1 << 20, 1 << 18, 2e-4
COPY_S = GIB / BYTES_A_SECOND
LABEL = Label("state", 5)
STATE = np.random.default_rng(0).integers(0, 256, GIB, np.uint8)


@pytest.fixture(autouse=True)
def scaled():
    with (
        patch.object(blocks, "BLOCK_BYTES", blocks.BLOCK_BYTES >> 10),
        patch.object(assembly, "PART_BYTES", blocks.BLOCK_BYTES // 2),
        patch.object(download, "WINDOW_BYTES", download.WINDOW_BYTES >> 10),
    ):
        yield


class Host:
    """Its own `MemberPort`, and that port's network and disk."""

    def __init__(self, cluster, machine):
        self.cluster, self.machine, self.world = cluster, machine, cluster.world
        self.network = self.disk = self
        self.swarm, self.state, self.sends_until = Swarm(self, machine), None, 0.0
        self.swarm.on_damage = lambda sender: cluster.damage.append((sender, machine.id))

    def now(self):
        return self.world.now

    def allocate(self, size):
        return np.zeros(size, np.uint8)

    def soon(self, task):
        self.world.after(0, task)

    def compute(self, work, then):
        self.world.after(0.002, lambda: then(work()))

    def to_peer(self, machine, message, payload=None):
        cluster, payload = self.cluster, STATE[:0] if payload is None else payload
        cluster.sent[self.machine, machine] += len(payload)
        cluster.messages += 1
        if len(payload):
            self.sends_until = max(self.sends_until, self.now()) + len(payload) / BYTES_A_SECOND
        delay_s = DELAY_S + (self.sends_until - self.now() if len(payload) else 0)
        if (payload := cluster.tamper(message, payload)) is not None:
            self.world.after(delay_s, cluster.hosts[machine.id].swarm.receive, message, payload)

    def listing(self, step, digest, then):
        self.world.after(0.01, then, Listing(blocks_in(STATE)))

    def get(self, step, digest, block, offset, into, then):
        into[:] = STATE[offset : offset + block.size]
        self.cluster.read[self.machine] += block.size
        self.world.after(0.01, then, True)

    def got(self, state):
        self.state = state
        self.cluster.waiting -= 1


class Cluster:
    def __init__(self, zones, *, is_sharded=False):
        self.is_sharded = is_sharded
        self.world, self.views, self.messages, self.waiting = World(0), 0, 0, 0
        self.machines = tuple(Machine(n, f"a{n}", 1, "", zone) for n, zone in enumerate(zones))
        self.hosts = [Host(self, machine) for machine in self.machines]
        self.sent, self.read, self.damage = Counter(), Counter(), []
        self.tamper = lambda message, payload: payload
        self.own = lambda host, state: state

    def begin_view(self, donors=(0,), state=STATE, sizes=(), source=StateSource.LIVE):
        self.views, self.state, self.waiting = self.views + 1, state, 0
        needy = tuple(each.id for each in self.machines if each.id not in donors)
        givers = tuple(self.machines[each] for each in donors[:16])
        view = View(self.views, self.machines, 5, source, 1, givers, needy, (), "", 0, shared="s")
        view = (
            replace(view, shards=Shards(0, Placement(1, (), ()), ())) if self.is_sharded else view
        )
        for host in self.hosts:
            host.swarm.begin_view(self.views)
            host.state, host.sends_until = state, 0.0
            if host.machine.id in donors and source is StateSource.LIVE:
                host.swarm.offer(LABEL, self.own(host, state), sizes)
            else:
                self.waiting += 1
                stored = Stored(5, 1, pytest.fail)
                host.swarm.want(LABEL, route(view, host.machine), host.got, stored=stored)
        return self

    def copies(self):
        """How long it took, in the time that a GiB takes on one link."""
        assert self.world.run(100, lambda: not self.waiting)
        assert all(np.array_equal(host.state, self.state) for host in self.hosts)
        return self.world.now / COPY_S

    def most_peers(self):
        peers = defaultdict(set)
        for sender, recipient in self.sent:
            peers[sender].add(recipient)
        return max(map(len, peers.values()))


@pytest.mark.parametrize("machines", [2, 3, 6, 17, pytest.param(130, marks=pytest.mark.slow)])
def test_a_state_reaches_any_number_of_machines_in_about_one_copy(machines):
    cluster = Cluster([""] * machines).begin_view()
    assert cluster.copies() < 1.2
    assert cluster.sent.total() == (machines - 1) * GIB
    assert cluster.most_peers() <= 4


@pytest.mark.parametrize(("donors", "crossings"), [((0,), 2), ((0, 1), 1), ((0, 1, 2), 0)])
def test_a_state_enters_each_zone_that_lacks_it_once(donors, crossings):
    cluster = Cluster("abc" * 5).begin_view(donors)
    assert cluster.copies() < 1.2
    assert sum(n for (a, b), n in cluster.sent.items() if a.zone != b.zone) == crossings * GIB


@pytest.mark.parametrize("newcomers", [1, 2, 7, 16])
def test_a_sharded_jobs_donors_give_one_copy_together(newcomers):
    cluster = Cluster([""] * (16 + newcomers), is_sharded=True).begin_view(range(16))
    assert cluster.copies() < 1.3
    given = Counter()
    for (sender, _), size in cluster.sent.items():
        given[sender.id] += size
    assert [given[each] for each in range(16)] == [GIB / 16] * 16
    assert given.total() == newcomers * GIB


@pytest.mark.parametrize("zones", ["a" * 5, "a" * 9, "abc" * 3, "aabbccccc"])
def test_what_one_of_them_lacks_comes_from_the_one_that_made_the_list(zones):
    def with_own_header(host, state):
        is_first = zones.index(host.machine.zone) == host.machine.id
        return state if is_first else np.concatenate([state[: GIB // 4] ^ 1, state[GIB // 4 :]])

    cluster = Cluster(zones, is_sharded=True)
    cluster.own = with_own_header
    cluster.begin_view(range(4)).copies()


@pytest.mark.parametrize("zones", ["a", "aa", "a" * 21, "abc" * 4])
def test_a_shared_checkpoint_is_read_once_in_all(zones):
    cluster = Cluster(zones).begin_view(range(len(zones)), source=StateSource.CHECKPOINT)
    assert cluster.copies() < 1.3
    assert cluster.read.total() == GIB
    assert max(cluster.read.values()) <= 1.2 * GIB / min(len(zones), 16)
    assert len(zones) == 1 or cluster.most_peers() <= 4


def test_blocks_outlive_a_view_though_the_next_donor_has_another_header():
    cluster, sizes = Cluster("aaa"), [each.size for each in blocks_in(STATE)]
    for view in range(5):
        header = np.full(64 + 64 * (view // 2), 7, np.uint8)
        donors = (0, 1) if view // 2 == 1 else (1, 0)
        cluster.begin_view(donors, np.concatenate([header, STATE]), [len(header), *sizes])
        cluster.world.run(0.18 * COPY_S)
    assert cluster.waiting
    assert cluster.copies() < 1.1


@pytest.mark.parametrize("fault", ["lost", "damaged"])
def test_a_bad_block_is_neither_kept_nor_passed_on(fault):
    cluster, victim = Cluster("a" * 6), blocks_in(STATE)[-4]

    def tamper(message, payload):
        if isinstance(message, BlockPart) and message.block == victim and not message.offset:
            return payload ^ 1 if fault == "damaged" else None
        return payload

    sound, cluster.tamper = cluster.tamper, tamper
    cluster.begin_view().world.run(100)
    assert cluster.waiting == 5
    assert cluster.damage == [(0, 1)] * (fault == "damaged")
    cluster.tamper = sound
    cluster.sent.clear()
    cluster.begin_view().copies()
    assert cluster.sent.total() == 5 * victim.size


def test_equal_blocks_travel_once():
    cluster = Cluster("aa").begin_view(state=np.concatenate([STATE[:8192]] * 9))
    cluster.copies()
    assert cluster.sent.total() == 8192


def test_a_small_state_takes_one_request_and_one_answer():
    cluster = Cluster("a" * 9).begin_view(state=STATE[:1000], sizes=(64, 936))
    cluster.copies()
    assert cluster.messages == 2 * 8
