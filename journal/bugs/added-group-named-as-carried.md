# `add_param_group` made the job name `optimizer.defaults`

**Found by.** An independent test of suspected bugs in the interface and the connectors.

**How it showed.** With AdamW and two workers, the job said that it carried `optimizer.defaults`,
which never changes. A short job then replayed from step 0 for nothing.

**Cause.** The new group took up the tuple `betas`. A container that the state holds was skipped, so
the sample seemed to have lost data. A constant that the state let go of seemed to be new.

**Fix.** A small container that the state holds is sampled as saved, and a piece may move between
saved and unsaved unchanged. Two more false names went with it: the weight that `spectral_norm` or
`weight_norm` computes before each forward pass, and the fields that torch's schedulers put on an
optimizer of the program's own class.

**Test.** The two cases of constants, and `test_a_hook_that_outlives_its_pass_is_needed`, whose model
has both of the others, in `tests/state/test_carried.py`.

**Cost.** None was measured.
