# A stranger's text passed inside forms that hold numbers

**Found by** an independent test of the guard, for `gauss_next`. The rest came from reading each form that the rule allows.

**How it showed.** With no seal and no `--trust`, a resume accepted each of these.

| Where the text lay | Cause | Fix |
| --- | --- | --- |
| `Random.gauss_next`, or the seeds of a NumPy generator | Any text was allowed in a generator's state | Only NumPy's states have texts: its own keys, and the name of an algorithm |
| The `layout` of a list of items, put into a variable | That form was allowed anywhere, though only a container's content has it | It is allowed only there |
| The keys of a dict, given as the content of a list | To fill a list from a dict takes its keys | A content must list its items. So must what a `zip` has taken |
| A global's name, such as `(text)` | Any key in brackets was taken for a part of a frame's loops | Only the keys of loops and operands may be new |
| A `BytesIO`, a `bytearray` or an `array` of letters that the loop names | Their content is saved as an array of bytes, though it may be a command or a pickle | That content is refused |

**Tests.** The two that begin `test_no_text_enters` in `tests/state/test_strangers_data.py`, and `test_their_random_generator_draws_no_text` with real processes. The case of `zip` has none.

**Cost.** A loop that fills a `BytesIO` or a `bytearray` needs its home, its secret or `--trust` to resume.
