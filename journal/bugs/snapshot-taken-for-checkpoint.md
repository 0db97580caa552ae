# A snapshot for a follower is taken for the view's checkpoint

**Found by** seed 335 of `survivors`, at commit 19404557. The job halted with "no machine has a sound checkpoint", though it had just restored one.

**Cause.** A follower that had not heard of the new view asked for a state. The worker's snapshot also went to the transfer of that view, which began from a checkpoint,
and was compared with the file's digest.

**Fix.** Such a transfer takes no snapshot. That came with the transfer by blocks. The same guard, added alone to 19404557, makes the seed pass.

**Test.** Only that seed, which later changes to the messages have voided. It has no story yet.
