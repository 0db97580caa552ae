"""A machine copies the program's modules only once its first Python process for them runs."""

import os
import signal

import pytest

from tests.launcher.test_launch import Launch
from tests.open.expected import expect, open_bug

SLOW_TEMPLATE = """
import os, sys, time
if any(each.endswith("boot.py") for each in sys.orig_argv):
    if os.environ["SLURMD_NODENAME"].endswith(".3"):
        open("starting", "w").close()
        while not os.path.exists("go"):
            time.sleep(0.02)
"""


@pytest.mark.slow
@pytest.mark.usefixtures("leave_nothing")
@pytest.mark.parametrize("rate", [1, pytest.param(2, marks=open_bug("slow-spare-copies-an-edit"))])
def test_a_spare_that_is_listed_has_the_modules_of_its_launch(shell, rate):
    (shell.folder / "hook").mkdir()
    (shell.folder / "hook/sitecustomize.py").write_text(SLOW_TEMPLATE)
    shell.environment["PYTHONPATH"] = str(shell.folder / "hook")
    settings = shell.folder / "settings.py"
    marks = "import os\nopen('host %s ran {}' % os.environ['SLURMD_NODENAME'][-1], 'w').close()"
    settings.write_text(marks.format(1))
    script = (shell.folder / shell.script).read_text()
    (shell.folder / "job.py").write_text(f"import settings\n{script}")
    options = "--coordinators", 1, "--spares", 1, "--machine-timeout", 2
    job = Launch(shell, 3, *options, "job.py", *shell.endless[1:])
    shell.until((shell.folder / "starting").exists)
    agents = shell.status_when(lambda s: len(s.agents) == 3, job.target).agents
    shell.until(lambda: len(list(shell.folder.glob("host * ran 1"))) == 2)
    settings.write_text(marks.format(rate))
    (shell.folder / "go").touch()
    os.kill(next(each.pid for each in agents if each.home.endswith("agent-1")), signal.SIGSTOP)
    ran = shell.until(lambda: [each.name for each in shell.folder.glob("host 3 ran *")])
    expect(ran == ["host 3 ran 1"])
