# A replay wrote an old export over a newer one

**Found by** an independent test of the fix for `lost-pass-counts-as-replayed`. No release had the bug.

**How it showed.** Rank 0 exported its best model under `not step.replayed`, at steps 0, 10 and 20, and was killed in the pass of step 10.
A later replay wrote step 10's export again, and not step 20's. The job exited 0 with the older model in the file.

**Cause.** That fix made the flag false in one old pass, and left it true in the later ones.

**An attempt that failed.** The flag stayed false on that rank from its first lost pass to the end of the replay, also through new views.
It mended the case as found (exports 0, 10, 20, 10, 20). It was then tried on three real workers that export at steps 3 and 7, with rank 0 killed in pass 3.

| The replay, by `--recover origin` | The file ends with step |
| --- | --- |
| Runs to its end | 7 |
| Runs to its end, and the ranks export by turns | 3 |
| Stops at `--until 5`, and a plain resume follows | 3 |
| Ends with an exception in pass 5, and a plain resume follows | 3 |

The resume begins at a later checkpoint, so no choice of flags can repeat the newer write. A pass can be made up safely only if all later ones are sure to follow.

**Fix.** The earlier fix was undone, and the outside check is as strict as it was before it.

**Test.** `tests/interface/test_lost_passes.py`, with one writer and with ranks that write by turns.

**Cost.** `lost-pass-counts-as-replayed` is open again.
