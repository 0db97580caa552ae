# A move to another shared folder skipped unreadable checkpoints in silence

**Found by** an independent test of the operator's tools, by reading, and then reproduced on real processes.

**How it showed.** One kept checkpoint of the former folder gave an I/O error. The log said that the checkpoints were being
copied, and the job finished with 0. The new folder lacked that one, so deleting the former folder would have lost it.

**Cause.** `Checkpoints.fetch` took every error for a file that is not there.

**Fix.** It returns its errors, and each is logged. If a kept checkpoint is unreadable and no other former folder gives it, the
start exits 2 and names the file. A damaged file is named and passed over, since no later try can do better.

**Not chosen.** Going on, and trying again in the background: a job could still end well without the file. Refusing a folder that
cannot even be listed: that may be why the job leaves it, and a store that denies access leaves no way out. It is still passed over, with a warning.

**Test.** `tests/launcher/test_former_folder.py`.

**Cost.** A file on a bad sector must be deleted before the job moves. A read that hangs still holds up the start, and skips nothing.
