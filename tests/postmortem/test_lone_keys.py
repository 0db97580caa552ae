"""`diff` names the keys that only one job's state has."""

PROGRAM = """
import sys, numpy as np, samestep
state = {"w": np.zeros(3), "inner": {"a": 1}}
if sys.argv[1] == "more":
    state |= {"losses": [], "inner": {"a": 1, "b": np.ones(2)}}
else:
    state["best"] = 0.0
data = samestep.Manifest.from_counts([8])
with samestep.join(data, seed=0, global_batch=4, state=state) as job:
    for _ in job.map_reduce(lambda part: {"n": len(part.ids)}):
        pass
"""


def test_diff_names_the_keys_that_only_one_job_has(shell):
    (shell.folder / "train.py").write_text(PROGRAM)
    for name in "less", "more":
        shell.run("run", "--dir", name, "--coordinators", 1, "train.py", name)
    told = shell.run("diff", "less", "more", code=1).out.splitlines()
    assert {"only the state of A has: best", "only the state of B has: inner.b, losses"} < set(told)
    found = shell.run("diff", "more", "less", "--json", code=1).json
    assert found["lone_keys"] == [["inner.b", "losses"], ["best"]]
