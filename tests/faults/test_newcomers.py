"""A machine that does not fit a running job is turned away, and the job keeps its bits."""

import pytest

from samestep.core.errors import UNWELCOME, Exit

from .cluster import SAMESTEP, flags
from .pools import ENDLESS, Pool, stops_in_fixed_bits

pytestmark = pytest.mark.slow

_HOOKS = {
    "processor": "import platform; platform.machine = lambda: 'riscv64'",
    "version": "import samestep.transport.handshake as it; it.PROTOCOL += 1",
    # Nothing describes this processor, which rounds otherwise.
    "bits": "import numpy.random as it; draw = it.random; it.random = lambda: draw() + 1e-3",
    "crash": "import numpy.random as it; it.random = lambda: 1 / 0",
    "memory": "import numpy.random as it, os; it.random = lambda: os.kill(os.getpid(), 9)",
    "later": "import numpy.random as it, os; draw = it.random\n"
    "it.random = lambda: os.kill(os.getpid(), 9) if os.path.exists('short') else draw()",
}


def with_hook(pool, name):
    (folder := pool.folder / f"hook-{name}").mkdir()
    (folder / "sitecustomize.py").write_text(_HOOKS[name])
    return {"prefix": ["env", f"PYTHONPATH={folder}"]}


def edited(pool, line):
    (folder := pool.folder / "edited").mkdir(exist_ok=True)
    (folder / "traps.py").write_text(pool.script.with_name("traps.py").read_text())
    (folder / "program.py").write_text(f"{line}\n{pool.script.read_text()}")
    return {"script": folder / "program.py"}


def is_turned_away(pool, why, **oddity):
    name = pool.add(**oddity)
    assert pool.exit_code(name) == UNWELCOME
    assert any("turned this machine away" in x and why in x for x in pool.log(name).splitlines())
    told = pool.log("coordinator-*").splitlines()
    assert any("turned away the machine at" in line and why in line for line in told)


def running(make, **program):
    """Its name lets machines with another script's path or other arguments come this far."""
    options = {"pool": "2-3", "checkpoint_every": 1, "job_name": "one"}
    pool = make(Pool, program=ENDLESS | program, **options).start()
    pool.add(), pool.add()
    pool.status(lambda status: status.committed_steps > 3)
    return pool


def test_what_shows_before_a_machine_has_a_place_costs_no_view(make, fault_free):
    pool = running(make)
    view = pool.status().view
    is_turned_away(pool, "another version of the program's file", **edited(pool, "# new"))
    is_turned_away(pool, "for seed it has 8, and the job has 7", program={"seed": 8})
    is_turned_away(pool, "its cpu is riscv64", **with_hook(pool, "processor"))
    is_turned_away(pool, "before its first step, 3 times", **edited(pool, "import missing"))
    is_turned_away(pool, "without calling `samestep.join`", **edited(pool, "raise SystemExit"))
    other = pool.add(**with_hook(pool, "version"))
    for name in other, "coordinator-*":
        pool.logs("runs another version of samestep", name)
    assert pool.exit_code(other) == Exit.USAGE
    status = pool.has(2)
    assert status.view == view and len(status.turned_away) == 5
    stops_in_fixed_bits(pool, fault_free)


def test_a_machine_with_another_protocol_exits_and_says_why(make):
    pool = make(Pool, pool="2-3", program=ENDLESS).start()
    odd = with_hook(pool, "version")
    own = flags(pool.where | {"dir": pool.folder / "bare", "machines": 1})
    pool.spawn("bare", [*odd["prefix"], *SAMESTEP, "agent", *own, pool.script])
    for name in pool.add(**odd), "bare":
        assert pool.exit_code(name) == Exit.USAGE
        assert "same release" in pool.log(name) and "its protocol is" in pool.log(name)


@pytest.mark.parametrize("balance", [None, True])
def test_a_machine_that_crashes_or_gives_other_bits_in_its_first_step(make, fault_free, balance):
    pool = running(make, balance=balance)
    is_turned_away(pool, "other bits", **with_hook(pool, "bits"))
    is_turned_away(pool, "3 times", **with_hook(pool, "crash"))
    pool.recovers_from("was turned away")
    pool.add()
    pool.has(3)
    stops_in_fixed_bits(pool, fault_free)


def test_a_machine_whose_workers_are_killed_for_lack_of_memory(make, fault_free):
    pool = running(make)
    is_turned_away(pool, "too little memory", **with_hook(pool, "memory"))
    pool.has(2)
    stops_in_fixed_bits(pool, fault_free)


def test_an_empty_pool_waits_for_machines_that_fit(make, fault_free):
    pool = running(make)
    pool.kill(*pool.agents)
    pool.status(lambda status: not status.agents)
    pool.add()
    is_turned_away(pool, "another version of the program's file", **edited(pool, "# new"))
    is_turned_away(pool, "3 times", **with_hook(pool, "crash"))
    assert pool.waits_for("1 more of").last_halt is None
    pool.add()
    pool.has(2)
    stops_in_fixed_bits(pool, fault_free)


def test_a_record_that_no_machine_can_compute_still_fails_the_pool(make):
    program = {"slots": 2, "flaw": "crash", "flaw_step": 5}
    pool = make(Pool, pool="1-1", workers=2, program=program).start()
    trap = pool.trap("computing", 5, 1)
    first = pool.add()
    pool.caught(trap)
    pool.kill(first)
    pool.add()
    assert pool.ends(Exit.FAILED, "a poisoned record").committed_steps == 5


def test_a_job_of_fixed_size_waits_for_a_machine_that_fits(make, fault_free):
    job = make(machines=3, machine_timeout=3)
    trap = job.hold("computing", 5, 2)
    name, script = job.agent_of(2), job.script
    job.kill(name)
    trap.release()
    job.script = edited(job, "# new")["script"]
    job.start(name).until(lambda: not job.alive(name))
    assert job.processes[name].returncode == Exit.USAGE
    assert "another version" in job.waits_for("1 more of 3").turned_away[0][1]
    job.script = script
    assert job.start(name).result() == fault_free(job)


SHORT_ON_ONE = """
import os, samestep

def count(part):
    if part.step == 5 and part.slot == 2 and not os.path.islink("short"):
        os.symlink(str(os.getppid()), "short")
    if os.path.islink("short") and os.readlink("short") == str(os.getppid()):
        os.kill(os.getpid(), 9)
    return {"records": len(part.ids)}

data, state = samestep.Manifest.from_counts([30]), {"records": 0}
with samestep.join(data, seed=1, global_batch=3, state=state) as job:
    for step, total in job.map_reduce(count):
        state["records"] += int(total["records"])
print("records", state["records"])
"""


def test_run_goes_on_with_its_spare_when_a_machine_lacks_memory(shell):
    (shell.folder / "job.py").write_text(SHORT_ON_ONE)
    job = shell.run("run", "--machines", 3, "--spares", 1, "--dir", "run", "job.py")
    assert "too little memory" in job.err and "records 30" in job.out


# It uses each sum before the commit, and imports a module that no search of its source can find.
ODD_ONE = """
import importlib, os, time, numpy as np, samestep

def body(step):
    factor = importlib.import_module(os.environ["PLUGIN"]).FACTOR
    for part in step.parts:
        part.contribute("g", np.full(2, factor + ("DIES" in os.environ)))
    total = step.result("g")
    if "DIES" not in os.environ and total[0] != 6:
        open(f"spoilt-{step.rank}", "w").close()
    while "DIES" in os.environ:
        time.sleep(1)
    return total

data, state = samestep.Manifest.from_counts([1000]), {"w": np.zeros(2)}
with samestep.join(data, seed=1, global_batch=6, slots=6, steps=10**6, state=state) as job:
    for step, total in job.steps(body):
        state["w"] += total
        assert state["w"][0] == 6 * (step.number + 1)
"""


def with_plugin(pool, factor, *variables):
    if not (folder := pool.folder / f"plugins-{factor}").exists():
        folder.mkdir()
        (folder / "factors.py").write_text(f"FACTOR = {factor}.0")
    return pool.add(prefix=["env", f"PYTHONPATH={folder}", "PLUGIN=factors", *variables])


def using_sums(make):
    pool = make(Pool, pool="2-3", job_name="one", coordinators=1)
    pool.script = pool.folder / "train.py"
    pool.script.write_text(ODD_ONE)
    with_plugin(pool.start(), 1), with_plugin(pool, 1)
    pool.status(lambda status: status.committed_steps > 3)
    return pool


def test_a_misfit_that_is_lost_before_it_is_judged_leaves_no_trace(make):
    pool = using_sums(make)
    odd = with_plugin(pool, 1, "DIES=1")
    pool.until(lambda: any(pool.folder.glob("spoilt-*")), "a spoilt sum")
    pool.kill_hosts(odd)
    pool.has(2)
    assert "AssertionError" not in pool.log()


def test_a_machine_with_another_module_that_is_imported_after_join(make):
    pool = using_sums(make)
    assert pool.exit_code(odd := with_plugin(pool, 2)) == UNWELCOME
    assert "it has another version of the program's file factors.py" in pool.log(odd)
    pool.has(2)
    assert "AssertionError" not in pool.log()
