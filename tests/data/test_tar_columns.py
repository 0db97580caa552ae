"""Archives that hold different members of the same samples are not one corpus."""

import io
import random
import tarfile

import pytest

from samestep.core.errors import UsageError


def pack(path, extensions, keys, first=()):
    path.parent.mkdir(exist_ok=True)
    with tarfile.open(path, "w:gz" if path.suffix == ".gz" else "w") as archive:
        for name in (*first, *(f"{key}.{each}" for key in keys for each in extensions.split())):
            member = tarfile.TarInfo(name)
            member.size = len(bytes(path))
            archive.addfile(member, io.BytesIO(bytes(path)))


@pytest.mark.parametrize("name", ["0.tar", "0.tar.gz"])
def test_halves_of_samples_in_two_folders_need_a_choice(corpus, indexed, name):
    pack(corpus / "a" / name, "jpg", range(5))
    pack(corpus / "b" / name, "cls", range(1, 5))
    with pytest.raises(UsageError, match=r"(?s)members of the same samples.*\.cls: b/0"):
        indexed()
    assert indexed(corpus / "a", corpus / "b").records == 9


@pytest.mark.parametrize(
    ("name", "extension", "keys"),
    [("a/1", "jpg", range(5)), ("b/0", "jpg", range(8)), ("b/0", "png", range(5, 10))],
)
def test_archives_may_reuse_keys_or_differ_in_extensions(corpus, indexed, name, extension, keys):
    pack(corpus / "a/0.tar", "jpg", range(5))
    pack(corpus / f"{name}.tar", extension, keys)
    assert indexed().records == 5 + len(keys)


@pytest.mark.parametrize(
    "halves",
    [
        [("0", "{}", "jpg json"), ("1", "{}", "cls json")],
        [("0", "{}", "jpg json"), ("1", "{}", "json")],
        [("0", "images/{}", "png"), ("1", "masks/{}", "png")],
        [("0", "img_{}", "png"), ("1", "mask_{}", "png")],
        [("noisy/0", "{}", "wav"), ("clean/0", "{}", "wav")],
    ],
)
def test_halves_that_share_an_extension_need_a_choice(corpus, indexed, halves):
    for way, (name, key, extensions) in zip((1, -1), halves, strict=True):
        pack(corpus / f"{name}.tar", extensions, map(key.format, range(99)[::way]))
    with pytest.raises(UsageError, match="members of the same samples"):
        indexed()
    assert indexed(as_is=True).records == 198


def test_series_of_archives_are_compared_as_wholes(corpus, indexed):
    for shard in range(3):
        pack(corpus / f"large/{shard}.tar", "jpg", range(40 * shard, 40 * shard + 40))
    pack(corpus / "small/0.tar", "jpg", range(40))
    assert indexed().records == 160
    pack(corpus / "small/1.tar", "jpg", range(40, 120))
    with pytest.raises(UsageError, match="members of the same samples"):
        indexed()


@pytest.mark.parametrize("ending", ["tar", "tar.gz"])
@pytest.mark.parametrize(
    ("image", "label", "first"),
    [
        ("{}", "{}", ()),
        ("images/{}", "labels/{}", ()),
        ("img_{}", "gt_{}_fine", ()),
        ("{}", "{}", ["README.md"]),
    ],
)
def test_halves_show_in_any_order_and_under_any_affix(corpus, indexed, ending, image, label, first):
    pack(corpus / f"a.{ending}", "jpg", map(image.format, range(99)), first)
    pack(corpus / f"b.{ending}", "cls", map(label.format, reversed(range(99))), first)
    with pytest.raises(UsageError, match="members of the same samples"):
        indexed()


def test_images_of_two_types_with_the_same_keys_are_joined_as_advised(corpus, indexed):
    pack(corpus / "a.tar", "jpg", range(5))
    pack(corpus / "b.tar", "png", range(5))  # Masks for segmentation are stored like this too.
    with pytest.raises(UsageError, match="name each file or folder, or give --include once"):
        indexed()
    assert indexed(*corpus.iterdir()).records == indexed(include=["a*", "b*"]).records == 10


def test_archives_that_only_both_count_from_zero_are_no_halves(corpus, indexed):
    pack(corpus / "a.tar", "jpg", map("photo_{}".format, range(20)))
    pack(corpus / "b.tar", "png", map("chart_{}".format, range(30)))
    assert indexed().records == 50


def test_halves_may_be_dealt_to_their_archives_in_other_ways(corpus, indexed):
    for shard in 0, 1:
        pack(corpus / f"images/{shard}.tar", "png", range(shard, 80, 2))
        pack(corpus / f"masks/{shard}.tar", "png", range(1 - shard, 80, 2))
    with pytest.raises(UsageError, match="members of the same samples"):
        indexed()


@pytest.mark.parametrize("names", [("coco/0", "laion/0"), ("shard-0", "shard-1")])
def test_samples_with_the_same_several_members_are_whole(corpus, indexed, names):
    for name, key in zip(names, ("cat/{}", "dog/{}"), strict=True):
        pack(corpus / f"{name}.tar", "jpg txt", map(key.format, range(40)))
    assert indexed().records == 80


@pytest.mark.parametrize(("image", "mask"), [("{}", "{}"), ("img_{}", "mask_{}")])
def test_large_sets_of_halves_need_a_choice_in_any_order(corpus, indexed, image, mask):
    for shard in range(150):
        pack(corpus / f"images/{shard}.tar", "png", map(image.format, (shard, 150 + shard)))
    for shard in range(150):
        if shard == 120:
            assert indexed().records == 540
        pack(corpus / f"masks/{shard}.tar", "png", map(mask.format, (149 - shard, 299 - shard)))
    with pytest.raises(UsageError, match="members of the same samples"):
        indexed()


@pytest.mark.parametrize(
    ("key", "archives"),
    [
        (lambda word, at: f"{word}_scene{at // 20}_{at % 20:03}", 150),
        (lambda word, at: f"{('lyon', 'oslo', 'rome')[at // 200]}_{at:04}_{word}", 6),
    ],
    ids=["scenes", "cities"],
)
def test_halves_are_found_though_only_one_is_packed_by_place(corpus, indexed, key, archives):
    order, size = list(range(600)), 600 // archives
    for folder, word in ("images", "img"), ("masks", "seg"):
        for at in range(archives):
            keys = [key(word, each) for each in order[at * size :][:size]]
            pack(corpus / folder / f"{at:03}.tar", "png", keys)
        random.Random(1).shuffle(order)
    with pytest.raises(UsageError, match="members of the same samples"):
        indexed()
