# A machine whose workers could not start could not be resized away

**Found by** an independent test of the fix of `02-checkpoint-passes-a-newcomer`, which caused it. No release had it.

**How it showed.** Under `balance`, a worker on the last of three machines was killed, and its successors hung before
`join`, as on a wedged device. After `samestep resize --machines 2` the world size was still 3 at 45 s. With
`--checkpoint-every 2` the job all but stopped.

**Cause.** Every follower counted as owing passes, even one that never had a state. A checkpoint or a resize waited for it,
and after one deadline so did the step. That step also waited for a wedged worker on a machine whose other workers were sound.

**Fix.** A machine that enters a view behind is *held back*: it takes no state until the leader has heard that its workers have
joined. So the leader knows, and does not guess, that it owes nothing. And the step that is held for a checkpoint or a resize
recalls only the followers that may owe passes, and goes on without workers that have yet to join.

**Options that lost.** Trusting a recent heartbeat is the guess that `02` removed. Letting the checkpoint count only once every
follower has passed it would leave the commits' state checks, and resizes, to a second rule.

**Tests.** `test_a_worker_that_cannot_start_holds_up_no_checkpoint_and_no_resize`, on processes and in the simulator.
`test_no_checkpoint_passes_a_newcomer_whose_heartbeats_are_lost` replaces the test of `02`, whose newcomer took a state unheard.

**Cost.** One round trip to the leader before a newcomer fetches its state, and one field of the directive.
