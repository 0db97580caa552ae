"""A job that cannot save stops, and gives the cause. Here its patience is 2 s."""

import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

pytestmark = pytest.mark.slow

FAULT = """
import errno, os, sys, time
import samestep.protocol.unsaved
samestep.protocol.unsaved.UNSAVED_S = 2.0

def audit(event, arguments):
    if event == "os.rename" and {path!r} in str(arguments[1]) and os.path.exists("broken"):
        {fault}
sys.addaudithook(audit)
"""
FAULTS = {
    "Disk quota exceeded": "raise OSError(errno.EDQUOT, 'Disk quota exceeded')",
    "has not answered": "time.sleep(1000)",
}


@pytest.mark.parametrize("cause", FAULTS)
@pytest.mark.parametrize("path", ["shared/history/", "shared/step-"])
def test_a_job_whose_saves_keep_failing_stops_and_can_be_resumed(shell, path, cause):
    (shell.folder / "site").mkdir()
    (shell.folder / "site/sitecustomize.py").write_text(
        FAULT.format(path=path, fault=FAULTS[cause])
    )
    run = "run", "--dir", "run", "--coordinators", 1, "--checkpoint-dir", "shared"
    options = "--checkpoint-every", 0.5, "--deadline", 3
    job = shell.start(*run, *options, *shell.endless, env={"PYTHONPATH": f"{shell.folder}/site"})
    shell.status_when(lambda now: now.committed_steps > 3)
    (shell.folder / "broken").touch()
    assert cause in job.ends_with(1).err.rpartition("the job has not been able to save")[2]
    assert "the job has not been able to save" in job.err
    shell.run(*run, "--until", shell.committed_steps() + 2, *shell.endless, code=75)


class Expired(BaseHTTPRequestHandler):
    """As S3 answers an expired token. The answer to a HEAD can have no body."""

    def answer(self):
        body = b"<Error><Code>ExpiredToken</Code><Message>The token has expired</Message></Error>"
        self.send_response(400)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body * (self.command != "HEAD"))

    do_GET = do_HEAD = answer


@pytest.mark.parametrize("method", ["read_bytes", "stat"])
def test_an_expired_token_is_a_refused_credential(shell, method):
    pytest.importorskip("s3fs")
    with ThreadingHTTPServer(("127.0.0.1", 0), Expired) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        env = {
            "AWS_ENDPOINT_URL": f"http://127.0.0.1:{server.server_port}",
            **dict.fromkeys(["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"], "test"),
            "AWS_EC2_METADATA_DISABLED": "true",
            "no_proxy": "127.0.0.1",
        }
        line = f"from samestep.system.stores import Url; Url('s3://bucket/lease').{method}()"
        done = shell.run("-c", line, program=shell.program[:1], env=env, code=1)
        server.shutdown()
    assert done.messages[-1].startswith("PermissionError")
    assert "The token has expired" in done.messages[-1]
