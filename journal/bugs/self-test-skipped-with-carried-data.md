# Carried data turns a resume's self-test off

**Open.** An independent test of resumes found it.

**How it shows.** A program draws from libc's `rand`, against the first rule. Its resume exits 4, but with a list of losses it exits 0 with another model.

**Cause.** The self-test restarts one worker from a live state, which would lose the carried data that the worker has just been given. So `self_test_step` leaves it out.

**Why it stays.** The restarted worker would need its predecessor's data, which no message carries. That was not tried.
