# An interrupted job's folder showed and stopped the next job

**Found by** an independent test of suspected bugs in the operator's tools.

**How it showed.** A `launch` ended by Ctrl-C, and another job began on the same hosts. `status --dir` on the first folder showed the second job, and `stop --dir` stopped it.

**Cause.** The folder still said that it was launched, so the client asked whoever listened at its addresses. No request named a job.

**Fix.** An answer counts for such a folder only if it has the job id that the folder's agents have claimed, or comes with a coordinator that runs in that folder. Otherwise the folder is read as a run that is
over. `stop` and `resize` first ask for the status, and name its job in the request, which any other job's leader ignores.

A copy of a running host's folder names the same job: see `copied-folder-steers-original`.

**Test.** `test_an_interrupted_jobs_folder_neither_shows_nor_steers_the_next_job`.

**Cost.** One more round trip for each request.
