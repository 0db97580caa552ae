# A new rank lacked a common list, since one rank held an item of it

**Found by** a review of the fix of [`view-of-carried-array-detached`](view-of-carried-array-detached.md), which had widened it from items to their views.

**How it showed.** Every rank appended the same array to a list, and rank 0 alone set `best = rows[-1]`. After a growth the new ranks had 7 of 12 rows. They said that ranks differ in the list, and the job exited 0.

**Cause.** An object is written out where a search first meets it, and variables come first. So rank 0's list had a reference where the others' had the item, and the lists were compared as written.

**Fix.** Such data is compared again with its references written out (`aliases.py`). If it is then equal, a new rank gets it from a rank whose copy refers to no other data.

**Cost.** A new rank then decodes all ranks' data at once, and walks it. That was not timed.

[A list for which no rank has such a copy](shared-item-withholds-its-list-rest.md) is named instead.

**Tests.** `test_a_new_rank_gets_a_list_of_which_rank_0_holds_an_item` and `test_a_new_rank_gets_a_list_that_is_common_though_one_rank_holds_an_item`.
