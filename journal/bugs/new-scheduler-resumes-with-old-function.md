# A second `LambdaLR` followed the first one's function after a resume

**Found by** an independent test of the PyTorch connector.

**How it showed.** The rate never decayed, and the job exited 0 with other weights.

**Cause.** An object's identity was its class. A new optimizer was likewise restored with the old
one's `defaults`.

**Fix.** `state/settings.py` describes what an object was made with. A replacement that differs in
plain values is restored with them. One that differs in a function, or in a value that the function
has closed over, exits 2 with the key and the attribute when it appears. An object inside a wrapper
is compared after the restore instead, since the wrapper's `load_state_dict` may make the right one.

**Test.** `test_a_replacement_with_another_function_is_refused_when_it_appears` and `SecondStage` in
`tests/state/test_layouts.py`.

**Cost.** A program that swaps its scheduler's function must use one function for both stages, or
`SequentialLR`.

**Other ways.** Finding the function again by its module and name would give the right result, but a
checkpoint could then name any code to run, which is what not pickling rules out.
