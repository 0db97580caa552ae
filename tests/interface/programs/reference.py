"""The contract's sum, written from its words, and values that are hard on it."""

import hashlib

import ml_dtypes
import numpy as np

BFLOAT16 = np.dtype(ml_dtypes.bfloat16)


def values(step, slot, shape, dtype):
    """Widely spread, so that any other order of addition shows, and sprinkled with odd floats."""
    dtype, source = np.dtype(dtype), hashlib.shake_128(b"%d %d" % (step, slot))
    bits = np.frombuffer(source.digest(4 * np.prod(shape, dtype=int)), "<i4").reshape(shape)
    if dtype.kind in "iub":
        return np.asarray(bits % (2 if dtype.kind == "b" else 100)).astype(dtype)
    array = np.asarray(np.ldexp(bits, bits % 20 - 40)).astype(dtype)
    flat, tiny = array.reshape(-1), ml_dtypes.finfo(dtype).smallest_subnormal
    if flat.size > 6:
        flat[:3] = -0.0, tiny, (0.0, -0.0)[slot % 2]
        flat[3:6] = (-np.nan, np.inf, np.inf) if slot % 2 else (1, -np.inf, 1)
    return array


def reduce(arrays, op="sum"):
    dtype = arrays[0].dtype
    whole = dtype.kind in "iub"
    wide = (np.uint64 if dtype.kind == "u" else np.int64) if whole else f"f{max(4, dtype.itemsize)}"
    level = [array.astype(wide) for array in arrays]
    pair = {"min": _lesser, "max": lambda a, b: -_lesser(-a, -b)}.get(op, np.add)
    pair = {"min": np.minimum, "max": np.maximum}.get(op, np.add) if whole else pair
    with np.errstate(all="ignore"):
        while len(level) > 1:
            odd = level[len(level) // 2 * 2 :]
            level = [pair(a, b) for a, b in zip(level[::2], level[1::2], strict=False)] + odd
        total = np.asarray(level[0] / len(arrays) if op == "mean" else level[0])
        if whole:
            return total.astype(dtype) if op in ("min", "max") else total
        return np.where(np.isnan(total), np.nan, total).astype(dtype)


def _lesser(a, b):
    return np.where((a == 0) & (b == 0), np.where(np.signbit(a), a, b), np.minimum(a, b))


def assert_same(got, wanted, what):
    assert (got.dtype, got.shape) == (wanted.dtype, wanted.shape), (what, got.dtype, got.shape)
    assert got.tobytes() == wanted.tobytes(), (what, got, wanted)
