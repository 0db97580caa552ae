# A leader that was reading a slow shared history was deposed for ever

**Found by** an independent test, with a disk that took 5 s for each file of the history.

**How it showed.** About one election a second, with every process up. The job never ended.

**Cause.** A leader answered no heartbeat while it took up the history or copied a halt. The agents turned to the
followers, one of those took over, and the read began again.

**Fix.** Such a leader answers `Busy`, which keeps the agents with it. The read-back of the copy no longer holds up
the saves of each second, and only a good end waits for it. That wait gives up after 30 s without a file read or
written, so a slow disk gets its time.

**Test.** `test_a_leader_that_is_reading_a_slow_history_is_not_deposed`, in `tests/coordinator/test_disk_errors.py`.

**Cost.** At a start, a leader whose own mount hangs is no longer replaced by chance. `status` names what it waits for.
