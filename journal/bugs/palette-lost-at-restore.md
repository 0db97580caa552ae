# A restored image had other colours, or lacked what was drawn

**Found by** following a lead of an independent test of carried data.

**How it showed.** A loop drew on an image of mode `P`, and added its colours to the state. Its fork exited 0 with 26,907 for 8,730, and its resume exited 4. With `ImageDraw.Draw(image).point(...)` in the pass, any image lacked the earlier passes' points.

**Cause.** Only the pixels were saved, though a pen adds colours to the palette. And an image counted only if it had a pen when the loop began.

**Fix.** The palette is a part too. An image also counts if the running code gives it to `Draw`.

**Test.** `tests/state/test_native_data.py`.

**Cost.** Each search copies such an image's pixels.
