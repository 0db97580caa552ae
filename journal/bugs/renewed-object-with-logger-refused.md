# An object that was made anew was refused for its logger

**Found by** an independent attempt to break the fixes to the model's state. It was never released.

**How it showed.** `state['meter'] = Meter()` exited 2, since the logger that both meters held had
changed inside. So it did if `state_dict` gave an array as a list under another name.

**Cause.** Settings were compared by a digest from `join`, even where they were the very same
object.

**Fix.** The same object is the same setting. An array that the `state_dict` lists by `tolist`
counts as saved.

**Test.** `an_object_is_made_anew_in_the_same_way` in `tests/state/test_identities.py`.

**Cost.** None.

**Other ways.** An array that is saved in yet another form, and under another name, is still taken
for a setting.
