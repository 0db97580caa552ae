# A fork went on without carried data that its parent had

**Found by** an independent test of the fix that refuses such forks.

**How it showed.** A variable outside `state` first changed at step 519. A fork at 600 exited 0 with another model, and so
did a fork of a fork at that one's first step. If the variable first changed just before a kept checkpoint, a kill
or a fork soon after it exited 4.

**Cause.** There were three.

- A fork learned of the data from the commits that it copies, but not from checkpoints, nor from the fork before it.
- Searches come ever more seldom, and none ran for a named or `--keep-every` checkpoint, since those are asked for after the votes.
- The ledger took every recorded state without a name in it for one that a search had found clean. So a resume
  from such a checkpoint would also have gone on without the data.

**Fix.** A recorded state says whether a search ran at its step, and only those count as clean. A search runs at each
step that names a checkpoint, is to be kept, or comes before `--until`. `fork` works out what the parent carried at that step, and
writes it into the `Fork` entry. Where no search ran at that step, as in a job without state, it counts what the next one found.

**Test.** `test_a_fork_is_refused_from_the_first_change_on_and_so_is_its_own_fork` and
`test_a_checkpoint_knows_of_data_that_the_pass_before_it_first_changed`, in `tests/interface/test_carried_data.py`.

**Cost.** One search for each such checkpoint, and for each step at which `balance` or a resize asks for a comparison. `StateCheck` and
`Fork` each have one more field. The states that earlier releases recorded count as searched.
