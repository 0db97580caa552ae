# Another user could keep a job or `index` from starting

**Found by** reading the fix for [a reader's locks](reader-blocks-ledger.md).

| What the other user took | Cause | Fix |
| --- | --- | --- |
| The name by which `launch` marks its host | Anyone may bind an abstract socket | The mark listens, so the kernel says whose it is. One that is not this user's is passed over for the next number |
| A lock on a new fork, a shared folder given as `--dir`, a folder with the user's own files, or that of a host without a coordinator | In any folder without `.lock`, a lock on the folder itself was taken for a running job of 0.3.0 | That holds only where such a job's files are. `launch` makes `.lock` on every host |
| A lock on `index`'s `draft.log` | Any reader could open it | Only those who may write to it can |

**Tests.** Four in `tests/cli/test_other_users.py`, with a process of another user.

**Cost.** A second `launch` by another user, or in the instant between the first one's `bind` and `listen`, is refused only for its ports.

## What is left (open)

- A folder that 0.3.0 used, until this release has started in it once. There a reader's lock looks like that of a running job of 0.3.0. `/proc` cannot tell them
  apart, since it does not show a job in another container, and two jobs in one ledger would be worse than a refusal. `mkdir -m 700 .lock` in the folder ends it.
  A prototype passed over a lock whose holder `/proc/locks` shows to be another user. The start then went ahead against a plain reader.
  It was refused as before once that reader forked and let its first process exit, since the kernel goes on naming the dead one. And if another user got the id of a dead launcher, a live job's lock would be passed over. It was not kept.
  The expected failure is `test_a_readers_lock_does_not_hold_up_the_first_start_after_an_upgrade`.
- A port. Another process may always listen there first, and no fix is possible, since the other hosts know only that port.
- A file that `state` has mapped for writing. A reader's lock makes it count as shared by several workers, so a lone worker that changes it is stopped.
  To ignore such locks would let that reader hide a real sharing, and so a wrong result.
