"""The template loads what an optimizer imports, and a program still gets what it asks for."""

import json
import subprocess
import sys
import textwrap

import pytest

from tests.worker.test_forks import RUN, said, stand_in_for_torch, write

DYNAMO = "import os\nimporter, seen = os.getpid(), os.getenv('FAST_MATH')\n"
REPORT = """
import torch._dynamo as dynamo
print(json.dumps([dynamo.importer != os.getpid(), dynamo.seen]))
"""


def run_with(shell, setup="", dynamo="", **variables):
    """Whether each of two workers got the module from the template, and what it had read."""
    env = stand_in_for_torch(shell, "__path__ = [os.path.dirname(__file__) + '/inner']")
    library = shell.folder / "site-packages"
    write(library / "inner/_dynamo.py", DYNAMO + dynamo)
    # The stand-in is not enough of torch for `samestep.torch` to load.
    write(library / "sitecustomize.py", "import sys; sys.modules['samestep.torch'] = sys")
    write(library / "setter.py", "from os import environ; name = 'FAST_MATH'")
    program = "import json, os, torch, samestep\n" + textwrap.dedent(setup) + REPORT
    script = write(shell.folder / "job.py", program, steps=1)
    return shell.run(*RUN, "--workers", 2, script, env=env | variables)


@pytest.mark.parametrize("setup", ["", "os.environ['OTHER'] = os.getenv('FAST_MATH')"])
def test_workers_get_it_from_the_template(shell, setup):
    assert said(run_with(shell, setup, FAST_MATH="b")) == [[True, "b"]] * 2


def test_a_script_that_names_one_of_its_variables_starts_once_and_loads_it_itself(shell):
    run = run_with(shell, "os.environ['FAST_MATH'] = 'a'; print('0')")
    assert said(run) == [0, [False, "a"]] * 2


@pytest.mark.parametrize("file", ["helper.py", "helper/settings.py"])
def test_so_does_one_whose_own_module_names_it(shell, file):
    write(shell.folder / file, "import os; os.environ.update(FAST_MATH='a')")
    write(shell.folder / "outer.py", f"def prepare(): import {file[:-3].replace('/', '.')}")
    run = run_with(shell, "print('0'); import outer; outer.prepare()")
    assert said(run) == [0, [False, "a"]] * 2


@pytest.mark.slow
@pytest.mark.parametrize(
    ("change", "seen"),
    [
        ("setter.environ[setter.name] = 'a'", [[False, "a"]] * 2),
        ("del setter.environ[setter.name]", [[False, None]] * 2),
        ("setter.environ[setter.name] = 'b'", [[True, "b"]] * 2),
        (
            "if os.getenv('RANK') == '1': os.environ[setter.name] = 'a'",
            [[True, "b"], [False, "a"]],
        ),
    ],
)
def test_a_variable_that_a_library_changes_is_seen_as_in_plain_python(shell, change, seen):
    setup = f"import setter\nos.chdir('site-packages')\n{change}"
    assert said(run_with(shell, setup, FAST_MATH="b")) == seen


def test_a_worker_that_starts_again_ends_the_processes_that_it_had_started(shell):
    setup = """
        import setter, subprocess
        print(len(open(f"/proc/self/task/{os.getpid()}/children").read().split()))
        subprocess.Popen(["sleep", "999"])
        setter.environ[setter.name] = "a"
    """
    assert said(run_with(shell, setup)) == [0, 0, [False, "a"]] * 2


@pytest.mark.parametrize("look", ["os.getenv('RANK')", "os.environ.copy().get('RANK')"])
def test_a_module_that_looks_at_the_rank_is_left_to_the_workers(shell, look):
    assert said(run_with(shell, dynamo=f"seen = {look}")) == [[False, "0"], [False, "1"]]


def test_a_module_that_holds_a_file_is_left_to_the_workers_but_torch_is_still_shared(shell):
    run = run_with(
        shell, dynamo="import torch; f, seen = open(__file__), torch.importer != importer"
    )
    assert said(run) == [[False, True]] * 2


def test_the_template_runs_no_module_of_the_program_that_a_library_imports(shell):
    write(shell.folder / "own.py", "import os; open('ranks', 'a').write(os.getenv('RANK', '?'))")
    assert said(run_with(shell, dynamo="import own")) == [[False, None]] * 2
    assert sorted((shell.folder / "ranks").read_text()) == ["0", "1"]


REAL = """
import json, os, random, sys
import torch
{imports}
import samestep

loaded = {module!r} in sys.modules
random.seed(1), torch.manual_seed(1)
{use}
torch.optim.AdamW(torch.nn.Linear(2, 2).parameters())
print(json.dumps([loaded, random.random(), torch.rand(1).item()]))
if "RANK" not in os.environ:
    sys.exit()
"""


@pytest.mark.slow
@pytest.mark.parametrize(
    ("imports", "module", "use"),
    [
        ("", "torch._dynamo", ""),
        ("import transformers", "transformers.modeling_utils", "transformers.LlamaModel"),
    ],
)
def test_real_libraries_are_loaded_ahead_and_change_no_draw(shell, imports, module, use):
    pytest.importorskip(module)
    program = REAL.format(imports=imports, module=module, use=use)
    script = write(shell.folder / "job.py", program, steps=1)
    plain = json.loads(subprocess.check_output([sys.executable, script]))
    assert said(shell.run(*RUN, script)) == [[True, *plain[1:]]]
