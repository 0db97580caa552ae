"""Whole, partial and one-way partitions, made with nftables between network namespaces."""

import pytest

from .network import Network

pytestmark = pytest.mark.slow
CUTS = {
    "both ways": {},
    "one way": {"one_way": True},
    "reset": {"verdict": "reject with tcp reset"},
}
each_cut = pytest.mark.parametrize("cut", CUTS.values(), ids=CUTS)


@pytest.fixture
def job(make):
    """Three machines, with rank 0 held in the middle of step 5, and again at step 8."""
    job = make(Network, machine_timeout=2)
    job.now, job.later = job.hold("between", 5, 0), job.trap("computing", 8, 0)
    job.ranks = [job.agent_of(rank) for rank in range(3)]
    return job


def add_spare(job):
    job.start("agent-3").status(lambda status: len(status.agents) == 4)


def heal_and_finish(job):
    job.heal()
    job.later.release()
    return job.result()


@each_cut
def test_a_spare_replaces_one_end_of_a_bad_link(job, fault_free, cut):
    add_spare(job)
    job.cut(job.ranks[1:2], job.ranks[2:], **cut)
    job.now.release()
    job.caught(job.later)
    job.recovers_from("cannot reach")
    assert "agent-3" in (job.agent_of(1), job.agent_of(2))
    assert heal_and_finish(job) == fault_free(job)


@each_cut
def test_the_machine_on_most_bad_links_is_the_one_replaced(job, fault_free, cut):
    add_spare(job)
    job.cut(job.ranks[1:2], job.ranks[::2], **cut)
    job.now.release()
    job.caught(job.later)
    assert job.ranks[1] not in map(job.agent_of, range(3))  # The first guess may have been a tie.
    assert heal_and_finish(job) == fault_free(job)


@each_cut
def test_with_no_spare_the_job_names_the_link(job, fault_free, cut):
    ends = sorted(map(job.address_of, job.ranks[1:]))
    job.cut(job.ranks[1:2], job.ranks[2:], **cut)
    job.now.release()
    assert job.waits_for(f"the link between {ends[0]} and {ends[1]}").committed_steps <= 6
    assert heal_and_finish(job) == fault_free(job)
    assert not job.passed("replayed")


def test_a_job_that_shrank_around_a_bad_link_does_not_grow_straight_back(make, fault_free):
    job = make(Network, machine_timeout=3, min_machines=2, program={"slots": 3})
    job.now, job.later = job.hold("between", 3, 0), job.trap("computing", 8, 0)
    job.status(lambda status: status.world_size == 3)
    job.cut([job.agent_of(1)], [job.agent_of(2)])
    job.now.release()
    job.caught(job.later)
    job.reviewed()
    assert heal_and_finish(job) == fault_free(job)
    assert job.status().world_size == 2


@each_cut
def test_a_machine_cut_off_from_all_is_replaced_and_returns_as_a_spare(job, fault_free, cut):
    add_spare(job)
    job.cut(job.ranks[1:2], set(job.processes) - {job.ranks[1]}, **cut)
    job.now.release()
    job.caught(job.later)
    assert job.agent_of(1) == "agent-3"
    job.heal()
    job.status(lambda status: len(status.agents) == 4)
    job.later.release()
    assert job.result() == fault_free(job)


@each_cut
@pytest.mark.parametrize("side", ["alone", "with the agents", "with one agent"])
def test_a_leader_cut_off_from_its_majority_commits_nothing(job, fault_free, cut, side):
    leader = job.leader()
    near = {leader} | {"alone": set(), "with the agents": set()}.get(side, {job.ranks[1]})
    far = job.followers() if side == "with the agents" else set(job.processes) - near
    job.cut(near, far, **cut)
    job.now.release()
    if side == "with one agent":
        assert job.waits_for("1 more of 3 machines").committed_steps == 5
    else:
        job.caught(job.later)
    assert job.leader() != leader
    assert heal_and_finish(job) == fault_free(job)


@each_cut
def test_a_leader_that_one_follower_cannot_reach_goes_on(job, fault_free, cut):
    job.cut([job.leader()], job.followers()[:1], **cut)
    job.now.release()
    job.caught(job.later)
    assert heal_and_finish(job) == fault_free(job)


@each_cut
@pytest.mark.parametrize("agents", [1, 3])
def test_agents_that_reach_only_followers(job, fault_free, cut, agents):
    """The leader keeps its majority, so only the agents' calls can bring an election."""
    job.cut([job.leader()], job.ranks[-agents:], **cut)
    job.now.release()
    job.caught(job.later)
    assert heal_and_finish(job) == fault_free(job)


def test_frames_from_an_old_attempt_never_enter_a_later_step(make, fault_free):
    """A machine that never heard of its replacement sends step 5's sums while step 8 wants some."""
    job = make(Network, machines=2, machine_timeout=3, program={"floats": 300_007})
    now, later = job.hold("between", 5, 1), job.trap("between", 8, 1)
    survivor, stale = job.agent_of(0), job.agent_of(1)
    job.start("agent-2").status(lambda status: len(status.agents) == 3)
    job.cut([stale], job.coordinators)
    job.caught(later)
    job.until(lambda: job.passed("contributed", 8, 0))
    before = job.delivered_bytes(stale, survivor)
    now.release()
    job.until(lambda: job.delivered_bytes(stale, survivor) > before + 300_000, "the old frames")
    later.release()
    job.kill(stale)
    assert job.result() == fault_free(job)


class ByName(Network):
    """Coordinators go by their host names, and each host resolves its own name to loopback."""

    def spawn(self, name, command):
        hosts = self.folder / f"hosts-of-{name}"
        known = {each: self.host(each) for each in self.coordinators} | {name: "127.0.1.1"}
        hosts.write_text("".join(f"{host} {each}\n" for each, host in known.items()))
        for each in self.coordinators:
            command = [str(word).replace(f"{self.host(each)}:", f"{each}:") for word in command]
        mount = 'mount --bind "$0" /etc/hosts && exec "$@"'
        super().spawn(name, ["unshare", "--mount", "sh", "-c", mount, hosts, *command])


def test_a_host_name_that_resolves_to_loopback_is_no_obstacle(make, fault_free):
    job = make(ByName, machines=2)
    job.kill(job.hold("between", 5, 1).pid)
    job.restart("coordinator-0")
    assert job.result() == fault_free(job)
