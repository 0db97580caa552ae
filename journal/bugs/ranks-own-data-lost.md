# Data that only one rank carries is lost with its worker (fixed)

**How it shows.** One rank collects rows, and writes them after the loop. Its worker is replaced while others live, or the job resumes without that rank.
The job exits 0, and the file lacks rows. 0.4.0 lost them at the kill too, but a later resume replayed the job or was refused.

**Cause.** A new worker gets only the state, and a checkpoint gives each rank only its own data.

**Fix.** [Each rank that carries data is a keeper](../keepers.md). Its loss sends the job back to a checkpoint. A size that would lose its data is refused by name, or the job waits for machines.
A first fix made only the lowest rank that fills a container its keeper, which left a sum and the other ranks' rows to begin afresh.

**What is left.** [A first change that only the lost rank had just made](donor-lacks-the-change.md). A departing rank also takes its timings, its library's objects and its printed logs with it, by design.

**Mended beside it.** A job of one that resumed on more workers gave each a copy of the rows that its step function had collected. Such a list now stays with its rank.

**Tests.** `tests/interface/test_keepers.py` and `tests/faults/test_lost_keepers.py`. The expected failure for a sum had failed for the wrong reason: it reused the name of the loop's `total`.

## Ways that were weighed first

Such data can reach three things. Through the step function, the job goes back to a checkpoint. Through a pass, the ranks' states part and the job stops. What is left is the
program's own output, and there a list that is only printed looks just like one that is the job's product.

| Way | Why not |
| --- | --- |
| Go back when the lost rank had data that no other has | It mends a kill, and a pool's logging script would pay a replay whenever rank 0 goes. It does not mend a shrink |
| Copy the donor's list if all ranks have the same | It mends a list of losses that every rank keeps, and not the case above |
| Refuse at the loop's end | Every script that plots its losses would fail after its last step |
| Give a departed rank's rows to another | For `rank == world_size - 1` they belong before the new last rank's, and for rows by record they belong anywhere. The data does not say which |

So a shrink needs a statement by the user, such as a name for what the job must not lose. `state` and `job.on_metrics` are such statements. The first way was then built, with a refusal for the shrink.
