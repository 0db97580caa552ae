"""A difference between two ranks' functions that their digests miss."""

from configparser import ConfigParser

from samestep.worker.function_digests import reads_digest
from tests.open.expected import expect, open_bug


@open_bug("named-functions-agree-on-the-sample")
def test_a_dict_in_a_librarys_object_counts():
    def digest(scale):
        settings = ConfigParser({"scale": scale})
        return reads_digest(lambda _: {"scale": settings.defaults()["scale"]}, 0)

    expect(digest("1") != digest("2"))
