"""The runbook's edits and commands, in the order in which it prints them."""

import csv
import json
import re
import shlex
import textwrap
from pathlib import Path
from types import SimpleNamespace

import pytest

import samestep
from samestep.postmortem.ledger_reader import LedgerReader

PAGE = Path(__file__).parents[2] / "docs" / "runbook.md"


def write_records(file, count):
    file.parent.mkdir(exist_ok=True)
    points = (number / count for number in range(count))
    file.write_text("".join(json.dumps({"x": x, "y": 4 * x}) + "\n" for x in points))


def patched(text, diff):
    lines = diff.splitlines(keepends=True)
    old, new = ("".join(x[1:] for x in lines if x[0] != other) for other in "+-")
    assert text.count(old) == 1
    return text.replace(old, new)


@pytest.mark.slow
def test_every_change_has_the_effect_that_the_runbook_says(shell):
    pytest.importorskip("torch")
    script, done = shell.folder / "train.py", []
    write_records(shell.folder / "corpus/part-0.jsonl", 8000)
    for language, block in re.findall(r"```(\w+)\n(.*?)```", PAGE.read_text(), re.S):
        if language != "sh":
            script.write_text(block if language == "python" else patched(script.read_text(), block))
            continue
        if "part-1" in block:
            write_records(shell.folder / "corpus/part-1.jsonl", 4000)
        for line in block.splitlines():
            done.append(shell.run(*shlex.split(line)[1:], code=75 if "--until" in line else 0))

    *_, verify, replay = done
    assert re.findall(r"at step (\d+): train.py", verify.out) == ["100", "200", "300", "350", "400"]
    assert "63:66" in verify.out and "repeats" not in verify.out
    assert "own copy of train.py" in replay.err and "gave the bits" in replay.out
    table = shell.run("steps", "--dir", "runs/b", "--csv", "--from", 100).out
    rows = {int(row["step"]): row for row in csv.DictReader(table.splitlines())}
    assert [LedgerReader.read(shell.folder / "runs/b").slots(x) for x in (349, 350)] == [2, 4]
    rates = [float(rows[step]["rate"]) for step in (100, 101, 449)]
    assert rates == pytest.approx([0.01 * (1 - 0.9 * 97 / 400), 0.003 * (1 - 0.9 * 98 / 400), 3e-4])

    phases = samestep.Phases([(0, shell.folder / "web.json"), (300, shell.folder / "both.json")])
    order = samestep.Order(phases, seed=7, global_batch=16)
    ids = [each for step in range(450) for each in order.ids(step, 0, 1).tolist()]
    assert len(set(ids)) == len(ids) and max(ids) >= 8000


@pytest.mark.parametrize(
    ("kind", "setting"),
    [
        ("LambdaLR", lambda step: 1 - step / 400),
        ("CosineAnnealingLR", 400),
        ("StepLR", 35),
        ("ExponentialLR", 0.99),
        ("LinearLR", 0.5),
    ],
)
def test_the_edit_for_a_new_rate_scales_the_rest_of_the_schedule(kind, setting):
    torch = pytest.importorskip("torch")
    diff = re.search(r"## A new rate.*?```diff\n(.*?)```", PAGE.read_text(), re.S)[1]

    def rates(code):
        optimizer = torch.optim.SGD([torch.zeros(1)], lr=0.01)
        scheduler = getattr(torch.optim.lr_scheduler, kind)(optimizer, setting)
        for number in range(110):
            yield optimizer.param_groups[0]["lr"]
            optimizer.step()
            step = SimpleNamespace(number=number)
            exec(code, {"step": step, "optimizer": optimizer, "scheduler": scheduler})

    wanted = [rate * (0.3 if at > 100 else 1) for at, rate in enumerate(rates("scheduler.step()"))]
    assert list(rates(textwrap.dedent(re.sub("(?m)^.", "", diff)))) == pytest.approx(wanted)
