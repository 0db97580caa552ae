import ctypes
import ctypes.util
import platform
from contextlib import contextmanager
from itertools import pairwise

import ml_dtypes
import numpy as np
import pytest

from samestep.core.reduce import _kernels, tree
from samestep.core.reduce.arithmetic import (
    DTYPES,
    OPS,
    checksum,
    checksums,
    copy,
    fold,
    partial_dtype,
    result_dtype,
)

FLOATS = ["float64", "float32", "float16", "bfloat16"]
pytestmark = pytest.mark.filterwarnings("ignore::RuntimeWarning")  # Overflow is on purpose.


@pytest.fixture(autouse=True, params=["baseline", "avx2", "avx512"])
def instruction_set(request):
    if _kernels.limit_level(request.param_index) == request.param:
        yield
        _kernels.limit_level(2)
    else:
        pytest.skip(f"this CPU has no {request.param}")


def reference_checksum(data, offset=0):
    words = np.frombuffer(data + bytes(-len(data) % 8), "<u8")
    places = np.arange(len(words), dtype=np.uint64) + np.uint64(offset // 8 + 1)
    x = words + places * np.uint64(0x9E3779B97F4A7C15)
    x = (x ^ x >> 30) * np.uint64(0xBF58476D1CE4E5B9)
    x = (x ^ x >> 27) * np.uint64(0x94D049BB133111EB)
    return int((x ^ x >> 31).sum())


def reference_pair(a, b, op):
    if op in ("sum", "mean"):
        return a + b
    best = np.minimum(a, b) if op == "min" else np.maximum(a, b)
    return np.where(a == b, np.where(np.signbit(a) == (op == "min"), a, b), best)


def reference(inputs, op):
    """The serial pairwise reduction, as the manual words it."""
    dtype = inputs[0].dtype
    level = [values.astype(partial_dtype(dtype)) for values in inputs]
    while len(level) > 1:
        odd = level[-1:] if len(level) % 2 else []
        level = [reference_pair(*pair, op) for pair in zip(level[::2], level[1::2], strict=False)]
        level += odd
    result = (level[0] / len(inputs) if op == "mean" else level[0]).astype(result_dtype(dtype, op))
    if result.dtype.name in FLOATS:
        result[np.isnan(result)] = np.nan
    return result


def program(leaves):
    return tree.merges(tuple(pairwise(range(leaves + 1))), leaves)


def reduce(inputs, op="sum"):
    out = np.empty(len(inputs[0]), result_dtype(inputs[0].dtype, op))
    digest = fold(out, inputs, program(len(inputs)), op, leaves=len(inputs))
    assert digest == reference_checksum(out.tobytes())
    return out


def awkward(rng, name, count, length):
    """Columns of ordinary numbers, of subnormals, of special values and of arbitrary bits."""
    dtype = DTYPES[name]
    if name == "bool":
        return list(rng.random((count, length)) < rng.random(length))
    values = np.frombuffer(rng.bytes(count * length * dtype.itemsize), dtype)
    values = values.reshape(count, length).copy()
    if name in FLOATS:
        info = ml_dtypes.finfo(dtype)
        tiny, huge = float(info.smallest_subnormal), float(info.max)
        special = [0.0, -0.0, np.inf, -np.inf, np.nan, -np.nan, huge, -huge, 1.0]
        values[:, 0::5] = rng.normal(size=values[:, 0::5].shape)
        values[:, 1::5] = rng.integers(-40, 40, values[:, 1::5].shape) * tiny
        values[:, 2::5] = rng.choice(special, values[:, 2::5].shape)
        values[:, 3::5] = rng.choice([0.0, -0.0], values[:, 3::5].shape, p=[0.2, 0.8])
    return list(values)


def misaligned(values, by):
    return np.frombuffer(bytearray(by) + values.tobytes(), values.dtype, offset=by)


def test_checksum_golden_values():
    assert checksum(b"") == 0
    assert checksum(bytes(8)) == 0xE220A8397B1DCDAF  # SplitMix64's first output from seed 0.
    assert checksum(b"samestep!") == 0x829FEA86192C401B
    assert checksum(bytes(range(256)) * 5, 2**40) == 0x6279B98D8B31535E


def test_checksum_matches_numpy_and_adds_up_over_any_cut():
    rng = np.random.default_rng(0)
    for size in [*range(70), 1001, 300_007]:
        data = rng.bytes(size)
        cuts = [0, *sorted(rng.integers(0, size // 8 + 1, 4) * 8), size]
        pieces = [checksum(memoryview(b"." + data[a:b])[1:], a) for a, b in pairwise(cuts)]
        assert sum(pieces) % 2**64 == checksum(data) == reference_checksum(data)


def test_checksums_of_many_pieces():
    data = np.random.default_rng(0).bytes(300_000)
    bounds = np.array([(0, 0), (3, 20), (64, 300_000)], np.uint64)
    assert checksums(data, bounds) == [reference_checksum(data[a:b]) for a, b in bounds]
    for wrong in (5, 4), (0, 300_001):
        with pytest.raises(ValueError, match="do not fit"):
            checksums(data, np.array([wrong], np.uint64))


def test_checksum_sees_the_changes_that_a_plain_sum_misses():
    for words in np.zeros(40), np.ones(40), np.arange(40.0):
        variants = [words, words[:-1], np.roll(words, 20), np.zeros(40), np.zeros(41)]
        for i, j in zip(*np.triu_indices(40, 1), strict=True):
            flipped, swapped = words.copy(), words.copy()
            flipped[[i, j]] *= -1
            swapped[[i, j]] = words[[j, i]]
            variants += [flipped, swapped]
        distinct = {variant.tobytes() for variant in variants}
        assert len(set(map(checksum, distinct))) == len(distinct)


@pytest.mark.parametrize(
    ("name", "op", "partial", "result"),
    [
        ("float64", "mean", "float64", "float64"),
        ("float16", "sum", "float32", "float16"),
        ("bfloat16", "mean", "float32", "bfloat16"),
        ("bool", "sum", "int64", "int64"),
        ("bool", "max", "int64", "bool"),
        ("uint8", "sum", "uint64", "uint64"),
        ("int16", "min", "int64", "int16"),
        ("int32", "mean", "int64", "float64"),
    ],
)
def test_dtypes(name, op, partial, result):
    assert partial_dtype(DTYPES[name]) == DTYPES[partial]
    assert result_dtype(DTYPES[name], op) == DTYPES[result]


def test_golden_sums():
    def total(values, name, op="sum"):
        return reduce(list(np.array(values, DTYPES[name])[:, None]), op).tobytes()[::-1].hex()

    assert total([2**24, 1, 1, 1], "float32") == "4b800001"  # Left to right gives 4b800000.
    assert total([1, 0, 0, 0, 2**24, 0, -(2**24)], "float32") == "3f800000"
    assert total([2048, 1, 1], "float16") == "6801"  # Rounding at each level gives 6800.
    assert total([5, 0, 0], "float32", "mean") == "3fd55555"  # A reciprocal gives 3fd55556.
    assert total([-0.0] * 3, "float32") == total([0.0, -0.0], "float32", "min") == "80000000"
    assert total([-0.0, 0.0], "float32", "max") == "00000000"
    assert total([127] * 3, "int8") == "000000000000017d"
    nans = [total([np.inf, -np.inf], name) for name in FLOATS]
    assert nans == ["7ff8000000000000", "7fc00000", "7e00", "7fc0"]


@pytest.mark.parametrize("name", DTYPES)
def test_fold_equals_the_serial_pairwise_reference(name):
    rng = np.random.default_rng(1)
    for count, length in [(1, 33), (2, 0), (3, 1), (5, 1025), (8, 2051), (15, 1100), (37, 1030)]:
        inputs = awkward(rng, name, count, length)
        for op in OPS:
            assert reduce(inputs, op).tobytes() == reference(inputs, op).tobytes(), (count, op)


@pytest.mark.parametrize("name", ["float32", "bfloat16", "int16"])
def test_placement_and_chunking_change_no_bit(name):
    rng = np.random.default_rng(2)
    for op in OPS * 5:
        leaves, length = int(rng.integers(1, 50)), 1203
        inputs = awkward(rng, name, leaves, length)
        machines = pairwise(sorted({0, leaves, *rng.integers(0, leaves, 4).tolist()}))
        spans = tuple(span for a, b in machines for span in tree.cover(a, b, leaves))
        parts = []
        for a, b in spans:
            part = misaligned(np.zeros(length, partial_dtype(DTYPES[name])), 1)
            fold(part, inputs[a:b], program(b - a), op)
            parts.append(part if b - a > 1 else misaligned(inputs[a], 3))

        expected, merges, digest = reference(inputs, op), tree.merges(spans, leaves), 0
        out = np.empty_like(expected)
        for a, b in pairwise([0, 8, 120, length]):
            pieces = [part[a:b] for part in parts]
            digest += fold(out[a:b], pieces, merges, op, leaves=leaves, offset=a * out.itemsize)
        assert out.tobytes() == expected.tobytes()
        assert digest % 2**64 == checksum(expected)


@pytest.mark.parametrize("name", ["float16", "bfloat16"])
def test_every_half_value_and_every_tie_rounds_as_numpy_does(name):
    halves = np.arange(2**16, dtype=np.uint16).view(DTYPES[name])
    assert reduce([halves]).tobytes() == reference([halves], "sum").tobytes()
    ties = np.arange(2**20, dtype=np.uint32) << 12
    wide = np.concatenate([ties - 1, ties, ties + 1]).view(np.float32)
    out = np.empty(len(wide), halves.dtype)
    fold(out, [wide], b"\0", "sum", leaves=1)
    assert out.tobytes() == np.where(np.isnan(wide), np.nan, wide).astype(out.dtype).tobytes()


def test_thousands_of_read_only_inputs():
    inputs = list(np.random.default_rng(3).normal(size=(4099, 9)).astype(np.float32))
    for values in inputs:
        values.flags.writeable = False
    assert reduce(inputs, "mean").tobytes() == reference(inputs, "mean").tobytes()


@pytest.mark.parametrize("length", [1500, 300_001])
def test_the_output_may_be_an_input(length):
    inputs = awkward(np.random.default_rng(4), "float32", 5, length)
    expected = reference(inputs, "sum")
    for index in 0, 4:
        out = misaligned(inputs[index], index + 1)
        digest = fold(out, [*inputs[:index], out, *inputs[index + 1 :]], program(5), "sum")
        assert out.tobytes() == expected.tobytes()
        assert digest == checksum(expected)


@pytest.mark.parametrize("length", [1024, 300_001])
@pytest.mark.parametrize("target", [0, 1, 2])
def test_a_rounded_pair_has_the_references_bits_wherever_it_goes(length, target):
    inputs = awkward(np.random.default_rng(5), "bfloat16", 2, length)
    expected = reference(inputs, "sum")
    arrays = [misaligned(each, by) for by, each in enumerate([*inputs, inputs[0]], 1)]
    digest = fold(arrays[target], arrays[:2], program(2), "sum", leaves=1, offset=24)
    assert arrays[target].tobytes() == expected.tobytes()
    assert digest == reference_checksum(expected.tobytes(), 24)


@contextmanager
def flushing_to_zero_and_rounding_up():
    libm = ctypes.CDLL(ctypes.util.find_library("m"))
    saved = (ctypes.c_uint32 * 8)()  # glibc's fenv_t, which ends with the MXCSR register.
    libm.fegetenv(saved)
    libm.fesetenv((ctypes.c_uint32 * 8)(*saved[:7], saved[7] | 0xC040))
    try:
        yield
    finally:
        libm.fesetenv(saved)


@pytest.mark.skipif(platform.machine() != "x86_64", reason="sets an x86 register")
@pytest.mark.parametrize("name", FLOATS)
def test_the_callers_floating_point_mode_is_ignored_and_kept(name):
    inputs = awkward(np.random.default_rng(5), name, 7, 333)
    tiny = np.array([1e-40], np.float32)
    with flushing_to_zero_and_rounding_up():
        result = reduce(inputs, "mean")
        flushed = tiny + tiny
    assert flushed[0] == 0
    assert result.tobytes() == reference(inputs, "mean").tobytes()


def test_arguments_that_do_not_fit_are_refused():
    memory = np.zeros(12, np.float32)
    out, good = memory[:4], memory[8:]
    for inputs, merges, op, complaint in [
        ([good, good[:3]], b"\0\1", "sum", "lengths differ"),
        ([good, good.view(np.int32)], b"\0\1", "sum", "dtypes differ"),
        ([good.astype(">f4")], b"\0", "sum", "cannot be reduced"),
        ([good.view(np.int32)], b"\0", "sum", "wrong dtype"),
        ([memory[4::2]], b"\0", "sum", "contiguous"),
        ([memory[1:5]], b"\0", "sum", "overlaps"),
        ([good], b"\0", "product", "op must be"),
        ([], b"", "sum", "merges"),
        ([good, good], b"\1\0", "sum", "merges"),
        ([good, good], b"\0\0", "sum", "merges"),
        ([good] * 99, bytes(98) + b"\x62", "sum", "merges"),
    ]:
        with pytest.raises(ValueError, match=complaint):
            fold(out, inputs, merges, op)
    with pytest.raises(ValueError, match="read-only"):
        fold(np.frombuffer(bytes(16), np.float32), [good], b"\0", "sum")
    with pytest.raises(ValueError, match="multiple of 8"):
        checksum(good, 4)
    with pytest.raises(ValueError, match="sizes differ"):
        copy(out, memory)


@pytest.mark.parametrize("size", [0, 13, 5_000_003])
def test_copy_writes_its_bytes_and_no_others(size):
    source = np.random.default_rng(6).bytes(size)
    for start in 0, 1, 63:
        memory = bytearray(size + 128)
        copy(memoryview(memory)[start : start + size], source)
        assert memory == bytes(start) + source + bytes(128 - start)
