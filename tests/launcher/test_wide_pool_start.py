"""Many machines wait at one pool's shared folder, which is slow. No process is started."""

import asyncio
import signal
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from itertools import count
from pathlib import Path
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from samestep.client import Client, NoLeader, Target
from samestep.core.errors import Exit, Unavailable, UsageError
from samestep.core.launches import Launch
from samestep.core.messages.status import CoordinatorStatus, Presence, StatusRequest
from samestep.core.seats import Seats
from samestep.launcher import own_set, set_watch
from samestep.launcher.commands import Commands
from samestep.launcher.options import AgentOptions
from samestep.launcher.supervisor import RunResult
from samestep.storage import pool_sets
from samestep.transport.handshake import PROTOCOL
from samestep.transport.tcp import Endpoint
from tests.coordinator.replicas import Served, free_addresses, until

SECRET = "a secret that is long enough for a job"


@pytest.fixture(autouse=True)
def no_processes(monkeypatch):
    """A machine's part ends with the number of the set that it has joined or formed."""
    monkeypatch.setenv("SAMESTEP_SECRET", SECRET)
    handlers = SimpleNamespace(signal=lambda *_: None, SIGTERM=signal.SIGTERM)
    monkeypatch.setattr(own_set, "signal", handlers)
    monkeypatch.setattr(own_set, "_serve_set", lambda *x: RunResult(Exit.STOPPED, x[2].number))


@pytest.fixture
def shared(tmp_path):
    return tmp_path / "shared"


@pytest.fixture
def requests(shared, monkeypatch):
    """Counts those that threads other than the test's make to the shared folder."""
    counts, lock = Counter(), threading.Lock()

    def watch(owner, name):
        real = getattr(owner, name)

        def counted(path, *rest):
            if path.is_relative_to(shared) and threading.current_thread().name != "MainThread":
                with lock:
                    counts["all"] += 1
                    counts[name, path.name] += 1
                time.sleep(0.002)
            return real(path, *rest)

        monkeypatch.setattr(owner, name, counted)

    watch(Path, "iterdir"), watch(Path, "read_bytes"), watch(pool_sets, "write_durably")
    return counts


def formed(shared, address="127.0.0.1:1", **facts):
    sign = pool_sets.Sign(1, "first", Seats.of([address]), PROTOCOL, folder=str(shared))
    sign = replace(sign, **facts)
    assert pool_sets.form(shared, sign)
    return sign


def machine(shared, number, pool, timeout_s):
    (home := shared.with_name(f"machine-{number}")).mkdir()
    options = AgentOptions([__file__], pool=pool, machine_timeout=timeout_s, checkpoint_dir=shared)
    launch = Launch.of(None, options.command, None, is_pool=True)
    facts = {"secret_file": None, "addresses": [], "coordinators": (), "crew": 0, "host": "other"}
    commands = Commands(
        options=options, folder=home, machines=options.machines(), launch=launch, **facts
    )
    return own_set.serve_pool(commands, shared, seats=3, port=13000).reason


@contextmanager
def leader(answer):
    """Gives the address of one that passes each link and its answer to `answer`."""
    loop, (address,) = asyncio.get_running_loop(), free_addresses(1)

    def receive(link, question, _payload):
        own = CoordinatorStatus(address)
        answer(link, Presence(question.serial, own, Seats.of([address]), leads=True))

    endpoint = Endpoint(loop, SECRET.encode(), StatusRequest, receive, lambda *_: None)
    with endpoint.listen(address) as server:
        yield address
        loop.remove_reader(server.fileno())


@pytest.mark.slow
def test_each_machine_of_a_wide_pool_makes_few_requests_until_it_is_let_in(shared, requests):
    sign, machines = formed(shared), 128
    with ThreadPoolExecutor(machines) as threads:
        joined = [threads.submit(machine, shared, at, "248-496", 4) for at in range(machines)]
        for beat in count():  # The set is busy, and at first answers no knock.
            pool_sets.show(shared, replace(sign, knocks=pool_sets.knocks(shared) * (beat > 5)))
            if all(each.done() for each in joined):
                break
            time.sleep(1)
    assert {each.result() for each in joined} == {1}
    assert requests["iterdir", "shared"] == 0
    assert requests["write_durably", "samestep.probe"] < machines
    assert requests["all"] < 40 * machines


def test_the_probe_is_written_once_in_a_time_out_and_before_the_verdict(shared, monkeypatch):
    formed(shared)
    monkeypatch.setattr(set_watch.time, "monotonic", count().__next__)
    watch, probes = set_watch.Watch(shared, timeout_s=10), []
    monkeypatch.setattr(pool_sets, "require_writable", lambda _: probes.append(looks))
    looks = 0
    while watch.look() or not watch.is_vacant:
        looks += 1
    assert len(probes) == 3 and probes[-1] == looks


def test_a_machine_whose_first_call_is_under_way_is_not_stranded(shared):
    formed(shared, is_short=True)
    watch = set_watch.Watch(shared, timeout_s=10, least=2)
    watch.look()
    watch.look(is_stranded=True)
    assert not list(shared.glob("samestep.stranded-*"))


@pytest.mark.slow
@pytest.mark.parametrize("case", ["slow store", "lost mount", "copy", "silent"])
def test_a_set_that_does_not_show_itself_is_spared_while_its_leader_answers(
    shared, case, monkeypatch
):
    if case == "lost mount":
        monkeypatch.setattr(set_watch, "_SPARED_TIMEOUTS", 1, raising=False)
    answers = []

    def answer(link, word):
        answers.extend([word] * bool(word.serial))
        if case != "silent":
            link.send(word)

    async def main():
        with leader(answer) as address:
            facts = {"folder": "the original"} if case == "copy" else {}
            sign = formed(shared, address, **facts)
            joining = asyncio.ensure_future(asyncio.to_thread(machine, shared, 0, "1-4", 1))
            while not joining.done():
                if case == "slow store" and len(answers) > 8:  # That takes over three time-outs.
                    pool_sets.show(shared, replace(sign, knocks=pool_sets.knocks(shared)))
                await asyncio.sleep(0.1)
            return joining.result()

    assert asyncio.run(main()) == (1 if case == "slow store" else 2)


@pytest.mark.slow
def test_a_member_stays_with_a_busy_leader_whose_every_answer_comes_too_late(shared):
    held, ends = [], []

    def answer_the_one_before(link, word):
        if held and held[-1].serial < word.serial:
            link.send(held[-1])
        held.append(word)

    async def main():
        with (
            leader(answer_the_one_before) as address,
            closing(Client([address], SECRET.encode())) as client,
        ):
            member = object.__new__(own_set._Machine)
            member._sign, member._watch = formed(shared, address), set_watch.Watch(shared, 2)
            member.client, member.finish, member._machines = client, ends.append, None
            member.commands = SimpleNamespace(coordinators=(), addresses=[address])
            keeping = asyncio.create_task(member._keep_sign())
            for _ in range(50):  # Over two time-outs.
                with pytest.raises(NoLeader):
                    await client.status(0.1)
            assert not ends and not keeping.done()

    asyncio.run(main())


def test_the_folder_of_a_pool_that_is_forming_has_a_status(shared):
    with pytest.raises(UsageError, match="holds no run"):
        Target.of_run(shared).status()
    formed(shared)
    status = Target.of_run(shared).status()
    assert (status.state, status.committed_steps) == ("waiting", 0)
    assert "the pool to form" in status.waiting_for
    with pytest.raises(Unavailable, match="Give the stop again"):
        Target.of_run(shared).stop(0.1)


def test_a_leader_that_is_asked_by_a_crowd_still_hears_a_signal(tmp_path):
    async def main():
        heard, confirmed, addresses = [], [], free_addresses(1)
        asyncio.get_running_loop().add_signal_handler(signal.SIGUSR1, heard.append, True)
        with closing(Served(addresses[0], addresses, tmp_path)) as served:
            await until(lambda: served.leading)
            for _ in range(5000):
                served.replica.confirm(lambda: confirmed.append(True))
            signal.raise_signal(signal.SIGUSR1)
            await until(lambda: heard and len(confirmed) == 5000, 10)

    asyncio.run(main())
