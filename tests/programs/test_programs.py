"""Correct programs with the habits of real scripts are neither changed nor stopped.

Without faults, each prints, writes and calls what its plain twin does. Through a kill and a resume,
it ends in the same bits, and so it does on another number of workers. It resumes from a checkpoint,
as a long job must, and then has the data that it carries outside its state.
"""

import json
import re
import sys
from collections import Counter
from pathlib import Path

import numpy as np
import pytest

pytestmark = pytest.mark.slow

HERE = Path(__file__).parent
SCRIPTS = {path.stem for path in HERE.glob("*.py") if not path.match("test_*")}
PROGRAMS = sorted(SCRIPTS - {"plain", "trial"})
NUMBER = re.compile(r"(?<![\w.])-?\d+\.\d*(?:e[-+]?\d+)?")
TEXTS = ".csv", ".json", ".jsonl", ".log", ".txt"
TIMED = {"trainer_class"}  # Its files have the time in them.
BY_WORLD_SIZE = {"rank_shards"}  # Its data depend on the world size.
CARRIED = {  # What the job names. No other program is warned at.
    "activation_hooks": "batches, sizes",
    "caches": "features.centre, features.known",
    "callbacks": "trainer.callbacks[0].losses",
    "collects_rows": "rows",
    "distillation": "teacher.1.features",
    "epochs_by_groupby": "epoch",
    "evolution": "fame",
    "fresh_probes": "error",
    "label_counts": "seen",
    "meters": "meters, window",
    "nested_generators": "samples",
    "own_checkpoints": "args.best",
    "progress_bar": "the count in enumerate()",
    "recurrent": "model.last, model.mask",
    "timers": "timers.seconds",
    "torch_by_hand": "running",
    "trainer_class": "the count in enumerate()",
}
# It prints what a library keeps for it: the counts of `lru_cache`.
PRINT_A_LIBRARYS = {"caches"}
# They carry an object or a computed key, or write where the loop's source does not show it.
NEED_A_SEAL = {"activation_hooks", "caches", "distillation", "meters"}


def words_and_numbers(text):
    """The twin adds in another order, so the last digits differ."""
    numbers = [float(each) for each in NUMBER.findall(text)]
    return NUMBER.sub("", text).split(), numbers


class Run:
    """A folder to run a program in, and what the program left there."""

    def __init__(self, shell, name, kind):
        self.shell, self.script, self.top = shell, HERE / f"{name}.py", shell.folder / kind
        self.folder = self.top / "files"
        self.folder.mkdir(parents=True)

    def run(self, *options, workers=2, **keywords):
        command = "run", "--dir", "../run", "--coordinators", 1, "--workers", workers, *options
        return self.shell.run(*command, self.script, cwd=self.folder, **keywords)

    def result(self):
        result = np.load(self.folder / "result.npy")
        assert np.isfinite(result).all()
        return result

    def first_step(self):
        return int((self.top / "first-step").read_text())

    def files(self):
        return sorted(path.relative_to(self.folder) for path in self.folder.rglob("*"))

    def calls(self):
        """Samestep may call `state_dict` and `load_state_dict`. An evaluation's parts may move."""
        ranks = [json.loads((self.top / f"calls-{rank}").read_text()) for rank in (0, 1)]
        total = sum(map(Counter, ranks), Counter())
        return {name: count for name, count in total.items() if "state_dict" not in name}


def printed_by(command, rank):
    return "".join(f"\n{x}" for x in re.findall(rf"^\[rank {rank}\] (.*)", command.out, re.M))


def assert_same_text(ours, theirs):
    (our_words, our_numbers), (words, numbers) = map(words_and_numbers, (ours, theirs))
    assert our_words == words
    np.testing.assert_allclose(our_numbers, numbers, rtol=1e-3, atol=1e-4)


@pytest.mark.parametrize("name", PROGRAMS)
def test_a_program_is_its_plain_twin_and_faults_change_no_bit(shell, name):
    twin, unbroken, broken = (Run(shell, name, kind) for kind in ("twin", "unbroken", "broken"))
    text = twin.script.read_text()
    for library in set(re.findall(r"^(?:import|from) (torch|tqdm|transformers)", text, re.M)):
        pytest.importorskip(library)
    counted = {"COUNT_CALLS": "1"}
    plain = sys.executable, HERE / "plain.py"
    shell.run(twin.script, program=plain, cwd=twin.folder, env=counted)
    done = unbroken.run(env=counted)

    assert unbroken.calls() == twin.calls()
    assert unbroken.files() == twin.files()
    np.testing.assert_allclose(unbroken.result(), twin.result(), rtol=1e-5, atol=1e-5)
    for rank in 0, 1:
        assert_same_text(printed_by(done, rank), (twin.top / f"printed-{rank}").read_text())
    for path in twin.files() if name not in TIMED else ():
        if path.suffix in TEXTS:
            assert_same_text(*((run.folder / path).read_text() for run in (unbroken, twin)))
    lists = ", ".join(re.findall(r"the program carries (.*) from one pass", done.err))
    assert ", ".join(sorted(lists.replace("`", "").split(", "))) == CARRIED.get(name, "")
    assert "No checkpoint can hold" not in done.err
    assert ("cannot go on without rank" in done.err) == (name == "collects_rows")

    broken.run("--until", 11, env={"DIE_AT": "6"}, code=75)
    assert (broken.folder / "died").exists()
    broken.run()
    assert broken.first_step() == 10
    np.testing.assert_array_equal(broken.result(), unbroken.result())

    if name in CARRIED:
        stopped = Run(shell, name, "stopped")
        stopped.run("--until", 11, code=75)
        home = {"XDG_STATE_HOME": str(shell.folder / "a new container")}
        if name in NEED_A_SEAL:
            assert "give --trust" in stopped.run(env=home, code=2).err
        resumed = stopped.run(*["--trust"] * (name in NEED_A_SEAL), env=home)
        assert stopped.first_step() == 10
        np.testing.assert_array_equal(stopped.result(), unbroken.result())
        for rank in (0, 1) if name not in PRINT_A_LIBRARYS else ():
            assert printed_by(done, rank).endswith(printed_by(resumed, rank))
        assert stopped.files() == unbroken.files()
        for path in stopped.files() if name not in TIMED else ():
            if path.suffix in TEXTS:
                assert (stopped.folder / path).read_text() == (unbroken.folder / path).read_text()

    if name not in BY_WORLD_SIZE:
        alone = Run(shell, name, "alone")
        alone.run(workers=1)
        np.testing.assert_array_equal(broken.result(), alone.result())
