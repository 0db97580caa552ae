# The message about a locked shared folder had no remedy for a leftover coordinator

**Found by** an independent test of the operator's tools, and reproduced with a coordinator that was started by hand.

**How it showed.** After a stop, a resume with other coordinators exited 2, and said to stop the running job. That changed nothing.

**Cause.** A coordinator keeps its lock after a halt. That is by design, since any agent may resume the job through it.

**Fix.** The message also says to end those coordinators.

**Test.** None of its own: only the wording changed.

**Cost.** None.
