# Two planted bugs counted as caught, though no seed caught them

**Found by** an independent check, which asked why two bugs had come to need seeds 444 and 1646.

**Cause.** The search took any seed that failed while the bug was planted. Among 20,000, some fail with no bug.

| Bug | What was wrong | Now |
| --- | --- | --- |
| The first voter is blamed | Its phrase raised a `NameError`, in 0.6.0 too. Seed 1646 of `hardware` fails without it | A wrapper, which 18 of 30 seeds catch |
| A shrink forgives the replay | Seed 695 of `survivors` fails without it. Nine minutes of CPU time found no later seed | A story |
| A row is sent before its pass | The new wait for a comparison masked its phrase: none of 30 seeds, for 23 in 0.6.0 | A wrapper, which the same 23 catch |

**Fix.** `first_to_catch` runs a catching seed again with no bug, and passes over it if it still fails.

**The two seeds.** In `hardware` 1646, a faulty machine is lost before the next comparison, and the job finishes on a wrong state. That is a limit in `docs/audit.md`, for which the referee has no excuse.
In `survivors` 695, every worker is restored at the open step and one machine then follows. The referee objects that its supplier missed the pass before, which the follower has missed too. Without that one check the seed passes.
Both lie beyond the seeds that the tests run, and the referee is unchanged.

**Tests.** `test_a_planted_bug_is_caught`, and `test_a_shrink_to_the_survivor_forgives_no_replay`.
