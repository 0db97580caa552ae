"""Which variables of the environment count as a launch's settings."""

import pytest

from samestep.launcher.settings import named_variables


@pytest.mark.parametrize(
    ("name", "line", "counts"),
    [
        ("LORA_RANK", "os.environ['{}']", True),
        ("TEMP", "os.environ['{}']", True),
        ("FROM_SCRATCH", "flag('{}')", True),
        ("SLURM_ARRAY_TASK_ID", "os.getenv('{}')", True),
        ("lr", "os.environ.get(\n  '{}')", True),
        ("lr", "os.getenv('{}')", True),
        ("lr", "group['{}']", False),
        ("_", "'{}'.join(parts)", False),
        *(
            (name, "os.environ['{}']", False)
            for name in ("LOCAL_RANK", "TERM", "SSH_CLIENT", "SLURM_CPUS_ON_NODE", "SLURM_JOB_ID")
        ),
    ],
)
def test_only_settings_that_the_program_names_count(tmp_path, monkeypatch, name, line, counts):
    monkeypatch.setenv(name, "8")
    (script := tmp_path / "job.py").write_text(line.format(name))
    assert [*dict(named_variables(str(script), b"secret"))] == [name] * counts
