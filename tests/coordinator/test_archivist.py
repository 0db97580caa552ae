"""The shared copy of a long ledger is written in volumes, which bounds a coordinator's memory."""

import asyncio

import pytest

from samestep.coordinator.archivist import _VOLUME, Archivist
from samestep.core.errors import UsageError
from samestep.storage.archive import Archive

LEDGER = [b"entry %d" % index for index in range(3 * _VOLUME + 700)]


def saved(folder, ledger, *stops):
    archivist = Archivist(
        folder, lambda start, stop: list(enumerate(ledger[start:stop], start)), job=lambda: 1
    )

    async def main():
        for stop in stops:
            for payload in ledger[archivist.learned : stop]:
                archivist.add(payload)
            await archivist.save()
        return await archivist.missing()

    return asyncio.run(main())


@pytest.mark.parametrize("stride", [333, _VOLUME, 2 * _VOLUME + 1])
def test_each_full_volume_is_one_file(tmp_path, stride):
    assert saved(tmp_path, LEDGER, *range(0, len(LEDGER), stride), len(LEDGER)) == []
    archive = Archive(tmp_path)
    sizes = [segment.stop - segment.start for segment in archive.segments()]
    assert sizes[:3] == [_VOLUME] * 3 and sum(sizes[3:]) == 700
    assert archive.read() == LEDGER
    assert saved(tmp_path, LEDGER, 1000) == LEDGER[1000:]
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
