"""Open bugs of the interface, `samestep.torch`, evaluation and the data's connectors.

Each test asserts the right behaviour, and journal/bugs/ has a file under the name in its mark.
"""

import json
import re
import shutil
import textwrap
from importlib.util import find_spec

import numpy as np
import pytest

from tests.conftest import PATIENCE_S
from tests.interface import small_jobs

pytestmark = pytest.mark.slow
needs_torch = pytest.mark.skipif(not find_spec("torch"), reason="it needs torch")

TORCH_PROGRAM = """
import torch
import samestep
import samestep.torch

torch.manual_seed(0)
inputs = torch.randn(4096, 4)
model = torch.nn.Sequential(torch.nn.Linear(4, 4), torch.nn.Dropout(0.5), torch.nn.Linear(4, 1))
optimizer = torch.optim.SGD(model.parameters(), lr=0.01)
settings = dict(global_batch=8, slots=2, steps=12)

def mean_loss(part):
    return model(inputs[part.ids]).square().mean()

{before}
data, state = samestep.Manifest.from_counts([4096]), dict(model=model, optimizer=optimizer)
with samestep.join(data, seed=1, state=state, **settings) as job:
    for step, loss in samestep.torch.train(job, model, optimizer, mean_loss):
{loop}
"""


@pytest.fixture
def pa():
    return pytest.importorskip("pyarrow")


def write_program(shell, text):
    (shell.folder / "train.py").write_text(textwrap.dedent(text))


def write_torch_program(shell, *, before="", loop="pass"):
    body = textwrap.indent(textwrap.dedent(loop), " " * 8)
    write_program(shell, TORCH_PROGRAM.format(before=textwrap.dedent(before), loop=body))


def start(shell, folder, *options, **popen):
    return shell.start("run", "--dir", folder, "--coordinators", 1, *options, "train.py", **popen)


def exit_codes(*commands):
    return [command.process.wait(PATIENCE_S) for command in commands]


def digest(command):
    return re.findall(r"digest (\w+)", command.ends_with(0).out + command.err)[-1]


def unbroken_and_resumed(shell, step):
    """Two jobs that have ended. The second was stopped at `step`, and then run again."""
    unbroken, stopped = start(shell, "unbroken"), start(shell, "resumed", "--until", step)
    exit_codes(unbroken, stopped)
    exit_codes(resumed := start(shell, "resumed"))
    return unbroken, resumed


# Evaluation.


@needs_torch
@pytest.mark.xfail(reason="evaluation-changes-mode", strict=True)
def test_an_evaluation_that_changes_the_mode_is_refused_or_repeated(shell):
    write_torch_program(
        shell,
        before="""
        model.eval()

        def measure(part):
            model.eval()
            loss = mean_loss(part).detach()
            model.train()
            return {"loss": loss}
        """,
        loop="""
        if step.number == 4:
            job.evaluate(samestep.Manifest.from_counts([64]), measure)
        """,
    )
    unbroken, resumed = unbroken_and_resumed(shell, 5)
    if unbroken.process.returncode == 2:
        assert "evaluate" in unbroken.err and "model" in unbroken.err
    else:
        assert digest(resumed) == digest(unbroken)


@pytest.mark.xfail(reason="restarted-rank-gets-other-sums", strict=True)
def test_a_rank_restarted_after_the_loop_gets_the_sums_of_its_own_function(shell):
    small_jobs.write(
        shell,
        inside="""
        for scale in (1, 2, 3) if job.rank == 0 else ():
            if not os.path.exists(f"scale-{scale}"):
                sums = job.evaluate(data, lambda part: {"n": scale * len(part.ids)})
                with open(f"scale-{scale}", "w") as result:
                    print(sums["n"], file=result)
                die_once()
        """,
    )
    small_jobs.run(shell)
    results = [int((shell.folder / f"scale-{scale}").read_text()) for scale in (1, 2, 3)]
    assert results == [48, 96, 144]


# PyTorch and the state.


@needs_torch
@pytest.mark.skipif(not shutil.which("g++"), reason="torch.compile needs a C++ compiler")
@pytest.mark.xfail(reason="compile-remembers-shapes", strict=True)
def test_a_compiled_loss_gives_the_same_bits_on_one_worker_and_on_two(shell):
    write_torch_program(
        shell,
        before="""
        pool = torch.compile(lambda x: x.square().mean(-1))
        settings["global_batch"] = 64

        def mean_loss(part):
            return model(pool(torch.randn(len(part.ids), 4, 5 + part.slot))).square().mean()
        """,
    )
    env = {
        "TORCHINDUCTOR_CACHE_DIR": str(shell.folder / "compiled"),
        "TORCHINDUCTOR_COMPILE_THREADS": "1",
    }
    one, two = (start(shell, f"run-{count}", "--workers", count, env=env) for count in (1, 2))
    exit_codes(one, two)
    assert digest(one) == digest(two)


@needs_torch
@pytest.mark.xfail(reason="sums-of-late-slots-dropped", strict=True)
def test_further_sums_count_when_only_a_late_slot_returns_them(shell):
    write_torch_program(
        shell,
        before="""
        settings = dict(global_batch=2048, slots=2048, steps=1)

        def mean_loss(part):
            loss = model(inputs[part.ids]).mean()
            return (loss, {"rare": 1}) if part.slot == 2047 else loss
        """,
        loop='print("RESULT", step.metrics.get("rare", 0))',
    )
    assert small_jobs.result(small_jobs.run(shell, workers=1)) == 1


@needs_torch
@pytest.mark.xfail(reason="orthogonal-refused", strict=True)
def test_an_orthogonal_parametrization_may_be_added_during_training(shell):
    write_torch_program(
        shell,
        loop="""
        if step.number == 3:
            torch.nn.utils.parametrizations.orthogonal(model[0])
        """,
    )
    unbroken, resumed = unbroken_and_resumed(shell, 8)
    assert digest(resumed) == digest(unbroken)


@needs_torch
@pytest.mark.xfail(reason="swapped-parameters-refused", strict=True)
def test_a_model_is_restored_when_torch_swaps_parameters_on_loading(shell):
    setting = "torch.__future__.set_swap_module_params_on_conversion(True)"
    write_torch_program(shell, before=setting)
    unbroken, resumed = unbroken_and_resumed(shell, 8)
    assert digest(resumed) == digest(unbroken)


@pytest.mark.xfail(reason="load-is-given-own-arrays", strict=True)
def test_an_object_may_clear_its_array_before_it_loads_the_saved_one(shell):
    small_jobs.write(
        shell,
        before="""
        class Histogram:
            def __init__(self):
                self.counts = np.zeros(4)

            def state_dict(self):
                return {"counts": self.counts}

            def load_state_dict(self, saved):
                self.counts.fill(0)
                self.counts[: len(saved["counts"])] = saved["counts"]

        state["histogram"] = Histogram()
        """,
        loop='state["histogram"].counts[n % 4] += 1',
    )
    unbroken, resumed = unbroken_and_resumed(shell, 8)
    assert digest(resumed) == digest(unbroken)


# Data.


def write_cache(pa, folder, shards):
    """A folder of a `load_dataset` cache with one split, whose shards have these rows."""
    folder.mkdir(parents=True)
    split = {"name": "train", "num_examples": sum(map(len, shards)), "dataset_name": "notes"}
    if len(shards) > 1:
        split["shard_lengths"] = list(map(len, shards))
    names = {"builder_name": "json", "dataset_name": "notes", "config_name": folder.parts[-3]}
    (folder / "dataset_info.json").write_text(json.dumps(names | {"splits": {"train": split}}))
    for number, rows in enumerate(shards):
        place = f"-{number:05}-of-{len(shards):05}" if len(shards) > 1 else ""
        table = pa.table({"n": rows})
        with pa.ipc.new_stream(str(folder / f"notes-train{place}.arrow"), table.schema) as out:
            out.write_table(table)


@pytest.mark.xfail(reason="hf-cache-versions-joined", strict=True)
@pytest.mark.parametrize("kind", ["revisions", "configurations", "snapshots"])
def test_index_asks_which_version_in_a_hugging_face_cache_is_meant(shell, pa, kind):
    folder = shell.folder / "notes"
    for name, rows in ("43eb9f558dc783f1", range(50)), ("4b459c3efb05d2b7", range(60)):
        if kind == "revisions":
            write_cache(pa, folder / "default" / "0.0.0" / name, [rows])
        elif kind == "configurations":
            write_cache(pa, folder / f"top-{len(rows)}" / "0.0.0" / "967fbf0e5d6670de", [rows])
        else:
            (blob := folder / "blobs" / name).parent.mkdir(parents=True, exist_ok=True)
            blob.write_text("".join(f'{{"n": {n}}}\n' for n in rows))
            (revision := folder / "snapshots" / name).mkdir(parents=True)
            (revision / "train.jsonl").symlink_to(blob)
    named = folder / "snapshots" if kind == "snapshots" else folder
    assert "--include" in shell.run("index", named, code=2).err


@pytest.mark.xfail(reason="hf-cache-missing-shard", strict=True)
def test_index_names_a_shard_that_is_missing_from_a_load_dataset_cache(shell, pa):
    folder = shell.folder / "notes" / "default" / "0.0.0" / "40b7e3e7f088e49c"
    write_cache(pa, folder, [range(start, start + 50) for start in (0, 50, 100)])
    (folder / "notes-train-00001-of-00003.arrow").unlink()
    command = shell.start("index", folder)
    assert exit_codes(command) != [0]
    assert "00001-of-00003" in command.err


@pytest.mark.xfail(reason="other-ending-joins-splits", strict=True)
def test_index_sees_splits_in_files_with_an_unknown_ending(shell):
    (folder := shell.folder / "wikitext").mkdir()
    for split in "train", "valid", "test":
        (folder / f"wiki.{split}.tokens").write_text("".join(f"{split} {n}\n" for n in range(100)))
    assert "several splits" in shell.run("index", folder, "--include", "*.tokens", code=2).err


@pytest.mark.xfail(reason="arrow-footer-changes-unseen", strict=True)
def test_an_arrow_file_whose_schema_changes_in_a_job_gives_no_other_records(shell, pa):
    for name, columns in ("a.arrow", ["src", "tgt"]), ("exchanged", ["tgt", "src"]):
        table = pa.table([range(4000), range(4000, 8000)], names=columns)
        with pa.ipc.new_file(str(shell.folder / name), table.schema) as out:
            out.write_table(table, 50)
    shell.run("index", "a.arrow", "--lanes", 1, "-o", "a.json")
    write_program(
        shell,
        """
        import os
        import samestep

        def wrong(part):
            return {"n": sum(row["src"] != n for row, n in zip(part.records, part.ids.tolist()))}

        with samestep.join("a.json", seed=1, global_batch=50, state=None) as job:
            for step, total in job.map_reduce(wrong):
                if total["n"]:
                    print("WRONG RECORDS", flush=True)
                if step.number == 2 and os.path.exists("exchanged"):
                    os.replace("exchanged", "a.arrow")
        """,
    )
    [code] = exit_codes(command := start(shell, "run"))
    assert "WRONG RECORDS" not in command.out
    assert code == 0 or "a.arrow has changed" in command.err


@pytest.mark.xfail(reason="prepare-decodes-blocks-again", strict=True)
def test_preparers_do_not_read_the_same_blocks_in_every_step(shell, pa):
    parquet = pytest.importorskip("pyarrow.parquet")
    letters = np.random.default_rng(0).integers(97, 123, (64_000, 1000), dtype=np.uint8)
    table = pa.table({"text": letters.view("S1000").ravel()})
    parquet.write_table(table, shell.folder / "a.parquet", row_group_size=1000)
    shell.run("index", "a.parquet", "-o", "a.json")
    write_program(
        shell,
        """
        import samestep

        def read_so_far():
            with open("/proc/self/io") as counts:
                return int(counts.readline().split()[1])

        def prepare(part):
            before = read_so_far()
            assert part.records
            return read_so_far() - before

        state = {"read": 0}
        with samestep.join("a.json", seed=1, global_batch=256, steps=30, state=state) as job:
            for _, total in job.map_reduce(lambda part: {"read": part.prepared}, prepare=prepare):
                state["read"] += int(total["read"])
        print("RESULT", state["read"])
        """,
    )
    # Each of the two preparers may read a block once to decode it, and once for its checksum.
    assert small_jobs.result(small_jobs.run(shell, workers=1)) < 6 * letters.nbytes
