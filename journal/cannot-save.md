# A job that cannot save

## The problem

With an expired token, a job was at step 848 after 100 s, and the store had only step 0. Periodic checkpoints and the shared history could fail or hang for ever while steps went on,
unless the error was a 403. On machines that are all lost together, that work is gone.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Add the 400 to the list of lasting errors | A quota, a deleted bucket or a hung mount would be next, and a hang has no error at all |
| Stop at the first failure | A short outage of the store would end a job that it does not harm |
| Hold the steps until saving works | A wait with no limit, on machines that are paid for |
| **Exit 1 once saving has failed for ten minutes, whatever the cause** | Chosen. That is twice the default time between checkpoints |

A failed checkpoint is tried again after a minute. A write counts as failed once it has taken ten minutes, and a second more for each megabyte. A refused credential still stops the job at once.

`tests/simulation/test_unsaved_stories.py` has the real times, with an outage that is ridden out and one that is not. `tests/stores/test_unsaved.py` has errors and hangs on real processes.
