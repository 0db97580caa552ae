"""An exported model loads into plain PyTorch, with its tied weights."""

import pytest

from samestep.postmortem import export
from samestep.state.state import State, decode
from samestep.storage.checkpoint_reader import new_bytes

torch = pytest.importorskip("torch")
load_file = pytest.importorskip("safetensors.torch").load_file


def tied():
    layers = torch.nn.Embedding(5, 3), torch.nn.BatchNorm1d(3), torch.nn.Linear(3, 5)
    layers[2].weight = layers[0].weight
    return torch.nn.Sequential(*layers).bfloat16()


def test_a_key_has_the_names_of_its_state_dict(tmp_path, monkeypatch):
    model, other = tied(), tied()
    odd = [b"text", torch.eye(2).to_sparse(), torch.Generator(), model[0].weight]
    snapshot = State({"odd": odd, "model": model}).snapshot(new_bytes)
    monkeypatch.setattr(export, "read_snapshot", lambda *_: snapshot)
    monkeypatch.setattr(export, "find_checkpoint", lambda *_: (None, (0, 0)))
    export.export_state(tmp_path, None, "model", path := tmp_path / "model.safetensors")
    other.load_state_dict(load_file(path))
    assert all(map(torch.equal, model.state_dict().values(), other.state_dict().values()))
    text, sparse, _, weight = decode(snapshot, ["odd"])["odd"]
    assert text == b"text" and sparse.to_dense().equal(torch.eye(2)) and weight.equal(odd[3])
