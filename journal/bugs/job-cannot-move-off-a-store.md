# A job could not move off a store

- **Found by** an independent test of 0.5.0.
- **How it showed.** A resume with a new `--checkpoint-dir` exited 2.
- **Cause.** The coordinator's option for the former folder refused a URL.
- **Fix.** It takes one.
- **Test.** The case that first showed it holds on real processes. The project has `test_a_job_moves_off_the_store_with_its_checkpoints`.
- **Cost.** None.
