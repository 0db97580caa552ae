# A layer's extra state hid its other attributes

**Found by** an independent test of carried data.

**How it showed.** A module had `get_extra_state` for its labels. Its list of losses was short after a resume.

**Cause.** The extra state was taken to hold every attribute.

**Fix.** It holds only those that `set_extra_state` mentions. A private attribute that the running code gives to a library's layer was lost too, and now counts as the program's.

**Cost, and what is left.** All still count as held if that method is a library's, or uses `setattr` or `__dict__`.

**Test.** `tests/state/test_hidden_attributes.py`.
