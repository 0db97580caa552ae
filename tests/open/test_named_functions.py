"""A difference between two ranks' functions that their digests miss."""

from textwrap import TextWrapper

from samestep.worker.function_digests import reads_digest
from tests.open.expected import expect, open_bug


@open_bug("named-functions-agree-on-the-sample")
def test_a_number_in_a_librarys_object_counts():
    def digest(wrapper):
        return reads_digest(lambda part: {"lines": len(wrapper.wrap(part.records[0]))}, 0)

    expect(digest(TextWrapper(10)) != digest(TextWrapper(20)))
