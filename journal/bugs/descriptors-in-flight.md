# A user who is not root ran out of descriptors well within the manual's formula

**Found by** an independent test of the data path and the guards.

**How it showed.** Eight workers with 300 arrays each exited 1 under a limit of 1,024.

**Cause.** Linux counts the descriptors that are on their way through sockets, for each user, against
the sender's limit. Senders did not wait, and a refused message later left without its descriptor.

**Fix.** A link has only a few unread descriptors: a thousandth of the limit, and from 2 to 250.
One that Linux still refuses, since the user's other programs count too, is sent again with its message.

**Test.** `tests/system/test_regions.py`, and
`test_hundreds_of_arrays_fit_the_manuals_descriptors_without_roots_rights` in `tests/interface/test_own_memory.py`.

**Cost.** Under a limit of 1,024, up to a millisecond for every two new regions, so in the first step.

**Other ways.** Retrying alone would let a paused agent's workers use up the count of every job on
the machine.
