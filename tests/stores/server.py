"""SeaweedFS as an S3 server on loopback, behind a relay that can delay, refuse and cut requests."""

import json
import os
import socket
import subprocess
import threading
import time
from contextlib import ExitStack, closing, contextmanager, suppress
from http import HTTPStatus
from http.client import HTTPConnection

from samestep.launcher.local import reserve_port
from samestep.system import stores

KEY, SECRET = "tester", "a test secret"


class Relay:
    def __init__(self, port):
        self.delay_s = 0.0  # Added to each request.
        self.down_until = 0.0  # By `time.monotonic`.
        self.cut_uploads = 0  # How many of the coming uploads of checkpoints to cut in the middle.
        self.spoils_signatures = False  # The store then refuses every request.
        self.requests = 0
        self._port, self.listener = port, socket.create_server(("127.0.0.1", 0), backlog=512)
        threading.Thread(target=self._accept, daemon=True).start()

    def _accept(self):
        with suppress(OSError):
            while True:
                client, _ = self.listener.accept()
                server = socket.create_connection(("127.0.0.1", self._port))
                for pair in (client, server), (server, client):
                    pair[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    threading.Thread(target=self._pass_on, args=pair, daemon=True).start()

    def _pass_on(self, source, sink):
        cutting, sent = False, 0
        with suppress(OSError), source:
            while (data := source.recv(1 << 18)) and time.monotonic() > self.down_until:
                if data.startswith((b"GET /", b"HEAD /", b"PUT /", b"POST /", b"DELETE /")):
                    self.requests, sent = self.requests + 1, 0
                    line = data.partition(b"\r\n")[0]
                    cutting = line.startswith(b"PUT") and b"/step-" in line
                    time.sleep(self.delay_s)
                    if self.spoils_signatures:
                        data = data.replace(f"={KEY}/".encode(), b"=nobody/")
                if cutting and self.cut_uploads and (sent := sent + len(data)) > 1 << 19:
                    self.cut_uploads -= 1
                    break
                sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)


@contextmanager
def s3_server(folder):
    """Yields a client that bypasses the relay, the relay, and the environment that leads to it."""
    import s3fs

    # This process may hold a client of an earlier server.
    s3fs.S3FileSystem.clear_instance_cache()
    stores._clients.clear()
    with ExitStack() as stack:
        roles = "master", "volume", "filer", "s3"
        flags = [f"{role}.port{kind}" for role in roles for kind in ("", ".grpc")]
        ports = {flag: int(reserve_port(stack).rpartition(":")[2]) for flag in flags}
        user = {"name": KEY, "credentials": [{"accessKey": KEY, "secretKey": SECRET}]}
        config = folder / "users.json"
        config.write_text(json.dumps({"identities": [user | {"actions": ["Admin"]}]}))
        command = [
            *("weed", "server", "-s3", f"-dir={folder}", f"-s3.config={config}"),
            *("-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false"),
            *("-s3.port.iceberg=0", "-volume.max=100", "-master.volumeSizeLimitMB=1024"),
            *(f"-{flag}={port}" for flag, port in ports.items()),
        ]
        log = stack.enter_context((folder / "log").open("wb"))
        server = stack.enter_context(subprocess.Popen(command, cwd=folder, stdout=log, stderr=log))
        stack.callback(server.kill)
        _await_port(ports["s3.port"], server)
        relay = Relay(ports["s3.port"])
        stack.callback(relay.listener.close)
        client = s3fs.S3FileSystem(
            key=KEY,
            secret=SECRET,
            endpoint_url=f"http://127.0.0.1:{ports['s3.port']}",
            use_listings_cache=False,
        )
        client.mkdir("bucket")
        _await_writes(ports["master.port"])
        environment = {
            "AWS_ENDPOINT_URL": f"http://127.0.0.1:{relay.listener.getsockname()[1]}",
            "AWS_ACCESS_KEY_ID": KEY,
            "AWS_SECRET_ACCESS_KEY": SECRET,
            "AWS_EC2_METADATA_DISABLED": "true",
            "AWS_CONFIG_FILE": os.devnull,
            "no_proxy": "127.0.0.1",
        }
        yield client, relay, environment


def _await_writes(port):
    """Once it has a volume, SeaweedFS's master warms up for 15 s, and uploads may fail meanwhile.

    Our first request makes a volume, so only a second answer shows that the master is ready.
    """
    give_up, answers = time.monotonic() + 120, 0
    while answers < 2:
        assert time.monotonic() < give_up, "the S3 server takes no writes"
        with closing(HTTPConnection("127.0.0.1", port)) as master:
            master.request("GET", "/dir/assign?collection=bucket")
            answers += master.getresponse().status == HTTPStatus.OK
        time.sleep(0.1)


def _await_port(port, server):
    give_up = time.monotonic() + 120
    while True:
        assert server.poll() is None and time.monotonic() < give_up, "the S3 server did not start"
        with suppress(ConnectionRefusedError):
            return socket.create_connection(("127.0.0.1", port)).close()
        time.sleep(0.1)
