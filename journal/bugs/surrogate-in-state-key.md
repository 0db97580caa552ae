# A key of the state with a lone surrogate crashed the worker

**Found by** an independent test of the Python interface.

**How it showed.** A pass added an array under a word that was cut inside an emoji, and the job exited 1 with a
`UnicodeEncodeError`.

**Cause.** The key became part of the array's name, which votes carry as UTF-8. The safetensors library would not
have opened such a name either.

**Fix.** `child_name`, which makes every such name, escapes a lone surrogate. The key itself is stored and restored
unchanged.

**Test.** `test_a_key_may_have_a_lone_surrogate`, in `tests/state/test_odd_values.py`.

**Cost.** None.
