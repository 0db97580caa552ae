"""A URL's credentials reach its server, and nothing that is stored or printed."""

import base64
import threading
from functools import partial
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer

import pytest

from samestep.system import credentials
from samestep.system.credentials import put_back, scrubbed, split_off

PASSWORD = "not-a-real-password"
PROGRAM = """
import json, os
import samestep

def count(part):
    return {"sum": sum(json.loads(record)["n"] for record in part.records)}

with samestep.join(os.environ["CORPUS"], seed=1, global_batch=10, state=None) as job:
    print("total", sum(int(total["sum"]) for _, total in job.map_reduce(count)))
"""


@pytest.fixture(autouse=True)
def _forget(monkeypatch):
    monkeypatch.setattr(credentials, "_logins", {})
    monkeypatch.setattr(credentials, "_queries", {})


@pytest.mark.parametrize(
    ("given", "plain"),
    [
        ("http://user:p@ss@host:80/a@b/c.json", "http://host:80/a@b/c.json"),
        ("https://token@host/c.json", "https://host/c.json"),
        ("https://host/c.json?signature=a/b@c", "https://host/c.json"),
        ("ftp://user:password@host/what?", "ftp://host/what?"),
        ("abfs://container@account/c.json", "abfs://container@account/c.json"),
        ("hf://datasets/set@main/c.json", "hf://datasets/set@main/c.json"),
        ("simplecache::s3://bucket/c.json", "simplecache::s3://bucket/c.json"),
        ("memory:///c.json", "memory:///c.json"),
    ],
)
def test_only_credentials_are_taken_out_and_all_are_put_back(given, plain):
    assert split_off(given) == plain
    assert put_back(plain) == given and split_off(plain) == plain
    assert put_back(plain) == given.partition("?signature")[0]  # A login outlasts the plain URL.


def test_a_url_without_a_query_does_not_get_an_earlier_ones():
    split_off("https://host/c.json?split=val")
    assert put_back(split_off("https://host/c.json")) == "https://host/c.json"


def test_each_corpus_of_a_server_keeps_its_own_login():
    for name in "web", "web2":
        split_off(f"https://{name}:pw@host/{name}/corpus.json")
    assert put_back("https://host/web/data/0") == "https://web:pw@host/web/data/0"
    assert put_back("https://host/web2/data/0") == "https://web2:pw@host/web2/data/0"
    assert put_back("https://other/web/data/0") == "https://other/web/data/0"


def test_a_librarys_message_is_scrubbed():
    assert scrubbed("401, url='http://u:p@host/a?token=t'") == "401, url='http://host/a'"


def test_a_login_is_scrubbed_where_a_library_quotes_it_as_a_name():
    split_off("s3://key:hidden@unused/job")
    assert scrubbed('Invalid bucket name "key:hidden@unused"') == 'Invalid bucket name "unused"'


class Guarded(SimpleHTTPRequestHandler):
    def send_head(self):
        login = base64.b64encode(f"user:{PASSWORD}".encode()).decode()
        if self.headers["Authorization"] == f"Basic {login}":
            return super().send_head()
        return self.send_error(401)


@pytest.mark.slow
def test_a_job_reads_with_a_password_that_it_leaves_in_no_file(shell):
    pytest.importorskip("aiohttp")
    (shell.folder / "job.py").write_text(PROGRAM)
    (shell.folder / "data.jsonl").write_text("".join(f'{{"n": {n}}}\n' for n in range(20)))
    shell.run("index", "data.jsonl", "-o", "corpus.json")
    with ThreadingHTTPServer(("127.0.0.1", 0), partial(Guarded, directory=shell.folder)) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        site = f"http://user:{PASSWORD}@127.0.0.1:{server.server_port}"
        shell.environment |= {"SAMESTEP_CACHE_DIR": str(shell.folder), "no_proxy": "127.0.0.1"}

        def run(name, code):
            line = "run", "--coordinators", 1, "--dir", name, "job.py"
            return shell.run(*line, env={"CORPUS": f"{site}/{name}.json"}, code=code)

        assert "total 190" in run("corpus", 0).out
        assert "typo.json" in run("typo", 1).err
        shell.run("index", f"{site}/data.jsonl", code=2)
        server.shutdown()
    files = (path for path in shell.folder.rglob("*") if path.is_file())
    assert [path for path in files if PASSWORD.encode() in path.read_bytes()] == []
