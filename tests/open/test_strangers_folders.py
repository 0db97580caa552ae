"""What a folder with no seal still chooses, though the user gives no `--trust`."""

import json
import socket
from select import select

import pytest

from tests.interface.small_jobs import write
from tests.open.expected import expect, open_bug
from tests.postmortem.test_trusted_folders import RUN, as_another_user, has_run

pytestmark = pytest.mark.slow


def is_called(shell, line, noted):
    """Whether the command calls a server whose address `noted` has put into their `run.json`."""
    write(shell)
    as_another_user(shell, *RUN, "--until", 8, "train.py", code=75)
    with socket.create_server(("127.0.0.1", 0)) as server:
        note, address = shell.folder / "run/run.json", f"127.0.0.1:{server.getsockname()[1]}"
        note.write_text(json.dumps(json.loads(note.read_text()) | noted(address)))
        env = {"no_proxy": "127.0.0.1", "SAMESTEP_SECRET": "a secret of this test"}
        command = shell.start(*line, env=env)
        shell.until(lambda: command.process.poll() is not None or select([server], [], [], 0)[0])
        has_call = bool(select([server], [], [], 0)[0])
    command.process.kill()
    shell.until(lambda: not shell.processes())
    return has_call


@open_bug("strangers-note-chooses-coordinators")
def test_no_command_calls_the_coordinators_that_their_note_lists(shell):
    launched = {"launched": True, "inode": None, "secret_file": None}
    line = "status", "--dir", "run"
    expect(not is_called(shell, line, lambda address: launched | {"coordinators": [address]}))


@open_bug("strangers-ledger-names-metrics")
def test_their_ledger_chooses_no_name_that_my_callback_gets(shell):
    write(shell, loop="step.metrics['ran'] = n")
    as_another_user(shell, *RUN, "--until", 8, "train.py", code=75)
    save = "def save(_, row): [open(name, 'w').close() for name in row]"
    write(shell, before=save)
    script = shell.folder / "train.py"
    script.write_text(script.read_text().replace("as job:", "as job:\n    job.on_metrics(save)"))
    code = (resumed := shell.start(*RUN, "train.py")).process.wait()
    assert code == 0 or (code == 2 and "--trust" in resumed.err), resumed.err
    expect(not has_run(shell))
