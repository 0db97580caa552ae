import json
import shutil
import sys
import tempfile
import time
import uuid

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import samestep
from tests.interface.small_jobs import result, run, write
from tests.launcher.hosts import network_of_this_process
from tests.stores.server import s3_server

pytestmark = [
    pytest.mark.slow,
    pytest.mark.skipif(not shutil.which("weed"), reason="it needs SeaweedFS"),
]

PROGRAM = """
import json, os, signal, sys, zlib
import numpy as np
import samestep

phases, dies_at = json.loads(sys.argv[1]), int(sys.argv[2])
state = {"w": np.zeros(1 << 17)}

def gradient(part):
    if state["w"][0] == dies_at and part.slot == 3 and not os.path.exists("died"):
        open("died", "w").close()
        os.kill(os.getppid(), signal.SIGKILL)
        os.kill(os.getpid(), signal.SIGKILL)
    records = [each.tolist() if hasattr(each, "tolist") else each for each in part.records]
    return {"hash": zlib.crc32(repr(records).encode())}

with samestep.join(phases, seed=5, global_batch=32, steps=30, slots=4, state=state) as job:
    for step, total in job.map_reduce(gradient):
        state["w"][0] += 1
        state["w"][1 + step.number] = total["hash"]
"""
LOAD = "import sys, samestep; print(samestep.load_state(sys.argv[1])['w'][:40].tolist())"


@pytest.fixture(scope="module")
def server(tmp_path_factory):
    with s3_server(tmp_path_factory.mktemp("s3")) as started:
        yield started


class Store:
    """A folder of the test's own on the server, and commands that can reach it."""

    def __init__(self, shell, client, relay):
        self.shell, self.client, self.relay = shell, client, relay
        self.url = f"s3://bucket/{uuid.uuid4().hex}"
        self.data = shell.folder / "data"
        self.data.mkdir()
        (shell.folder / "train.py").write_text(PROGRAM)

    def index(self, name, *options):
        self.shell.run("index", f"data/{name}", "-o", f"data/{name.split('.')[0]}.json", *options)

    def lines(self, name="web.jsonl"):
        text = "".join(json.dumps({"n": n, "text": "ab" * (n % 700)}) + "\n" for n in range(3000))
        (self.data / name).write_text(text)
        self.index(name, "--in-blocks")

    def upload(self):
        self.client.put(f"{self.data}/", f"{self.url}/data/", recursive=True)

    def train(self, folder, root, *options, names=("web",), dies_at=-1, **how):
        phases = [(15 * n, f"{root}/{name}.json") for n, name in enumerate(names)]
        line = "run", "--dir", folder, "--coordinators", 1, *options, "train.py"
        return self.shell.run(*line, json.dumps(phases), dies_at, **how)

    def weights(self, run):
        return self.shell.run("-c", LOAD, run, program=[sys.executable]).out


@pytest.fixture
def store(shell, server):
    client, relay, environment = server
    relay.cut_uploads = 0
    shell.environment |= environment | {"SAMESTEP_CACHE_DIR": str(shell.folder)}
    return Store(shell, client, relay)


def test_a_job_on_the_store_changes_its_mixture_and_survives_the_loss_of_every_disk(shell, store):
    store.lines()
    rows = pa.table({"text": [f"row {n}" * 40 for n in range(2000)]})
    pq.write_table(rows, store.data / "maths.parquet", row_group_size=100)
    store.index("maths.parquet")
    for name, weight in ("mix", 0.2), ("anneal", 3):
        mix = "--mix", "data/web.json=1", "--mix", f"data/maths.json={weight}"
        shell.run("index", *mix, "-o", f"data/{name}.json")
    store.train("local", "data", names=("mix", "anneal"))
    store.upload()
    shutil.rmtree(store.data)

    root, shared = f"{store.url}/data", ("--checkpoint-dir", f"{store.url}/job")
    layout = "--machines", 2, "--workers", 2, "--until", 12
    store.train("first", root, *shared, *layout, names=["mix"], dies_at=7, code=75)
    assert (shell.folder / "died").exists()
    assert not list(shell.folder.glob("first/**/*.safetensors"))
    shutil.rmtree(shell.folder / "first")
    next(shell.folder.glob("samestep-cache-*")).unlink()
    store.train("second", root, *shared, "--workers", 3, names=("mix", "anneal"))

    assert store.weights(shared[1]) == store.weights("second") == store.weights("local")
    shell.run("diff", "local", shared[1])
    checks = shell.run("verify", "--dir", shared[1], "--json").json["checks"]
    assert {check["result"] for check in checks.values()} == {"ok"}
    assert root in shell.run("show", "--dir", shared[1], "--step", 20).out
    shell.run("replay", "--dir", shared[1], "--step", 20, "--workers", 1)


def test_every_format_reads_as_it_does_on_a_disk(shell, store):
    (store.data / "tokens").mkdir()
    for n in range(3):
        np.save(store.data / f"tokens/{n}.npy", np.arange(150_001 + n, dtype=np.uint32) * n)
    store.index("tokens", "--window", 2000)
    rows = pa.table({"n": range(500)})
    with pa.ipc.new_stream(store.data / "rows.arrows", rows.schema) as writer:
        writer.write_table(rows, 50)
    store.index("rows.arrows")
    with pa.CompressedOutputStream(str(store.data / "packed.txt.gz"), "gzip") as packed:
        packed.write(b"".join(b"line %d\n" % n for n in range(300)))
    store.index("packed.txt.gz")
    mix = (f"--mix=data/{name}.json=1" for name in ("tokens", "rows", "packed"))
    shell.run("index", *mix, "-o", "data/all.json")
    store.upload()
    store.train("local", "data", names=["all"])
    store.train("stored", f"{store.url}/data", names=["all"])
    for name in "tokens/0.npy", "rows.arrows":
        (store.data / name).unlink()
    store.train("moved", "data", names=["all"], env={"SAMESTEP_DATA_ROOT": f"{store.url}/data"})
    assert store.weights("local") == store.weights("stored") == store.weights("moved")


def test_a_block_costs_one_request(shell, store):
    (store.data / "web.txt").write_text("".join(f"{n:01999}\n" for n in range(4000)))
    store.index("web.txt", "--in-blocks")
    store.upload()
    read = "import sys, numpy, samestep; from samestep.data.reader import Reader; "
    read += "reader = Reader(samestep.Manifest.load(sys.argv[1])); "
    read += "print([int(reader.read(numpy.array([n]))[0]) for n in range(0, int(sys.argv[2]), 50)])"
    requests = []
    for stop in 1, 1000:
        before, cache = (
            store.relay.requests,
            {"SAMESTEP_CACHE_DIR": tempfile.mkdtemp(dir=store.data)},
        )
        url = f"{store.url}/data/web.json"
        done = shell.run("-c", read, url, stop, program=[sys.executable], env=cache)
        assert json.loads(done.out) == list(range(0, stop, 50))
        requests.append(store.relay.requests - before)
    assert requests[0] == requests[1]


def test_an_outage_and_cut_uploads_cost_only_time(store):
    store.lines()
    store.upload()
    store.train("local", "data")
    store.relay.down_until, store.relay.cut_uploads = time.monotonic() + 6, 3
    store.train("run", f"{store.url}/data", "--checkpoint-dir", f"{store.url}/job")
    assert store.relay.cut_uploads == 0
    assert store.weights(f"{store.url}/job") == store.weights("local")


def test_a_checkpoint_whose_uploads_are_all_cut_never_counts(shell, store):
    store.lines()
    store.relay.cut_uploads = 10**6
    done = store.train("run", "data", "--checkpoint-dir", f"{store.url}/job", code=1)
    assert f"cannot write {store.url}/job/step-" in done.err
    assert not store.client.glob(f"{store.url}/job/step-*")
    assert shell.run("status", "--dir", "run", "--json").json["checkpoints"] == []


def test_a_refused_credential_and_a_missing_or_changed_object_are_named(store):
    store.lines()
    store.upload()
    root, wrong = f"{store.url}/data", {"AWS_SECRET_ACCESS_KEY": "another"}
    refused = store.train("a", "data", "--checkpoint-dir", f"{store.url}/job", env=wrong, code=2)
    assert store.url in refused.err and "PermissionError" in refused.err
    assert "PermissionError" in store.train("b", root, env=wrong, code=1).err

    content = (store.data / "web.jsonl").read_bytes()
    store.client.rm(f"{root}/web.jsonl")
    assert f"cannot read {root}/web.jsonl" in store.train("c", root, code=1).err
    store.client.pipe(f"{root}/web.jsonl", content.replace(b"ab", b"ba"))
    assert f"{root}/web.jsonl has changed" in store.train("c", root, code=1).err
    store.client.pipe(f"{root}/web.jsonl", content)
    store.train("c", root)


def test_a_folder_in_the_store_serves_one_job(shell, store):
    store.lines()
    store.client.pipe(f"{store.url}/job/samestep.job", b"%016x\n" % 5)
    refused = store.train("run", "data", "--checkpoint-dir", f"{store.url}/job", code=2)
    assert "belongs to another job" in refused.err
    assert len(store.client.find(f"{store.url}/job")) == 1


def test_a_corpus_that_is_written_again_at_one_url_is_not_read_from_the_cache(shell, store):
    read = "import sys, numpy, samestep; from samestep.data.reader import Reader; "
    read += "print(Reader(samestep.Manifest.load(sys.argv[1])).read(numpy.array([0])))"
    for text in "first", "later":
        (store.data / "web.txt").write_text(f"{text}\n")
        store.index("web.txt")
        store.upload()
        done = shell.run("-c", read, f"{store.url}/data/web.json", program=[sys.executable])
        assert done.out == f"[b'{text}']\n"


def test_a_replay_from_a_store_gets_the_checkpoint_at_which_it_starts(shell, store):
    write(shell, before="state['unseeded'] = np.random.default_rng().random(2)")
    url = f"{store.url}/job"
    run(shell, "--checkpoint-dir", url, "--recover", "origin", "--keep-every", 4)
    assert "steps, 0 to 9" in shell.run("replay", "--dir", url, "--step", 9).err


def test_a_store_keeps_the_program_for_a_replay(shell, store):
    write(shell)
    run(shell, "--checkpoint-dir", url := f"{store.url}/job")
    shutil.rmtree(shell.folder / "run")
    (shell.folder / "train.py").write_text("raise SystemExit(1)\n")
    assert "own copy of train.py" in shell.run("replay", "--dir", url, "--step", 5).err


def test_a_job_moves_off_the_store_with_its_checkpoints(shell, store):
    write(shell, loop="if n == 2: job.checkpoint('best')")
    run(shell, "--checkpoint-dir", store.url, "--until", 8, workers=1, code=75)
    run(shell, "--checkpoint-dir", "shared", workers=1)
    assert samestep.load_state(shell.folder / "shared", "best")["w"][0] == 3


def test_with_another_home_a_job_moves_off_the_store_only_with_trust(shell, store):
    write(shell, loop="if n == 2: job.checkpoint('best')")
    run(shell, "--checkpoint-dir", store.url, "--until", 4, workers=1, code=75)
    shell.environment["XDG_STATE_HOME"] = str(shell.folder / "another home")
    requests, moved = store.relay.requests, ("--checkpoint-dir", "shared")
    assert store.url in run(shell, *moved, workers=1, code=2).err
    assert store.relay.requests == requests
    run(shell, *moved, "--trust", "--until", 8, workers=1, code=75)
    assert samestep.load_state(shell.folder / "shared", "best")["w"][0] == 3
    requests = store.relay.requests
    for lost in (shell.folder / "shared").glob("**/step-*3-*"):
        lost.unlink()
    finished = run(shell, *moved, workers=1)
    assert result(finished) == 12 and "is passed over" in finished.err
    assert store.relay.requests == requests


def test_a_pool_on_the_store_restarts_on_its_own_disk(shell, store):
    write(shell, loop="if n == 5 and once('held'): time.sleep(1000)")
    host, port = f"{network_of_this_process()}.1", 29610  # A pool also takes the next ports.
    where = "--dir", "run", "--checkpoint-dir", store.url, "--host", host, "--port", port
    line = "launch", "--pool", "1-2", *where, "train.py"
    shell.environment["SAMESTEP_SECRET"] = shell.secret
    first = shell.start(*line)
    shell.until((shell.folder / "held").exists)
    first.process.kill()
    shell.until(lambda: not shell.processes())
    assert result(shell.run(*line)) == 12
