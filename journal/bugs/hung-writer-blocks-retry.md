# With one checkpoint disk hung, a failed write on the others was never tried again

**Found by** an independent test of the core under faults.

**How it showed.** One machine's checkpoint folder hung, and the other's was full for one write. No periodic
checkpoint followed, and at a `--keep-every` step the job stood still with no message.

**Cause.** A silent writer's deadline began only when another had synced a copy.

**Fix.** It also begins when another has failed, and is then ten deadlines, since that writer is the last hope and
may be merely slow. A periodic checkpoint is then given up, and the next waits twice as long. One that the job
cannot do without ends it with exit 1 and the error of the disk that failed.

**Test.** `test_a_full_disk_beside_a_hung_one_is_named` in `tests/faults/test_storage.py`.

**Cost.** A needed checkpoint that takes its only sound writer over ten deadlines now ends the job.

**What failed.** Retrying the failed write was weighed and not built. The machine would have to keep a copy of the
state for as long as its disk stays full.
