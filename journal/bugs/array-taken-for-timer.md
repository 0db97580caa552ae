# An array was taken for a timer, because of its name

**Found by** an independent test of the fix of `timer-taken-for-carried-data`.

**How it showed.** A dataclass's array `total` was updated in place, and a timer had an attribute of that name. A
long job's resume dropped the array, and exited 0.

**Cause.** An attribute was judged by the assignments to its name, and a change in place is no assignment.

**Fix.** The value must also be a number, a `datetime` or a `timedelta`, none of which can change in place.

**Test.** `test_an_array_is_no_timer_though_it_has_a_timers_name`, in `tests/state/test_carried.py`.

**Cost.** None.
