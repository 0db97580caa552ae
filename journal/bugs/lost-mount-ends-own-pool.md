# A lost mount ended a pool with its own coordinators

- **Found by** an independent test of 0.5.0.
- **How it showed.** Each machine began a set on its empty mount point, and the pool never went on.
- **Cause.** A folder with no claim read as vacant.
- **Fix.** A folder that lacks a claim which it has had is away. So is one with no history, to a machine whose ledger has commits. A machine also leaves its set if the folder's has another name.
- **Test.** `tests/storage/test_anchors.py`, `test_a_pool_takes_a_bare_folder_for_an_outage`, which was written after the fix. The case that first showed it holds on real processes.
- **Cost.** A new pool in an emptied folder needs a new `--dir`.
