import signal

import pytest

from tests.faults.conftest import make  # noqa: F401
from tests.faults.pools import Pool
from tests.faults.test_lost_keepers import LOSS, NAMED, with_program
from tests.open.expected import expect, open_bug

pytestmark = pytest.mark.slow


@open_bug("pool-waits-for-a-keeper")
def test_a_pool_above_its_least_goes_on_without_a_rank_that_has_its_own_list(make):  # noqa: F811
    pool = with_program(make(Pool, pool="2-3"))
    pool.add(), pool.add()
    pool.has(2)
    last = pool.add()
    pool.logs(NAMED)
    pool.signal(signal.SIGKILL, last)
    status = pool.status(lambda x: LOSS in x.waiting_for or (x.machines == 2 and not x.waiting_for))
    expect(not status.waiting_for)
