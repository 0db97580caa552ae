# A program turned off the audits that `--audit` had asked for

**Found by** an independent test.

**How it showed.** The step function appended each loss to a list. With `--audit 1` the job logged one line, repeated no slot, and committed a wrong one.

**Cause.** Audits gave way to the program, which is right only for those that nobody has asked for. Reading the code showed three more ways, none of them even logged:

- The repeat raises an exception, as when only rank 0 has opened a file.
- The gradients are contributed after a wait for a result, where a repeat ends.
- The job shrinks to one machine. Only a job that began with one said so.

**Fix.** With `--audit`, carried data that the step function changes is refused before the first commit. A repeat that shows nothing leaves an empty opinion, so the leader knows that it was tried. The step is then retried with every slot on two machines, and the job exits 2 if that happens again. One failed read therefore costs a step, and not the job. A job that comes down to one machine logs that its audits end.

**What failed.** I first refused any slot that did not count as audited. That refused `train(shard=True)` in an epoch's last step: an empty slot gives a few bytes before the first wait, and more for the loss's sums after it. To weigh them over all slots let through a program in which only slot 0 waits early. They are now weighed against the largest slot, and only in a function of whole steps.

The check of the promises then halted at step 146 under `--audit 0.3`, where one slot gave a large array late. Samples promise no particular slot, so they now refuse late bytes only while no slot has passed.

**Left.** Under `balance`, a step in which all machines but one follow is not audited.

**Tests.** Those of `tests/audits/test_audited_jobs.py` that end in `are_refused`, and `test_a_repeat_that_fails_once_is_made_again`.
