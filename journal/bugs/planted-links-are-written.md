# A link in someone else's folder made a command overwrite the user's file

**Found by.** An independent test of the data path and the guards.

**How it showed.** With `draft.table` or `draft.log` as a symbolic link, `index` truncated its target
and exited 0. `run` appended to the target of a link at `logs/rank-0.log`.

**Cause.** Files with fixed names were opened in a way that follows links.

**Fix.** `system/trusted_files.py` opens drafts, logs, the shared folder's lock and a coordinator's
note without following a link. A link at a draft, a log or a ledger is refused by name. All other
files are written under a random name and then renamed, which replaces a link. Links to folders are
still followed, since users put checkpoints on other disks that way.

**Test.** `test_a_planted_link_is_refused_and_its_target_left_alone` in
`tests/cli/test_foreign_folders.py`.

**Cost.** A log that the user had linked elsewhere must be unlinked. `logs` itself may be a link.

**What the first fix broke.** It refused a log that was a link to a device, so
`test_a_job_finishes_though_nothing_can_be_written` exited 2. Such a link is now let be, and not followed.
