"""The settings that a job read then vouch for a past state that its ledger lacks."""

import shutil

import pytest

import samestep
from tests.interface.small_jobs import run, write
from tests.interface.test_carried_data import SUM, UNSAVED_COUNT

pytestmark = pytest.mark.slow

BEFORE = """
import json, pathlib
settings = json.loads(pathlib.Path("settings.json").read_text())
with open("settings.json", "rb") as file:
    assert file.name == "settings.json" and json.load(file) == settings
open("api_token.txt").read()
state["large"] = np.zeros(3 << 20)
"""


@pytest.fixture
def settings(shell):
    shell.environment["XDG_STATE_HOME"] = str(shell.folder / "home")
    write(shell, before=BEFORE, loop="state['large'][0] = settings.get(str(n), 0)")
    (shell.folder / "api_token.txt").write_text("a credential")
    (file := shell.folder / "settings.json").write_text('{"2": 7}')
    run(shell, "--until", 6, workers=1, code=75)
    return file


def test_a_harmless_change_of_settings_allows_any_earlier_step(shell, settings):
    settings.write_text('{"2": 7, "steps": 99}')
    run(shell, "--until", 3, workers=1, code=75)
    with pytest.warns(UserWarning, match="--until has rebuilt"):
        assert samestep.load_state(shell.folder / "run", 3)["large"][0] == 7
    kept = [each.read_text() for each in shell.folder.glob("home/*/inputs/*")]
    assert sorted(kept, key=len) == ['{"2": 7}', settings.read_text()]  # Each that a run read.


def test_a_change_whose_trace_is_gone_by_the_next_recorded_state_saves_nothing(shell, settings):
    settings.write_text('{"2": 8}')
    assert "step 3: the state is not" in run(shell, "--until", 3, workers=1, code=4).err
    shutil.rmtree(shell.folder / "home/samestep/inputs")
    assert "nothing can show" in run(shell, "--until", 3, workers=1, code=2).err
    refusal = shell.run("fork", "run", "--at", 3, "--dir", "fork", code=2).err
    assert " or 5, whose state" in refusal
    shell.run("fork", "run", "--at", 5, "--dir", "fork")


def test_a_fork_does_not_inherit_its_parents_consent_to_a_loss(shell):
    write(shell, before=SUM, loop=UNSAVED_COUNT)
    run(shell, "--until", 4, "--keep-every", 4, workers=1, code=75)
    run(shell, "--recover", "lossy", "--keep-every", 4, workers=1)
    shell.run("fork", "run", "--at", 6, "--dir", "fork")
    assert "this fork begins without `count`" in run(shell, workers=1, folder="fork", code=2).err
