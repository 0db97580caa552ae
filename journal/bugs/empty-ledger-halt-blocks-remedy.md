# The refusal of an empty ledger blocked its own remedy

**Found by** an independent test of suspected bugs in storage and the guards.

**How it showed.** A resume on new coordinators, with the shared folder not yet mounted, rightly exited 2.
Once it was mounted, two hosts exited 2 with "have diverged", and the third waited for a leader.

**Cause.** The refusal was committed as a `Halt`, so the ledger was no longer a prefix of the shared
history. And a coordinator that was refused exited at once, which left the last host with no majority.

**Fix.** A leader with an empty ledger has a majority confirm its term, and then gives the refusal
without storing it. A coordinator that may not lead stays for five seconds and tells every launcher why,
so all hosts exit 2 with the cause.

**Test.** `test_a_refusal_for_an_empty_ledger_leaves_it_empty`, in `tests/launcher/test_histories.py`.

**Cost.** `status` on such a folder no longer repeats the refusal.
