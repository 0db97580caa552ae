# A set outside `state` can have another order after a resume (open)

**Found by** an independent test on real processes. 0.4.0 replayed such a job, or refused it.

**How it shows.** A loop removes most of a set, and then pops one member in each pass. The resume pops others. It exits 4 if that acts on the state at once.

**Cause.** A set's order depends on its history, and `pop` on a hidden position. A restore has only the members.

**Why it is open.** Sets in `state` are put in order after each pass. For others that would take a search at each step, and would change the bits of
stored runs. Refusing sets would stop the usual `seen`. Writing CPython's table could mend it for numbers and texts, and was not tried.

**Test.** `test_a_set_keeps_its_order` is expected to fail.
