"""Programs that run under plain Python, and do something that few others do."""

import shutil

import pytest

from .small_jobs import result, run, write

pytestmark = pytest.mark.slow


def test_numpy_strings_are_strings(shell):
    before = """
        def gradient(part):
            group = samestep.Group(np.str_("all"), range(4))
            part.contribute(np.str_("ones"), np.ones(1), group=group)
            part.broadcast(np.str_("first"), np.ones(1))
            return {np.str_("g"): np.ones(2)}
    """
    write(shell, before=before, loop='job.checkpoint(np.str_("last"))', steps=3)
    assert result(run(shell)) == 3


def test_a_key_that_is_not_text_is_refused_by_name(shell):
    write(shell, before='gradient = lambda part: {"g\\ud83d": 1}')
    assert "lone surrogate" in run(shell, code=2).err


def test_a_file_that_is_left_for_python_to_close_is_written(shell):
    before = """
        class Model:
            def state_dict(self): return {}
            def load_state_dict(self, saved): pass

        state["model"] = Model()
    """
    write(shell, before=before, after='out = open(f"out-{job.rank}", "w"); out.write("model")')
    run(shell)
    assert [(shell.folder / f"out-{rank}").read_text() for rank in (0, 1)] == ["model"] * 2


@pytest.mark.parametrize("shared", ["run/../disk", "run/link"])
def test_a_copy_of_a_run_is_known_however_its_shared_folder_is_spelled(shell, shared):
    write(shell)
    for name in "run", "disk":
        (shell.folder / name).mkdir()
    (shell.folder / "run/link").symlink_to(shell.folder / "disk")
    run(shell, "--checkpoint-dir", shared, "--until", 5, code=75)
    shutil.copytree(shell.folder / "run", shell.folder / "copy", symlinks=True)
    assert "is a copy of" in run(shell, folder="copy", code=2).err


def test_a_function_that_the_worker_watches_can_be_pickled(shell):
    write(shell, before="import pickle; assert pickle.loads(pickle.dumps(os.system)) is os.system")
    assert result(run(shell)) == 12
