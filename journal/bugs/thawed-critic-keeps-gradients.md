# A model that the loss function thawed was trained on gradients that piled up

**Found by** an independent test of suspected bugs in the interface and the connectors.

**How it showed.** The loss function thawed a frozen critic, called `backward` for it, and froze it
again. On one worker the critic's gradient was the sum over all steps so far. On two the job exited
4.

**Cause.** What to sum was decided from `requires_grad` at the step's start, so this gradient was
neither summed nor cleared.

**Fix.** After its backward pass, a slot looks at every listed tensor, and sends whatever gradient
is left there as an extra. A parameter of a module that no optimizer has gets the placeholder that
stops the job if it is used.

**Test.** `ThawsInTheLoss` and `ThawsALayerOfTheModel` in `tests/pytorch/test_plain_twins.py`, which
compares `train` and `backward` bit for bit with a loop that has no samestep. It fails on d97963f.
`test_stops.py` has the module with no optimizer.

**Cost.** One more small round, only in a step in which a slot has thawed something.

**Other ways.** Listing the frozen tensors in the extras' first round would need no further round.
But that row is a result, so its length is in the digest, and every stored run with a frozen layer
and an extra would have stopped replaying. A slot therefore asks for the longer row with a value
that the first place never had.
