"""Links that are slow, or so full that they lose packets. They cost time, and nothing else."""

import re
import shutil

import pytest

from .network import Network

pytestmark = [pytest.mark.slow, pytest.mark.skipif(not shutil.which("tc"), reason="needs tc")]


class Narrow(Network):
    def narrow(self, name, rate, queue):
        """All that goes to this process passes one queue."""
        self._queue("add", name, f"tbf rate {rate} burst 16k limit {queue}")

    def widen(self, name):
        self._queue("del", name, "")

    def bytes_to(self, name):
        """Since its link was narrowed."""
        return int(re.search(r"Sent (\d+)", self._queue("show", name, ""))[1])

    def _queue(self, verb, name, kind):
        cable = f"v{self.host(name).rpartition('.')[2]}"
        return self._run("bridge", "tc", "-s", "qdisc", verb, "dev", cable, "root", *kind.split())


def test_a_link_that_is_full_is_never_blamed(make, fault_free):
    job = make(Narrow, machines=8, machine_timeout=2, program={"floats": 140_009, "steps": 2})
    job.narrow("agent-0", "2mbit", "60k")
    assert job.start().result() == fault_free(job)
    assert not job.status().faults


def test_a_slow_copy_of_the_state_outlasts_every_time_out(make, fault_free):
    """One piece of it takes longer than a job may stand still, and all of it than a deadline."""
    program = {"floats": 300_007, "steps": 7}
    job = make(Narrow, machines=2, machine_timeout=1.5, deadline=5, keep_every=2, program=program)
    job.hold("between", 5, 1)
    lost = job.agent_of(1)
    job.narrow(lost, "2mbit", "30k")
    restored = job.trap("restoring", 2, 1)  # A lone survivor's last passes are run again.
    job.kill(lost)
    shutil.rmtree(job.folder / lost / "checkpoints")  # So that state must cross the link.
    job.start(lost)
    job.caught(restored)
    assert job.bytes_to(lost) > 8 * program["floats"]
    job.widen(lost)
    restored.release()
    assert job.result() == fault_free(job)
    assert len(job.status().faults) == 1


def test_a_link_that_dies_in_the_middle_of_a_large_sum_is_named(make, fault_free):
    job = make(Narrow, machines=2, machine_timeout=2, program={"floats": 300_007, "steps": 7})
    now, ends = job.hold("between", 5, 0), [job.agent_of(0), job.agent_of(1)]
    job.cut(ends[:1], ends[1:])
    now.release()
    job.waits_for("the link between")
    assert "nothing that is sent there arrives" in job.status().faults[0].reason
    job.heal()
    assert job.result() == fault_free(job)
