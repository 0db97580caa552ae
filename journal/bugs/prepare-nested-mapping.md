# `prepare` could not return a tokenizer's result inside a tuple

**Found by.** an independent test of the Python interface.

**How it showed.** Two `UserDict`s in a tuple exited 2.

**Cause.** Only a mapping at the top level was converted.

**Fix.** Mappings, lists and tuples of any class are converted at any depth. A named tuple arrives
as one with the same name and fields, though without its class's methods.

**Test.** `test_containers_of_any_class_arrive_at_any_depth`, in
`tests/interface/test_prepare_beside_the_program.py`.

**Cost.** One more walk over the value in each process.
