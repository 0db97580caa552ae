# An unported Lightning script with several devices hung

**Found by.** An independent test of suspected bugs in the interface and the connectors.

**How it showed.** With `Trainer(devices=2)` the job stayed at step 0, where it should exit 2.

**Cause.** Each worker picked a port of its own, and waited there for the others. An unported program
was stopped only at an optimizer's step, or once the rendezvous had failed.

**Fix.** It is stopped when the rendezvous begins. So that this hits no ported program, one now counts
as ported also if a module that it can be seen to import later names samestep.

**Test.** `test_an_unchanged_script_fails_before_it_trains`, in `tests/pytorch/test_unported.py`, waits
for a rank that nobody starts.

**Cost.** A program that starts `torch.distributed`, and only then reaches samestep by a computed name,
must import samestep first.
