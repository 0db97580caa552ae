"""Halves of samples in so many archives that only the first of each set are compared."""

from samestep.core.errors import UsageError
from samestep.data.index import build
from tests.data.test_tar_columns import pack
from tests.open.expected import expect, open_bug


@open_bug("tar-halves-share-an-extension")
def test_large_sets_of_halves_need_a_choice_in_any_order(tmp_path):
    (corpus := tmp_path / "corpus").mkdir()
    for shard in range(130):
        pack(corpus / f"images/{shard}.tar", "png", [shard])
        pack(corpus / f"masks/{shard}.tar", "png", [129 - shard])
    try:
        build([corpus], tmp_path / "corpus.json", jobs=1)
        refusal = ""
    except UsageError as error:
        refusal = str(error)
    expect("members of the same samples" in refusal)
