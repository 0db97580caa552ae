"""An optimizer's state goes into a sharded job and out of it, and no bit changes on the way."""

import re
import sys
from pathlib import Path

import pytest

import samestep
from samestep.core.errors import SamestepError, UsageError
from samestep.state import piece_file, safetensors_file
from samestep.state.torch.outline import OUTLINE, outlined
from samestep.state.torch.packed import Packed, entry_of
from samestep.storage.checkpoint_reader import new_bytes

torch = pytest.importorskip("torch")

import torch.distributed.checkpoint as dcp  # noqa: E402
from torch import optim  # noqa: E402
from torch.distributed.checkpoint import state_dict as by_name  # noqa: E402

from samestep.torch import load_optimizer  # noqa: E402
from tests.pytorch import optimizer_kinds as kinds  # noqa: E402
from tests.pytorch.in_pieces import (  # noqa: E402
    Holders,
    new_model,
    same_weights,
    step_plainly,
    widened,
)

pytestmark = pytest.mark.filterwarnings("ignore:torch.distributed is")
JOB = Path(__file__).with_name("moving_job.py")
KINDS = {
    "AdamW": lambda model: optim.AdamW(model.parameters(), amsgrad=True),
    "SGD": lambda model: optim.SGD(model.parameters(), 0.1, momentum=0.9, dampening=0.5),
    "NAdam": lambda model: optim.NAdam(model.parameters()),
    "Warming": lambda model: kinds.Warming(model.parameters()),
    "Trusting": lambda model: kinds.Trusting(model.parameters()),
    "Rotating": lambda model: kinds.Rotating(model.parameters(), 0.1),
    "8 bits": lambda model: kinds.eight_bits([model[0].weight]),
}


def save(way, model, optimizer, folder):
    """Returns a source for `load_optimizer`."""
    path = folder / "saved"
    if way in ("own", "file"):
        torch.save({"step": 3, "optimizer": optimizer.state_dict()}, path)
        return torch.load(path, mmap=True, weights_only=True)
    if way == "export":
        return exported(optimizer.state_dict(), path)
    options = by_name.StateDictOptions(flatten_optimizer_state_dict=way == "flat")
    saved = by_name.get_optimizer_state_dict(model, optimizer, options=options)
    dcp.save({"optimizer": saved}, checkpoint_id=path)
    return dcp.FileSystemReader(path)


def exported(saved, path):
    outline, arrays = outlined(saved)
    path.write_bytes(safetensors_file.write(arrays, {OUTLINE: outline}, new_bytes))
    return path


def taken_out(holders, optimizer):
    held = piece_file.joined(holders.pieces, None, holders.state.sharded_axes)
    [names] = holders.state.sharded_names().values()
    return {at: entry_of(held[name]) for at, name in enumerate(names)}


@pytest.mark.parametrize(
    ("kind", "way"),
    [
        pytest.param(kind, way, marks=[pytest.mark.slow] * (kind == "8 bits"))
        for kind in KINDS
        for way in ("own", "file", "export", "dcp", "flat")
        # DCP takes no list of tensors and no count for all, and an export keeps no strides.
        if way in {"Trusting": "own file export", "Rotating": "own file"}.get(kind, way)
    ],
)
def test_training_goes_on_in_pieces_and_then_in_plain_torch(kind, way, tmp_path):
    if kind == "8 bits" and not kinds.has_torchao():
        pytest.skip("it needs torchao")
    plain, model = new_model(), new_model()
    step_plainly(plain, [first := KINDS[kind](plain)], range(3))
    source, optimizer = save(way, plain, first, tmp_path), KINDS[kind](model)
    model.load_state_dict(plain.state_dict())
    if way == "own":
        optimizer.load_state_dict(source["optimizer"])
    else:
        load_optimizer(model, optimizer, source)
        assert not Packed.of(dict(enumerate(optimizer.state.values()))).arrays
    (holders := Holders(model, [optimizer])).step(range(3, 6))
    common = dict(dict.items(optimizer.state))
    assert common == ({"steps": 6} if kind == "Rotating" else {})
    last, groups = KINDS[kind](model), first.state_dict()["param_groups"]
    for group, own in zip(groups, optimizer.param_groups, strict=True):
        group |= {key: own[key] for key in own.keys() - {"params"}}
    last.load_state_dict({"state": taken_out(holders, optimizer) | common, "param_groups": groups})
    step_plainly(model, [last], range(6, 9))
    step_plainly(plain, [first], range(3, 9))
    assert same_weights(model, plain)


@pytest.mark.parametrize("kind", ["AdamW", "Warming"])
def test_master_weights_go_out_and_come_back(kind, tmp_path):
    plain = widened(model := new_model(torch.bfloat16))
    settings = (optimizer := KINDS[kind](model)).state_dict()["param_groups"]
    (holders := Holders(model, [optimizer])).step(range(3))
    settings[0] |= {"count": 3} if kind == "Warming" else {}
    exported({"state": taken_out(holders, optimizer), "param_groups": settings}, tmp_path / "x")
    load_optimizer(model, optimizer := KINDS[kind](model), tmp_path / "x")
    Holders(model, [optimizer]).step(range(3, 6))
    step_plainly(plain, [KINDS[kind](plain)], range(6))
    assert same_weights(model, plain)


def swapped(model):
    return optim.AdamW(list(model.parameters())[::-1], amsgrad=True)


def in_two_groups(model):
    return optim.AdamW(
        [{"params": model[0].parameters(), "lr": 1}, {"params": model[1:].parameters()}]
    )


def wider(model):
    model.append(torch.nn.Linear(2, 2))
    return KINDS["AdamW"](model)


def reshaped(model):
    model[1] = torch.nn.Linear(32, 5)
    return KINDS["AdamW"](model)


MISFITS = [
    (swapped, "AdamW", "own", r"for '0.weight' does not fit: it has 'exp_avg' as \[3\], and not"),
    (swapped, "AdamW", "file", "for '0.weight' does not fit"),
    (swapped, "Warming", "own", "for '0.weight' does not fit"),
    (swapped, "Warming", "file", "for '0.weight' does not fit"),
    (reshaped, "AdamW", "dcp", r"for '1.weight' does not fit: it has 'exp_avg' as \[5, 32\]"),
    (KINDS["SGD"], "AdamW", "dcp", r"for '0.weight' does not fit: it has \['momentum_buffer'\]"),
    (wider, "AdamW", "dcp", "saved state for '3.bias', but the model has no such parameter"),
    (wider, "AdamW", "file", r"groups have \[8\] parameters, but the optimizer's have \[6\]"),
    (in_two_groups, "AdamW", "flat", "'1.weight' was saved with other settings than '0.weight'"),
    (
        lambda model: optim.AdamW(model[0].parameters()),
        "AdamW",
        "dcp",
        "has '1.weight', but the saved one",
    ),
]


@pytest.mark.parametrize(("make", "kind", "way", "words"), MISFITS)
def test_a_state_that_does_not_fit_is_refused_by_name(make, kind, way, words, tmp_path):
    other, model = new_model(), new_model()
    step_plainly(other, [first := make(other)], [0])
    source, optimizer = save(way, other, first, tmp_path), KINDS[kind](model)
    with pytest.raises(UsageError, match=words):
        if way == "own":
            optimizer.load_state_dict(first.state_dict())
        else:
            load_optimizer(model, optimizer, source)
        Holders(model, [optimizer])


def test_what_holds_no_one_optimizer_is_refused(tmp_path):
    optimizer = optim.Adam((model := new_model()).parameters())
    torch.save(optimizer.state_dict(), tmp_path / "pickle")
    for source, words in [
        ({"both": [optimizer.state_dict()] * 2}, r"one of \['both.0', 'both.1'\]"),
        (model.state_dict(), "holds no optimizer"),
        (tmp_path / "pickle", r"torch.load\(file, mmap=True\)"),
        (tmp_path, "FileSystemReader"),
        (tmp_path / "absent", "cannot read"),
        (dcp.FileSystemReader(tmp_path), "cannot read"),
    ]:
        with pytest.raises(SamestepError, match=words):
            load_optimizer(model, optimizer, source)


def plain(shell, *source):
    return result(shell.run(JOB, "plain", *source, program=[sys.executable]))


def result(command):
    [found] = set(re.findall(r"RESULT (\w+)", command.out))
    return found


def run(shell, folder, *arguments, machines=1, code=0):
    layout = "--dir", folder, "--machines", machines, "--coordinators", 1
    return shell.run("run", *layout, *arguments, code=code)


def export(shell, folder):
    for key in "model", "optimizers":
        shell.run("export", folder, "--key", key, "-o", f"{folder}.{key}")
    return f"{folder}."


def through_faults(shell, stage, source):
    """A rank dies before any piece has been updated, and another after a resume at another size."""
    requests = [shell.folder / "kill-0", shell.folder / "kill-4"]
    for each in requests:
        each.touch()
    run(shell, "run", "--until", 3, JOB, stage, source, machines=3, code=75)
    job = run(shell, "run", JOB, stage, source, machines=2)
    assert not any(each.exists() for each in requests)
    return result(job)


@pytest.mark.slow
@pytest.mark.skipif(torch.__version__ < "2.6", reason="this torch has no fully_shard")
def test_a_job_comes_from_fsdp_and_goes_on_in_plain_torch(shell):
    env = {"GLOO_SOCKET_IFNAME": "lo"}
    ranks = [shell.start(JOB, "fsdp", rank, program=[sys.executable], env=env) for rank in (0, 1)]
    assert [each.process.wait(300) for each in ranks] == [0, 0], ranks[0].err
    assert through_faults(shell, "lazy", "dcp") == plain(shell, "dcp")
    assert plain(shell, export(shell, "run")) == plain(shell, "dcp", "once", "again")
    refused = run(shell, "other", JOB, "lazy-unsharded", "dcp", code=2)
    assert "has left the state of this AdamW in its file" in " ".join(refused.err.split())


@pytest.mark.slow
def test_a_job_comes_from_an_unsharded_run(shell):
    run(shell, "first", "--keep-every", 3, JOB, "unsharded")
    source = export(shell, "first")
    assert through_faults(shell, "whole", source) == plain(shell, source) == plain(shell, "", 1, 2)
    saved = samestep.load_state(shell.folder / "run", keys=["optimizers"])["optimizers"]
    assert [len(each["state"]) for each in saved] == [3, 3]
    assert saved[0]["state"][0]["step"] == 12 and saved[1]["param_groups"][0]["count"] == 12
    assert not samestep.load_state(shell.folder / "run")["optimizers"][0]["state"]
