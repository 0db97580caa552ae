"""A machine computes a wrong slot in a replay. The program plants that, by machine."""

import pytest

from tests.faults.pools import ENDLESS, Pool, stops_in_fixed_bits
from tests.faults.test_newcomers import is_turned_away, with_hook
from tests.faults.test_wrong_states import LARGE, UNTIMED, WHEN, Job, model
from tests.interface.small_jobs import status, write

pytestmark = pytest.mark.slow


def stopped(shell, factor):
    Job(shell, "--until", 6, factor=factor).run(code=75)
    return Job(shell, "--audit", 1, "--min-machines", 3, "--spares", 1, factor=factor)


def test_a_machine_that_is_wrong_in_a_resumes_replay_is_outvoted(shell):
    job = stopped(shell, "1.5 if step.number == 5 and is_faulty() else 1")
    assert model(job.with_fault()) == job.sound_model()
    assert [what for _, what, _ in job.suspects()] == ["slot"]


def test_a_slot_that_is_wrong_once_in_a_replay_is_computed_again(shell):
    job = stopped(shell, "1.5 if is_faulty() and once('erred') else 1")
    assert model(job.with_fault()) == job.sound_model()
    assert (shell.folder / "erred").exists() and not job.suspects()


def test_a_replay_that_differs_on_every_machine_halts_the_job(shell):
    job = stopped(shell, "1.5 if os.path.exists('faulty') else 1")
    assert "step 5: the replay gave other bits" in job.with_fault(code=4).messages[-1]
    assert not job.suspects()


def test_a_suspect_that_errs_again_in_a_replay_is_kept_out(shell):
    before = """
    machine, rows = f"machine-{os.getppid()}", []
    if os.environ["RANK"] == "2" and once("chosen"):
        once(machine)
    gradient = lambda part: {"g": np.ones(2) * (1 + (part.step > 70 and os.path.exists(machine)))}
    """
    # All ranks keep rows, so the suspect's return causes a replay. The job cannot end before it.
    write(shell, before=before, loop="rows.append(n)", after="print(rows)", steps=10**7)
    options = "--coordinators", 1, "--machines", 3, "--audit", 1, *UNTIMED
    job = shell.start("run", "--dir", "run", *options, "train.py")
    shell.until(lambda: job.process.poll() is not None or job.err.count("had a wrong slot") > 1)
    assert job.process.poll() is None, job.err
    (suspect,) = status(shell)["suspects"]
    assert suspect["kept_out"]
    shell.run("stop", "--dir", "run")
    job.ends_with(75)


def test_two_machines_with_wrong_slots_in_one_step_both_become_suspects(shell):
    factor = "1 + rank * (step.number == 5 and rank in (1, 4) and is_first)"
    job = Job(shell, "--audit", 1, machines=6, factor=factor)
    assert model(job.run()) == job.sound_model()
    assert sorted(job.suspects()) == [(f"agent-{x}", "slot", False) for x in (1, 4)]


def test_a_machine_with_other_bits_is_outvoted_in_a_pools_replay(make, fault_free):
    pool = make(Pool, pool="3-3", program=ENDLESS).start()
    pool.add(), pool.add(), pool.add()
    pool.status(lambda status: status.committed_steps > 3)
    pool.kill_hosts(*pool.agents)
    pool.add(), pool.add()
    is_turned_away(pool, "a wrong slot", **with_hook(pool, "bits"))
    pool.add()
    pool.has(3)
    stops_in_fixed_bits(pool, fault_free)


def test_a_failed_review_stays_failed_though_a_later_one_repeats_the_error(shell):
    is_due = "step.number == 11 and part.slot > 5"
    factor = f"1.5 if {is_due} and (is_first or os.path.exists('again')) else 1"
    job = Job(
        shell, size=16 * LARGE, factor=factor, loop=f"if {WHEN['once']}: flip(state['w'][9:], 3)"
    )
    halted = job.with_fault(code=4)
    assert "Step 11 is the first that is wrong" in halted.messages[-1]
    (shell.folder / "again").touch()
    assert job.run(code=4).messages[-1] == halted.messages[-1]


def test_a_resume_in_another_folder_keeps_a_machines_earlier_steps_in_doubt(shell):
    before = """
    is_faulty = os.environ["RANK"] == "1" and os.path.exists("faulty")
    if is_faulty:
        os.remove("faulty")
    is_wrong = lambda step: is_faulty and (step == 3 or step > 9)
    gradient = lambda part: {"g": np.ones(2) * (1 + is_wrong(part.step))}
    """
    write(shell, before=before)
    options = "--coordinators", 1, "--machines", 3, "--checkpoint-dir", "shared", *UNTIMED
    (shell.folder / "faulty").touch()
    shell.run("run", "--dir", "old", *options, "--until", 8, "train.py", code=75)
    (shell.folder / "faulty").touch()
    halted = shell.run("run", "--dir", "run", *options, "--audit", 1, "train.py", code=4)
    assert "Step 3 is the first that is wrong" in halted.messages[-1]
    assert "fork RUN --at 3 " in halted.messages[-1]


def test_a_suspect_that_returns_in_another_folder_is_not_taken_for_the_program(shell):
    before = """
    is_faulty = "/agent-1" in open(f"/proc/{os.getppid()}/cmdline").read()
    is_wrong = lambda step: is_faulty and step in (3, 7, 12)
    gradient = lambda part: {"g": np.ones(2) * (1 + is_wrong(part.step))}
    """
    write(shell, before=before, steps=14)
    options = "--coordinators", 1, "--machines", 4, "--checkpoint-dir", "shared", *UNTIMED

    def resumed(folder, audit, *more, code):
        line = "run", "--dir", folder, *options, "--no-self-test", "--audit", audit
        return shell.run(*line, *more, "train.py", code=code)

    assert "had a wrong slot at step 3" in resumed("old", 1, "--until", 6, code=75).err
    resumed("run", 0, "--until", 10, code=75)
    assert "Step 7 is the first that is wrong" in resumed("run", 1, code=4).messages[-1]
    shell.run("verify", "--dir", "run", code=1)


@pytest.fixture
def on_hosts(shell):
    """Runs the job once more, on the hosts of these numbers. Returns the agents' messages."""
    address, shell.environment["SAMESTEP_SECRET"] = shell.address(), shell.secret
    job = "--coordinators", address, "--checkpoint-dir", "shared"
    coordinator = shell.start("coordinator", "--listen", address, "--dir", "c", *job)
    runs = []

    def run(hosts, *more, code):
        if runs:
            shell.run("resume", "--coordinators", address)
        runs.append(hosts)
        line = *job, "--machines", len(hosts), "--no-self-test", *UNTIMED, *more, "train.py"
        own = (("--dir", f"host-{x}", "--listen", f"127.0.0.{x}:0") for x in hosts)
        agents = [shell.start("agent", *each, *line) for each in own]
        return "".join(each.ends_with(code).err for each in agents)

    yield run
    coordinator.process.kill()
    shell.until(lambda: not shell.processes())


def with_faulty_host(shell, names, steps):
    """One machine has each of these numbers in turn."""
    before = f"""
    line = open(f"/proc/{{os.getppid()}}/cmdline").read()
    is_faulty = any(f"host-{{x}}" in line for x in {names})
    gradient = lambda part: dict(g=np.ones(2) * (1 + (is_faulty and part.step in {steps})))
    """
    write(shell, before=before)


def test_a_machine_with_a_new_name_and_address_keeps_its_earlier_steps_in_doubt(shell, on_hosts):
    with_faulty_host(shell, (3, 6), (3, 10))
    on_hosts((2, 3, 4), "--until", 8, code=75)
    assert "Step 3 is the first that is wrong" in on_hosts((5, 6, 7), "--audit", 1, code=4)


def test_a_machine_that_returns_to_a_full_job_keeps_its_earlier_steps_in_doubt(shell, on_hosts):
    with_faulty_host(shell, (3, 6), (3, 10))
    on_hosts((2, 3, 4), "--until", 6, code=75)
    on_hosts((2, 5, 4), "--until", 8, code=75)
    assert "Step 3 is the first that is wrong" in on_hosts((2, 5, 4, 6), "--audit", 1, code=4)


@pytest.mark.parametrize(
    ("hosts", "message"),
    [
        ((5, 6, 7, 8), "Step 3 is the first"),
        ((5, 6), "no third machine"),
        ((6,), "a second machine"),
    ],
)
def test_a_suspect_under_a_new_name_cannot_pass_its_own_work(shell, on_hosts, hosts, message):
    # Host 6 is host 3 again. In step 3 it adds what the ledger has too much, to its own slot.
    before = """
    line, own = open(f"/proc/{os.getppid()}/cmdline").read(), int(os.environ["RANK"])
    def gradient(part):
        if os.path.exists("crash") and part.step == 1:
            raise samestep.UsageError("cut short")
        is_found = "host-3" in line and part.step == 10 and (once("crash") or True)
        is_first = "host-3" in line and part.step == 3 and once("3")
        is_own = "host-6" in line and part.step == 3 and part.slot == 4 * own // job.world_size
        return dict(g=np.ones(2) * (1 + (is_found or is_first or is_own)))
    """
    write(shell, before=before)
    on_hosts((2, 3, 4), "--until", 8, code=75)
    on_hosts((2, 3, 4), "--audit", 1, code=2)  # Its review is cut short.
    (shell.folder / "crash").unlink()
    assert message in on_hosts(hosts, code=4)


@pytest.mark.parametrize("is_first", [False, True])
def test_the_ledger_outvotes_one_of_two_machines_in_a_pools_replay(make, fault_free, is_first):
    pool = make(Pool, pool="2-2", program=ENDLESS).start()
    pool.add(), pool.add()
    pool.status(lambda status: status.committed_steps > 3)
    pool.kill_hosts(*pool.agents)
    oddities = [{}, with_hook(pool, "bits")]
    names = [pool.add(**each) for each in (oddities[::-1] if is_first else oddities)]
    odd = names[not is_first]
    assert pool.exit_code(odd) != 4 and "turned this machine away" in pool.log(odd)
    pool.add()
    pool.has(2)
    stops_in_fixed_bits(pool, fault_free)


def on_two_machines(shell, factor):
    Job(shell, "--until", 6, machines=2, factor=factor).run(code=75)
    return Job(shell, "--audit", 1, machines=2, factor=factor)


def test_one_of_two_machines_that_errs_once_in_a_replay_is_not_blamed(shell):
    job = on_two_machines(shell, "1.5 if os.path.exists('faulty') and once('erred') else 1")
    assert model(job.with_fault()) == job.sound_model()
    assert (shell.folder / "erred").exists() and not job.suspects()


@pytest.mark.parametrize("where", ["True", "step.world_size == 2"])
def test_a_replay_that_differs_on_both_of_two_machines_halts_the_job(shell, where):
    job = on_two_machines(shell, f"1.5 if os.path.exists('faulty') and {where} else 1")
    assert "step 5: the replay gave other bits" in job.with_fault(code=4).messages[-1]
    assert not job.suspects()
    assert model(job.run()) == job.sound_model()
