import pytest

pytestmark = pytest.mark.slow


def test_a_tokenizer_that_takes_no_new_tokens_has_none_to_carry():
    transformers = pytest.importorskip("transformers")
    pytest.importorskip("accelerate")
    from samestep.transformers.vocabulary import Vocabulary

    class Fixed(transformers.PreTrainedTokenizerBase):
        def added_tokens_decoder(self):  # As in Mistral's.
            raise NotImplementedError

    assert Vocabulary(Fixed()).changed() is None
