# Output that nobody read froze the coordinators

**Found by** an independent test of the ledger and the hosts.

**How it showed.** The reader of `samestep run`'s pipe stalled. Rank 0 blocked in `print`, and every coordinator
then blocked in its warning about that. `status` found no leader.

**Cause.** Lines were dropped on an error, but a full stream was waited for, on the event loop.

**Fix.** A log line or a line of progress waits half a second for room, and then such lines are dropped until there
is room again.

**Test.** `test_a_log_that_nobody_reads_holds_up_no_coordinator`, in `tests/launcher/test_output.py`.

**Cost.** Those lines are lost from the stream. The program's own output still waits for its reader, as under plain
Python, since a slow consumer must not lose lines. So a rank that prints still holds up its step, and a stop. The
live bar on a terminal waits too.
