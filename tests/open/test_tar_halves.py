"""Halves of samples whose names are those of a sound corpus that reuses its keys."""

import pytest

from samestep.core.errors import UsageError
from samestep.data.index import build
from tests.data.test_tar_columns import pack
from tests.open.expected import expect, open_bug


@open_bug("tar-halves-share-an-extension")
@pytest.mark.parametrize(
    ("names", "extensions"), [(("0", "1"), "png"), (("left/0", "right/0"), "png json")]
)
def test_halves_that_are_named_like_shards_need_a_choice(tmp_path, names, extensions):
    (corpus := tmp_path / "corpus").mkdir()
    for name in names:
        pack(corpus / f"{name}.tar", extensions, range(99))
    try:
        build([corpus], tmp_path / "corpus.json", jobs=1)
        refusal = ""
    except UsageError as error:
        refusal = str(error)
    expect("members of the same samples" in refusal)
