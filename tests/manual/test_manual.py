"""The manual's examples run as they are printed, and its links lead somewhere."""

import os
import re
import shutil
import sys
from importlib.util import find_spec
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]
PAGES = [*ROOT.glob("*.md"), *ROOT.glob("docs/*.md"), ROOT / "benchmarks" / "README.md"]


def blocks(page, language):
    return re.findall(rf"```{language}\n(.*?)```", (ROOT / page).read_text(), re.S)


def run_first_example(shell, page):
    """Returns the lines that the page shows, and those that were printed."""
    (shell.folder / "train.py").write_text(blocks(page, "python")[0])
    command, *shown = blocks(page, "console")[0].splitlines()
    done = shell.run(*command.split()[2:])
    return shown, done.out.splitlines()


@pytest.mark.parametrize("page", ["docs/interface.md", "docs/sharding.md"])
def test_the_numpy_example_prints_what_its_page_says(shell, page):
    shown, printed = run_first_example(shell, page)
    assert shown == printed


@pytest.mark.slow
@pytest.mark.parametrize(("page", "library"), [("README.md", "torch"), ("docs/jax.md", "optax")])
def test_a_librarys_example_prints_what_its_page_says(shell, page, library):
    if not find_spec(library):
        pytest.skip(f"it needs {library}")
    shown, printed = run_first_example(shell, page)
    # Their last bits depend on the processor, so the digest is compared with another run's.
    assert [line.partition(", digest")[0] for line in printed] == [
        line.partition(", digest")[0] for line in shown
    ]
    assert shell.run("run", "--dir", "other", "train.py").out.splitlines() == printed


@pytest.mark.slow
@pytest.mark.skipif(not find_spec("transformers"), reason="it needs transformers")
def test_the_tutorial_takes_json_lines_to_an_exported_model(shell):
    folder = shutil.copytree(ROOT / "examples", shell.folder / "examples") / "tutorial"
    scripts = [(folder / name).read_text() for name in ("train.py", "export.py")]
    assert blocks("docs/tutorial.md", "python") == scripts

    script = f"set -e; cd '{folder}'\n" + "".join(blocks("docs/tutorial.md", "sh"))
    path = {"PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}"}
    done = shell.start("-c", script, program=["bash"], env=path)
    assert done.process.wait(900) == 0, done.err
    assert "rank 1 was killed" in done.err
    assert "agree" in done.out

    import torch
    from transformers import AutoModelForCausalLM, AutoTokenizer

    model = AutoModelForCausalLM.from_pretrained(folder / "model")
    text = "import os\n\n\nclass Point:\n    def __init__(self, x):\n        self.x = x\n"
    tokens = AutoTokenizer.from_pretrained(folder / "model")(text, return_tensors="pt").input_ids
    with torch.no_grad():
        assert model(tokens, labels=tokens).loss < 5  # An untrained model has 7.6.


@pytest.mark.slow
@pytest.mark.skipif(not find_spec("wandb"), reason="it needs wandb")
def test_the_logger_example_makes_one_offline_run_under_the_jobs_id(shell):
    (shell.folder / "train.py").write_text(blocks("docs/monitoring.md", "python")[0])
    env = {"WANDB_MODE": "offline", "WANDB_ERROR_REPORTING": "false", "HOME": str(shell.folder)}
    shell.run("run", "--dir", "run", "--workers", 2, "train.py", env=env)
    (file,) = shell.folder.glob("wandb/offline-run-*/*.wandb")
    assert file.stem == "run-" + shell.run("status", "--dir", "run", "--json").json["job"]
    # A history item has its name, and then field 16: a length, and its value as JSON.
    fields = file.read_bytes().split(b"\x04seen\x82\x01")[1:]
    assert [float(field[1 : 1 + field[0]]) for field in fields] == list(range(8, 81, 8))


@pytest.mark.parametrize("page", PAGES, ids=lambda page: str(page.relative_to(ROOT)))
def test_links_lead_to_files_and_headings(page):
    for target, heading in re.findall(r"\]\((?!http)([^)#]*)#?([^)]*)\)", page.read_text()):
        file = page.parent / target if target else page
        assert file.exists(), target
        if heading:
            titles = re.findall(r"^#+ (.*)", file.read_text(), re.M)
            assert heading in [re.sub(r"[^\w -]", "", t).lower().replace(" ", "-") for t in titles]
