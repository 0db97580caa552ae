# Data that a loop began while a machine followed was lost at a kill

**Found by** the simulator's scenario for [donors](../donors.md), and then shown on real processes. It was in 0.6.0's rule too.

**How it showed.** Under `balance`, every rank began to append to a list at step 30, in a way that the source hides, while one machine of three followed. A worker was then killed, on that machine or another.
The job exited 0, and that rank had 84, 67 or 82 rows for 90, in three tries of three.

**Cause.** A donor took its data for known to the leader once it had reported it in a check, and begun another pass. But the ledger records no check while a follower owes passes.

**Fix.** The request for a donation names the last step whose check the ledger has. The donor counts only the data that it had reported by then. Otherwise the job goes back to a checkpoint, as it does for any data that is too new.

**Test.** Both cases of `tests/interface/test_data_beside_followers.py` failed before the fix.
