# A change after a wrapped loop could be saved

**Found by.** It was noted as a limit of a fix, and then reproduced on real processes.

**How it showed.** A variable held a generator around the loop. The program left it after 6 steps, and
then added 100 to `state` inside the `with`. The last checkpoint held 106 where 6 is right, both with a
trace function set, as debuggers set one, and when `any` drove the loop.

**Cause.** `Departure` finds the loop's end by tracing, and left another tool's trace function alone.
And when a call that drives the loop returns, it cannot know that no other will ask for a step.

**Fix.** `Tracing` now stands in front of the other tool, and passes its events on. If a debugger takes
the tracing back in the last pass, the job exits 2, and the same command finishes it.

When a driving call other than `next` returns, the state is digested. If no further step is asked for
and the state has changed, the job exits 2, saves nothing of that pass, and asks for a `for` statement.

**Test.** The last three in `tests/interface/test_leaving_unseen.py`, and `tests/worker/test_departure.py`.

**Cost.** One digest for each such return. Under a debugger, a held loop's calls take a further hop.

**Other ways.** Ending the job where the call returns would give 6, but would refuse
`list(islice(steps, 3))` before a `for`. Nor can the earlier state simply be saved: after
`(step,) = islice(steps, 1)` the code that follows is the pass, and the two look alike.
