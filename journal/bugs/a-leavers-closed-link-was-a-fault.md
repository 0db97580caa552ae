# A leaver's closed connection cost a roll call (never released)

**How it showed.** Among 24 real agents, six of seven departures with notice were followed by a view for "the other end closed the connection".

**Cause.** A leaver exits once its view is recorded, which may be before another machine has heard of that view. A [change](../changes.md) kept that machine's trouble.

**Fix.** A change forgets a failed link, since a bad one fails again. It keeps any other trouble.

**Test.** `test_a_leaver_that_exits_before_a_voter_has_heard_of_the_change_is_no_fault`, which failed without the fix.
