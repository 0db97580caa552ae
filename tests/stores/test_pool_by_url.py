"""A pool is run through its shared folder, by someone who is on none of its machines."""

import shutil
import signal
import socket
from contextlib import closing
from http.client import HTTPConnection

import pytest

from samestep.storage.tenancy import Tenancy
from tests.interface import small_jobs
from tests.launcher.hosts import kill_all, network_of_this_process
from tests.stores.test_stores import server, store  # noqa: F401

pytestmark = pytest.mark.slow

PROGRAM = """
import os, time
import samestep

state = {"total": 0}
def add(part):
    time.sleep(0.02 * os.path.exists("slowly"))
    return {"ids": int(part.ids.sum())}

data = samestep.Manifest.from_counts([1000])
with samestep.join(data, seed=1, global_batch=8, steps=10**6, slots=4, state=state) as job:
    for step, total in job.map_reduce(add):
        state["total"] = (state["total"] * 31 + total["ids"]) % 1_000_003
"""


class Pool:
    def __init__(self, shell, url, *, apart, first=1):
        self.shell, self.url, self.next = shell, url, first
        self.options, self.coordinators = ["--checkpoint-dir", url], []
        if apart:
            address = shell.address()
            self.options += "--coordinators", address
            own = "--listen", address, "--dir", f"c{first}"
            self.coordinators.append(shell.start("coordinator", *own, *self.options))

    def add(self, *options):
        host, self.next = f"{network_of_this_process()}.{self.next}", self.next + 1
        own = "--pool", "1-4", "--host", host, "--dir", host, "--machine-timeout", 3
        machine = self.shell.start("launch", *own, *self.options, *options, "train.py")
        machine.host = host
        return machine

    def ask(self, command, *options, **how):
        return self.shell.run(command, "--dir", self.url, *options, **how)

    def trains_on(self, machines):
        def met():
            asked = self.shell.start("status", "--dir", self.url, "--json")
            now = asked.json if asked.process.wait() == 0 else {}
            is_whole = now.get("machines") == len(now.get("agents", ())) == machines
            return is_whole and now["state"] == "running" and now["committed_steps"] and now

        return self.shell.until(met)


@pytest.mark.skipif(not shutil.which("weed"), reason="it needs SeaweedFS")
@pytest.mark.parametrize("apart", [False, True], ids=["own coordinators", "coordinators apart"])
def test_every_command_takes_the_url(shell, store, apart):  # noqa: F811
    shell.environment["SAMESTEP_SECRET"] = shell.secret
    (shell.folder / "train.py").write_text(PROGRAM)
    (shell.folder / "slowly").touch()
    pool = Pool(shell, f"{store.url}/job", apart=apart)
    first, second, third = (pool.add() for _ in range(3))
    pool.trains_on(3)
    assert "3 machines, for a size of 1 to 4" in pool.ask("status").out
    assert "samestep_pool_machines 3.0" in pool.ask("metrics").out

    for secret in "", shell.secret * 2:  # The folder's own copy then serves to look, and no more.
        stranger = {"SAMESTEP_SECRET": secret}
        shell.until(lambda: "3 machines, for" in pool.ask("status", env=stranger).out)  # noqa: B023
        assert 'state{state="running"} 1.0' in pool.ask("metrics", env=stranger).out
        assert "secret" in pool.ask("stop", env=stranger, code=2).err

    store.client.copy(f"{pool.url}/samestep.lease", f"{store.url}/copy/samestep.lease")
    shell.run("stop", "--dir", f"{store.url}/copy", code=2)  # Nobody renews that lease.

    third.signal(signal.SIGKILL)
    fourth = pool.add()
    shell.until(lambda: fourth.host in str(pool.trains_on(3)["agents"]))
    pool.ask("drain", "--machine", second.host)
    pool.trains_on(2)
    stopped = pool.ask("stop", "--json").json
    assert stopped["state"] == "stopped"
    for machine in first, fourth:
        machine.ends_with(75)
    assert second.process.wait(60) in (0, 75)  # It may have stayed for its coordinator.
    assert pool.ask("status", "--json").json["digest"] == stopped["digest"]

    at, end = stopped["committed_steps"], ("--until", stopped["committed_steps"] + 10)
    pool.ask("resume")
    pool.add(*end).ends_with(75)
    shell.run("fork", pool.url, "--at", at, "--dir", f"{store.url}/fork")
    assert "not empty" in shell.run("fork", pool.url, "--at", at, "--dir", pool.url, code=2).err
    fork = Pool(shell, f"{store.url}/fork", apart=apart, first=20)
    shell.until(lambda: not apart or "is open" in fork.ask("resume").out)
    fork.ask("resume")
    fork.add(*end).ends_with(75)

    (shell.folder / "slowly").unlink()
    shell.run("run", "--dir", "unbroken", *end, "train.py", code=75)
    for url in pool.url, fork.url:
        assert f"agree on their first {at + 10:,} steps" in shell.run("diff", "unbroken", url).out
    kill_all(shell, *pool.coordinators, *fork.coordinators)


def test_a_pool_that_has_not_begun_is_stopped_through_its_folder(shell):
    shell.environment["SAMESTEP_SECRET"] = shell.secret
    (shell.folder / "train.py").write_text(PROGRAM)
    pool = Pool(shell, "shared", apart=False)
    machine = pool.add("--pool", "2-2")
    shell.until(lambda: shell.start("status", "--dir", "shared").process.wait() == 0)
    assert pool.ask("stop", "--json").json["state"] == "stopped"
    machine.ends_with(75)


def test_a_watch_and_a_scraper_follow_a_pool_that_loses_every_machine(shell):
    shell.environment["SAMESTEP_SECRET"] = shell.secret
    (shell.folder / "train.py").write_text(PROGRAM)
    (shell.folder / "slowly").touch()
    pool = Pool(shell, "shared", apart=False)
    first = pool.add()
    pool.trains_on(1)
    shell.until(lambda: list(shell.folder.glob("shared/history/set1.entries-*")))
    watch = shell.start("status", "--dir", "shared", "--watch")
    scraper = shell.start("metrics", "--dir", "shared", "--listen", address := shell.address())
    shell.until(lambda: first.host in watch.out and "serving" in scraper.out)
    first.signal(signal.SIGKILL)
    shell.until(lambda: "interrupted" in watch.out)
    second = pool.add()
    shell.until(lambda: second.host in watch.out)
    pool.trains_on(1)
    with closing(HTTPConnection(address)) as scrape:
        scrape.request("GET", "/metrics")
        assert f'up{{address="{second.host}:' in scrape.getresponse().read().decode()
    pool.ask("stop")
    watch.ends_with(0)
    kill_all(shell, scraper, second)


def test_a_fork_that_has_been_run_is_resumed_as_a_pool(shell):
    shell.environment["SAMESTEP_SECRET"] = shell.secret
    (shell.folder / "train.py").write_text(PROGRAM)
    shell.run("run", "--dir", "run", "--coordinators", 1, "--until", 2, "train.py", code=75)
    assert "machine's own folder" in shell.run("resume", "--dir", "run", code=2).err
    shell.run("fork", "run", "--at", 2, "--dir", "fork")
    shell.run("run", "--dir", "fork", "--coordinators", 1, "--until", 4, "train.py", code=75)
    pool = Pool(shell, "fork", apart=False)
    pool.ask("resume")
    assert "stopped after 6 steps" in pool.add("--until", 6).ends_with(75).out


def test_addresses_that_the_secret_has_not_signed_get_no_call(shell):
    small_jobs.write(shell)
    small_jobs.run(shell, "--checkpoint-dir", "shared", "--until", 2, workers=1, code=75)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = "{}:{}".format(*listener.getsockname())
        Tenancy(shell.folder / "shared", [address], secret=b"the secret of another").hold()
        mine = {"SAMESTEP_SECRET": shell.secret}
        shell.run("status", "--dir", "shared", env=mine)
        assert "were not called" in shell.run("stop", "--dir", "shared", env=mine, code=2).err
        listener.setblocking(False)
        with pytest.raises(BlockingIOError):
            listener.accept()
