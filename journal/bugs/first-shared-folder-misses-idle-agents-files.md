# A run's first shared folder missed the checkpoints of agents that were not started

**Found by** an independent test of the operator's tools.

**How it showed.** A run was resumed on fewer machines, with its first `--checkpoint-dir`. The first checkpoint and
the named ones lay only in a folder whose agent no longer ran, and `verify` of the shared folder failed.

**Cause.** Each agent copied only its own files.

**Fix.** An agent also copies from the folders of the same job that lie beside its own and are not in use.

**Test.** `test_a_first_shared_folder_gets_the_files_of_agents_that_are_not_started` in
`tests/launcher/test_kept_files.py`.

**Cost.** Several agents may copy the same file, once. Files on a host that is not launched are still out of reach.
