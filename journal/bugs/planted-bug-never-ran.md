# A planted bug never ran

**Seen.** The search for a seed that catches "an unmatched state finishes" did not end. The first
guess was that a newer mechanism masked it. But a story made for it finished soundly too.

**Cause.** `plant` replaced `close_step` in its own module, and the only caller imports it by name.

**Mend.** `plant` also replaces a function in each of the product's modules that has imported it.

Three other searches were as long, and each was given up after about 80 seeds. These bugs are not
masked, and a story now catches each within a second. Two need a restored worker that computes other
bits. For "a pending checkpoint is pruned", the ledger must grow in a replay, while a stop's
checkpoint awaits its proof.

Two more have stories, since 760 seeds caught neither. "The newest agent's options" needs a stray
spare that outlives every member. "A piece changes while it is saved" needs a write that begins
after the next update.
