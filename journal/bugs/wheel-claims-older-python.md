# A wheel that Python 3.13 had built was offered to 3.11, and failed there

**Found by** the project's CI, when its run on 3.13 left its modules behind.

**How it showed.** The sums raised `SystemError` on 3.11, though the wheel was tagged `cp311-abi3`.

**Cause.** From 3.13 on, Python's headers no longer send `#` formats to the function that 3.11 needs for them, even
under the limited API.

**Fix.** A wheel is tagged with the Python that built it.

**Test.** `test_a_wheel_does_not_claim_a_python_older_than_the_one_that_built_it`, in `tests/cli/test_install.py`.

**Cost.** One wheel for all versions must be built on 3.11.
