# A subprocess's write is taken for an edit (open)

**Found by** an independent test of the gaps that the journal and the manual had listed.

**How it showed.** The script read `latest.txt` before `join`, and a shell command rewrote it in a pass. The next new worker exited 2.

**Cause.** No hook sees what another program writes.

**Why it is open.** A file that changes while a subprocess runs could count as its work. But an operator's edit during a long subprocess, such as an evaluation that reads the same file, would then pass, and a refusal would become a wrong result. That was not built. The same command resumes the job.
