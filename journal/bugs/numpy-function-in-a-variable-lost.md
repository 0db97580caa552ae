# A variable that got another function of NumPy was lost (fixed)

**How it showed.** With `f = np.mean` before the loop and `f = np.median` in a pass, a resumed program had `np.mean` again, and exited 0.

**Cause.** A function is saved by its name, but the encoder did not take a ufunc or NumPy's dispatcher for one. So the variable seemed to hold no data.

**Fix.** Both are now saved by name. A ufunc that does not say which module it is from, as in older versions of NumPy, still belongs to [the data that is not seen](unseen-data-lost-at-resume.md).

**Test.** `test_a_variable_that_gets_another_function_of_numpy_is_restored`.
