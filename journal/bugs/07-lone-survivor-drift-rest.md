# Two survivors that made the same change are believed (a limit)

**What remains is a limit of the contract, and is not fixed.** The program breaks rule 2, and once the third rank has died every message is that of a correct program. [The manual](../../docs/determinism.md#breaches-that-no-check-sees) states it, and its test stays.

**Found by** an independent test of the gaps that the journal and the manual had listed.

**How it showed.** Ranks 0 and 1 of three add 1,000 to the weights in one pass, against the rules. With no fault the job exits 4. If rank 2 is killed in that pass, it exits 0 with the change.

**Cause.** A pass is matched once two processes agree on it.

**Why it is open.** The only evidence died with rank 2. All that the job receives is what a correct program, in which every rank adds 1,000, would send. Only running that pass again as rank 2 could tell them apart, and no live worker has the state before it. So every loss of a worker would need a replay from a checkpoint, or every step a copy of the state. [Matched passes](../matched-passes.md) has the cost of both.

**The attempt.** `survivor.with_replay` was made to restart every worker from the checkpoint whenever a view lacks a rank of the last one and the passes since the mark are not matched. That is four lines, and the job above then exits 4.

It was dropped, since a correct program then loses what it is promised at every fault. These tests failed with it, and all 44 passed without it:

| Tests | What was lost |
| --- | --- |
| `test_survivors_keep_running_and_compute_nothing_twice`, `test_with_no_spare_the_job_waits_and_says_so[killed]` | A dead worker or machine is replaced while the others keep their state, and nothing is replayed |
| 10 of `test_churn_stories.py`, such as `test_no_step_waits_for_a_new_worker_or_is_retried_for_it` | A pool goes on through a loss |
| 17 of `test_notice_stories.py` | A machine with notice leaves at no cost |
| 15 stories of checkpoints, proofs, followers and shrinks | Not traced one by one |

The runs were cut off after 170 s, by when 230 stories and 26 tests of real processes had passed or failed. So more may fail. The attempt did not exempt planned departures, which could compare states first.
That might save the stories of notices and shrinks, but not those of a kill.

**Test.** `test_a_change_on_two_ranks_stops_the_job_though_the_third_dies_in_that_pass`, in `tests/open/test_faulty_hardware.py`.

**The narrower fix.** A rank is a *witness* if the source shows an assignment to the state that it never makes, and that two of the ranks 0, 1, 2 and the last two may make. It counts as a
[foreseen keeper](../foresight.md), so its loss sends the job back to a checkpoint, where the ranks differ again. The case above now exits 4. A change that one rank makes, as when rank 0 swaps weights to evaluate, has no witness.

**Cost.** Each worker of a job of three or more walks the loop's source five more times, once.

**Left.** Changes that the source does not show: by a call such as `optimizer.step()`, or behind a test that the rank's number does not settle. The expected failure now has `min(job.rank, 2) < 2`. A loss in the last pass was not tested.
