"""An object store needs more notice than a disk, whatever the format."""

import pytest

from samestep.core.order.shuffle import Blocks
from samestep.data import feed
from samestep.data.manifest import Files, Layout, Source

RECORDS, RECORD_BYTES = 1_000_000, 2000


@pytest.mark.parametrize(
    "layout", [Layout(format="text"), Layout(format="parquet", columns=("a",))]
)
@pytest.mark.parametrize(("root", "ahead"), [("/corpus", 262), ("s3://bucket/corpus", 8388)])
def test_a_stretch_is_as_long_as_its_source_needs(layout, root, ahead):
    size = RECORDS * RECORD_BYTES
    lists = {"paths": ["a"], "sizes": [size], "entries": [1000]}
    files = Files(root=root, table="t", layout=layout, digest="", record_bytes=size, **lists)
    blocks = Blocks(rows=1000, window=2, lanes=128)
    source = Source(name="a", counts=[RECORDS], files=files, blocks=blocks)
    assert feed._most_ahead(source) == ahead
