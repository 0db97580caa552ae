# A resumed `index` kept the sequences of an old `.idx`

**Found by.** an independent test of the data connectors.

**How it showed.** After a kill and a rewritten `.idx`, the resumed index had 2,005,000 records
where a new one had 2,002,500.

**Cause.** A draft's piece was keyed by the `.bin` file alone.

**Fix.** The key now covers all that the survey found, and Megatron's survey adds a hash of the
sequences' lengths. A file whose time of change moves during its scan is refused too, as one whose
size did was already.

**Test.** `test_a_resumed_index_sees_a_new_idx_file`, in `tests/data/test_checked_bytes.py`.

**Cost.** One hash of each `.idx`. The data files themselves are still recognised by size and time
stamps at a resume, since hashing them would be the whole scan again.
