# The ranks compare their states before the step that saves

## The problem

The state of step s was saved beside step s, and compared by that step's votes. A resume must replay a step and compare the state after it, which the votes of step s + 1 recorded.
So a checkpoint could be used two commits after it began. A job that had saved step 7, and lost all machines in step 9, replayed from step 0.
And until its votes, any fault spoilt the save. A cover or a short notice ended the view for that, and threw the step away.

## Options

| Option | Result |
| --- | --- |
| Use a checkpoint with no recorded state after it | Not built. The replay would check the gradients and not the update, so an optimizer that is missing from `state` would give a wrong model in silence |
| Workers report digests early, in heartbeats | Not built. A state's record also has carried data, modes and pieces, which only a vote gathers. It would be a second kind of vote |
| Call the save off at a cover, and deal again | Built, for the steps that have no pause. The step loses nothing, but the save is lost, and is usable no sooner |
| **A pause before the step, in the same view** | Chosen. It is the closing vote that [overdue checkpoints](overdue-checkpoints.md) already used, less the view that ended it |

A pause is a dealing with no slots. The ranks give their shares, digest their states and vote, and the ledger gets a `Compared`. The step's own dealing then knows nothing of the save.
The step after has a pause too, which only compares. **The proof by replay is the same as before**, and its state is recorded a step sooner.

| | Before | Now |
| --- | --- | --- |
| The entry comes | After the step's votes, and the writes | After the writes |
| A resume can use it | At the commit of s + 1 | A pause after the commit of s |
| A cover or short notice in step s | A view. The save is lost | As in any step. The save goes on |
| A new view in step s | The save is lost | It goes on, unless a machine has gone with its share |

A pause is a barrier, so it must not wait for what a step can do without. None is made while a machine is getting the state or pieces, and one that has lasted a quarter of a step gives way to the step, which then saves as before.
After two spoilt tries in a row the job waits all the same. Sharded jobs had no rule for an overdue checkpoint, and this is theirs.

Six simulated sharded machines, with a period of 6 s and a loss every 3 s, had no new checkpoint to resume from in 50 s. Now the longest wait is 12 s. That is one seed, and other changes lie between the two runs.
With notices of 0.3 s every 2 s it was 32 s and is 41 s, of which 16 s are a replay. Nearly every step then begins with pieces on the move, and so has no pause.
A rehearsal on real machines met the same: a checkpoint was a minute old, but a resize had taken the pause's place, and the job replayed three steps. So a sharded job now compares before a change, in the old view.

## A slow store

On 32 real machines the store took about 100 s over 21 GiB. The step that saved took 100 s, where others took 62, since votes waited for the batches that had yet to be written.

| Option | Result |
| --- | --- |
| Let the update copy all unwritten pieces | Not built. That is 0.6 GiB on 32 machines and 1.2 on 15, beside a peak of 14.2 of 15.7 |
| **Set the later batches aside on the machine's own disk** | Chosen. The files have no names and are never synced, and the kernel may drop their pages |

In the simulator a store that hangs for five steps now holds none up. Without a disk of its own, a machine waits as before. The gain was not timed at full size.

A machine that goes unwarned with an unwritten share still costs the whole try, since after the commit nobody has that state. To prevent it, each piece's other holders would have to set it aside too, which is three times the writes. That was not built.
But the leader now gives such a try up at once, and the next is due at the next step. And such tries no longer count towards the fallback in which three machines each write everything. Three in a row had led to that.

## A notice to all

The job used to stop at the end of the open step, however long the notice. It now runs up to three more, and saves each, while the notice covers the rest of the open step, a quarter, and the longer of a step and the last save.
It does not stop at all if the stop's own save would be too late, and would displace one that is being written.
The resume still replays one step. To replay none it would have to go without its proof.

## Wrong guesses

- A pause's checkpoint can be recorded after a later view, and [would have vouched for that view's copies](bugs/a-late-checkpoint-vouches-for-a-copy.md).
- A resumed program that has been edited would have had its state recorded before its first commit. Had that step failed, the old program could not have gone on. So it has no pause, nor does a review.
- A closing vote freed the agent's arena, for the code after the loop. In a pause that would have cost the next step all its pages.
- The usual step leaves out steps whose dealing changed, which would have been most of them. A commit now says that it had a pause.
- Shares were first judged late while their step still ran, which gave a slow machine less time than before.

## Tests

`tests/simulation/test_pause_stories.py`. Every scenario with `balance` now has pauses.
