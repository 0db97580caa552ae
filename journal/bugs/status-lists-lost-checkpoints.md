# `status` listed every checkpoint once all were gone

**Found by.** An independent test of suspected bugs in the core.

**How it showed.** With every file deleted under a running job, `status` listed steps 0 and 11 and
the name `best`.

**Cause.** An empty set of files was taken for not knowing, and the ledger's list stood in.

**Fix.** The ledger's list stands in only if no agent is running. It is then marked as unchecked,
and `checkpoints_seen` is false in the JSON.

**Test.** `test_status_lists_no_checkpoint_once_every_file_is_gone`, in
`tests/interface/test_kept_checkpoints.py`.

**Cost.** One more field.
