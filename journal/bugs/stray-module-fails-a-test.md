# A stray module failed a test of a sound product

**How it showed.** `test_a_reading_that_a_pass_takes_first_is_taken_anew` failed in two runs from a copy of the tree, and passed alone.

**Cause.** A program that runs in pytest's process has every imported module for its own, unless that is installed. The tests hid only the modules under pytest's root. Any other that gives a variable `x` something else makes the program's `x` no reading of a clock.
A plugin in another folder did that, and so did the tests' own modules under another `--rootdir`. One of those two runs made the ratchet's record, which therefore has this test's two programs as "differs". The test itself still requires them to be right.

**Wrong guesses.** A folder that pytest uses twice, with stale lines in `linecache`: it numbers them anew. A module that torch generates: importing its compiler and its distributed layers left none.

**Fix.** A test's program has only the modules that this test imports, and the test's own file.

**Test.** That test now runs beside such a module, and failed without the fix.

**Not traced.** `test_what_it_left_out_is_named_unless_it_is_a_sink` failed once, and left no output. It passes under that other root, and with eight hash seeds.
