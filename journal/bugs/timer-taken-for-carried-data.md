# A timer on an object was taken for carried data

**Found by** a review of the fix that stops a job which has lost such data, and then reproduced on real processes.

**How it showed.** Each pass printed the time since `timer.last`, and set it again. A fork of the job exited 2,
naming `timer.last`, and so would the resume of a long job.

**Cause.** The proof that a value is only a clock's reading covered a function's variables, and no attributes.

**Fix.** `state/outside/timers.py`. An attribute is harmless if every assignment to that name, in all of the program's
own modules, gives it a reading, or a sum or difference of readings and of other such attributes. `__init__` may begin it at 0.

**Test.** `test_an_attribute_is_needed_unless_it_only_holds_times` in `tests/state/test_carried.py`, and
`test_a_timer_on_an_object_is_not_taken_for_carried_data`.

**Cost.** The program's modules are parsed once, when an attribute is first seen to change. A write through `setattr` or `vars` is not
seen. An attribute that is only printed, such as a meter's count, still needs `samestep_scratch`, and so does a timer
whose name another class uses for other data.

**Other ways.** Comparing the value with the clock needs no source, but is a guess: a monotonic clock reads like any running sum.
