"""Reading from a store disturbs neither the program's random numbers nor its preparers' cache."""

import json
import pickle
import random

import pytest

from samestep.system.own_draws import own_draws
from tests.interface.small_jobs import result, run

pytest.importorskip("fsspec")
pytestmark = pytest.mark.slow

PROGRAM = """
import asyncio, os, random, sys
import fsspec.asyn, fsspec.implementations.local, samestep

async def back_off():
    await asyncio.sleep(random.uniform(0, 0.001))

class Jittery(fsspec.implementations.local.LocalFileSystem):
    '''Like the real clients, it draws in the caller's thread and in fsspec's own.'''

    def cat_file(self, url, **span):
        random.random()
        fsspec.asyn.sync(fsspec.asyn.get_loop(), back_off)
        return super().cat_file(url.partition("://")[2], **span)

    def size(self, url):
        return os.path.getsize(url.partition("://")[2])

fsspec.register_implementation("jittery", Jittery)
state, data = {"w": 0.0}, sys.argv[1]
value = lambda part: {"g": sum(len(each) * random.random() for each in part.records)}
with samestep.join(data, seed=1, global_batch=4, slots=2, steps=5, state=state) as job:
    if "prepare" in sys.argv:
        job.evaluate(sys.argv[2], value)
        loop = job.map_reduce(lambda part: part.prepared, prepare=value)
    else:
        loop = job.map_reduce(value)
    for step, total in loop:
        state["w"] += total["g"]
print("RESULT", state["w"])
"""


@pytest.fixture
def corpus(shell):
    shell.environment["SAMESTEP_CACHE_DIR"] = str(shell.folder)
    (shell.folder / "train.py").write_text(PROGRAM)

    def write(name, letter):
        lines = (json.dumps({"text": letter * n}) + "\n" for n in range(20))
        (shell.folder / f"{name}.jsonl").write_text("".join(lines))
        (shell.folder / f"{name}.json").unlink(missing_ok=True)
        shell.run("index", f"{name}.jsonl", "-o", f"{name}.json")
        return f"jittery://{shell.folder}/{name}.json"

    return write


def test_a_clients_jitter_does_not_shift_a_parts_numbers(shell, corpus):
    url = corpus("web", "a")
    on_disk = run(shell, workers=1, folder="disk", arguments=["web.json"])
    assert result(run(shell, workers=1, arguments=[url])) == result(on_disk)


def test_the_program_finds_the_random_module_as_it_was():
    function = random.random
    with own_draws():
        assert random.random != function
    assert random.random is function and pickle.loads(pickle.dumps(random)) is random


def test_preparers_can_empty_a_stale_cache_that_their_worker_had_opened(shell, corpus):
    arguments = corpus("web", "a"), corpus("held", "b"), "prepare"
    first = run(shell, workers=1, folder="first", arguments=arguments[:1])
    corpus("web", "c")
    assert result(run(shell, workers=1, arguments=arguments)) not in (0, result(first))
