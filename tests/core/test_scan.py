"""`scan` gives the checksum and finds exactly the NaNs, on every instruction set."""

import ml_dtypes
import numpy as np
import pytest

from samestep.core.reduce import _kernels
from samestep.core.reduce.arithmetic import checksum, scan


@pytest.fixture(autouse=True, params=[0, 1, 2])
def level(request):
    _kernels.limit_level(request.param)
    yield
    _kernels.limit_level(2)


@pytest.mark.parametrize("kind", [np.float16, ml_dtypes.bfloat16, np.float32, np.float64])
def test_it_tells_every_nan_from_infinity_at_every_place(kind):
    dtype = np.dtype(kind)
    bits, sign = np.dtype(f"u{dtype.itemsize}"), 1 << (8 * dtype.itemsize - 1)
    infinity = int(np.array(np.inf, dtype).view(bits))
    for place in range(71):
        for value in 0, infinity - 1, infinity, infinity + 1, sign - 1:
            for signed in value, value | sign:
                array = np.full(71, infinity | sign, bits)
                array[place] = signed
                assert scan(array, dtype, 16) == (checksum(array, 16), value > infinity)


def test_integers_hold_no_nan_and_either_half_of_a_complex_number_may():
    assert not scan(np.full(9, -1, np.int32), np.dtype(np.int32))[1]
    for value, expected in (complex(np.inf, 1), False), (complex(1, np.nan), True):
        array = np.array([1, value], np.complex64)
        assert scan(array, array.dtype)[1] == expected
