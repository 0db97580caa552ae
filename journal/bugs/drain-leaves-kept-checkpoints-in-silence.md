# A drain left a third of 600 small checkpoints behind, and said nothing

**Found by** an independent test of [the copying of checkpoints](../keeping-copies.md).

**How it showed.** `drain` waited its 30 s and exited 0. The heir had about 400 of 600 files of 8 KB.

**Cause.** The leader gave the next order only at its tick. And it sent a machine away in silence once its notice had run out.

**Fix.** The heartbeat that ends one copy gets the next order. All 600 were then copied in time, in one run. If a notice does run out, the log names the steps that only that disk has. `drain` then [exits 1](drain-out-of-time-exits-0.md).
Making the leader's sorting cheaper was tried first, and alone it left 114 and 139 behind in two runs.

**Test.** `test_the_log_names_what_a_short_notice_leaves_uncopied`. The pace has only the reproduction.

**Cost.** None.
