# After `finished`, `load_state` on that host returned the untrained model

**Found by** an independent test of the core under faults.

**How it showed.** One of three coordinators was paused, or its disk was full, from step 10 to the end. Its host
printed `finished`. There `load_state` returned the state of step 0, `status` said `interrupted`, and `verify`
passed.

**Cause.** A host holds one ledger of three, and its readers took that for the whole history. The launcher had been
told how the job ended, and kept nothing of it.

**Fix.** The leader's report carries the length of its ledger, and the launcher notes that in `run.json` at the
end. Every reader of the folder refuses a history that is shorter, and names the other hosts and the shared folder.
The note goes when the host next meets a leader.

**Test.** `test_a_host_whose_ledger_lagged_to_the_end_gives_no_older_state` in
`tests/launcher/test_hosts_with_faults.py`.

**Cost.** Such a host answers nothing about the job until it has run again. A host that was killed with the job was
told nothing, so its ledger is read as it is, but for `dead-hosts-folder-gives-old-model.md`.
