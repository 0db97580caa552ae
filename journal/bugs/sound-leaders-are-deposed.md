# A sound leader was deposed in steps of many keys

**Found by** a test at scale, from about 800,000 machines times keys, and again on one machine with
60,000 keys of 1,000 characters.

**How it showed.** Elections followed one another with no fault, and the step did not commit.

**Cause.** The leader merged every machine's results from every idle heartbeat. Also, coordinators
allow each other half a second of silence, and a large message takes longer to arrive and to handle.

**Fix.** The leader reads each result once: see `vote-over-frame-limit.md`. A coordinator that
begins to receive, append or hand out a large message tells its peers so first. Both sides then
allow 50 ms more for each 64 KiB, up to 30 s, and ask for no block again meanwhile.

**Test.** `test_a_peer_has_more_time_while_a_large_message_is_handled` in
`tests/protocol/test_large_steps.py`, and the step of 68 MB in `tests/faults/test_thousands_of_keys.py`.
By hand, 32 machines on four cores ran five steps of 25,000 keys in one view, and one machine
committed 100,000 keys of 1,000 characters. 500 machines were not tried again.

**Cost.** In a job of 25,000 short keys, a paused leader is replaced about half a second later. A
dead one is seen at once, as before.

**Other ways.** Splitting a commit's keys over several entries would change the ledger's format.
