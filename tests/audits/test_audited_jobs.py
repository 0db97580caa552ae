"""Audits on real processes. The program plants each fault, on the machine that the test names."""

import re
from collections import Counter
from pathlib import Path

import pytest

from samestep.core.entries import Commit, Doubt, Finding, Grounds, View
from samestep.postmortem.ledger_reader import LedgerReader
from tests.interface.small_jobs import write

pytestmark = pytest.mark.slow
SCRIPT = Path(__file__).with_name("audited_job.py")
UNTIMED = "--machine-timeout", 600, "--deadline", 600
ALL = "--audit", 1
LIBRARIES = {"torch": "torch", "torch-sharded": "torch", "trainer": "transformers", "jax": "jax"}


class Run:
    def __init__(self, shell, *arguments, options=(), machines=3, codes=(0,), name="run"):
        self.folder = shell.folder / name
        self.folder.mkdir()
        layout = "--dir", "job", "--coordinators", 1, "--machines", machines, *UNTIMED
        job = shell.start("run", *layout, *options, SCRIPT, *arguments, cwd=self.folder)
        shell.until(lambda: job.process.poll() is not None)
        assert job.process.returncode in codes, job.err
        self.err, self.results = job.err, set(re.findall(r"RESULT (\w{64})", job.out))
        self.out = job.out
        self._shell, self._entries = shell, list(LedgerReader.read(self.folder / "job").entries)

    def entries(self, kind):
        return [each for each in self._entries if isinstance(each, kind)]

    def place_of(self, machine):
        return [int(each.home[-1]) for each in self.entries(View)[0].machines].index(machine)

    @property
    def doubts(self):
        return [(each.step, each.cause) for each in self.entries(Doubt)]

    @property
    def blamed(self):
        return [(each.step, int(each.machine.home[-1])) for each in self.entries(Finding)]

    @property
    def passed(self):
        """For each audited step, how many of each machine's slots."""
        commits = (each for each in self.entries(Commit) if each.audited and each.audited.passed)
        return {each.step: each.audited.passed for each in commits}

    @property
    def calls(self):
        """By step, slot and machine."""
        files = self.folder.glob("calls-*")
        lines = ((x, file.name.split("-")[1]) for file in files for x in file.open())
        return Counter((*map(int, line.split()), int(machine)) for line, machine in lines)

    def verify(self, *options):
        return self._shell.run("verify", "--dir", self.folder / "job", *options)


def unaudited(shell, *arguments):
    run = Run(shell, *arguments, machines=1, name="sound")
    assert len(run.results) == 1 and not run.passed
    return run.results


@pytest.mark.parametrize("kind", ["plain", "staged", "sharded", *LIBRARIES])
def test_one_wrong_slot_is_outvoted_and_never_committed(shell, kind):
    pytest.importorskip(LIBRARIES.get(kind, "numpy"))
    wrong = "LAST_BIT" if kind != "plain" else "1.001"
    fault = f"--factor={wrong} if machine == 1 and step == 5 and once() else 1"
    run = Run(shell, kind, fault, options=ALL)
    assert run.blamed == [(5, 1)] and run.doubts == [(5, Grounds.DISPUTE)]
    assert run.passed[5] == (3, 3) and sum(run.passed[13]) == 6  # The review leaves it out.
    assert run.results == unaudited(shell, kind)


@pytest.mark.parametrize("arguments", [("plain",), ("plain", "--balance"), ("sharded",)])
def test_a_machine_that_is_wrong_again_is_kept_out(shell, arguments):
    # The steps are slow until the suspect has come back, and has been replaced.
    back = "__import__('time').sleep(0.2 * (step > 5 and not os.path.exists('job/agent-3')))"
    fault = f"--factor={back} or (1.001 if machine == 1 and step >= 5 else 1)"
    run = Run(shell, *arguments, "--steps=300", fault, options=(*ALL, "--min-machines", 3))
    assert [(x.machine.home[-1], x.is_final) for x in run.entries(Finding)] == [
        ("1", False),
        ("1", True),
    ]
    assert run.results == unaudited(shell, *arguments, "--steps=300")


def test_an_audit_spoils_no_returned_buffer_and_repeats_nothing_after_a_result(shell):
    run = Run(shell, "staged", options=ALL)
    assert re.findall(r"TOTALS (\d+)", run.out) == ["14"] * 3
    assert not run.blamed and run.results == unaudited(shell, "staged")


@pytest.mark.parametrize("share", [0.01, 1])
@pytest.mark.parametrize(("kind", "name"), [("counting", "made"), ("listing", "seen")])
def test_audits_of_a_step_function_that_keeps_data_are_refused(shell, kind, name, share):
    run = Run(shell, kind, options=("--audit", share), codes=[2])
    assert f"step function changes `{name}`" in run.err and not run.entries(Commit)


def test_a_step_function_that_keeps_data_is_not_repeated_by_default(shell):
    arguments = "listing", "--balance", "--steps=120", "--factor=1e6 if step == 10 else 1"
    run = Run(shell, *arguments)
    assert run.results == unaudited(shell, *arguments)
    assert "no slot is audited, since the step function changes `seen`" in run.err


@pytest.mark.parametrize("kind", ["late", "later"])
def test_audits_of_gradients_that_follow_a_result_are_refused(shell, kind):
    run = Run(shell, kind, options=ALL, codes=[2])
    assert "after it has waited for a result" in run.err and not run.entries(Commit)


def test_a_repeat_that_fails_once_is_made_again(shell):
    fault = "--factor=1 / (not (step == 5 and slot // 2 != first_rank and once()))"
    run = Run(shell, "plain", fault, options=ALL)
    assert run.doubts == [(5, Grounds.UNCHECKED)] and run.passed[5] == (2, 2, 2)
    assert run.results == unaudited(shell, "plain")


def test_a_job_that_comes_down_to_one_machine_says_that_its_audits_end(shell):
    write(shell, loop="once('began')", steps=10**7)
    options = "--dir", "run", "--coordinators", 1, "--machines", 2, *ALL, *UNTIMED
    job = shell.start("run", *options, "train.py")
    shell.until(lambda: (shell.folder / "began").exists())
    shell.run("resize", "--dir", "run", "--machines", 1)
    shell.until(lambda: "--audit does nothing" in job.err)
    shell.run("stop", "--dir", "run")
    job.ends_with(75)


def test_a_wrong_auditor_is_blamed_and_not_the_holder(shell):
    fault = "--factor=2 if machine == 0 and step == 5 and slot > 1 and once() else 1"
    assert Run(shell, "staged", fault, options=ALL).blamed == [(5, 0)]


@pytest.mark.parametrize("arguments", [("plain", "--balance"), ("jax", "--balance")])
def test_the_default_names_a_machine_that_is_always_a_little_wrong(shell, arguments):
    pytest.importorskip(LIBRARIES.get(arguments[0], "numpy"))
    fault = "--factor=1.001 if machine == 2 and step >= 30 else 1"
    options = "--min-machines", 3  # So that none is covered, however late it is.
    run = Run(shell, *arguments, "--steps=2000", fault, options=options, codes=[4])
    assert {machine for _, machine in run.blamed} == {2}
    assert run.entries(Finding)[0].sound_at <= 30
    held = ()
    for commit in run.entries(Commit):  # A slow machine may have had no slot for a while.
        if (held := commit.audited.held or held)[run.place_of(2)] and commit.step >= 30:
            break
    assert f"Step {commit.step} is the first that is wrong" in run.err


def test_a_machine_that_multiplies_one_element_by_1024_is_kept_out_before_any_commit(shell):
    arguments = "plain", "--steps=40"
    fault = "--factor=1024 if machine == 2 and step >= 30 else 1"
    run = Run(shell, *arguments, fault, machines=4, options=("--audit", 0.01))
    assert {machine for _, machine in run.blamed} == {2}
    assert run.results == unaudited(shell, *arguments)


def test_a_fraction_repeats_that_share_of_the_slots_and_every_slot_in_turn(shell):
    run = Run(shell, "sharded", "--steps=205", options=("--audit", 0.01))
    assert run.passed == dict.fromkeys([49, 99, 149, 199], (1, 1, 1)) and not run.doubts
    repeats = [(slot, machine) for _, slot, machine in run.calls.elements() if slot // 2 != machine]
    assert Counter(slot for slot, _ in repeats) == dict.fromkeys(range(6), 2)
    assert Counter(machine for _, machine in repeats) == dict.fromkeys(range(3), 4)
    assert [(x["passed"], x["slots"]) for x in run.verify("--json").json["audited"]] == [
        (4, 410)
    ] * 3
    assert run.verify().out.count("audited      1.0%, or 4 of 410 slots") == 3


def test_a_function_of_whole_steps_has_no_default_audit(shell):
    run = Run(shell, "staged", "--balance", "--steps=60", "--factor=1e6 if step == 20 else 1")
    assert not any(each.audited for each in run.entries(Commit)) and not run.doubts


def test_a_torch_job_that_balances_has_the_default_audit(shell):
    pytest.importorskip("torch")
    run = Run(shell, "torch-sharded", "--balance", "--steps=4")
    assert all(each.audited for each in run.entries(Commit))


def test_audits_can_be_turned_off(shell):
    odd = "--factor=1e6 if step == 20 else 1", "--flags=step == 3"
    run = Run(shell, "plain", "--balance", "--steps=120", *odd, options=("--audit", 0))
    assert not (run.passed or run.doubts)


@pytest.mark.parametrize("kind", ["plain", "sharded"])
def test_by_default_no_call_is_repeated_where_ranks_keep_their_slots(shell, kind):
    run = Run(shell, kind, "--steps=120", "--factor=1e6 if step == 20 else 1")
    assert set(Counter(call[:2] for call in run.calls.elements()).values()) == {1}
    assert run.verify("--json").json["audited"] == []


@pytest.mark.parametrize(
    ("arguments", "wrong", "cause"),
    [
        (("plain",), "1e6", Grounds.SPIKE),
        (("plain", "--length=1000000"), "np.nan", Grounds.NOT_FINITE),
        (("sharded", "--length=1000000"), "1e6", Grounds.SPIKE),
        (("torch",), "1e6", Grounds.SPIKE),
    ],
)
def test_one_large_error_is_kept_out_though_no_slot_was_sampled(shell, arguments, wrong, cause):
    pytest.importorskip(LIBRARIES.get(arguments[0], "numpy"))
    fault = f"--factor={wrong} if machine == 1 and step == 10 and once() else 1"
    run = Run(shell, *arguments, fault, options=("--audit", 0.01))
    assert run.doubts == [(10, cause)] and "came out otherwise" in run.err and not run.blamed
    assert run.results == unaudited(shell, *arguments)


def test_real_spikes_and_flagged_steps_go_through(shell):
    odd = "--factor={9: 1e6, 10: np.nan, 11: np.inf}.get(step, 1)", "--flags=(step, slot) == (3, 4)"
    run = Run(shell, "plain", *odd, options=("--audit", 0.01))
    causes = Grounds.FLAG, Grounds.SPIKE, Grounds.NOT_FINITE, Grounds.NOT_FINITE
    assert run.doubts == list(zip([3, 9, 10, 11], causes, strict=True))
    assert run.passed == dict.fromkeys([3, 9, 10, 11], (2, 2, 2)) and "otherwise" not in run.err
    assert run.results == unaudited(shell, "plain", *odd)


def test_a_scaler_that_keeps_overflowing_has_few_steps_checked(shell):
    pytest.importorskip("torch")
    run = Run(shell, "scaler", "--steps=40", options=("--audit", 0.01))
    assert run.doubts == [(step, Grounds.NOT_FINITE) for step in range(3)]


def test_two_machines_that_differ_stop_the_job(shell):
    fault = "--factor=2 if machine == 1 and step == 5 else 1"
    run = Run(shell, "plain", fault, options=("--audit", 0.5), machines=2, codes=[4])
    assert "`samestep fork RUN --at 0 --dir NEW`" in run.err
    assert "no third machine" in run.err and len(run.entries(Commit)) == 5 and not run.blamed


@pytest.mark.parametrize("factor", ["1 + first_rank", "calls", "1 + (slot // 2 == first_rank)"])
def test_a_program_whose_bits_depend_on_the_process_gets_no_machine_blamed(shell, factor):
    run = Run(shell, "plain", f"--factor={factor}", options=ALL, codes=[4])
    assert "did not single out" in run.err and not run.blamed


@pytest.mark.parametrize(("kind", "share"), [("sharded", 1), ("plain", 0.2)])
def test_audits_of_a_slot_that_only_its_own_rank_can_compute_are_refused(shell, kind, share):
    factor = "--factor={first_rank: 1}[0] if slot == 0 else 1"
    run = Run(shell, kind, factor, options=("--audit", share), codes=[2])
    assert "slot 0" in run.err and "KeyError: 0" in run.err
    assert len(run.entries(Commit)) == run.doubts[0][0] and not run.blamed


@pytest.mark.parametrize("kind", ["plain", "sharded"])
def test_workers_that_die_in_an_audit_and_in_its_retry_change_nothing(shell, kind):
    fault = "--factor=2 if machine == 1 and step == 7 and once() else 1"
    in_retry = "step == 7 and slot == 0 and not once('first')"
    dies = f"--dies=machine == 0 and ((step == 3 and slot > 1) or {in_retry}) and once(str(step))"
    run = Run(shell, kind, fault, dies, options=ALL)
    assert (run.folder / "3").exists() and (run.folder / "7").exists()
    assert run.blamed == [(7, 1)] and run.results == unaudited(shell, kind)


@pytest.mark.parametrize(
    "arguments", [("staged",), ("plain", "--balance"), ("sharded", "--balance")]
)
def test_workers_that_have_no_slot_audit_too(shell, arguments):
    run = Run(shell, *arguments, "--slots=4", options=(*ALL, "--workers", 2, "--min-machines", 3))
    assert sum(run.passed[13]) == 4 and not run.doubts
    assert run.results == unaudited(shell, *arguments, "--slots=4")


@pytest.mark.parametrize("options", [("--audit=2",), ("--audit=nan",), (*ALL, "--recover=origin")])
def test_an_audit_that_cannot_be_made_is_refused(shell, options):
    assert "--audit" in shell.run("run", "--dir", "job", *options, SCRIPT, code=2).err


def test_no_reader_gives_a_state_that_a_dispute_of_two_machines_puts_in_doubt(shell):
    fault = "--factor=2 if step >= 8 and slot // 3 != first_rank else 1"
    options = "--audit", 0.05, "--keep-every", 6
    run = Run(shell, "plain", fault, options=options, machines=2, codes=[4])
    job, (advice,) = run.folder / "job", {*re.findall(r"fork RUN --at \d+", run.err)}
    assert "no third machine" in run.err
    for line in ("export", job, "-o", "out"), ("fork", job, "--at", 6, "--dir", "new"):
        assert advice in shell.run(*line, code=2).err
    shell.run(*advice.replace("RUN", str(job)).split(), "--dir", "new")
    resume = "run", "--dir", job, "--machines", 2, "--audit", 0
    shell.run(*resume, SCRIPT, "plain", fault, cwd=run.folder)
    shell.run("export", job, "-o", "out")


def test_no_machine_covers_alone_if_every_slot_is_to_be_audited(shell):
    late = "__import__('time').sleep(2 if (machine, step) == (1, 8) and once() else 0.03)"
    run = Run(shell, "plain", "--balance", f"--factor={late} or 1", options=ALL, machines=2)
    assert [sum(run.passed.get(step, ())) for step in range(12)] == [6] * 12
