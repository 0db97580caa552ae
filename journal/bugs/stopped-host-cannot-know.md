# A host that was dropped after a stop cannot know that the job went on (open)

It is what the fix of `unlisted-ledgers-are-forgotten.md` has left.

**How it shows.** A job with no shared folder stops at step 3 on A and B, and goes on to step 9 on A alone. Launched on B alone,
it resumes from step 3. A's ledger is not changed, and the two are refused as diverged if they meet.

**Cause.** B's disk and command line are, to the byte, what they would be had A died after the stop. The manual promises that this
move works. The same holds for a majority of the ledgers of earlier coordinators, which is a whole old copy of the job.

**Tried.** Refusing every minority. It broke the shrinking of a stopped job from three hosts to one, and would break the dropping
of a dead first host of two. No rule on B can keep those moves and refuse this one. A shared folder settles it.

**Test.** An expected failure in `tests/open/test_silent_results.py`.
