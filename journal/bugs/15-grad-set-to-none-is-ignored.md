# Under `train`, clearing one layer's gradient did not hold it still

**Found by** an independent test of the bugs that the journal and the manual had listed.

**How it showed.** The loop set the first layer's `.grad` to None, as it would before
`optimizer.step()`. The layer trained, with exit 0.

**Cause.** The update had been made, and nothing looked at which placeholders the pass had removed
or zeroed.

**Fix.** A pass that clears some of the gradients and not all exits 2, with the parameter's name and
the remedy. The `zero_grad` of the optimizer or the model passes. So does clearing the gradient of
what the pass has frozen, resized or taken out of the optimizer, and any pass that calls `backward`
itself.

**Test.** `test_a_layer_that_is_held_still_after_the_update_is_named` and the test after it, in
`tests/pytorch/test_train.py`.

**Cost.** A loop that calls `zero_grad` of one submodule for no reason must drop the call.

**Other ways.** The layer cannot be given what the program meant, since the update is made before
the pass says so.
