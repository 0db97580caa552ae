# `step.replayed` was true in the replay of a pass that a rank lost

**Found by** an independent test of the core under faults. It is what [two earlier attempts](lost-pass-counts-as-replayed.md) left.

**How it shows.** Rank 0 is killed before a write under `not step.replayed`. A later replay skips that write too.

**A third attempt failed.** The flag was false on every rank, from the first lost pass that a replay came to. That was built, and run on three real workers.

| Program and fault | Without it | With it |
| --- | --- | --- |
| The reproduction | No file | The file is written |
| Exports at steps 3 and 7, by one rank or by turns. Pass 3 is lost, and a replay runs to its end | 7 | 7 |
| The same with one rank, but the replay ends at `--until 5`, and a plain resume follows | 7 | 3 |
| Rank 0 appends each step to a log. Rank 2 loses pass 3, and a replay to step 12 follows | Each step once | Steps 3 to 11 twice |

So it spoils two results that are right now, and was not kept.

The third row could be mended by a debt in the ledger, which sends each resume back until one replay has reached the cursor. That was not built, since the fourth cannot be mended.
Once a lost pass is made up, a program that exports by turns needs the later passes of the other ranks again, and one that appends must not have them. The job cannot tell the two apart.

**A wrong proof that no fix is possible.** Take a program whose rank 0, under one `if not step.replayed`, writes `model-N`, writes `latest` and appends to a log, at steps 9 and 19. Pass 9 is lost, pass 19 ends, and both are replayed.

| The flag at 9 | At 19 | What is wrong |
| --- | --- | --- |
| True | Either | `model-9` is missing |
| False | True | `latest` is step 9's |
| False | False | The log has step 19 twice |

So no values of the flag are right, however they are chosen. The first row is the only one in which the replay spoils nothing, and the job's log has named that pass.

**Fix.** That proof assumes that the job goes on past a lost pass. If it goes back at once, pass 9 runs again before pass 19, with the flag false. So a program that uses the flag
[makes every rank a keeper](../assuming-a-read.md), and the flag is true only if every rank has ended that pass. `--recover lossy` gives that up.

**Cost.** Such a program replays from a checkpoint at each lost worker.

**Test.** `test_the_guarded_write_of_a_lost_pass_is_made_once`, in `tests/interface/test_lost_passes.py`.
