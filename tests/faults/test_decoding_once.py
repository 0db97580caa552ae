"""A machine's workers share the decoding of new weights, so each difference is decoded once."""

from collections import Counter

import pytest

from .test_sharded import Sharded, unbroken  # noqa: F401

pytestmark = pytest.mark.slow


class Coded(Sharded):
    """Its differences are coded on any link, and each decoding is noted with its machine."""

    hook = """
import os
from contextlib import suppress
from samestep.worker.sharded import differences

def applied(difference, size, *rest, real=differences.applied):
    if len(difference) != differences.HEAD.size + size:
        folder, mark = os.environ["FAULT_FOLDER"], bytes(difference[:16]).hex()
        with open(f"{folder}/decoded", "a") as log:
            log.write(f"{os.getppid()}:{mark}\\n")
        with suppress(FileNotFoundError):
            os.unlink(f"{folder}/refuse")
            raise differences.Misapplied
    return real(difference, size, *rest)

differences.applied, differences.pays = applied, lambda *_: True
"""

    def decodings(self):
        return Counter((self.folder / "decoded").read_text().split())


def test_each_difference_is_decoded_once_on_a_machine(make, unbroken):  # noqa: F811
    job = make(Coded, machines=2, workers=3, program={"copies": 2})
    assert job.start().result() == unbroken()
    assert len(job.decodings()) > 20 and set(job.decodings().values()) == {1}


def test_what_one_worker_cannot_decode_is_left_to_each(make, unbroken):  # noqa: F811
    job = make(Coded, machines=1, workers=3)
    trap = job.hold("contributed", 5, 0)
    (job.folder / "refuse").touch()
    trap.release()
    assert job.result() == unbroken()
    assert [count for count in job.decodings().values() if count > 1] == [1 + 3]
    assert job.went_back_to() == []


def test_a_lone_worker_decodes_while_it_waits_for_a_late_owner(make, unbroken):  # noqa: F811
    class Late(Coded):
        hook = f"""{Coded.hook}
import time
from samestep.worker.sharded.holder import Holder

def decode(holder, *rest, real=Holder._decode):
    open(os.environ["FAULT_FOLDER"] + "/early", "w").close()
    return real(holder, *rest)

def make(*given, real=differences.make, **more):
    time.sleep(0.01 * int(os.environ["RANK"]))
    return real(*given, **more)

Holder._decode, differences.make = decode, make
"""

    job = make(Late, machines=2, workers=1)
    assert job.start().result() == unbroken()
    assert (job.folder / "early").exists() and set(job.decodings().values()) == {1}
