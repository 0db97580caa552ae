"""Wrong bits in a torch model end in the sound run's, by themselves or by the printed command."""

import re
from pathlib import Path

import pytest

from samestep.core.entries import View
from samestep.postmortem.ledger_reader import LedgerReader

pytestmark = pytest.mark.slow
SCRIPT = Path(__file__).with_name("planted_torch.py")
UNTIMED = "--checkpoint-every", 100_000, "--machine-timeout", 600, "--deadline", 600
# At 0.5, every second step is audited. Step 10, where each fault begins, is not.
ROWS = [  # The fault, `--audit`, what the machine is named for, and whether a commit is spoilt.
    ("whole gradient once last-bit", 1, "slot", False),
    ("sharded gradient once large", 0.01, None, False),
    ("whole gradient always last-bit", 0.5, "slot", True),
    ("sharded gradient one-in-four last-bit", 0.5, "slot", True),
    ("sharded weights always last-bit", 0, "state", False),
    ("whole moments one-in-four large", 0, "state", False),
    ("sharded moments once last-bit", 0, "piece", False),
]


def models(command):
    return set(re.findall(r"MODEL (\w{64})", command.out))


@pytest.mark.parametrize(("fault", "audit", "what", "is_spoilt"), ROWS)
def test_wrong_bits_end_in_the_sound_model(shell, fault, audit, what, is_spoilt):
    pytest.importorskip("torch")

    def run(folder, *options, code=0):
        layout = "--dir", folder, "--coordinators", 1, *UNTIMED
        return shell.run("run", *layout, *options, SCRIPT, *fault.split(), code=code)

    def status(folder):
        return shell.run("status", "--dir", folder, "--json").json

    (sound,) = models(run("sound"))
    (shell.folder / "faulty").touch()
    done = run("RUN", "--machines", 3, "--audit", audit, code=4 if is_spoilt else 0)
    assert (shell.folder / "struck").exists()
    first = next(x for x in LedgerReader.read(shell.folder / "RUN").entries if isinstance(x, View))
    named = [(each["home"], each["what"]) for each in status("RUN")["suspects"]]
    assert named == ([(first.machines[1].home, what)] if what else [])
    if is_spoilt:
        (shell.folder / "faulty").unlink()
        (line,) = re.findall(r"`samestep (fork [^`]*)`", done.messages[-1])
        shell.run(*line.split())
        done = run("NEW")
    assert models(done) == {sound}
    assert status("NEW" if is_spoilt else "RUN")["digest"] == status("sound")["digest"]
