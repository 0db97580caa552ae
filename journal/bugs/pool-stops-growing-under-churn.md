# A pool under churn stopped growing

**Found by** the logs of [the bad hour](../churn.md). Two machines computed for 20 usual steps' time, while four or five spares waited in `join`.

**Cause.** A view that follows a loss or a leave took only a heir for each empty place. Growth needed a resize, which waits while a machine has notice or follows. Each heir follows, so the next change came first.

**Fix.** A pool's view that loses a member takes every spare that waits in `join`.

**Test.** `test_a_view_that_loses_a_machine_takes_every_spare_that_is_ready`.
