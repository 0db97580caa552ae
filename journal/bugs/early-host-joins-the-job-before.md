# A host that launched the next job while the last one ran could join that one

**Found by** the tests for `next-job-meets-the-last-ones-coordinators`.

**How it showed.** A host left job A early, as after a resize, and launched B with the same hosts, port and secret, in an empty folder. It became a spare of A, could train in it, and exited 0 when A finished.
If the host still had a seat in A, its coordinator took part in A's ledger.

**Cause.** An empty host with the job's addresses is how spares come. The launcher refused it only for another script's name, or for other arguments together with another `--checkpoint-dir`. The coordinators compared nothing.

**Fix.** Launchers and their coordinators state their launch: the script, its arguments and `--checkpoint-dir`, or else a `--job-name`. Any difference is refused by name.
`journal/job-identity.md` has the design, and what it does not cover. The partial rule is gone.

**Tests.** The last five of `tests/launcher/test_sweep.py`. With the coordinators' comparison taken out, the one for a seat finds A's entries in B's folder.
