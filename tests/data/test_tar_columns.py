"""Archives that hold different members of the same samples are not one corpus."""

import io
import tarfile

import pytest

from samestep.core.errors import UsageError


def pack(path, extension, keys):
    path.parent.mkdir()
    with tarfile.open(path, "w:gz" if path.suffix == ".gz" else "w") as archive:
        for key in keys:
            member = tarfile.TarInfo(f"{key}.{extension}")
            member.size = len(bytes(path))
            archive.addfile(member, io.BytesIO(bytes(path)))


@pytest.mark.parametrize("name", ["0.tar", "0.tar.gz"])
def test_halves_of_samples_in_two_folders_need_a_choice(corpus, indexed, name):
    pack(corpus / "a" / name, "jpg", range(5))
    pack(corpus / "b" / name, "cls", range(1, 5))
    with pytest.raises(UsageError, match=r"(?s)members of the same samples.*\.cls: b/0"):
        indexed()
    assert indexed(corpus / "a", corpus / "b").records == 9


@pytest.mark.parametrize(("extension", "keys"), [("jpg", range(5)), ("png", range(5, 10))])
def test_archives_may_reuse_keys_or_differ_in_extensions(corpus, indexed, extension, keys):
    pack(corpus / "a/0.tar", "jpg", range(5))
    pack(corpus / "b/0.tar", extension, keys)
    assert indexed().records == 10
