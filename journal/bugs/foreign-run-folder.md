# A `--dir` that another user had made was trusted

**Found by.** An independent test of suspected bugs in storage and the guards.

**How it showed.** `run` adopted a planted `secret`, and sent its checkpoints where a planted
`run.json` said. `stop --dir` on such a folder stopped another of the user's jobs.

**Cause.** Nothing looked at who owns the folder or those files.

**Fix.** A launcher, an agent and a coordinator refuse a folder of another user. So does a launcher
for `secret` and `run.json`, and a client before it takes addresses from that file. Root's are
accepted, since a mounted volume is often root's. A finished run is still read whoever owns it.

**Test.** The last two tests of `tests/cli/test_foreign_folders.py`.

**Cost.** Root in a container must name a new folder inside a host's folder that is mounted there.
To ask another user's running job, root gives `--coordinators` and `--secret-file`. A `--dir` on a
file system that maps every owner to another id is refused.
