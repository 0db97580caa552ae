"""The shared copy of a long ledger is written in volumes, which bounds a coordinator's memory."""

import shutil
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

import pytest

from samestep.coordinator.archivist import _VOLUME
from samestep.core.errors import UsageError
from samestep.storage import tenancy
from samestep.storage.archive import Archive
from samestep.storage.tenancy import Tenancy
from tests.coordinator.learned import Keeper

LEDGER = [b"entry %d" % index for index in range(3 * _VOLUME + 700)]


def saved(folder, ledger, *stops):
    keeper = Keeper(folder, ledger)
    keeper.save(*stops)
    return keeper.missing()


@pytest.mark.parametrize("stride", [333, _VOLUME, 2 * _VOLUME + 1])
def test_each_full_volume_is_one_file(tmp_path, stride):
    assert saved(tmp_path, LEDGER, *range(0, len(LEDGER), stride), len(LEDGER)) == []
    archive = Archive(tmp_path)
    sizes = [segment.stop - segment.start for segment in archive.segments()]
    assert sizes[:3] == [_VOLUME] * 3 and sum(sizes[3:]) == 700
    assert archive.read() == LEDGER
    assert Keeper(tmp_path, LEDGER[:1000]).missing() == LEDGER[1000:]
    with pytest.raises(UsageError, match="diverged"):
        saved(tmp_path, [*LEDGER[:-1], b"another"], len(LEDGER))


@pytest.mark.parametrize("damaged", [False, True])
def test_a_forks_long_file_is_continued_or_repaired(tmp_path, damaged):
    archive = Archive(tmp_path)
    archive.create(LEDGER[: 2 * _VOLUME + 5])
    if damaged:
        next(archive.path.iterdir()).write_bytes(b"rot")
    saved(tmp_path, LEDGER, 2 * _VOLUME + 9, len(LEDGER))
    assert archive.read() == LEDGER


def test_a_reader_keeps_up_with_a_leader_that_merges_the_last_files(tmp_path, monkeypatch):
    keeper, load, loads = Keeper(tmp_path, LEDGER), Archive.load, []
    keeper.save(2 * _VOLUME, 2 * _VOLUME + 1)

    def slowly(archive, segment):
        loads.append(segment.start)
        if segment.start < 2 * _VOLUME:
            keeper.save(keeper.learned + 100, audited=False)
        return load(archive, segment)

    monkeypatch.setattr(Archive, "load", slowly)
    assert Archive(tmp_path).read() == LEDGER[: keeper.learned]
    assert loads.count(0) == 1


@pytest.mark.parametrize("harm", [Path.unlink, lambda file: file.write_bytes(b"rot")])
def test_a_volume_that_is_harmed_after_the_first_audit_is_written_again(tmp_path, harm):
    keeper = Keeper(tmp_path, LEDGER)
    keeper.save(2 * _VOLUME, 2 * _VOLUME + 1)
    harm(min(Archive(tmp_path).path.iterdir()))
    keeper.save(len(LEDGER))
    assert Archive(tmp_path).read() == LEDGER


def taken_over(folder, tenure):
    """It has taken up ten entries, and has two of its own."""
    Archive(folder).create(LEDGER[:10])
    keeper = Keeper(folder, LEDGER, tenure=tenure)
    keeper.learned = 0
    assert keeper.missing() == LEDGER[:10]
    keeper.learned = 12
    return keeper


@pytest.mark.parametrize("has_saved", [False, True])
@pytest.mark.parametrize("late", [1, 9])
def test_a_write_that_comes_after_a_takeover_is_removed(tmp_path, has_saved, late):
    keeper = taken_over(tmp_path, lambda: 1)
    if has_saved:
        keeper.save()
    Archive(tmp_path).create([*LEDGER[:10], *[b"late"] * late])
    keeper.save(14)
    assert Archive(tmp_path).read() == LEDGER[:14]


@pytest.mark.parametrize(("tenure", "rest"), [(0, [b"new"]), (2, [b"new"]), (1, LEDGER[10:20])])
def test_what_a_successor_or_a_later_leader_wrote_is_kept(tmp_path, tenure, rest):
    tenures = [1]
    keeper = taken_over(tmp_path, lambda: tenures[-1])
    Archive(tmp_path).create(theirs := LEDGER[:10] + rest)
    tenures.append(tenure)
    with pytest.raises(UsageError, match="diverged"):
        keeper.save(14)
    assert Archive(tmp_path).read() == theirs


@pytest.mark.parametrize("late", [1, 3, 30])
def test_a_later_leader_removes_a_write_that_came_after_two_saves(tmp_path, late):
    Keeper(tmp_path, LEDGER).save(12, 14)
    with mock.patch.object(Archive, "remove"):  # Its writer has died.
        Archive(tmp_path).create([*LEDGER[:10], *[b"late"] * late])
    Keeper(tmp_path, LEDGER).save(16)
    assert Archive(tmp_path).read() == LEDGER[:16]


def test_two_histories_that_have_both_gone_on_are_both_kept(tmp_path):
    Keeper(tmp_path, LEDGER).save(12, 14)
    Keeper(tmp_path / "other", [*LEDGER[:10], *[b"other"] * 5]).save(13, 15)
    shutil.copytree(tmp_path / "other/history", tmp_path / "history", dirs_exist_ok=True)
    before = Archive(tmp_path).segments()
    with pytest.raises(UsageError, match="diverged"):
        Keeper(tmp_path, LEDGER).save(16)
    assert Archive(tmp_path).segments() == before


def test_a_tenure_ends_once_another_could_have_had_the_lease(tmp_path, monkeypatch):
    clock = SimpleNamespace(now=0.0, monotonic=lambda: clock.now)
    monkeypatch.setattr(tenancy, "time", clock)
    monkeypatch.setattr(Tenancy, "_lock", lambda *_: False)
    own, seen = Tenancy(tmp_path, ["a:1"]), []
    for clock.now in 0, 5, 14, 25, 27:
        before = own.tenure()
        own.hold()
        seen.append((before, own.tenure()))
    assert seen == [(0, 1), (1, 1), (1, 1), (0, 2), (2, 2)]
