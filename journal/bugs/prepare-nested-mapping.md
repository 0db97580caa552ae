# `prepare` could not return a tokenizer's result inside a tuple

**Found by.** an independent test of the Python interface.

**How it showed.** Two `UserDict`s in a tuple exited 2.

**Cause.** Only a mapping at the top level was converted.

**Fix.** A mapping that is no `dict` is converted at any depth. For named tuples and other
subclasses, see `prepare-changes-types`.

**Test.** `test_containers_of_any_class_arrive_at_any_depth`, in
`tests/interface/test_prepare_beside_the_program.py`.

**Cost.** One more walk over the value in each process.
