# `prepare` changed the types of containers in silence

**Found by.** an independent test of the fix of `prepare-nested-mapping`, which had caused it. No
release had it.

**How it showed.** A `defaultdict` with a function of the program's arrived as a `dict`, and a
`PackedSequence` as another named tuple of the same name. The last release refused both by name.

**Cause.** Every container was converted to the nearest one that a state may hold.

**Fix.** A subclass of `dict`, `list` or `tuple` whose instance has no attributes, and is walked as
its base is, arrives in its own class. The processes are forks, so a class from before the loop is
found by its address and name, and nothing is pickled or imported. Any other subclass is refused by
name. A mapping that is no `dict`, such as a tokenizer's result, still arrives as a `dict`, as it
always has at the top level.

**Test.** `test_a_packed_sequence_arrives_as_one` and
`test_a_container_that_cannot_arrive_as_it_is_is_refused_by_name`, in
`tests/interface/test_prepare_beside_the_program.py`.

**Cost.** A class that is first made or imported inside `prepare` is refused, as in the last
release.
