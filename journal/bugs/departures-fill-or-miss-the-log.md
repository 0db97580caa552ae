# A pool's log had nothing for one departure, and a paragraph for another

**How it showed.** In a pool of real processes, 30 machines left with notice and 10 were killed, ten at a time. The leader's log named none of the 30. For the kills it had two lines of 262 and 289 characters, about lost passes, which named two of the ten.

**Cause.** Views are logged only with `--verbose`, and their reasons name three machines at most. The warning about a lost pass explained itself each time.

**Fix.** In a pool, each machine that a view leaves out gets one line, such as `10.0.0.7:41267 has left. The pool has 12 from step 588`. A leader explains a lost pass once, and after that only names the rank and the step. The same trial then had 40 such lines.

**Test.** `tests/protocol/test_departure_lines.py`.
