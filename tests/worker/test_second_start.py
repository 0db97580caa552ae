"""Plain `python` starts again only where that harms nothing."""

import subprocess
import sys

import pytest

from tests.interface.small_jobs import result, write

pytestmark = pytest.mark.slow
CAPTURES = {
    "child": """
tee = subprocess.Popen(["tee", "log"], stdin=subprocess.PIPE)
os.dup2(tee.stdin.fileno(), 1)
tee.stdin.close()
""",
    "thread": """
shown, (reader, writer) = os.dup(1), os.pipe()
os.dup2(writer, 1)
os.close(writer)
def show():
    while text := os.read(reader, 999):
        os.write(shown, text)
(thread := threading.Thread(target=show, daemon=True)).start()
atexit.register(lambda: (sys.stdout.flush(), os.close(1), thread.join()))
""",
}


def bash(shell, line, first):
    write(shell, before="print('IN', os.getcwd(), sys.argv[1:], hash('word'))")
    (shell.folder / "src").mkdir()
    (shell.folder / "src/job.py").write_text(first + (shell.folder / "train.py").read_text())
    shell.environment.pop("PYTHONHASHSEED", None)
    return shell.run(line.replace("python", sys.executable), program=["bash", "-c"])


def test_the_shells_place_in_its_input_is_kept(shell):
    (shell.folder / "seeds").write_text("1\n2\n")
    line = "for _ in a b; do read seed; python src/job.py $seed; done <seeds"
    out = bash(shell, line, "x = 1").out
    assert (out.count("['1']"), out.count("['2']")) == (1, 1)


@pytest.mark.parametrize("reader", CAPTURES)
def test_output_that_the_script_captures_keeps_its_reader(shell, reader):
    first = f"import atexit, os, subprocess, sys, threading{CAPTURES[reader]}"
    command = bash(shell, "set -o pipefail; python src/job.py </dev/null | cat", first)
    assert (result(command), "cannot start again" in command.err) == (12, True)


@pytest.mark.parametrize("script", ["src/job.py", "./src/job.py", "$PWD/src/job.py", "-m src.job"])
def test_a_change_of_folder_is_made_once(shell, script):
    command = bash(shell, f"python {script} </dev/null", "import os; os.chdir('src')")
    assert f"IN {shell.folder.resolve()}/src []" in command.out
    assert ("cannot start again" in command.err) == (script[0] in "$-")


@pytest.mark.parametrize(
    ("script", "first"),
    [
        ("src/job.py", "import os; os.chdir('src')"),
        ("$PWD/src/job.py", "x = 1"),
        ("-m src.job", "x = 1"),
    ],
)
def test_a_script_whose_first_folder_is_known_has_a_workers_hash_seed(shell, script, first):
    line = [sys.executable, "-c", "print(hash('word'))"]
    wanted = subprocess.check_output(line, env={"PYTHONHASHSEED": "0"}, text=True)
    assert f"[] {wanted}" in bash(shell, f"PWD=/ python {script} </dev/null", first).out
