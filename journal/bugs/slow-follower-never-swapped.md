# A follower that could never catch up was never swapped, and held up a stop

**Found by** an independent test of slow machines.

**How it showed.** Under `balance`, one machine's pass alone became longer than the others' step. It followed for a whole minute beside a free spare, fell further behind, and SIGTERM had not stopped the job after 45 s.

**Cause.** Speeds are learned from votes, and a follower has none. One that made progress was left to follow for up to 10,000 steps, all of which a stop must wait for.

**Fix.** A follower that gets through steps and still loses ground, in two machine time-outs in a row, is awaited. It is not covered for lateness again until 60 steps and six time-outs have passed. Its votes then
show its speed, and the usual rules swap it. With no spare the job goes at that machine's pace, as it must in the end, since the machine runs every pass.

Swapping it while it follows would be quicker, but would drop the passes that it owes.

**Test.** `test_a_follower_that_can_never_catch_up_is_awaited_and_then_swapped`.

**Cost.** The job stands still while that machine makes up what it owes, and a further stall of it in that time is met by the deadline.
