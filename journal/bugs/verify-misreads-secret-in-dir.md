# `verify` failed a host whose folder held the secret

**Found by.** An independent test of the operator's tools.

**How it showed.** After `launch --dir job --secret-file job/secret` on three hosts, it missed the
other hosts' ledgers and exited 1.

**Cause.** A file of that name was taken as proof that `run` had made the folder.

**Fix.** The coordinators must also all be at 127.0.0.1, as under `run`. A new mark in `run.json`
would not have served the folders that exist.

**Test.** `test_a_secret_in_a_hosts_folder_does_not_make_it_the_whole_job`, in
`tests/postmortem/test_verdicts.py`.

**Cost.** None.
