# A host that started just after a stop waited for ten minutes

**Found by** a reading of the manual against its promises.

**How it showed.** The spare of four hosts was launched as `stop` returned. The others exited 75, and it waited for a next launch.

**Cause.** It sees what an early host of the resume would: a halt in the shared folder, and no coordinator.

**Fix.** A host that was launched within three time-outs of that halt, and hears no coordinator for six, exits with the halt's code. Clocks are compared for this, and decide only how soon an idle host leaves.

**Test.** `test_a_spare_that_has_just_missed_a_stop_exits_with_its_code`, in `tests/faults/test_moved_seats.py`. It fails on 0.5.0.

**Cost.** If a resume begins within 30 s of a stop, and all its coordinators come over a minute after another host, that host has exited 75. A late host with a seat, or with no shared folder, still waits.
