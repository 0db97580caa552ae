import pytest

from samestep.core.errors import UsageError
from samestep.data.page_cache import PAGE_BYTES, WAYS, PageCache


@pytest.fixture
def folder(tmp_path, monkeypatch):
    monkeypatch.setenv("SAMESTEP_CACHE_DIR", str(tmp_path))
    monkeypatch.setenv("SAMESTEP_CACHE_MIB", "3")
    return tmp_path


def test_processes_share_the_newest_pages_in_bounded_space(folder):
    writer, reader = PageCache(), PageCache()
    for key in range(1, 101):
        writer.put(key, bytes([key]) * PAGE_BYTES)
    kept = {key: page for key in range(1, 101) if (page := reader.get(key))}
    assert kept == {key: bytes([key]) * PAGE_BYTES for key in range(101 - WAYS, 101)}
    assert next(folder.iterdir()).stat().st_size <= 3 << 20


def test_a_damaged_page_is_a_miss(folder):
    cache = PageCache()
    cache.put(7, b"a page")
    file = next(folder.iterdir())
    file.write_bytes(file.read_bytes().replace(b"a page", b"a cage"))
    assert cache.get(7) is None


def test_a_file_that_others_can_read_is_refused(folder):
    PageCache()
    next(folder.iterdir()).chmod(0o644)
    with pytest.raises(UsageError, match="private file"):
        PageCache()


def test_a_smaller_size_shrinks_the_file(folder, monkeypatch):
    monkeypatch.setenv("SAMESTEP_CACHE_MIB", "30")
    large = PageCache()
    for key in range(1, 101):
        large.put(key, bytes([key]) * PAGE_BYTES)
    monkeypatch.setenv("SAMESTEP_CACHE_MIB", "3")
    PageCache()
    assert next(folder.iterdir()).stat().st_size <= 3 << 20
    assert all(large.get(key) in (None, bytes([key]) * PAGE_BYTES) for key in range(1, 101))
