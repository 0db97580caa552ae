# One flipped bit in one ledger of three kept a job from resuming

**Found by** an independent test of the ledger and the disks, in 17 of 1,700 single flips.

**How it showed.** A flip in the name of the column `head.checksum`, or in the header's write version,
made `samestep run` hang. One in `user_version` made it ask for another release.

**Cause.** The checks at a start used less of the database than a write does, and no checksum covers
the format's number.

**Fix.** The checks name each column, and try a write that changes nothing. A database that refuses it
is judged by [its copy](read-error-empties-ledgers.md), which only a damaged header can make read-only.
A format's number now has an odd count of one bits, so a single flip never reads as a later format.
Such a ledger is used, since all its rows have checksums.

**Test.** `test_no_flipped_bit_in_the_first_page_leaves_a_ledger_unusable`, in
`tests/coordinator/test_disk_errors.py`.

**Cost.** The next formats are 2, 4 and 7. `samestep.job` still has no checksum, so a flipped digit
there reads as another job's, and is refused.
