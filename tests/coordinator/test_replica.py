"""Replicas on real sockets and real SQLite files. The simulator covers the interleavings."""

import asyncio
import functools
import shutil
import sqlite3
import threading

import pytest
from replicas import Served, free_addresses, until

from samestep.core.errors import UsageError
from samestep.storage.ledger import DATABASE, most_advanced_log, read_log
from samestep.storage.rollback_guard import note_path, remove_note


class Cluster:
    def __init__(self, folder, size=3):
        self.addresses = free_addresses(size)
        self.folders = [folder / str(number) for number in range(size)]
        self.up = {}

    def start(self, *numbers):
        for n in numbers or range(len(self.folders)):
            self.up[n] = Served(self.addresses[n], self.addresses, self.folders[n])

    def stop(self, *numbers):
        for number in numbers or list(self.up):
            self.up.pop(number).close()

    async def leader(self):
        return (await until(lambda: [n for n, each in self.up.items() if each.leading]))[0]

    async def commit(self, *payloads):
        """Returns the whole log, once all that run have learned it."""
        leader = self.up[await self.leader()]
        log = [*leader.entries, *payloads]
        leader.replica.append(list(payloads))
        await until(lambda: all(each.entries == log for each in self.up.values()))
        return log

    async def wait_with(self, number, words):
        await until(lambda: words in (self.up[number].replica.waiting_for or ""))


@pytest.fixture
def cluster(tmp_path, request):
    cluster = Cluster(tmp_path, getattr(request, "param", 3))
    yield cluster
    for address in cluster.addresses:
        remove_note(address)


def on_a_loop(test):
    @functools.wraps(test)
    def run(cluster, **fixtures):
        async def main():
            try:
                await test(cluster, **fixtures)
            finally:
                cluster.stop()

        asyncio.run(main())

    return run


@pytest.mark.parametrize("cluster", [1, 3, 5], indirect=True)
@on_a_loop
async def test_entries_survive_a_resume_on_other_ports(cluster):
    cluster.start()
    await cluster.commit(b"a", b"")
    cluster.stop()
    old, cluster.addresses = cluster.addresses, free_addresses(len(cluster.addresses))
    cluster.start()
    assert await cluster.commit(b"c") == [b"a", b"", b"c"]
    replica = cluster.up[0].replica
    assert replica.read(2) == b"c"
    assert replica.read_range(1, 9) == [(1, b""), (2, b"c")]
    # It may have learned the entry from the others' syncs, before its own.
    await until(lambda: read_log(cluster.folders[0]).position.length == 3)
    assert list(read_log(cluster.folders[0]).payloads) == [b"a", b"", b"c"]
    assert not any(note_path(address).exists() for address in {*old} - {*cluster.addresses})


@on_a_loop
async def test_the_first_start_needs_everyone_and_says_so(cluster):
    cluster.start(0, 1)
    await cluster.wait_with(0, f"start {cluster.addresses[2]},")
    cluster.start(2)
    assert await cluster.commit(b"a") == [b"a"]


@on_a_loop
async def test_a_restarted_follower_deposes_nobody(cluster):
    cluster.start()
    await cluster.commit(b"a")
    leader = await cluster.leader()
    cluster.stop((leader + 1) % 3)
    await cluster.commit(b"b")
    cluster.start((leader + 1) % 3)
    assert await cluster.commit(b"c") == [b"a", b"b", b"c"]
    assert [len(each.terms) for each in cluster.up.values()].count(0) == 2
    assert len(cluster.up[leader].terms) == 1


@on_a_loop
async def test_killing_two_and_restarting_one_resumes(cluster):
    cluster.start()
    await cluster.commit(b"a")
    leader = await cluster.leader()
    cluster.stop(leader, (leader + 1) % 3)
    cluster.start((leader + 1) % 3)
    assert await cluster.commit(b"b") == [b"a", b"b"]


@pytest.mark.parametrize("damage", ["old", "empty", "corrupt"])
@on_a_loop
async def test_a_damaged_disk_cannot_outvote_a_commit(cluster, damage, tmp_path):
    """The story in which stock etcd loses the second entry."""
    cluster.start()
    await cluster.commit(b"10")
    cluster.stop(1)
    shutil.copytree(cluster.folders[1], tmp_path / "backup")
    cluster.start(1)
    await cluster.commit(b"15")
    cluster.stop(2)
    await until(lambda: not cluster.up[0].replica.waiting_for)
    await asyncio.sleep(0.1)
    await cluster.commit(b"20")
    cluster.stop()
    if damage == "corrupt":
        (cluster.folders[1] / DATABASE).write_bytes(b"noise" * 999)
    else:
        shutil.rmtree(cluster.folders[1])
    if damage == "old":
        shutil.copytree(tmp_path / "backup", cluster.folders[1])
    assert list(most_advanced_log(cluster.folders).payloads) == [b"10", b"15", b"20"]
    cluster.start(1, 2)
    await cluster.wait_with(2, f"start {cluster.addresses[0]},")
    await asyncio.sleep(0.2)
    assert not any(each.terms for each in cluster.up.values())
    cluster.start(0)
    assert await cluster.commit(b"30") == [b"10", b"15", b"20", b"30"]


@on_a_loop
async def test_an_empty_coordinator_copies_a_long_log_and_then_votes(cluster):
    cluster.start()
    await cluster.commit(*(b"%d" % n for n in range(5000)), *[bytes(200_000)] * 5)
    leader = await cluster.leader()
    wiped = (leader + 1) % 3
    cluster.stop(wiped)
    shutil.rmtree(cluster.folders[wiped])
    cluster.start(wiped)
    log = await cluster.commit(b"during")
    cluster.stop(leader)
    assert await cluster.commit(b"after") == [*log, b"after"]


@on_a_loop
async def test_only_a_leader_with_a_majority_is_confirmed(cluster):
    cluster.start()
    number = await cluster.leader()
    leader, answers = cluster.up[number], []
    leader.replica.confirm(lambda: answers.append("with"))
    await until(lambda: answers)
    cluster.stop((number + 1) % 3, (number + 2) % 3)
    leader.replica.confirm(lambda: answers.append("without"))
    await until(lambda: not leader.leading)
    assert answers == ["with"]


@on_a_loop
async def test_corruption_found_while_running_is_repaired_from_the_others(cluster):
    cluster.start()
    log = await cluster.commit(*(b"%d" % n for n in range(9000)))
    await until(lambda: read_log(cluster.folders[0]).position.length == 9000)
    for _ in range(2):
        log = await cluster.commit(b"more")
    with sqlite3.connect(cluster.folders[0] / DATABASE) as database:
        database.execute("UPDATE entries SET payload = x'00' WHERE number = 7")
    database.close()
    with pytest.raises(Exception, match="entry 7 is missing or fails its checksum"):
        cluster.up[0].replica.read(7)
    await until(lambda: list(cluster.folders[0].glob("corrupt-*")))
    await until(lambda: cluster.up[0].replica.read_range(7, 8) == [(7, b"7")])
    assert await cluster.commit(b"last") == [*log, b"last"]


@pytest.mark.parametrize("whose", [0, 1], ids=["the leader's", "a follower's"])
@on_a_loop
async def test_no_commit_waits_for_one_slow_disk(cluster, whose, monkeypatch):
    cluster.start()
    await cluster.commit(b"a")
    first = await cluster.leader()
    leader, ledger = cluster.up[first], cluster.up[(first + whose) % 3].replica._disk._ledger
    recovered, write = threading.Event(), ledger.write
    monkeypatch.setattr(ledger, "write", lambda writes: recovered.wait() and write(writes))
    try:
        with monkeypatch.context() as patch:
            patch.setattr(ledger, "read", None)  # A read would hold up the event loop.
            for length in range(2, 40):
                leader.replica.append([b"b"])
                await until(lambda: len(leader.entries) == length)  # noqa: B023
    finally:
        recovered.set()
    assert len(await cluster.commit(b"c")) == 40
    assert len(leader.terms) == 1


@pytest.mark.parametrize("cluster", [1], indirect=True)
@on_a_loop
async def test_a_full_disk_is_named_and_loses_nothing(cluster):
    cluster.start()
    await cluster.commit(b"a")
    served = cluster.up[0]
    database = served.replica._disk._ledger._writer
    database.execute("PRAGMA max_page_count = 1")  # SQLite's own way to run out of space.
    served.replica.append([bytes(99_999)])
    await cluster.wait_with(0, "disk is full; nothing is lost")
    assert (served.leading, served.entries) == (False, [b"a"])
    database.execute("PRAGMA max_page_count = 99999")
    assert await cluster.commit(b"c") == [b"a", bytes(99_999), b"c"]


@on_a_loop
async def test_mistaken_settings_are_named(cluster):
    first, second, _ = cluster.addresses
    cluster.start(0)
    with pytest.raises(UsageError, match="in use by another coordinator"):
        Served(second, cluster.addresses, cluster.folders[0])
    with pytest.raises(UsageError, match="must name"):
        Served(second, [first], cluster.folders[1])
    cluster.up[1] = Served(second, [first, second], cluster.folders[1])
    await cluster.wait_with(0, "give them all the same list")
    cluster.stop()
    with pytest.raises(UsageError, match="3 coordinators, not 1"):
        Served(first, [first], cluster.folders[0])


@on_a_loop
async def test_the_ledgers_of_two_jobs_are_never_merged(cluster):
    async def run_job(*payloads):
        cluster.start()
        await cluster.commit(*payloads)
        await until(lambda: all(read_log(x).position.length == 2 for x in cluster.folders))
        cluster.stop()

    await run_job(b"another", b"job")
    foreign = cluster.folders[0].rename(cluster.folders[0].with_name("foreign"))
    for folder in cluster.folders[1:]:
        shutil.rmtree(folder)
    await run_job(b"first", b"second")
    for folder in cluster.folders[:2]:
        shutil.rmtree(folder)
    foreign.rename(cluster.folders[0])
    cluster.start()
    for number in range(3):
        await cluster.wait_with(number, "ledgers of different jobs")
    assert not any(each.entries for each in cluster.up.values())
    cluster.stop(0)
    shutil.rmtree(cluster.folders[0])
    cluster.start(0)
    await until(lambda: all(each.entries == [b"first", b"second"] for each in cluster.up.values()))
