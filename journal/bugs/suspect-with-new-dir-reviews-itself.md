# A suspect that came back under another name reviewed its own work

**Found by** an independent test of audits under `launch`, and again by a design review.

**How it showed.** A faulty host spoilt some steps, and the review failed or was stopped. A resume with another `--dir` or host name exited 0 with a wrong model.

**Cause.** A suspect was known only by its host and folder together, and the history forgot that a review had failed.

**What failed.** The first fix left out every new folder on a suspect's host, and told hosts apart by name, address or place in `--hosts`. A new pod has none of those.

**Fix.** A review of slots computes each on two machines, and on three if those differ. A reviewer that is outvoted is left out like the suspect. It acquits nobody, even under the suspect's rank, since it may be the suspect.
A slot with no second opinion counts only from a machine that has worked beside the suspect, or has other hardware. Otherwise the job exits 4, and the review is still owed. A failed review halts every resume, whatever a later one shows.

**Cost.** Such a review computes twice as much. One that fails by a second, passing fault needs a fork.

**Tests.** `test_a_suspect_under_a_new_name_cannot_pass_its_own_work` exited 0 on one, two and four machines before. The simulator's scenario `audits` requires a second opinion on every slot in doubt. `test_a_failed_review_stays_failed_though_a_later_one_repeats_the_error` has the rest.
