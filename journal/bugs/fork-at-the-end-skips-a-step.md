# Under `balance`, a fork at a job's end committed a step that no rank ran

**Found by** an independent test of the operator's tools.

**How it showed.** A job finished at step 5, was forked there, and went on to step 8. It exited 0 with 112 of 128
records consumed. A body that waits for a sum exited 3 instead, at every try.

**Cause.** A view opens under the program that the ledger has, and records the new one only when all machines have called
`join`. By the old limit the first directive was CLOSE, and each agent made its `Attempt` from that. The new limit turned
the directive into RUN, but slots are dealt only to a new attempt. Nothing compared a commit with the step's slots unless a
reduction lacked one.

**Fix.** Two parts.

- A view that restores its workers makes no attempt until the leader admits them, which is after the program is recorded.
  A view that goes on from live workers records no program, so it still begins at once.
- Each vote lists the slots that its workers held, unmerged. The leader commits or passes a step only if they cover each
  slot exactly once, and otherwise tries again in a new view, which `status` lists. Slots that a body never asked for count
  as its own, as they do without `balance`.

Making the attempt anew when the directive changes was the other option. Frames are named by view and step alone, so
those of the first attempt could have entered the second.

**Tests.** `tests/interface/test_every_slot.py` counts every slot of a parent and its fork.
`test_a_step_whose_slots_are_not_each_computed_once_is_not_committed` plants a lost and a doubled slot. The simulator's
referee fails any run in which the leader's check has to act. Its scenario `forks` finds this bug within ten seeds when it is planted again.

**Cost.** A vote grows by one span for each worker, or a few under `balance`. The time was not measured.
