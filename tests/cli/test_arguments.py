"""A bad command line gets one line that names the cause, and starts nothing."""

import socket
import subprocess
import sys

import pytest

from samestep.cli.main import main
from samestep.core.errors import UsageError
from samestep.launcher.hosts import expand, own_place

SECRET = "--secret-file secret"
POOL = "--dir run --pool 1-2 --checkpoint-dir shared"


@pytest.mark.parametrize(
    ("line", "cause"),
    [
        ("run --dir run missing.py", "there is no script missing.py"),
        ("run --dir run --workers 0 job.py", "--workers"),
        ("run --dir run --coordinators 2 job.py", "1, 3 or 5"),
        ("run --dir run --keep-checkpoints 1 job.py", "--keep-checkpoints"),
        ("run --dir run --deadline nan job.py", "--deadline"),
        ("run --dir run --machine-timeout 0 job.py", "--machine-timeout"),
        ("run --dir run --checkpoint-every -1 job.py", "--checkpoint-every"),
        ("run --dir run --until -1 job.py", "--until"),
        ("run --dir run --machines 2 --min-machines 3 job.py", "--min-machines"),
        ("agent --dir run --coordinators a:1 job.py", "needs a secret"),
        ("agent --dir run --coordinators a:1 --secret-file job.py job.py", "16 characters"),
        ("agent --dir run --coordinators a:1 --secret-file gone job.py", "cannot read the secret"),
        (f"agent --dir run --coordinators a {SECRET} job.py", "HOST:PORT"),
        (f"agent --dir run --coordinators a:1,a:1,b:1 {SECRET} job.py", "twice"),
        ("coordinator --dir run --listen a:1 --coordinators a:1", "needs a secret"),
        (f"coordinator --dir run --listen b:1 --coordinators a:1 {SECRET}", "must be one of"),
        (f"coordinator --dir run --listen a:0 --coordinators a:0 {SECRET}", "fixed port"),
        ("launch --dir run --hosts a,b --host a job.py", "needs a secret"),
        (f"launch --dir run --hosts a,b --host c {SECRET} job.py", "one of --hosts"),
        (f"launch --dir run --hosts a,b --host a --spares 2 {SECRET} job.py", "leave none"),
        ("launch --dir run --hosts job.py job.py", "job.py is a file"),
        (f"agent --dir run --coordinators [::1]:9 {SECRET} job.py", "IPv6"),
        ("run --dir run --checkpoint-dir nowhere://bucket/job job.py", "cannot use nowhere://"),
        ("run --dir gs://bucket job.py", "is a URL"),
        ("fork run --at 0 --dir nowhere:///fork", "cannot use nowhere://"),
        ("timeline --dir run -o s3://bucket/trace", "is a URL"),
        ("steps --dir run --tensorboard memory://board", "is a URL"),
        ("index job.py s3://bucket/data", "is a URL"),
        ("launch --dir run job.py", "--hosts, or give --pool"),
        ("launch --dir run --hosts a --coordinators a:1 job.py", "their number"),
        ("launch --dir run --pool 1-2 --coordinators a:1 job.py", "needs --checkpoint-dir"),
        ("launch --dir run --pool 3-2 --checkpoint-dir s job.py", "such as 8-32"),
        ("launch --dir run --pool 0-2 --checkpoint-dir s job.py", "such as 8-32"),
        ("launch --dir run --pool 2 --checkpoint-dir s job.py", "such as 8-32"),
        (f"launch {POOL} --hosts a job.py", "--pool replaces --hosts"),
        (f"launch {POOL} --spares 1 job.py", "--pool replaces --spares"),
        (f"run {POOL} --min-machines 1 job.py", "--pool replaces --min-machines"),
        (f"run {POOL} --machines 1 job.py", "--pool replaces --machines"),
        (f"agent {POOL} --coordinators a:1 --machines 2 job.py", "--pool replaces --machines"),
        ("status", "either --dir or --coordinators"),
        ("status --dir run", "holds no run"),
        ("stop --dir run", "holds no run"),
        ("resize --dir run --machines 2", "no job is running"),
    ],
)
def test_refusal(line, cause, tmp_path, monkeypatch, capsys):
    monkeypatch.chdir(tmp_path)
    monkeypatch.delenv("SAMESTEP_SECRET", raising=False)
    monkeypatch.setattr("logging.basicConfig", lambda **_: None)
    monkeypatch.setattr(sys, "argv", ["samestep", *line.split()])
    (tmp_path / "job.py").touch()
    (tmp_path / "secret").write_text("0123456789abcdef\n")
    with pytest.raises(SystemExit) as ending:
        main()
    assert ending.value.code == 2
    assert cause in capsys.readouterr().err
    assert not (tmp_path / "run").exists()


def test_a_role_starts_without_the_other_commands():
    code = "from samestep.cli.main import *; build(['agent']); import sys; print(*sys.modules)"
    loaded = subprocess.check_output([sys.executable, "-c", code], text=True).split()
    assert "samestep.cli.roles" in loaded
    assert {"rich", "prometheus_client", "torch", "samestep.cli.index"}.isdisjoint(loaded)


@pytest.mark.parametrize(
    ("text", "hosts"),
    [
        ("a,b\r\n10.0.0.3 d\n", "a b 10.0.0.3 d"),
        ("a,gpu[08-10,15],z", "a gpu08 gpu09 gpu10 gpu15 z"),
        ("n[9-11]", "n9 n10 n11"),
        ("r[1-2]n[01,03]", "r1n01 r1n03 r2n01 r2n03"),
        ("train-[0-1].train", "train-0.train train-1.train"),
    ],
)
def test_host_lists(text, hosts):
    assert expand(text) == hosts.split()


@pytest.mark.parametrize("text", ["", "a,a", "n[1-", "n[3-1]", "n[]", "a:80", "n[0-999999999]"])
def test_bad_host_lists(text):
    with pytest.raises(UsageError):
        expand(text)


def test_a_machine_finds_its_place(monkeypatch):
    monkeypatch.delenv("SLURMD_NODENAME", raising=False)
    monkeypatch.setattr(socket, "gethostname", lambda: "train-1")
    assert own_place(["train-0.train", "train-1.train"], None) == 1
    assert own_place(["192.0.2.1", "127.0.0.1"], None) == 1
    with pytest.raises(UsageError, match="give --host"):
        own_place(["127.0.0.1", "127.0.0.2"], None)
    monkeypatch.setenv("SLURMD_NODENAME", "n2")
    assert own_place(["train-1", "n2"], None) == 1
    assert own_place(["train-1", "n2"], "train-1") == 0
