# A refused start forgot the seats

**Found by** an independent test of moved seats.

**How it showed.** After a launch with another `--port` was refused, so was the command that had resumed the job before.

**Cause.** Each host erased its set before any leader had accepted the start.

**Fix.** A new epoch is stored only with a leader's log, and the note is written only once a leader has answered.

**Test.** The case that showed it holds. The project has no test of it on real processes yet.
