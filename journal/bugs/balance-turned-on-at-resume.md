# A job could not change `balance` at a resume

**Found by** an independent test of the cluster under load and faults.

**How it showed.** A resume that turned `balance` on exited 3, with "which no rank contributed", at every try. One that
turned it off crashed agents with "do not make up one subtree".

**Cause and fix.** Those of [fork-at-the-end-skips-a-step](fork-at-the-end-skips-a-step.md). The attempt had the layout of the
old program, and the workers that of the new one. No attempt is made now until the new program is in the ledger.

**Tests.** `test_balance_may_change_at_a_resume`, on real processes, and
`test_agents_that_come_back_with_the_other_setting_of_balance`, in the simulator. Before the fix the second failed in both
directions. The first failed from off to on, and passed the other way, where the crash takes a race.

**Cost.** None beyond that fix's.
