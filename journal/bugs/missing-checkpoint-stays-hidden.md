# A checkpoint that was missing for a moment was never offered again

**Found by** reading, and shown on the agent's shelf with a folder that is renamed away and back.

**Cause.** A read that found no file counted as one that found a damaged file, which is given up for the agent's life. Recoveries then replayed from an older checkpoint.

**Fix.** Only a file that is still listed after the failed read is given up.

**Test.** `test_a_checkpoint_that_was_missing_for_a_moment_is_offered_again`, in `tests/cli/test_folders.py`.

**Cost.** None.
