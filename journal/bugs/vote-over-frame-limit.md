# A step with 70 MB of keys' names never committed

**Found by** an independent test of the data path and the guards.

**How it showed.** With 70,000 keys of 1,000 characters the job waited "for agents" for ever.

**Cause.** Each vote had every result's whole spec, an idle agent repeated it in every heartbeat,
and the leader closed the link on a frame over 64 MiB. A report of a stall grew in the same way.

**Fix.** A vote has one digest for each set of contributing slots. One machine lists each result for
the leader. A list of over 64 is a message of its own, and is repeated only if asked for. A report
of a stall names a few keys, and then answers for those that the leader picks. A message may take 1
GiB, since a commit still names all its keys, and a group's name is now limited like a key so that
this is enough. A broadcast counts as one key. See also `sound-leaders-are-deposed.md`.

**Test.** `tests/faults/test_thousands_of_keys.py`, `tests/protocol/test_large_steps.py`, and
`test_a_list_of_results_that_is_lost_is_asked_for_again` in `tests/simulation/test_wait_stories.py`.

**Cost.** The leader gets one more message a step from each machine whose list is long. Naming a
stall takes one more round trip. Two machines that hold different results are told one key of the
set, which need not be the one that differs. A vote still grows with the number of distinct groups
and roots. A heartbeat waits behind its own machine's list on the link, which is 3 MB for 100,000
short keys.

**Other ways.** The larger frame alone failed: the coordinators took each other for dead while they
handled the commit, and fetched it again five times a second. Sending short lists by themselves too
cost every step a message. Shorter names in the ledger would have changed what it stores.
