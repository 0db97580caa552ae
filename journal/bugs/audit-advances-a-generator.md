# An audit advances a generator that only the step function reads

It was found by an independent test. Such a program breaks the third rule, but had the same bits in each run without faults.

**How it shows.** The step function scales its gradient by `next(scales)`. With audits, also those that `balance` brings, each repeat takes one more value. The job exits 0 with another model than under `--audit 0`, and logs nothing.
If the value changes at an audited step, the job exits 4 instead, or suspects a sound machine.

**Cause.** Audits end if the step function changes carried data that the loop uses. What only the step function changes and reads counts as a cache.

A later independent test did the same with a count that begins at step 2.

**Fix.** `state/outside/foresight/tallies.py` reads, before the first step, what the step function adds to and reads back. With such a *tally* no slot is audited, and a job that has asked for audits [exits 2](program-turns-asked-audits-off.md).

**Cost.** The job loses its audits even if the line that adds never runs. Undoing a repeat's changes was not built: undoing only a part of a cache would break a correct program.

**A library's count** is a tally too, if its Python source shows it: a method that adds to its object, or a plain function that sets its module's globals. `tests/state/test_library_code.py` has both.

**What is left.** A tally in C, or in an object that holds more than data. Only ending all audits would cover that. And one whose value only decides calls with no result.

**Test.** `test_no_audit_advances_a_tally`, in `tests/state/test_tallies.py`.

The same fix mends the case `audit-advances-a-generator-rest`.
