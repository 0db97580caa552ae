# A stranger's `run.json` chooses whom a command calls (partly open)

**Found** as a gap that [the rule for unsealed folders](../trusting-a-folder.md) leaves.

**How it shows.** `status --dir` on a copy of someone else's folder connects to the addresses that its `run.json` lists. It uses `SAMESTEP_SECRET`, or the file that the note names.
The secret is not sent, but whoever answers gets a proof against which to try guesses.

**Cause.** A note that says `launched` counts as that of a running job, since no lock spans machines. A copy is known by the note's `inode`, which its author can leave out.

**Fix, of the proof.** A launcher leaves a private file in `.lock`, named by an HMAC of the addresses under the secret. Without that file or a launcher's lock, a command calls with a random secret.
That still shows that nothing listens, so a killed launch of an earlier release reads as interrupted. Otherwise the command exits 2. The file travels with the folder, so a new container needs only the secret.

**Cost.** One empty file for each secret and list. A job that other hosts have resumed with another secret must be named by its `--coordinators`, or by one of their folders.

**Left.** The connection is still made. To make none would refuse each killed launch of an earlier release, or call a running job interrupted.
From reading, `launch` also uses the secret on the seats that the note and the ledgers remember. No fix of either was built.

**Tests.** `tests/postmortem/test_noted_addresses.py`, and an expected failure in `tests/open/test_strangers_folders.py`.
