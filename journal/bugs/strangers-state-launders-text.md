# A stranger's text left `state` as a dict's key

**Found by** an independent test of the guard, on real processes.

**How it showed.** Their loop did `state["MARK"] = ones(1); x["MARK"] = 1`, or made `x` a table that it had added to `state`. A resume with no `--trust` exited 0, with `MARK` in `x`.

**Cause.** The allowed keys came from the state as it was restored. And the keys of a dict in the state counted as the program's own.

**Fix.** A key must be spelled by the loop, or made of indexes and the keys that the state had at `join`. That also holds for a dict of the state that a variable is to name, or that lies in what it is to name.
The one exception is a variable that the loop itself takes from the state or puts there, as in `counts = state["counts"]`, since it gets those keys in any case.

**Test.** `test_no_text_enters_by_way_of_the_state`, in `tests/state/test_strangers_data.py`.

**Cost.** With another home and secret, these need `--trust`: a copy of a `state_dict` with a name that training has added, and a table with computed keys that a helper function takes from the state.

**An attempt that failed.** It matched the variable with the entry's last name. That refused `for split, x in state["h"].items()` and `x = optimizer.state[p]`, and a stranger can choose the entry's name.
