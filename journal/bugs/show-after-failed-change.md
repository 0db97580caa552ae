# `show` listed the wrong records for a step that kept crashing

**Found by.** An independent test of the operator's tools.

**How it showed.** A resume with a larger batch crashed on its first new step, and `show` listed
that step's 12 records under the old plan, for 24.

**Cause.** A run that commits nothing leaves the job with its old program, and `show` took its order
from that.

**Fix.** `show` takes the plan of the last run, and says so if the job has not adopted it. Committed
steps are the same under both, since no resume may change them.

**Test.** `test_show_lists_the_records_that_crashed_a_changed_resume`, in
`tests/postmortem/test_verdicts.py`.

**Cost.** None.
