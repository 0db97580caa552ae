"""What `deploy/` has for a pool. Each pod has a loopback address, and the store is a folder."""

import json
import os
import shutil
import signal
import sys
import threading
from datetime import UTC, datetime, timedelta
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path

import pytest
import yaml

from samestep.client import Target
from tests.launcher.hosts import network_of_this_process

DEPLOY = Path(__file__).parents[2] / "deploy"
PROGRAM = """
import os, time, samestep

def add(part):
    give_up = time.monotonic() + 25
    while part.slot == 1 and os.path.exists("hold") and time.monotonic() < give_up:
        open(f"held {os.environ['POD_IP']} {part.ids} {state['total']}", "w").close()
        time.sleep(0.02)
    time.sleep(0.1 * os.path.exists("slowly"))
    return {"ids": int(part.ids.sum())}

data, state = samestep.Manifest.from_counts([100]), {"total": 0}
with samestep.join(data, seed=1, global_batch=4, steps=1500, slots=2, state=state) as job:
    for step, total in job.map_reduce(add):
        state["total"] += total["ids"]
"""


def job_in(name):
    objects = yaml.safe_load_all((DEPLOY / name).read_text())
    return next(each["spec"] for each in objects if each["kind"] == "Job")


def action_at(code):
    rules = job_in("kubernetes-pool.yaml")["podFailurePolicy"]["rules"]
    return next(x["action"] for x in rules if code in x.get("onExitCodes", {}).get("values", ()))


@pytest.fixture
def pod(shell, monkeypatch):
    monkeypatch.setenv("SAMESTEP_SECRET", shell.secret)
    path = f"{Path(sys.executable).parent}:{os.environ['PATH']}"
    shell.environment |= {"SAMESTEP_SECRET": shell.secret, "PATH": path}
    (shell.folder / "train.py").write_text(PROGRAM)
    (shell.folder / "slowly").touch()
    (container,) = job_in("kubernetes-pool.yaml")["template"]["spec"]["containers"]

    def start(number, *more):
        host = f"{network_of_this_process()}.{number}"
        *options, script = (each.replace("$(POD_IP)", host) for each in container["args"])
        # Of two values for one option, the later counts.
        here = "--pool=1-2", "--workers=1", f"--dir={host}", "--checkpoint-dir=shared", *more
        line = *options, *here, script
        started = shell.start(*line, program=container["command"], env={"POD_IP": host})
        started.host = host
        return started

    return start


def training_on(shell, machines):
    """It knows only the shared folder."""
    target = Target.of_run(shell.folder / "shared")
    return shell.status_when(
        lambda now: (
            now.state == "running" and now.step and len(now.agents) == now.machines == machines
        ),
        target,
    )


@pytest.mark.parametrize("name", ["kubernetes.yaml", "kubernetes-pool.yaml"])
def test_a_pod_is_a_machine_and_knows_its_memory_and_its_time(name):
    pod = job_in(name)["template"]["spec"]
    (container,) = pod["containers"]
    (apart,) = pod["affinity"]["podAntiAffinity"]["requiredDuringSchedulingIgnoredDuringExecution"]
    assert apart["labelSelector"]["matchLabels"] == job_in(name)["template"]["metadata"]["labels"]
    assert (
        len({each["memory"] for each in map(container["resources"].get, ("requests", "limits"))})
        == 1
    )
    notice = dict(each.split("=") for each in container["args"] if "=" in each)["--notice"]
    assert 0 < pod["terminationGracePeriodSeconds"] - int(notice) <= 10


@pytest.mark.slow
def test_pods_come_and_go_and_one_that_comes_after_the_finish_succeeds(shell, pod):
    first, second = pod(1), pod(2)
    training_on(shell, 2)
    third = pod(3)
    second.signal(signal.SIGKILL)
    shell.until(lambda: third.host in str(training_on(shell, 2).agents))
    shell.run("stop", "--dir", "shared")
    for each in first, third, pod(4):
        assert action_at(each.process.wait(120)) == "Ignore"
    (shell.folder / "slowly").unlink()
    shell.run("resume", "--dir", "shared")
    assert "finished" in pod(5).ends_with(0).out
    pod(6).ends_with(0)
    assert action_at(pod(7, "--no-such-option").process.wait(120)) == "FailIndex"


@pytest.mark.slow
def test_a_machine_with_a_short_notice_does_not_hold_its_step_up(shell, pod):
    """With the usual 30 seconds, the leader would wait until the slot is let go."""
    options = "--coordinators=1", "--notice=0"
    pods = [pod(1, *options)]
    training_on(shell, 1)
    pods.append(pod(2, *options))
    training_on(shell, 2)
    (shell.folder / "hold").touch()
    (held,) = shell.until(lambda: list(shell.folder.glob(f"held {pods[1].host} *")))
    pods[1].signal(signal.SIGTERM)
    again, *_ = shell.until(lambda: list(shell.folder.glob(f"held {pods[0].host} *")))
    assert again.name.split()[2:] == held.name.split()[2:]  # It is the same step.
    (shell.folder / "hold").unlink()
    pods[1].ends_with(75)
    shell.run("stop", "--dir", "shared")
    pods[0].ends_with(75)


@pytest.mark.slow
@pytest.mark.skipif(not shutil.which("curl"), reason="it needs curl")
def test_the_script_for_ec2_drains_the_machine_once_there_is_a_notice(shell, pod):
    asked = []

    class Metadata(BaseHTTPRequestHandler):
        def do_PUT(self):
            self.answer(200, "a token")

        def do_GET(self):
            asked.append((self.path, self.headers["X-aws-ec2-metadata-token"]))
            end = f"{datetime.now(UTC) + timedelta(minutes=2):%Y-%m-%dT%H:%M:%SZ}"
            notice = json.dumps({"action": "terminate", "time": end})
            self.answer(*(200, notice) if asked[1:] else (404, ""))

        def answer(self, code, text):
            self.send_response(code)
            self.end_headers()
            self.wfile.write(text.encode())

    stays = pod(1, "--coordinators=1")
    training_on(shell, 1)
    goes = pod(2, "--coordinators=1")
    before = training_on(shell, 2)
    with HTTPServer(("127.0.0.1", 0), Metadata) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        url = f"http://127.0.0.1:{server.server_port}"
        shell.run(url, goes.host, program=[DEPLOY / "ec2-notice.sh"])
        server.shutdown()
    assert asked == [("/latest/meta-data/spot/instance-action", "a token")] * 2
    goes.ends_with(0)
    assert training_on(shell, 1).faults == before.faults
    shell.run("stop", "--dir", "shared")
    stays.ends_with(75)
