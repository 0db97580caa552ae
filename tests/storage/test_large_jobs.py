"""Real jobs whose checkpoints have many blocks."""

import re
from pathlib import Path

import pytest
from safetensors.numpy import load_file

from samestep import load_state
from samestep.core.blocks import block_of
from samestep.core.errors import DataError

SCRIPT = Path(__file__).with_name("large_job.py")
MIB = 1 << 20


def run(shell, folder, machines, *options, code=0):
    layout = "--coordinators", 1, "--machines", machines, "--workers", 1
    done = shell.run("run", "--dir", folder, *layout, *options, SCRIPT, code=code)
    return re.findall("RESULT.*", done.out), done.err


@pytest.mark.slow
@pytest.mark.parametrize("shared", [(), ("--checkpoint-dir", "shared")], ids=["own", "shared"])
def test_every_tool_works_and_a_damaged_block_costs_only_a_replay(shell, shared):
    expected = run(shell, "plain", 1)[0]
    log = run(shell, "run", 4, *shared, "--keep-every", 3, "--until", 8, code=75)[1]
    assert "not saved" not in log
    shell.run("verify", "--dir", "run")
    shell.run("replay", "--dir", "run", "--step", 6)
    shell.run("fork", "run", "--at", 6, "--dir", "fork")
    assert run(shell, "fork", 2)[0] == expected != []
    for path in shell.folder.glob("[rs]*/**/blocks/*.7.*"):
        if path.stat().st_size == 4 * MIB:
            path.write_bytes(bytes(4 * MIB))
    assert "is damaged" in shell.run("verify", "--dir", "run", code=1).out
    result, log = run(shell, "run", 3, *shared)
    assert result == expected and "is damaged" in log
    final = [
        {x.name[:31] for x in shell.folder.glob(f"{at}*/**/step-*012-*")} for at in ("p", "[rs]")
    ]
    assert len(final[0]) == len(final[1]) == 1
    assert (load_state(shell.folder / "run")["w"] == load_state(shell.folder / "plain")["w"]).all()


def test_one_key_is_read_without_the_rest_and_is_exported(shell):
    run(shell, "run", 1)
    whole = load_state(shell.folder / "run")
    shell.run("export", "run", "-o", "all.safetensors")
    for start in range(0, 5 * MIB, 2 * MIB):
        name = block_of(whole["frozen"][start : start + 2 * MIB].view("u1")).digest.hex()
        for path in shell.folder.rglob(f"{name}.*"):
            path.unlink()
    with pytest.raises(DataError, match="of the checkpoint of step 12 is missing"):
        load_state(shell.folder / "run", keys=["frozen"])
    part = load_state(shell.folder / "run", keys=["w", "count"])
    assert list(part) == ["w", "count"] and part["count"] == 12 and (part["w"] == whole["w"]).all()
    shell.run("export", "run", "-o", "w.safetensors", "--key", "w")
    for file, names in ("all", {"frozen", "w"}), ("w", {"w"}):
        found = load_file(shell.folder / f"{file}.safetensors")
        assert found.keys() == names and all((found[x] == whole[x]).all() for x in names)
    assert "has no key 'x'" in shell.run("export", "run", "-o", "x", "--key", "x", code=2).err


@pytest.mark.slow
def test_faults_during_saves_leave_no_pile_of_files_or_blocks(shell):
    (counts := shell.folder / "counts").touch()
    options = "--workers", 2, "--checkpoint-every", 2
    job = shell.start("run", "--dir", "run", *options, SCRIPT.with_name("struck_job.py"))
    for strikes in range(9):
        shell.until(lambda strikes=strikes: counts.read_text().count("\n") > strikes)
    job.process.terminate()
    job.ends_with(75)
    numbers = list(map(float, counts.read_text().split()))
    # The first checkpoint, the two latest, and one whose save the last kill has left unrecorded.
    assert max(numbers[::2]) <= 4
    assert max(numbers[1::2]) <= 5
