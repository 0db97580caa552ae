# A resume's self-test corrupted a rank's open file

**Found by** an independent test of [the self-test for jobs with carried data](self-test-skipped-with-carried-data.md).

**How it showed.** After a stop and a resume with no fault, rank 1's gzip log could not be read past the resume, and the job exited 0. Jobs with no carried data had that before this round.

**Cause.** The self-test killed its worker, so the program closed no file.

**Fix.** That worker closes its open files, and zip, tar and HDF5 archives, and exits. Its successor begins only once it is gone. Only gzip was tried.

**An attempt that failed.** It first ended as at a stop, [and ran the program's clean-up](self-test-runs-cleanup-mid-job.md).

**Test.** `test_the_restarted_rank_closes_its_files_before_its_successor_starts`, in `tests/interface/test_self_test_with_data.py`.

**Cost.** A resume waits for that. A rank with another native writer [is not restarted](self-test-misses-frozen-files.md#three-more-kinds-of-file).
