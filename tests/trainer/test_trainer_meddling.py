"""What a program does to its trainer acts as on the stock one, and survives a resume."""

import json
import runpy
from importlib.util import find_spec
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest

pytestmark = [
    pytest.mark.slow,
    pytest.mark.skipif(not all(map(find_spec, ["torch", "accelerate"])), reason="it needs torch"),
]
SCRIPT = Path(__file__).with_name("meddling_job.py")
TIMINGS = "_runtime", "_per_second", "_preparation_time"


def run(shell, ways, *options, folder="run", code=0):
    line = "--coordinators", 1, "--no-self-test", *options, "--dir", folder, SCRIPT, *ways.split()
    return shell.run("run", *line, code=code)


def flat(value, path=""):
    if not isinstance(value, dict | list):
        return {} if path.endswith(TIMINGS) else {path: value}
    items = value.items() if isinstance(value, dict) else enumerate(value)
    return {name: x for key, each in items for name, x in flat(each, f"{path}/{key}").items()}


def outcome(folder):
    files = "*/scores", "*/model.safetensors", ".*"
    saved = sorted(str(x.relative_to(folder)) for each in files for x in folder.glob(f"out/{each}"))
    return flat(json.loads((folder / "result").read_text()) | {"saved": saved})


def start_stock(shell, ways):
    """Returns a function that waits for its outcome."""
    (folder := shell.folder / "stock").mkdir()
    command = shell.start(SCRIPT, "stock", *ways.split(), program=shell.program[:1], cwd=folder)

    def expected():
        command.ends_with(0)
        return {
            name: pytest.approx(x, rel=1e-4, abs=1e-6) if type(x) is float else x
            for name, x in outcome(folder).items()
        }

    return expected


@pytest.mark.parametrize(
    "ways",
    [
        "set_epoch clip config schedule callbacks tokens files baseline draws",
        "by_records logs own_logs own_loop stream saved_baseline",
        "own_mean wide recall report test_set best_by_epoch persistent",
        "loaders tokenizer new_count",
        "history",
        "annotates vocabulary rank_0_logs",
        "logs_by_method",
    ],
)
def test_a_job_that_resumes_on_fewer_workers_ends_as_the_stock_trainer_does(shell, ways):
    expected = start_stock(shell, ways)
    run(shell, ways, "--workers", 2, "--until", 5, code=75)
    assert "replaying step 0" not in run(shell, ways).err
    assert outcome(shell.folder) == expected()


@pytest.mark.parametrize("ways", ["loaders table boxes aux_loss", "compiled unlabelled"])
def test_an_unbroken_job_ends_as_the_stock_trainer_does(shell, ways):
    expected = start_stock(shell, ways)
    run(shell, ways)
    assert outcome(shell.folder) == expected()


@pytest.mark.parametrize("ways", ["stream", "prunes"])
def test_a_kill_during_a_save_leaves_no_folder_missing_and_no_draft(shell, ways):
    expected = start_stock(shell, ways)
    for step in 4, 8:
        (shell.folder / f"kill-{step}").touch()
    run(shell, ways, "--workers", 3)
    assert not list(shell.folder.glob("kill-*"))
    assert outcome(shell.folder) == expected()
    for step in 4, 8:
        theirs = weights(shell.folder / f"stock/out/checkpoint-{step}")
        assert weights(shell.folder / f"out/checkpoint-{step}") == pytest.approx(theirs, abs=1e-5)


@pytest.mark.parametrize("crew", ["--workers", "--machines"])
def test_with_balance_no_save_is_left_out_while_rank_0_restarts(shell, crew):
    expected = start_stock(shell, "balance")
    (shell.folder / "kill-8").touch()
    run(shell, "balance", crew, 3)
    assert not list(shell.folder.glob("kill-*"))
    assert outcome(shell.folder) == expected()
    for step in range(8, 17, 2):
        theirs = weights(shell.folder / f"stock/out/checkpoint-{step}")
        assert weights(shell.folder / f"out/checkpoint-{step}") == pytest.approx(theirs, abs=1e-5)


def weights(folder):
    from safetensors.numpy import load_file

    return load_file(folder / "model.safetensors")["weight"]


def test_saved_folders_outlast_a_replay_and_a_refused_resume_and_pass_for_no_other_jobs(shell):
    def files():
        return {each: each.read_bytes() for each in shell.folder.glob("out/*/*")}

    run(shell, "best rare_saves linear")
    before = files()
    assert {each.parent.name for each in before} == {"checkpoint-2", "checkpoint-8"}
    shell.run("replay", "--dir", "run", "--step", 5)
    assert files() == before
    run(shell, "best rare_saves longer", code=4)
    assert files() == before

    run(shell, "best rare_saves fast", folder="other")
    result = json.loads((shell.folder / "result").read_text())
    assert result["best"] == "out/checkpoint-2"
    assert weights(shell.folder / result["best"]).tolist() == result["weights"]


def test_a_small_evaluation_has_the_form_that_the_jobs_of_earlier_releases_hold():
    import torch

    from samestep.transformers.evaluation import Evaluation

    args = SimpleNamespace(logging_nan_inf_filter=True)
    evaluation = Evaluation(SimpleNamespace(args=args), "eval")
    evaluation._losses = list(zip([3, 3, 1], torch.tensor([1, torch.nan, 2**-30]), strict=True))

    def form(predictions):
        metrics = {"eval_loss": 0.75, "eval_recall": 1}
        output = SimpleNamespace(metrics=metrics, predictions=predictions, label_ids=None)
        found = evaluation.for_state(output, SimpleNamespace(dataset=[]), loss_only=True)
        return list(found.items())

    assert form(np.zeros(9)) == [("eval_recall", 1), ("eval_loss", 0.75 + 2**-32)]
    assert form(np.zeros(99_999)) == [("eval_loss", 0.75), ("eval_recall", 1)]


@pytest.mark.parametrize(
    ("line", "passes_for_rank_0"),
    [
        ("if self.is_world_process_zero(): self.log({'a': x.detach().item()})", True),
        ("if x % 9 == 0 and self.accelerator.is_main_process: self.log(dict(a=len(x)))", True),
        ("if self.is_world_process_zero(): self.log({'a': x}); wandb.log({'a': x})", False),
        ("if self.is_world_process_zero(): self.log({'a': wandb.Image(x)})", False),
        ("if self.state.is_world_process_zero: self.log({'a': self.args.process_index})", False),
        ("self.log({'a': x})", False),
        ("if self.args.should_log: self.note(x)\ndef note(self, x): self.log({'a': x})", True),
        ("if self.args.should_log: self.note(x)\ndef note(self, x): wandb.log({'a': x})", False),
        ("if self.args.should_log: self.note(x)\ndef note(self, x): self.note(x)", False),
        ("if self.args.should_log: self.note(x)", False),
    ],
)
def test_a_loss_keeps_its_rank_unless_that_only_guards_logs(tmp_path, line, passes_for_rank_0):
    from samestep.transformers.log_guards import only_logs_by_rank

    (path := tmp_path / "loss.py").write_text(f"def compute_loss(self, x):\n    {line}\n")
    trainer = type("Trainer", (), runpy.run_path(str(path)) | {"compute_loss_func": None})()
    assert only_logs_by_rank(trainer) == passes_for_rank_0
