"""`TrainerMixin` on real processes: beside the stock Trainer, and through faults."""

import json
import time
from importlib.util import find_spec
from pathlib import Path

import pytest

from samestep.client import Target
from samestep.core.messages.agents import StopRequest
from samestep.protocol.leader.recovery.carried import REBUILD_S
from samestep.storage.run_files import RunFiles

pytestmark = [
    pytest.mark.slow,
    pytest.mark.skipif(
        not all(map(find_spec, ["torch", "transformers", "trl", "peft"])), reason="it needs TRL"
    ),
]

SCRIPT = Path(__file__).with_name("trainer_job.py")
OFFLINE = {"HF_HUB_OFFLINE": "1", "WANDB_MODE": "offline"}


class Folder:
    """Where one job runs."""

    def __init__(self, shell, name, plan):
        self.shell, self.path, self.plan = shell, shell.folder / name, plan
        self.path.mkdir()

    def start(self, *shape):
        line = "run", *shape, "--dir", "run", SCRIPT, json.dumps(self.plan)
        return self.shell.start(*line, cwd=self.path, env=OFFLINE)

    def run(self, *shape):
        return self.start(*shape).ends_with(0)

    def run_stock(self):
        plan, python = json.dumps(self.plan | {"stock": True}), self.shell.program[:1]
        self.shell.run(SCRIPT, plan, program=python, cwd=self.path, env=OFFLINE)

    def lines(self, name):
        return [json.loads(line) for line in (self.path / name).read_text().splitlines()]

    @property
    def result(self):
        [result] = self.lines("results")
        return untimed(result)

    def weights(self, folder="final"):
        from safetensors.numpy import load_file

        [file] = (self.path / folder).glob("*.safetensors")
        return load_file(file)

    def bits(self, folder="final"):
        return {name: each.tobytes() for name, each in self.weights(folder).items()}

    def curves(self):
        """What TensorBoard shows, which is one run."""
        from tensorboard.backend.event_processing.event_accumulator import EventAccumulator

        [run] = (self.path / "out" / "runs").iterdir()
        events = EventAccumulator(str(run)).Reload()
        tags = untimed(dict.fromkeys(events.Tags()["scalars"]))
        return {tag: {(x.step, x.value) for x in events.Scalars(tag)} for tag in tags}


def untimed(value):
    if isinstance(value, dict):
        timings = "_runtime", "/runtime", "_per_second", "_preparation_time"
        return {name: untimed(x) for name, x in value.items() if not name.endswith(timings)}
    return list(map(untimed, value)) if isinstance(value, list) else value


def digest(command):
    return command.out.splitlines()[-1].partition("digest ")[2]


BEST = {"load_best_model_at_end": True, "metric_for_best_model": "loss"}
FAULTY = {
    "lora": {"patience": 3, "args": BEST | {"report_to": "tensorboard", "max_steps": 20}},
    "sft": {"kind": "sft", "args": {"report_to": "tensorboard", "bf16": True}},
}


@pytest.mark.parametrize("name", FAULTY)
def test_a_kill_of_rank_0_a_late_stop_and_other_workers_change_no_bit(shell, name):
    alone, faulty = Folder(shell, "alone", FAULTY[name]), Folder(shell, "faulty", FAULTY[name])
    for request in "kill-3", "hold-8":  # Step 3 logs. At step 8 some patience is used up.
        (faulty.path / request).touch()
    first = faulty.start("--workers", 3)
    shell.until((faulty.path / "killed-3").exists)
    shell.until((faulty.path / "held-8").exists)
    long_at = time.monotonic() + REBUILD_S + 1  # A shorter job may replay from step 0.
    unbroken = alone.run("--workers", 1)
    time.sleep(max(0, long_at - time.monotonic()))
    Target.of_run(faulty.path / "run").request(StopRequest())
    (faulty.path / "hold-8").unlink()
    first.ends_with(75)
    assert RunFiles(faulty.path / "run").history().run_s > REBUILD_S
    second = faulty.run("--machines", 2, "--workers", 1)

    assert digest(second) == digest(unbroken) != ""
    assert "the program carries" not in first.err + second.err
    assert faulty.bits() == alone.bits()
    assert faulty.result == alone.result
    assert faulty.curves() == alone.curves()
    assert {step for step, _ in alone.curves()["train/loss"]} >= {3, 6, 9}
    if name == "lora":
        steps, _, _ = alone.result["output"]
        assert 8 < steps < 20
        best = min((x for x in alone.result["history"] if "eval_loss" in x), key=loss_of)
        assert best["step"] < 8
        assert loss_of(faulty.result["last"]) == loss_of(best)
        assert faulty.result["best"] == f"out/checkpoint-{best['step']}"
        assert faulty.bits(faulty.result["best"]) == faulty.bits()


def loss_of(entry):
    return entry["eval_loss"]


LIKE_STOCK = {
    "lora, with callbacks": {
        "extras": True,
        "patience": 2,
        "args": BEST | {"save_steps": 2, "save_total_limit": 2, "gradient_checkpointing": True},
    },
    # In an epoch's short last step the slots are cut otherwise, and so padded otherwise.
    "packed, and sharded": {
        "kind": "sft",
        "options": {"shard": True, "balance": True},
        "args": BEST
        | {"max_steps": 7, "save_steps": 2, "dataloader_num_workers": 1, "bf16": False},
    },
    "by epochs, with whole logits": {
        "logits": True,
        "args": {
            "max_steps": -1,
            "num_train_epochs": 1.5,
            "eval_on_start": True,
            "label_smoothing_factor": 0.1,
            "lr_scheduler_type": "reduce_lr_on_plateau",
            "lr_scheduler_kwargs": {"patience": 0, "threshold": 0.5},
            "logging_first_step": True,
        }
        | dict.fromkeys(["eval_strategy", "save_strategy"], "epoch"),
    },
}


@pytest.mark.parametrize("name", LIKE_STOCK)
def test_it_logs_and_saves_what_the_stock_trainer_does(shell, name):
    plan = LIKE_STOCK[name] | {"dropout": 0}
    stock, ours = Folder(shell, "stock", plan), Folder(shell, "ours", plan)
    stock.run_stock()
    ours.run("--workers", 2)

    expected, found = stock.result, ours.result
    assert len(expected["history"]) > 4
    for theirs, own in zip(expected["history"], found["history"], strict=True):
        if plan.get("extras") and "loss" in own:
            assert 1 < own.pop("rows") <= 2
        # The flops count the padding, which differs in a short step.
        assert own.pop("total_flos", 0) == pytest.approx(theirs.pop("total_flos", 0), rel=0.05)
        assert own == pytest.approx(theirs, rel=1e-4)
    assert found["last"] == pytest.approx(expected["last"], rel=1e-4)
    assert (found["events"], found["best"]) == (expected["events"], expected["best"])
    weights = ours.weights()
    for key, each in stock.weights().items():
        assert weights[key] == pytest.approx(each, abs=1e-3)
    saved = [sorted(each.name for each in x.path.glob("out/checkpoint-*")) for x in (ours, stock)]
    assert saved[0] == saved[1] != []


def test_each_rank_evaluates_every_batch_once(shell):
    plan = {"kind": "classifier", "held_out": 80, "args": {"max_steps": 1}}
    plan["args"]["skip_memory_metrics"] = False
    ours = Folder(shell, "ours", plan)
    ours.run("--workers", 2)
    # It evaluates twice, and each time has 20 batches.
    assert sorted(ours.lines("batches")) == ["0"] * 40 + ["1"] * 40
    assert ours.result["last"]["eval_rows"] == 80
    assert "train_mem_cpu_alloc_delta" in ours.result["output"][2]
