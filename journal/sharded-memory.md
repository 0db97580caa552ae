# What a sharded job's machine really holds

**The problem.** On real machines of 15.68 GiB the large target, with `round_sums`, peaked at 15.1 GiB in a plain step on 15 machines, and at up to 15.44 with a
checkpoint. Growing to 32 machines got every donor's worker killed, one after another, and then a replay on 32 ran out of memory each time. Those are single runs.
The [budget](streaming-gradients.md) had planned 13.1 GiB, so about 2 GiB lies outside it: libraries, a tensor's own gradient, and subtrees in flight.

| What was not counted | At the target | Now |
| --- | --- | --- |
| Uneven shares, and pieces that are leaving. In the first step on 32, the old 15 still hold a fifth each, and the width was that for 3/32 | Up to 2.6 GiB | `Load` has the fullest machine, from the view's placement and stock. So all machines find the same width |
| Copies of the pieces under a save, and their uploads | 1.2 to 4.3 GiB | Pieces go in batches that fit. The vote waits for the last batch to begin, for at most half a deadline without progress, and then the checkpoint is given up |
| A donor's snapshot, beside the gradients of the step that a fault has ended | 3 + 6 GiB | The donor drops its run, and frees its idle memory before it copies. The snapshot is not kept |
| A donor's first slot, which never asked for room | 3 GiB | It waits like any other |
| A restore's snapshot and blocks, which a closure that referred to itself kept for the whole first step | 3 + 1 GiB | The cycle is broken, and the heap is trimmed every few seconds |
| The replay for a lone survivor, which dealt runs of slots | 9 to 12 GiB | Ranks take turns |

A twentieth of the memory is also kept back from the rooms. The price is less overlap of sending and computing, and width 4 from 21 machines where it was 20.
**None of this was timed, and it had not run at full size when this was written.** We expect 13.8 to 14.5 GiB.

**Options that lost.** Reserving a whole copy of the owned pieces for a save would halve the width at 25 machines, for all steps. Giving up a save whenever the
copies do not fit would never save on a store that is slower than a step. A snapshot that maps the agent's own pages of the weights would need no room at all, and
is the better design. It was not built.

**Wrong guesses.** We first blamed the checkpoint, which added only 0.3 to 1 GiB. We gave the fullest owner a larger room, which let it take more out of turn and
failed `test_a_fault_while_the_others_wait_for_room`. And we took out the call that frees the first state's snapshot, which was in main for a minute or two. A program that printed its own and
its agent's shared files at every slot showed that, and the cycle.

**Checks.** The simulator requires at every vote that a machine has no more pieces than were planned for, and of every write that its batch fits. Stories cover the
donor. It does not model bytes in pools or heaps, so it could not have found the cycle.

**Still not counted.** Without a shared folder, a writer keeps the whole snapshot until its pieces are saved. A machine with several workers keeps one while any of them starts.
Float32 sums on 15 machines need about 14.8 GiB with even shares, and about 16 with the fullest that churn allows.

## Bugs that were found on the way

| How it showed | Cause and fix | Test |
| --- | --- | --- |
| No checkpoint in 13 minutes, with one due every 300 s | Only a step that was not the first of its view could begin one. A sharded view that begins between two steps now can | `test_a_job_whose_every_step_has_a_view_of_its_own_still_saves` |
| A finished job never ended (`departures`, seed 10165) | A piece for the restored workers was lost on its way from a machine that had finished, and so reported nothing. They counted as at work. They now wait in `join` until the pieces are there, so the usual time-out applies | `test_a_finished_job_ends_though_a_piece_for_its_last_workers_is_lost` |
| The ledger took the same checkpoint for ever (`shards`, seed 36) | Its file had gone while the step was open. The leader asked again, and took the old answer for a new one. It now asks once in a view | Only that seed |
