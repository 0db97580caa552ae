"""What is saved beside tokens never becomes tokens, and nor do tokens of another width."""

import numpy as np
import pytest

from samestep.core.errors import DataError, UsageError

TOKENS = np.random.default_rng(0).zipf(1.2, (40, 256)) % 50_000
MASK = np.tile(np.arange(256) > 90, (40, 1))
TEXT = np.frombuffer("To be, or not to be: voilà the question.\n".encode() * 256, np.uint8)


@pytest.mark.parametrize("dtype", ["uint16", "uint32", "int64"])
@pytest.mark.parametrize("mask_dtype", ["bool", "int64", "float32"])
def test_a_bare_mask_is_refused_whatever_its_name(corpus, indexed, dtype, mask_dtype):
    TOKENS.astype(dtype).tofile(corpus / "a.npy")
    MASK.astype(mask_dtype).tofile(corpus / "b.npy")
    with pytest.raises(DataError, match=r"b\.npy holds only zeros and ones.*--exclude"):
        indexed(dtype=dtype, window=256)
    assert indexed(dtype=dtype, window=256, exclude=["b.npy"]).records == 40


def test_a_mask_that_the_shell_has_named_is_refused_too(corpus, indexed):
    np.save(corpus / "input_ids.npy", TOKENS)
    np.save(corpus / "attention_mask.npy", MASK.astype(TOKENS.dtype))
    with pytest.raises(DataError, match=r"attention_mask\.npy holds only zeros and ones"):
        indexed(*corpus.glob("*.npy"))
    assert indexed(corpus / "attention_mask.npy").records == 40


def test_tokens_after_long_padding_are_no_mask(corpus, indexed):
    np.save(corpus / "a.npy", TOKENS)
    np.save(corpus / "b.npy", np.concatenate([np.ones((400, 256), TOKENS.dtype), TOKENS[:30]]))
    assert indexed().records == 470


def test_a_chromosome_that_begins_with_17_million_unknown_bases_is_no_mask(corpus, indexed):
    bases = (TOKENS.ravel() % 4 + 1).astype(np.uint8)
    bases.tofile(corpus / "chr1.bin")
    np.concatenate([np.zeros(17 << 20, np.uint8), bases]).tofile(corpus / "chr15.bin")
    assert indexed(dtype="uint8", window=1024).records == 17 * 1024 + 20


def test_bytes_in_long_rows_whose_padding_has_two_equal_halves(corpus, indexed):
    row = np.where(np.arange(len(TEXT)) < 200, TEXT.astype(np.uint16) % 128, 257)
    row.tofile(corpus / "a.bin")
    assert indexed(dtype="uint16", window=len(row)).records == 1


def test_the_name_of_a_language_is_no_column(corpus, indexed):
    np.save(corpus / "Python.npy", TOKENS)
    np.save(corpus / "TypeScript.npy", TOKENS[10:])
    assert indexed().records == 70


@pytest.mark.parametrize(
    "name", ["labels.npy", "position_ids.npy", "targets/0.npy", "token_type_ids.npy"]
)
def test_another_column_beside_the_tokens_needs_a_choice(corpus, indexed, name):
    (corpus / name).parent.mkdir(exist_ok=True)
    np.save(corpus / "input_ids.npy", TOKENS)
    np.save(corpus / name, np.where(MASK, TOKENS, -100))
    with pytest.raises(UsageError, match=rf"(?s)several kinds.*{name}.*--include .?input_ids"):
        indexed()
    assert indexed(include=["input_ids.npy", name]).records == 80


@pytest.mark.parametrize(
    ("tokens", "real", "given"),
    [
        (TOKENS, "uint16", "uint32"),
        (TOKENS, "uint16", "uint8"),
        (TOKENS, "uint16", "int16"),
        (TOKENS, "uint32", "uint16"),
        (TOKENS, "int32", "int64"),
        (TOKENS % 65, "uint16", "uint32"),
        (TOKENS % 65, "uint16", "uint8"),
        (TOKENS % 4, "uint16", "uint32"),
        (TOKENS * MASK, "uint16", "uint32"),
        (TEXT, "uint8", "uint16"),
    ],
    ids=range(10),
)
def test_tokens_of_another_type(corpus, indexed, everything, tokens, real, given):
    tokens.astype(real).tofile(corpus / "a.bin")
    with pytest.raises(DataError, match=rf"a\.bin: .*Try --dtype {real}\b"):
        indexed(dtype=given, window=8)
    assert indexed(dtype=given, window=8, header_bytes=0).records
    assert everything(indexed(dtype=real, window=8)).ravel().tolist() == tokens.ravel().tolist()


@pytest.mark.parametrize(("most", "odd"), [("uint16", "uint32"), ("uint32", "uint16")])
def test_one_file_of_another_width_among_many(corpus, indexed, most, odd):
    for number in range(30):
        (TOKENS + number).astype(odd if number == 17 else most).tofile(corpus / f"{number}.bin")
    with pytest.raises(DataError, match=rf"17\.bin: .*Try --dtype {odd}"):
        indexed(dtype=most, window=8)


@pytest.mark.parametrize(
    ("tokens", "dtype"),
    [
        (np.where(MASK, TOKENS, -100), "int32"),
        (np.where(np.arange(256) > 250, TOKENS, -100), "int64"),
        (np.where(MASK, TOKENS % 32_000, -1), "int16"),
        (np.where(MASK, TOKENS, 2**32 - 1), "uint32"),
        (np.random.default_rng(0).integers(0, 262_144, 8000), "uint32"),
        (np.random.default_rng(0).integers(0, 100_000_000, 8000), "uint32"),
        (np.random.default_rng(0).integers(0, 256, 2000), "uint8"),
        (np.random.default_rng(0).normal(0, 14_000, 16_000).clip(-32_000, 32_000), "int16"),
    ],
    ids=range(8),
)
def test_unusual_tokens_of_the_right_type(corpus, indexed, tokens, dtype):
    tokens.ravel()[:16] = TOKENS[0, :16] % 256  # A start that is like no header.
    tokens.astype(dtype).tofile(corpus / "a.bin")
    assert indexed(dtype=dtype, window=8).records == tokens.size // 8


@pytest.mark.parametrize("mask", [MASK.astype("float16"), np.zeros_like(MASK)], ids=["half", "0"])
def test_a_mask_of_half_floats_or_with_no_one(corpus, indexed, mask):
    TOKENS.astype("uint16").tofile(corpus / "a.bin")
    mask.tofile(corpus / "b.bin")
    with pytest.raises(DataError, match=r"b\.bin holds only zeros and ones"):
        indexed(dtype="uint16", window=256)
    if not mask.any():
        assert indexed(dtype="uint16", window=256, header_bytes=0).records == 60


@pytest.mark.parametrize(
    ("real", "given", "rare"),
    [
        ("uint32", "uint16", -1),
        ("int32", "uint16", -100),
        ("int64", "int32", -1),
        ("uint32", "uint16", 501_000),
    ],
)
def test_a_separator_does_not_hide_the_width(corpus, indexed, real, given, rare):
    np.where(np.arange(256) == 200, rare, TOKENS).astype(real).tofile(corpus / "a.bin")
    with pytest.raises(DataError, match="as if its tokens were wider"):
        indexed(dtype=given, window=256)
    assert indexed(dtype=real, window=256).records == 40


def test_the_width_is_checked_behind_a_skipped_header(put, indexed):
    put({"a.bin": b"header!" + TOKENS.astype("uint32").tobytes()})
    with pytest.raises(DataError, match=r"Try --dtype uint32.*--as-is"):
        indexed(dtype="uint16", window=256, header_bytes=7)
    assert indexed(dtype="uint32", window=256, header_bytes=7).records == 40


def test_a_table_at_the_start_of_one_file_does_not_decide_its_width(put, indexed):
    prose = np.random.default_rng(0).choice(TEXT[TEXT < 128], (20, 1 << 18))
    prose[7, :16_000] = np.frombuffer(b"0,1,2,3,4,5,6,7\n" * 1000, np.uint8)
    put({f"{number}.bin": text.tobytes() for number, text in enumerate(prose)})
    assert indexed(dtype="uint8", window=1 << 18).records == 20


@pytest.mark.parametrize("name", ["crawl/segment-0", "drug_labels", "full_length_papers"])
def test_a_word_in_a_name_makes_no_column(put, indexed, name):
    tokens = TOKENS.astype("uint16")
    put({"books.bin": tokens.tobytes(), f"{name}.bin": tokens[10:].tobytes()})
    assert indexed(dtype="uint16", window=256).records == 70


@pytest.mark.parametrize(
    ("name", "rows"), [("lm_labels", 40), ("class_labels", 1), ("labels", 30), ("doc_offsets", 30)]
)
def test_a_column_shows_in_its_size_or_its_whole_name(put, indexed, name, rows):
    put({"books.bin": TOKENS.astype("uint32").tobytes(), f"{name}.bin": TOKENS[:rows].tobytes()})
    with pytest.raises(UsageError, match="several kinds"):
        indexed(dtype="uint32", window=256)


@pytest.mark.parametrize(
    ("first", "second", "values"),
    [
        ("input_ids", "drug_labels", TOKENS),
        ("tokens", "drug_labels", TOKENS),
        ("articles", "decoder_labels", TOKENS),
        ("utterances", "intent_labels", TOKENS % 60),
        ("dialogues", "reply_labels", np.where(MASK, TOKENS, -100)),
    ],
    ids=range(5),
)
def test_a_column_of_any_size_shows_in_a_name_or_its_values(corpus, indexed, first, second, values):
    np.save(corpus / first, TOKENS)
    np.save(corpus / second, values[:15])
    with pytest.raises(UsageError, match="several kinds"):
        indexed()
    assert indexed(*corpus.iterdir()).records == 55


def test_ids_that_fill_31_bits_are_not_pairs(put, indexed):
    ids = np.random.default_rng(0).integers(0, 2**31, 4096, "uint32")
    put({"a.bin": b"header!" + ids.tobytes()})
    assert indexed(dtype="uint32", window=256, header_bytes=7).records == 16


@pytest.mark.parametrize("header", [b"", b"header!"])
def test_states_that_alternate_with_a_few_actions_have_a_way_in(put, indexed, everything, header):
    tokens = np.where(np.arange(256) % 2, TOKENS % 6, TOKENS).astype("uint16")
    put({"a.bin": header + tokens.tobytes()})
    options = {"dtype": "uint16", "window": 256, "header_bytes": len(header) or None}
    with pytest.raises(DataError, match=r"wider.*--as-is"):
        indexed(**options)
    assert everything(indexed(**options, as_is=True)).tolist() == tokens.tolist()


@pytest.mark.parametrize(
    ("name", "rows", "is_mask"), [("arr_1", 30, False), ("arr_1", 40, True), ("padding", 30, True)]
)
def test_zeros_are_a_shard_if_so_named_and_of_their_own_size(corpus, indexed, name, rows, is_mask):
    np.save(corpus / "arr_0", TOKENS)
    np.save(corpus / name, 0 * TOKENS[:rows])
    if is_mask:
        with pytest.raises(DataError, match=r"as a mask does.*--as-is"):
            indexed()
    assert indexed(as_is=is_mask).records == 40 + rows


def documents(count, length, seed=0):
    """Those of one seed have lengths in proportion, as translations do."""
    rows = np.random.default_rng([length, seed]).zipf(1.2, (count, length)) % 50_000 + 3
    ends = (np.random.default_rng(seed).uniform(0.2, 1, count) * length).astype(int)
    return np.concatenate([[*row[:end], 2] for end, row in zip(ends, rows, strict=True)])


@pytest.mark.parametrize(
    ("first", "second", "sign"),
    [
        (TOKENS, np.where(MASK, TOKENS[::-1], -100)[:15], "-100"),
        (TOKENS, TOKENS[:15] % 60, "classes"),
        (TOKENS, np.tile(np.arange(4000), 3), "positions"),
        (TOKENS, np.cumsum(TOKENS[0]), "offsets"),
        (TOKENS, TOKENS.ravel()[1:9000], "same tokens"),
        (TOKENS, np.where(MASK, TOKENS, 0), "same tokens"),
        (TOKENS, TOKENS[::-1, :77], "40 rows"),
        (documents(50, 200), documents(50, 37), "50 documents"),
    ],
    ids=range(8),
)
def test_a_column_shows_in_its_contents_under_any_name(corpus, indexed, first, second, sign):
    np.save(corpus / "articles", first)
    np.save(corpus / "extra", second)
    with pytest.raises(UsageError, match=f"(?s)several kinds.*{sign}.*--as-is"):
        indexed(window=8)
    records = (first.size + second.size) // 8
    assert indexed(window=8, as_is=True).records == records
    assert indexed(*corpus.iterdir(), window=8).records == records


def test_corpora_of_other_subjects_and_even_shards_are_no_columns(corpus, indexed):
    for name, count, length in ("books-0", 50, 200), ("books-1", 50, 90), ("news", 70, 37):
        np.save(corpus / name, documents(count, length))
    for name, rows in ("chat", TOKENS[:17]), ("mail", TOKENS[17:]):
        np.save(corpus / name, np.where(np.arange(256) < 12, rows, 0))
    assert len(indexed(window=8).sources[0].counts) == 5


def test_an_array_that_is_named_for_labels_needs_a_choice_whatever_it_holds(corpus, indexed):
    np.save(corpus / "articles", TOKENS)
    np.save(corpus / "summary_labels", TOKENS[25:])
    with pytest.raises(UsageError, match="several kinds"):
        indexed()
    assert indexed(as_is=True).records == 55


@pytest.mark.parametrize(
    ("first", "second"),
    [(documents(200, 300, 1), documents(200, 90, 2)), (TOKENS[:20], TOKENS[20:])],
    ids=["documents", "rows"],
)
def test_equal_counts_show_columns_only_with_another_sign(corpus, indexed, first, second):
    np.save(corpus / "en", first)
    np.save(corpus / "de", second)
    assert indexed(window=8).records == (first.size + second.size) // 8
    (corpus / "de.npy").rename(corpus / "tgt.npy")
    with pytest.raises(UsageError, match="as many"):
        indexed(window=8)
