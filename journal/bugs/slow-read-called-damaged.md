# A slow read was called damaged

**Found by** a resume from a mock store of limited rate.

**How it showed.** A read of over two deadlines was given up, and an older checkpoint was read beside it.

**Cause.** The timer ignored progress.

**Fix.** A read is given up only after two deadlines without a byte. A store shows nothing of a request until it ends, so requests are sized to take a sixteenth of that time, from 64 KiB up.

**Test.** `tests/storage/test_reads.py`.
