# `make test` failed in a fresh clone

**Found by** following the README in a new clone.

**How it showed.** 2,130 tests passed, and pytest then exited 1 with "No module named 'torch'" for
`tests/device`.

**Cause.** `make test` does not install torch, and `tests/device/conftest.py` imports it. CI ran
`make lint` first, which installs torch, so it never saw what a newcomer sees.

**Fix.** `tests/conftest.py` leaves that folder out where there is no torch. Skipping test by test,
as the other folders do, would not have reached a `conftest.py`.

**Test.** `.ci/run` now runs `make demo` and `make test` before anything installs torch, and
`make test` again afterwards.

**Cost.** The quick tests that need no torch run twice in CI, which took 41 s on 32 cores.
