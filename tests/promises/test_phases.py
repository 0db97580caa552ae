"""A resume may plan the coming steps anew, whatever ended the last run."""

import shutil

import pytest

pytest.importorskip("torch")

from . import phases

pytestmark = pytest.mark.slow


@pytest.fixture(scope="module")
def corpus(tmp_path_factory):
    phases.write_corpus(folder := tmp_path_factory.mktemp("phases") / "corpus")
    return folder


def test_new_plans_amid_faults_give_the_twins_bits(tmp_path, corpus):
    phases.judge(tmp_path, corpus, seed=1, steps=60)


@pytest.mark.skipif(not shutil.which("weed"), reason="it needs SeaweedFS")
@pytest.mark.parametrize(("seed", "steps"), [(2, 60), (5, 48)])  # Odd seeds use `prepare`.
def test_so_do_they_in_an_object_store(tmp_path, corpus, seed, steps):
    with phases.object_store(tmp_path / "store", corpus) as store:
        phases.judge(tmp_path, corpus, seed=seed, steps=steps, store=store)
