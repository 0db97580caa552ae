# A killed job could not resume if one host got an address that another had had

**Found by** an independent test of the ledger and the disks.

**How it showed.** All three hosts came back with new addresses, the first with the second's former one. It exited 2, saying that most ledgers were gone.

**Cause.** The launcher looked for a lost majority by the hosts' names.

**Fix.** That of `unlisted-ledgers-are-forgotten.md`, which counts the ledgers themselves.

**Test.** `test_a_killed_job_resumes_though_one_host_has_anothers_former_address`, in `tests/launcher/test_former_hosts.py`.
