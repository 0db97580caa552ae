# A store that ignored `If-None-Match` did not fence a pool

**Found by** [reading s3fs against the code](../reading-against-documents.md).

**How it showed.** It did not. On such a store every exclusive write succeeds, so two machines could each claim the same set of a pool, and two jobs the same folder.

**Cause.** Only a store that answered "not implemented" was refused.

**Fix.** Before its first lease, and before it claims a set, a process writes one new object twice with the condition, and deletes it. If the second write succeeds, the job exits 2 and names the header.
That is three small requests for each leader and each set. The object's name is random, since another machine's delete of a common one would pass for an ignored condition.
Reading the claim back was the other option. It cannot help, since each machine may read its own claim before the other writes.

`pool_sets.form` also gave up its own claim if the store's answer was lost and the write repeated. It now reads the claim before it yields.

**Tests.** The last two of `tests/stores/test_exclusive_writes.py`.
