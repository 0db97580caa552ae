"""A corpus that is indexed wrongly."""

import numpy as np

from samestep.core.errors import UsageError
from samestep.data.index import build
from tests.data.test_not_tokens import documents
from tests.open.expected import expect, open_bug


@open_bug("unnamed-labels-taken-for-tokens")
def test_labels_of_unrelated_lengths_need_a_choice(tmp_path):
    (corpus := tmp_path / "corpus").mkdir()
    np.save(corpus / "articles", documents(50, 200))
    np.save(corpus / "highlights", documents(50, 37, seed=1))
    try:
        build([corpus], tmp_path / "corpus.json", jobs=1, window=8)
        refusal = ""
    except UsageError as error:
        refusal = str(error)
    expect("several kinds" in refusal)
