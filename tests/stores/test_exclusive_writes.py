"""The loser of an exclusive write learns at once that it has lost, and only the loser does."""

import errno
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from samestep.core.seats import Seats
from samestep.storage import pool_sets
from samestep.storage.claims import create_new
from samestep.system import stores
from tests.launcher.hosts import network_of_this_process


class Store:
    """As s3fs reports SeaweedFS's 412, which does not name the condition that failed."""

    writes = 0

    def pipe_file(self, url, content, mode):
        self.writes += 1
        raise OSError(errno.EINVAL, "At least one of the pre-conditions you specified did not hold")

    def cat_file(self, url, start, end):
        return b"x"


def test_a_refusal_that_names_no_condition(monkeypatch: pytest.MonkeyPatch):
    store = Store()
    monkeypatch.setattr(stores, "file_system", lambda *_, **__: store)
    assert not create_new(stores.Url("mock://bucket/claim"), b"mine")
    assert store.writes == 1


def test_a_claim_whose_answer_was_lost_still_forms_its_set(tmp_path, monkeypatch):
    def repeated(path, content):
        create_new(path, content)
        return create_new(path, content)

    monkeypatch.setattr(pool_sets, "create_new", repeated)
    for name, is_formed in ("first", True), ("second", False):
        assert pool_sets.form(tmp_path, pool_sets.Sign(1, name, Seats.of("a"), 1)) == is_formed
    assert pool_sets.latest(tmp_path).sign.name == "first"


class TakesAnyWrite(BaseHTTPRequestHandler):
    """An empty S3 bucket, which accepts every write whatever its condition, and notes its name."""

    protocol_version = "HTTP/1.1"

    def answer(self, status, body=b""):
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def do_PUT(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        self.server.written.add(self.path)
        self.answer(200)

    def do_DELETE(self):
        self.server.written.discard(self.path)
        self.answer(204)

    def do_GET(self):
        if "list-type" in self.path:
            return self.answer(200, b"<ListBucketResult><KeyCount>0</KeyCount></ListBucketResult>")
        self.answer(404, b"<Error><Code>NoSuchKey</Code><Message>none</Message></Error>")

    def do_HEAD(self):
        self.answer(404)

    def log_message(self, *_):
        pass


@pytest.mark.slow
@pytest.mark.parametrize("is_pool", [False, True], ids=["run", "pool"])
def test_a_store_that_ignores_the_condition_is_refused_before_it_gets_a_file(shell, is_pool):
    pytest.importorskip("s3fs")
    pool = "launch", "--pool", "1-2", "--host", f"{network_of_this_process()}.1"
    with ThreadingHTTPServer(("127.0.0.1", 0), TakesAnyWrite) as server:
        server.written = set()
        threading.Thread(target=server.serve_forever, daemon=True).start()
        shell.environment |= {
            "AWS_ENDPOINT_URL": f"http://127.0.0.1:{server.server_port}",
            "AWS_ACCESS_KEY_ID": "tester",
            "AWS_SECRET_ACCESS_KEY": "a test secret",
            "AWS_EC2_METADATA_DISABLED": "true",
            "SAMESTEP_SECRET": shell.secret,
            "no_proxy": "127.0.0.1",
        }
        where = "--dir", "run", "--checkpoint-dir", "s3://bucket/job"
        told = shell.run(*(pool if is_pool else ["run"]), *where, shell.script, code=2).err
        server.shutdown()
    assert "lacks conditional writes (If-None-Match)" in told and not server.written
