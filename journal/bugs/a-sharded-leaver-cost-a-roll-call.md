# A sharded job's leaver could cost a roll call

**How it showed.** In a fault test's log, "resizing to 2 machines" was followed at once by a second view, because a member "cannot reach" a machine that had just been sent away.

**Cause.** A leaver may exit before a member has heard of the change. [A change](../changes.md#what-failed) therefore forgets a trouble that is only a failed link.
But one flag said both that and "a cover would mend this", and the second is never true of a sharded job.

**The fix.** The flag says only the first, and the heartbeat works out the second. No other option was tried.

**The test.** `test_a_holder_that_exits_before_a_voter_has_heard_of_the_change_costs_no_roll_call` failed before.
