# Hardware that computes wrongly

**No mend has been tried.** Both faults were shown on real processes, with the damage planted by the program, and both still stand. Each has an
expected failure in `tests/open/test_faulty_hardware.py`.

## `wrong-gradient-unseen`

Four machines train under `balance`. From step 30, one of them scales one element of each gradient by 1,024. Every rank adds the same wrong sum, so all states agree, the
job ends with 0, and `verify` has nothing to object to. A replay names the first bad step and its key.

A slot is computed a second time only to prove a new worker (`TRUST`, in `protocol/leader/proofs.py`). The ledger has digests of sums, and none of a machine's share, so the machine cannot be
named afterwards either.

## `flipped-bit-ends-job-for-good`

One bit changes in the state of one machine of four. A state of over 1 MiB may go 64 steps between comparisons, and that machine's gradients are committed in the meantime. The comparison
then halts the job with exit 4, at the first two votes that differ (`protocol/tally.py`), although three machines agree. A resume on sound machines cannot reproduce the
committed sums, and exits 4 as well. A fork at the step that this resume names gives the right model.

## The messages

They used to blame the program alone. They now name hardware too, and print a fork. That needs no new field: the leader adds it to the halt from its history.
The first halt can only offer the last step at which all ranks' states agreed. A resume finds the first step whose sums are wrong, and offers that. It offers none if only a
recorded state differs, since a fork just before that state would be checked against it, and refused.

## What could be built

| Option | What it would give | What it would cost |
| --- | --- | --- |
| Now and then, have a witness repeat a trusted machine's slot | A machine that is often wrong is found and named | A slot's compute for each audit. One wrong step can still pass |
| Count the votes before halting | The odd machine is named, and could be turned away | The tally must keep more than two digests as it merges |
| Take back the commits since the last comparison | The job would go on by itself | A commit would no longer be final |
