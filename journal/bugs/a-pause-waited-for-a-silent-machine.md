# A pause for a checkpoint waited out a silent machine's time-out (never released)

**How it showed.** The first test of [the pause](../overdue-checkpoints.md) on real processes stood still, with a time-out of 600 s.

**Cause.** A machine that had been covered for lateness, and had not yet missed two heartbeats, was recalled. No step relieves a machine that it has recalled.

**Fix.** A pause may drop any machine that falls silent.

**Test.** `tests/faults/test_overdue_checkpoints.py`, which hung without the fix.
