# Images and labels in two tars passed if their keys had folders or another order

**Found by** an independent test of the fix of `tar-columns-become-half-samples`. 0.5.0 has it too.

**How it showed.** 99 samples gave 198 records, with exit 0.

**Cause.** The check needed one whole key in common among each archive's first 32 members.

**Fix.** The first members only give the extensions that recur. Archives that share none are read through, and all keys
are compared, without their folders and also without a prefix or suffix that all of one side have.

**Test.** `test_halves_show_in_any_order_and_under_any_affix` in `tests/data/test_tar_columns.py`.

**Cost.** A corpus with such archives is read once more, with its keys in memory. JPG and PNG tars that reuse keys
need their files named, because images and masks look just so. See also [halves that share an extension](tar-halves-share-an-extension.md).
