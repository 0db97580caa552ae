# A worker that was killed during a recall was waited for before it had called `join`

**Found by** an independent test of `balance`.

**How it showed.** An overdue checkpoint recalled a follower that was in a long pass. Another rank was then killed, and its successor
was slow to start. Once the pass had ended, nothing was committed for a deadline and 10 s more. Nothing was lost.

**Cause.** A view that begins at the recalled step relieves only the machines that are known to have no state, and the one that
this very view puts behind is not yet among them. The followers were not chosen again when it was (`protocol/leader/membership/cover.py`).

**Fix.** The leader ends the view when it learns that, if the others can take the machine's slots.

**Test.** `test_a_recall_does_not_wait_for_a_worker_that_has_yet_to_join`, in `tests/simulation/test_wait_stories.py`. It replaces an
expected failure on processes, which had to guess from the outside when the recall had begun.

**Cost.** One more view.
