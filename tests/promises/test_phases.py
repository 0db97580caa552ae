"""A resume may plan the coming steps anew, whatever ended the last run."""

import shutil

import pytest

pytest.importorskip("torch")

from . import phases

pytestmark = pytest.mark.slow


@pytest.mark.skipif(not shutil.which("weed"), reason="it needs SeaweedFS")
def test_new_plans_amid_faults_with_preparers_that_read_an_object_store(tmp_path):
    phases.write_corpus(corpus := tmp_path / "corpus")
    with phases.object_store(tmp_path / "store", corpus) as store:
        phases.judge(tmp_path, corpus, seed=5, steps=48, store=store)
