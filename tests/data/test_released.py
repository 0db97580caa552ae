"""Manifests as 6cfad21 (version 1) and 1f57569 (version 2) left them in released/."""

import json
import shutil
from pathlib import Path

import pytest

from samestep.data.manifest import Manifest

RELEASED = Path(__file__).parent / "released"
EXPECTED = {
    f"{folder}{name}": facts
    for folder in ("", "1f57569/")
    for name, facts in json.loads((RELEASED / folder / "expected.json").read_text()).items()
}


def plain(records):
    def one(value):
        return value.decode() if isinstance(value, bytes) else value.tolist()

    return json.loads(json.dumps(records, default=one))


@pytest.mark.parametrize("name", EXPECTED)
@pytest.mark.usefixtures("either_table")
def test_a_manifest_keeps_its_records_and_fingerprint(everything, tmp_path, name):
    manifest = Manifest.load(RELEASED / f"{name}.json")
    assert [manifest.fingerprint, plain(everything(manifest))] == EXPECTED[name]
    manifest.save(tmp_path / "saved.json")
    saved = Manifest.load(tmp_path / "saved.json")
    assert [saved.fingerprint, plain(everything(saved))] == EXPECTED[name]


@pytest.mark.parametrize(
    ("name", "folder"),
    [
        ("lines", "lines"),
        ("megatron", "megatron"),
        ("1f57569/rows", "rows"),
        ("1f57569/hive", "1f57569/hive"),
        ("1f57569/delta", "../folders/delta"),
    ],
)
def test_indexing_again_keeps_the_fingerprint(indexed, name, folder):
    assert indexed(RELEASED / folder).fingerprint == EXPECTED[name][0]


def test_old_and_new_windows_can_be_mixed(corpus, indexed, everything):
    shutil.copytree(RELEASED / "tokens", corpus, dirs_exist_ok=True)
    old, new = Manifest.load(RELEASED / "tokens.json"), indexed(window=8, stride=7)
    assert new.fingerprint != old.fingerprint
    windows = everything(Manifest.mix({"old": (old, 1), "new": (new, 1)}))
    assert [window[0] for window in windows] == [0, 7, 14, 26, 33, *range(0, 36, 7)]
