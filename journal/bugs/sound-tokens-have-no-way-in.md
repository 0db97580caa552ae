# Sound tokens behind a header were refused, and no option took them

**Found by** an independent test of the fixes of `index-takes-non-tokens` and `separator-hides-token-width`. No release had it.

**How it showed.** Uniform 31-bit ids, and states that alternate with a few actions, were refused for their width.
Behind `--header-bytes N`, the only advice was to write the corpus again.

**Cause.** The check of pairs compared only mean logarithms. And `--header-bytes 0`, which overrules it, cannot skip a header.

**Fix.** Halves that do not reach equally high are no pair. Alternating states and actions have the very bytes of wider
tokens, so they are still refused, and the new `--as-is` takes them with or without a header.

**Tests.** `test_ids_that_fill_31_bits_are_not_pairs` and `test_states_that_alternate_with_a_few_actions_have_a_way_in`
in `tests/data/test_not_tokens.py`.

**Cost.** One more option.
