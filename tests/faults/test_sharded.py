"""Sharded state gives the bits of the plain program, on any machines and through any fault."""

from pathlib import Path

import pytest

from samestep.core.entries import StateSource, View
from samestep.core.errors import Exit

from .cluster import Cluster

slow = pytest.mark.slow


class Sharded(Cluster):
    def __init__(self, folder, **options):
        super().__init__(folder, **{"coordinators": 1} | options)
        self.script = Path(__file__).with_name("sharded_program.py")

    def went_back_to(self):
        """The steps from which it has replayed. Call it once the job has ended."""
        self.close()
        return [view.start for view in self.ledger(View)[1:] if view.source is not StateSource.LIVE]


@pytest.fixture(scope="session")
def unbroken(tmp_path_factory, cached):
    @cached
    def sharded_run(**program):
        cluster = Sharded(tmp_path_factory.mktemp("unbroken"), machines=1, program=program)
        try:
            return cluster.start().result()
        finally:
            cluster.close()

    return sharded_run


def test_the_model_is_the_plain_programs(unbroken):
    assert unbroken().model == unbroken(plain=True).model


@pytest.mark.parametrize(
    ("machines", "workers", "program"),
    [
        (1, 3, {}),
        (4, 1, {"copies": 2}),
        pytest.param(5, 2, {}, marks=slow),  # One machine has no slot.
        pytest.param(3, 2, {"copies": 1, "balance": True}, marks=slow),
    ],
)
def test_machines_and_copies_change_no_bit(make, unbroken, machines, workers, program):
    job = make(Sharded, machines=machines, workers=workers, program=program)
    assert job.start().result() == unbroken()
    assert len(set(job.passed("writing", 5))) == machines * workers or program["copies"] == 1


@pytest.mark.parametrize(
    ("point", "step"),
    [
        ("written", 5),
        *(pytest.param(x, 5, marks=slow) for x in ("computing", "contributed", "tried")),
        pytest.param("building", 0, marks=slow),
    ],
)
def test_a_killed_worker_costs_no_replay(make, unbroken, point, step):
    job = make(Sharded, machines=3, workers=2, program={"copies": 2})
    job.kill(job.hold(point, step, 2).pid)
    assert job.result() == unbroken()
    assert job.went_back_to() == []


@slow
@pytest.mark.parametrize("point", ["computing", "tried", "written"])
@pytest.mark.parametrize("balance", [None, True])
def test_a_lost_machine_costs_no_replay(make, unbroken, point, balance):
    job = make(Sharded, machines=4, program={"copies": 2, "balance": balance})
    first, second = job.trap(point, 3, 1), job.trap(point, 6, 0)
    job.restart(job.start().parent_of(job.caught(first)))
    job.restart(job.parent_of(job.caught(second)))  # The first's successor has the only copies.
    assert job.result() == unbroken()
    assert job.went_back_to() == []


@slow
def test_machines_that_leave_hand_their_only_copies_over(make, unbroken):
    job = make(Sharded, machines=4, program={"copies": 1})
    later = job.trap("computing", 7, 0)
    trap = job.hold("computing", 2, 0)
    job.resize(2)
    job.reviewed()
    trap.release()
    job.caught(later)
    job.until(lambda: len(job.agents) == 2, "two machines to leave")
    later.release()
    assert job.result() == unbroken()
    assert job.went_back_to() == []


@pytest.mark.parametrize("point", ["written", pytest.param("computing", marks=slow)])
def test_a_piece_with_no_holder_left_is_made_again(make, unbroken, point):
    job = make(Sharded, machines=3, program={"copies": 1})
    pid = job.hold(point, 5, 1).pid
    job.kill(pid) if point == "written" else job.restart(job.parent_of(pid))
    assert job.result() == unbroken()
    assert job.went_back_to() == [0]


@slow
def test_a_stopped_job_resumes_at_another_size(make, unbroken):
    job = make(Sharded, machines=3, until=6)
    job.start().ends(Exit.STOPPED)
    job.machines, job.options["until"], job.program["copies"] = 2, None, 1
    assert job.start().result() == unbroken()
