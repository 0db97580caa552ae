# A drain that ran out of time exited 0 with checkpoints uncopied

**Found by** an independent test of [the copying of checkpoints](drain-leaves-kept-checkpoints-in-silence.md).

**How it showed.** With no shared folder, the leaver had the only copy of `best`. Only the leader's log said so.

**Cause.** `drain` learned only that the agent had gone.

**Fix.** The leader tells each agent with notice, and the status, which of its checkpoints no machine that stays has. The agent keeps that in a file, for `drain --dir`. Either form of `drain` then exits 1, and names the steps and the folder.
Keeping the machine past its notice would not help, since the notice says when it will be gone.

**Test.** `test_a_drain_fails_if_only_the_leaver_has_a_checkpoint` in `tests/launcher/test_lost_work.py`.

**Cost.** A new message and a new field of the status.

**Not covered.** `drain` exits 0 if the job stops with no machine left to copy to, as any stop leaves its checkpoints where they are. It also does for a spare that leaves without having heard a leader since its notice.
