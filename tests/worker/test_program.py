"""Every worker runs the program that the job was started with, and takes its children with it."""

import json
import os
import signal
import textwrap

import pytest

from samestep.storage.sources import Sources, new_log

RUN = "run", "--dir", "run", "--coordinators", 1
LOOP = """
with samestep.join(
    samestep.Manifest.from_counts([100]), seed=1, global_batch=4, steps=STEPS, state=None
) as job:
    for step, total in job.map_reduce(lambda part: {"count": len(part.ids)}):
        pass
"""


def write(shell, name, text, steps=None):
    path = shell.folder / name
    path.parent.mkdir(parents=True, exist_ok=True)
    loop = "" if steps is None else LOOP.replace("STEPS", str(steps))
    path.write_text(textwrap.dedent(text) + loop)
    return path


def said(command):
    lines = (line for line in command.out.splitlines() if line.startswith("[rank"))
    return [json.loads(line.partition("] ")[2]) for line in lines]


def stepping(shell, after=0):
    return shell.status_when(
        lambda now: now.committed_steps > after + 20 and all(each.pid for each in now.workers)
    )


@pytest.mark.slow
@pytest.mark.parametrize("victim", ["workers", "agents"])
def test_a_replacement_runs_what_the_first_workers_did(shell, victim):
    files = [
        write(shell, "edited.py", "def value():\n    return 'old'\n"),
        write(shell, "by_path.py", "value = 'old'"),
        write(shell, "job.py", "", steps=0),
    ]
    write(shell, "moved/__init__.py", "from .inner import value")
    write(shell, "moved/inner.py", "value = 'old'")
    program = """
        import importlib.util, inspect, json, edited, moved, samestep
        spec = importlib.util.spec_from_file_location("settings", "by_path.py")
        spec.loader.exec_module(settings := importlib.util.module_from_spec(spec))
        source = inspect.getsource(edited.value).split("'")[1]
        print(json.dumps(["old", edited.value(), moved.value, settings.value, source]))
    """
    run = shell.start(*RUN, "--workers", 2, write(shell, "job.py", program, steps=10**9))
    before = stepping(shell)
    for path in files:
        path.write_text(path.read_text().replace("old", "new"))
    (shell.folder / "moved").rename(shell.folder / "elsewhere")
    printed = len(said(run))
    os.kill(getattr(before, victim)[0].pid, signal.SIGKILL)
    shell.until(lambda: len(said(run)) > printed)
    stepping(shell, shell.committed_steps())
    shell.run("stop", "--dir", "run")
    assert {value for values in said(run.ends_with(75)) for value in values} == {"old"}


@pytest.mark.slow
def test_own_code_has_the_same_names_wherever_it_lies(shell):
    program = """
        import json, numpy, samestep, installed, parts.model
        from samestep.worker.start.environment import own_files
        print(json.dumps(own_files().code))
    """
    write(shell, "libraries/installed.py", "")
    (shell.folder / "libraries/installed-1.0.dist-info").mkdir()
    found = []
    for place, model in ("a", "x = 1"), ("b/c", "x = 2"):
        write(shell, f"{place}/parts/__init__.py", "")
        write(shell, f"{place}/parts/model.py", model)
        script = write(shell, f"{place}/job.py", program, steps=1)
        line = "run", "--dir", f"{place}/run", "--coordinators", 1, script
        found.append(said(shell.run(*line, env={"PYTHONPATH": "libraries"}))[0])
    assert found[0].keys() == found[1].keys() == {"job.py", "parts/__init__.py", "parts/model.py"}
    assert [name for name in found[0] if found[0][name] != found[1][name]] == ["parts/model.py"]


def test_a_program_may_write_a_module_and_reload_it(shell):
    program = """
        import importlib, json, pathlib, samestep
        pathlib.Path("made.py").write_text("value = 1")
        importlib.invalidate_caches()
        import made
        first = made.value
        pathlib.Path("made.py").write_text("value = 2")
        print(json.dumps([first, importlib.reload(made).value]))
    """
    assert said(shell.run(*RUN, write(shell, "job.py", program, steps=1)))[0] == [1, 2]


@pytest.mark.parametrize("marked", [True, False])
def test_a_script_in_a_package_may_import_relatively(shell, marked):
    write(shell, "project/settings.py", "RATE = 3")
    for package in ["project", "project/train"] * marked:
        write(shell, f"{package}/__init__.py", "")
    program = """
        import json, samestep, project.settings
        from .. import settings
        print(json.dumps([settings.RATE, settings is project.settings, __name__]))
    """
    script = write(shell, "project/train/main.py", program, steps=1)
    assert said(shell.run(*RUN, script))[0] == [3, True, "__main__"]


def test_a_script_in_a_package_may_import_it_and_its_neighbours_by_name(shell):
    for name in "__init__", "settings":
        write(shell, f"project/{name}.py", "RATE = 3")
    program = "import samestep, settings, project.settings\nprint(project.settings.RATE)"
    assert said(shell.run(*RUN, write(shell, "project/main.py", program, steps=1)))[0] == 3


def test_the_first_reader_wins_and_a_torn_line_spoils_nothing(tmp_path):
    log, path = new_log(), tmp_path / "a.py"
    first, second = Sources(log), Sources(log)
    os.write(log, b'\n["run", "a", "' + bytes(path) + b'", "cut sh')
    path.write_bytes(content := bytes(range(256)))
    assert first.read("a", str(path)) == content
    path.unlink()
    assert second.read("a", str(path)) == second.read("alias", str(path)) == content
    os.close(log)


@pytest.mark.parametrize("victim", ["run", "agent"])
def test_a_workers_children_end_when_its_agent_is_killed(shell, victim):
    program = """
        import multiprocessing, subprocess, samestep, time
        forked = multiprocessing.get_context("fork").Process(target=time.sleep, args=[999])
        forked.start()
        print([forked.pid, subprocess.Popen("trap '' HUP TERM IO; sleep 999", shell=True).pid])
    """
    run = shell.start(*RUN, write(shell, "job.py", program, steps=10**9))
    agent = stepping(shell).agents[0].pid
    children = {pid for pids in said(run) for pid in pids}
    assert children & set(shell.processes())
    os.kill(agent if victim == "agent" else run.process.pid, signal.SIGKILL)
    shell.until(lambda: not children & set(shell.processes()))
    run.signal(signal.SIGKILL)
    shell.until(lambda: not shell.processes())


def test_a_forked_child_that_joins_too_stops_the_job_with_the_cause(shell):
    write(shell, "job.py", "import os, samestep\nos.fork()\n", steps=1_000_000)
    assert "Does a forked child call `join`" in shell.run(*RUN, "job.py", code=2).err
