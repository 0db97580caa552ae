"""A kept checkpoint gets from one disk to another, and stays on as many as it was."""

import shutil

import numpy as np
import pytest

import samestep
from samestep.core.errors import DataError
from samestep.core.listing import Listing
from samestep.storage.checkpoints import Checkpoints
from tests.interface.small_jobs import write


def save(store, step):
    parts = [[np.full(100, value, np.uint8)] for value in (255, step)]
    return step, store.publish(step, Listing(store.put(step, parts, job=1)), job=1)


def test_copies_share_their_frozen_blocks(tmp_path):
    old, new = Checkpoints([tmp_path / "old"]), Checkpoints([tmp_path / "new"])
    files = [save(old, step) for step in range(6)]
    assert new.fetch(files, old, job=1) == {}
    assert all(new.sound_copy(*each) for each in files)
    assert len(list((tmp_path / "new" / "blocks").iterdir())) == len(files) + 2


def test_a_copy_appears_only_once_it_is_whole_and_sound(tmp_path):
    old, new = Checkpoints([tmp_path / "old"]), Checkpoints([tmp_path / "new"])
    content = [old.stored(file := save(old, 3), None)]
    for block in new.lacking(3, content, job=1):
        with pytest.raises(DataError, match="find the block"):
            new.add(file, None, content, job=1)
        with pytest.raises(DataError, match="damaged on its way"):
            new.add(file, block, [old.stored(file, block.block) ^ 1], job=1)
        new.add(file, block, [old.stored(file, block.block)], job=1)
    assert not new.paths() and not new.lacking(3, content, job=1)
    new.add(file, None, content, job=1)
    assert new.sound_copy(*file)


@pytest.mark.slow
def test_a_step_that_is_saved_again_stays_on_three_disks(shell):
    def copies():
        paths = sorted(shell.folder.glob("run/agent-*/checkpoints/step-*004-*.safetensors"))
        return [(path.parts[-3], path.name.partition(".")[0]) for path in paths]

    def best(folder):
        return samestep.load_state(shell.folder / folder, "best")["w"][0]

    loop = """
        seen.append(n)
        if n == 3: job.checkpoint("best")
        with job.unhurried():
            while n == 9 and not os.path.exists("go"): time.sleep(0.05)
    """
    write(shell, before="seen, state['large'] = [], np.arange(1.2e6)", loop=loop, steps=12)
    line = "run", "--dir", "run", "--coordinators", 1, "--no-self-test", "--machines"
    shell.run(*line, 3, "--until", 4, "train.py", code=75)
    shell.run(*line, 1, "--until", 8, "train.py", code=75)
    assert len({name for _, name in copies()}) == 2
    shutil.copytree(shell.folder / "run", shell.folder / "rest", ignore=lambda *_: ["agent-0"])
    job = shell.start(*line, 3, "train.py")
    shell.until(lambda: len({name for _, name in copies()}) == 1)
    (shell.folder / "go").touch()
    job.ends_with(0)
    assert len({disk for disk, _ in copies()}) == 3
    shutil.rmtree(shell.folder / "run" / "agent-0")
    assert best("run") == best("rest") == 4
