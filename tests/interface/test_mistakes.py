"""A program's mistake stops the job before the step commits, with no retry, and is named."""

import re
from pathlib import Path

import pytest

PROGRAM = Path(__file__).with_name("programs") / "mistaken.py"


def case(mistake, code, words, *, slow=True):
    return pytest.param(mistake, code, words, id=mistake, marks=[pytest.mark.slow] * slow)


@pytest.mark.parametrize(
    ("mistake", "code", "words"),
    [
        case(
            "shape",
            3,
            "shape of key 'g/grad': (4,) on ranks 0-1, 3, but (100000,) on rank 2",
            slow=False,
        ),
        case("dtype", 3, "dtype of key 'g/grad': float32 on ranks 0-1, 3, but float64 on rank 2"),
        case("op", 3, "op of key 'g/grad': sum on ranks 0-1, 3, but max on rank 2"),
        case("membership", 3, "slots [0-3] on ranks 0-1, 3, but slots [2-3] on rank 2"),
        case("extra", 3, "key 'extra' came from rank 2, but not from every slot of ranks 0-1, 3"),
        case("unknown", 3, "key 'nothing', which no rank contributed"),
        case("root", 3, "key 'news (broadcast from slot 3)' came from rank 2, but not"),
        case("leaves", 3, "rank 2 left the loop"),
        case("twice", 2, "slot 2 contributed key 'g/grad' twice"),
        case("impure", 4, "the step function changed the state's key 'weights'"),
        case("drift", 4, "differs between rank 2 and rank 3", slow=False),
    ],
)
def test_every_other_rank_is_told_the_same(shell, mistake, code, words):
    layout = "--machines", 2, "--workers", 2, "--coordinators", 1
    done = shell.run("run", *layout, "--dir", "run", PROGRAM, mistake, code=code)
    assert words in done.err
    for rank in (0, 1, 3):
        (told,) = [line for line in done.out.splitlines() if line.startswith(f"[rank {rank}] told")]
        assert words in told
        assert done.out.count(f"[rank {rank}] ran step 1") == 1
    assert shell.committed_steps() == 1


@pytest.mark.slow
def test_ranks_that_disagree_on_a_setting_are_refused(shell):
    done = shell.run("run", "--workers", 4, "--dir", "run", PROGRAM, "seed", code=2)
    assert "the ranks disagree on seed" in done.err
    assert shell.committed_steps() == 0


@pytest.mark.slow
@pytest.mark.parametrize(
    ("mistake", "words"),
    [
        ("reshaped", "shape of key 'layer 4': (5, 13) on ranks 0, 2-4, but (13, 5) on rank 1"),
        ("extra", "key 'extra' came from rank 1, but not from every slot of ranks 0, 2-4"),
    ],
)
def test_a_mistake_inside_a_pack_is_named_by_its_own_key(shell, mistake, words):
    program = PROGRAM.with_name("layers.py")
    assert words in shell.run("run", "--workers", 5, "--dir", "run", program, mistake, code=3).err


@pytest.mark.slow
def test_setting_the_state_after_join_is_refused_although_all_ranks_do_it(shell):
    done = shell.run("run", "--workers", 4, "--dir", "run", PROGRAM, "late", code=4)
    assert "between `join` and the loop changed the state's key 'weights'" in done.err
    assert shell.committed_steps() == 0


@pytest.mark.slow
def test_a_line_of_the_loop_that_keeps_raising_on_one_rank_fails_the_job(shell):
    done = shell.run("run", "--workers", 4, "--dir", "run", PROGRAM, "typo", code=1)
    assert "3 times" in done.err
    assert "NameError: at step 1" in done.err


UNEVEN_JOB = """
import samestep

data = samestep.Manifest.from_counts([8])
with samestep.join(data, seed=1, global_batch=4, slots=4, state=None) as job:
    list(job.map_reduce(lambda part: dict.fromkeys("xbyz" if part.slot == 1 else "cbaz", 1.0)))
"""


@pytest.mark.slow
def test_slots_with_other_packs_are_told_of_their_own_keys_only_and_in_order(shell):
    (shell.folder / "job.py").write_text(UNEVEN_JOB)
    done = shell.run("run", "--workers", 2, "--dir", "run", "job.py", code=3)
    assert re.findall(r"key (\S+)", done.err.splitlines()[-1]) == ["'a'", "'c'", "'x'", "'y'"]
