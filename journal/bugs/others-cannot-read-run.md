# Only a run's owner can read it

This bug is open. It was found by an independent test of the operator's tools, at commit d97963f.

## How it showed

Under umask 022, another user runs `status`, `steps`, `verify`, `show` or `load_state` on a finished
run. The reproduction gives the run to another id, and drops root's capabilities.

Expected: they work, as in the control, where `run.json` is readable.

Got: exit 1, "run.json: Permission denied", and a bare `PermissionError` from `load_state`.

You can hit it if a colleague or a serving account reads your run's folder.

## Cause

`launcher/run_folder.py` writes `run.json` with mode 600, though it holds no secret, and
`storage/run_files.py` must read it for every tool.

## Test

`test_another_user_can_read_a_finished_run` in `tests/open/test_operator.py` asserts the right
behaviour, and is marked as an expected failure.
