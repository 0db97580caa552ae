import pytest

from samestep.system.memory_limit import memory_limit


@pytest.mark.parametrize(
    ("groups", "files"),
    [
        ("0::/pod/box", {"pod/memory.max": "4096\n", "pod/box/memory.max": "max\n"}),
        ("0::/", {"memory.max": "4096\n"}),
        ("3:cpu:/a\n2:memory:/docker/1\n0::/", {"memory/memory.limit_in_bytes": "4096\n"}),
    ],
)
def test_the_tightest_control_group_counts(tmp_path, groups, files):
    assert memory_limit(tmp_path) > 4096
    files = {f"sys/fs/cgroup/{name}": text for name, text in files.items()}
    for name, text in (files | {"proc/self/cgroup": groups}).items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(text)
    assert memory_limit(tmp_path) == 4096
