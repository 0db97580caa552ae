# Data that only one rank carries is lost with its worker (open)

**How it shows.** One rank collects rows, and writes them after the loop. Its worker is replaced while others live, or the job resumes without that rank.
The job exits 0, and the file lacks rows. 0.4.0 lost them at the kill too, but a later resume replayed the job or was refused.

**Cause.** A new worker gets only the state, and a checkpoint gives each rank only its own data.

**Why it is open.** Going back to a checkpoint would mend the kill, and cost every program with a list of losses a replay at each fault. Nothing says which
rank should get a departed one's rows.

**Mended beside it.** A job of one that resumed on more workers gave each a copy of the rows that its step function had collected. Such a list now stays with its rank.

**Test.** `test_no_job_ends_without_the_rows_that_a_rank_has_collected` is expected to fail.
