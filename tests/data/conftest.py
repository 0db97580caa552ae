import numpy as np
import pytest

from samestep.data.index import build
from samestep.data.manifest import Manifest
from samestep.data.reader import Reader


@pytest.fixture
def corpus(tmp_path):
    (tmp_path / "corpus").mkdir()
    return tmp_path / "corpus"


@pytest.fixture
def indexed(corpus):
    """Index the corpus folder (or the given paths), and load the manifest back."""

    def index(*paths, jobs=1, **options):
        build(paths or [corpus], corpus.parent / "corpus.json", jobs=jobs, **options)
        return Manifest.load(corpus.parent / "corpus.json")

    return index


@pytest.fixture
def put(corpus):
    """Write files into the corpus folder, given as `{name: text or bytes}`."""

    def write(files):
        for name, content in files.items():
            (corpus / name).parent.mkdir(parents=True, exist_ok=True)
            (corpus / name).write_bytes(content.encode() if isinstance(content, str) else content)

    return write


@pytest.fixture
def everything():
    """All of a manifest's records, in id order."""

    def read(manifest):
        reader = Reader(manifest)
        try:
            return reader.read(np.arange(manifest.records))
        finally:
            reader.close()

    return read


@pytest.fixture(params=["table in memory", "table on disk"])
def either_table(request, monkeypatch):
    if request.param == "table on disk":
        monkeypatch.setattr("samestep.data.reader.MAX_TABLE_BYTES", 0)
