# A suspect that came back with another folder reviewed its own work

**Found by** an independent test of audits under `launch`.

**How it showed.** A faulty host spoilt some steps, and the review failed or was stopped. A resume with another `--dir` exited 0 with a wrong model.

**Cause.** A suspect was known only by its host and folder together, and the history forgot that a review had failed.

**Fix.** A review does without every new folder on a suspect's host. Hosts are told apart by name, else by address, else by their place in `--hosts`. And a failed review halts every resume, whatever a later one shows.

**Tests.** `tests/protocol/test_benched_machines.py`, and `test_a_failed_review_stays_failed_though_a_later_one_repeats_the_error`.

**Cost.** A review that fails by a second, passing fault now needs a fork.

**Left.** A suspect that returns under another host name, before its review has failed, is a new machine.
