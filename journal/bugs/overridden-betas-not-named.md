# A resume overrode new `betas` without naming them

**Found by** an independent test of the PyTorch connector.

**How it showed.** The script's `betas` were lowered, and the resume went on with the saved ones and said nothing
of it.

**Cause.** The list of the state's settings left out tuples and lists of numbers, booleans and tensors of one
number, and ended after 100.

**Fix.** It takes all of those, up to 2,000 settings. It leaves out a module's own values, which are no settings.

**Test.** `test_plain_values_have_all_settings_of_an_optimizer_with_many_groups`, in
`tests/interface/test_state_digest.py`.

**Cost.** A start's entry in the ledger grows by about 50 bytes a setting.
