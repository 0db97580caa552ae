# A program's single change of an array on one rank was taken for a fault, and undone

**Found** when [the review](../faulty-hardware.md) was built. Before that, in 0.4.0, such a job exited 4.

**How it showed.** On three machines, rank 2 adds 1 to the weights at step 7, if it is the first to create a file. The job exited 0 without that change, and listed a sound machine as a suspect.

**Cause.** The review tells a program from a machine by running the pass again, with the same rank on another machine. A change that depends on a file, a clock or `job.restarted` does not come again.
That lack of evidence was taken for a fault.

**Fix.** The job now goes on only with evidence of a fault: a second finding on that machine, or a single flipped bit. Otherwise it exits 4 after the review, and a resume goes on.

The digests can show a flipped bit. An array's digest is a sum over its words of a function that has an inverse. The `Finding` records the gap between the two states' sums. At the end of the review the workers
have the sound state of that step. For each word they work out the one other word that would give this gap, and see whether it differs in one bit (`state/flips.py`).
A change of one whole word is not enough, since `w[1] = 0` is one. Nor is a bit of a flag, an integer or a single number, or one that negates, halves or doubles a float.

**Tests.** `test_a_change_that_the_program_makes_once_on_one_rank_stops_the_job` in `tests/faults/test_wrong_states.py`, and `tests/state/test_flips.py`. No fault test changed.

**Cost.** A passing fault that changes more than one bit, or one of those that do not count, now needs a resume, in a pool too. So does a flip that an update has spread before the comparison.
That halt clears the suspect, so a machine that does this rarely is named each time and never kept out. The search is made once in a review, and took 1.0 s of one core for 256 MiB (one call, on a busy host). It was not run on a GPU's arrays, which it copies to the host.
`Finding` has a new field with a default, and the votes and directives have new fields.

**Left.**

- A program whose one change is exactly one such bit, as from 1.0 to 1.5 in one element, is still taken for a fault. The fault tests plant their flips in just that way, so no rule can tell the two apart.
- The simulator's faulty machine changes whole arrays, so its reviews of a state now pass only after a second finding. Only real processes test the flipped bit.
