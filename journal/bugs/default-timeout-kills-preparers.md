# `socket.setdefaulttimeout` ended the preparers

**Found by.** an independent test of the Python interface.

**How it showed.** With a default time-out of 2 s and one slow pass, the job exited 1 with "a
process that runs `prepare` has died".

**Cause.** The preparers' socket pair took the program's default.

**Fix.** Both ends are set to block, as are those of the pool that `index` uses.

**Test.** `test_a_default_time_out_is_not_the_preparers`, in
`tests/interface/test_prepare_beside_the_program.py`.

**Cost.** None.
