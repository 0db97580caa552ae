"""Every worker runs the program as it was launched, or the job stops and names the file."""

import os
import re
import signal
import sys
import textwrap
from pathlib import Path

import pytest

import samestep
from tests.interface.small_jobs import result, run, status, write
from tests.launcher.hosts import network_of_this_process

pytestmark = pytest.mark.slow
RUN = "run", "--dir", "run", "--coordinators", 1, "--workers", 2, "train.py"
RUN_ALONE = "run", "--dir", "run", "--coordinators", 1, "train.py"
PYTHON = {"program": [sys.executable]}
WAITS = """
while n == 3 and os.path.exists("hold"):
    once("holding")
    time.sleep(0.02)
"""
# Ways to get RATE, each with the file that has it.
READS = {
    "import": ("from rates import RATE", "rates.py"),
    "by name": ("RATE = __import__('ra' + 'tes').RATE", "rates.py"),
    "added": ("sys.path.append('lib'); from rates import RATE", "lib/rates.py"),
    "elsewhere": ("sys.path.append('lib'); RATE = __import__('ra' + 'tes').RATE", "lib/rates.py"),
    "settings": ("RATE = int(open('rates.txt').read().split()[2])", "rates.txt"),
}


def put(path, rate):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(f"RATE = {rate}\n")


def hold(shell, start):
    (shell.folder / "hold").touch()
    started = start()
    shell.until((shell.folder / "holding").exists)
    return started


@pytest.mark.parametrize(
    ("how", "change", "code"),
    [
        ("import", "edit", 0),
        ("import", "delete", 0),
        ("by name", "edit", 0),
        ("elsewhere", "edit", 2),
    ],
)
def test_a_module_that_is_imported_late_is_that_of_the_launch(shell, how, change, code):
    put(file := shell.folder / READS[how][1], 1)
    write(shell, loop=f"{WAITS}if n == 8: {READS[how][0]}; state['w'] *= RATE")
    command = hold(shell, lambda: shell.start(*RUN))
    put(file, 2) if change == "edit" else file.unlink()
    (shell.folder / "hold").unlink()
    command.ends_with(code)
    assert "lib/rates.py has changed" in command.err if code else result(command) == 12


@pytest.mark.parametrize("where", ["before", "loop"])
@pytest.mark.parametrize(
    "make", ["open('rates.py', 'w').write('RATE = 2')", "os.system('echo RATE = 2 >rates.py')"]
)
def test_a_module_that_the_program_makes_is_never_an_older_one(shell, where, make):
    put(shell.folder / "rates.py", 1)
    use = "if n == 11: from rates import RATE; state['w'] *= RATE"
    parts = {"before": "", "loop": ""} | {where: f"if once('made'): {make}\n"}
    write(shell, before=parts["before"], loop=parts["loop"] + use)
    if where == "loop" and "system" in make:  # An edit looks just the same.
        assert "rates.py has changed" in run(shell, workers=1, code=2).err
    assert result(run(shell, workers=1)) == 24


def test_a_replacement_that_reads_edited_settings_stops_the_job(shell):
    put(shell.folder / "rates.txt", 1)
    write(shell, before=READS["settings"][0], loop=f"{WAITS}if n == 8: state['w'] *= RATE")
    command = hold(shell, lambda: shell.start(*RUN))
    put(shell.folder / "rates.txt", 2)
    for worker in status(shell)["workers"]:
        os.kill(worker["pid"], signal.SIGKILL)
    (shell.folder / "hold").unlink()
    assert "rates.txt has changed" in command.ends_with(2).err
    resumed = run(shell)
    assert (result(resumed), "rates.txt has been edited" in resumed.err) == (21, True)


def test_a_file_that_the_program_keeps_writing_stops_nothing(shell):
    (shell.folder / "notes.txt").write_text("old\n")
    before = "notes = open('notes.txt').read(); out = open('notes.txt', 'a', buffering=1)"
    write(shell, before=before, loop="print(n, file=out)\nif n in (3, 6): die_once(f'died{n}')")
    assert result(run(shell)) == 12


def launch(shell, hosts, *options, cwd=lambda host: "."):
    network = network_of_this_process()
    common = "--hosts", ",".join(f"{network}.{each}" for each in hosts), *options
    return {
        host: shell.start(
            *("launch", *common, "--host", f"{network}.{host}", "--dir", shell.folder / f"h{host}"),
            "train.py",
            env={"SAMESTEP_SECRET": shell.secret},
            cwd=shell.folder / cwd(host),
        )
        for host in hosts
    }


@pytest.mark.parametrize(
    ("how", "code"), [("import", 0), ("added", 0), ("elsewhere", 2), ("settings", 2)]
)
def test_a_lone_spare_runs_the_files_of_its_launch(shell, how, code):
    put(file := shell.folder / READS[how][1], 1)
    write(shell, before=READS[how][0], loop=f"{WAITS}if n == 8: state['w'] *= RATE")
    options = "--spares", 2, "--machine-timeout", 2, "--checkpoint-dir", "shared"
    hosts = hold(shell, lambda: launch(shell, (2, 3, 4), *options))
    shell.environment["SAMESTEP_SECRET"] = shell.secret

    def member():
        agents = shell.run("status", "--dir", "h2", "--json").json["agents"]
        return len(agents) == 3 and next(each for each in agents if not each["spare"])

    lost = hosts.pop(int(Path(shell.until(member)["home"]).parent.name[1:]))
    if not code:
        shell.await_copies(file)
    put(file, 2)
    lost.signal(signal.SIGKILL)
    lost.process.wait()
    (shell.folder / "hold").unlink()
    said = "".join(each.ends_with(code).err for each in hosts.values())
    if code:
        assert f"{file.name} has changed since the machine" in said
    else:
        assert samestep.load_state(shell.folder / "shared")["w"][0] == 12


@pytest.mark.parametrize("how", ["import", "by name"])
def test_machines_with_different_copies_of_a_late_module_are_refused(shell, how):
    write(shell, loop=f"if n == 8: {READS[how][0]}")
    for host in 2, 3:
        put(shell.folder / f"home{host}/rates.py", host)
        (shell.folder / f"home{host}/train.py").write_text((shell.folder / "train.py").read_text())
    for each in launch(shell, (2, 3), cwd=lambda host: f"home{host}").values():
        assert "different versions of the program's file rates.py" in each.ends_with(2).err


def test_ranks_that_import_different_modules_share_a_named_evaluation(shell):
    put(shell.folder / "rates.py", 1)
    before = "if os.environ['RANK'] == '0': import rates; __import__('ot' + 'her')"
    put(shell.folder / "other.py", 1)
    loop = "state['w'] += job.evaluate(data, lambda _: {'x': time.time()}, name='clock')['x']"
    write(shell, before=before, loop=loop, steps=2)
    run(shell)


def test_the_template_loads_nothing_that_the_script_has_yet_to_import(shell):
    pytest.importorskip("torch")
    write(shell, after="state['w'] *= 1 + ('torch._dynamo' in loaded)")
    script = shell.folder / "train.py"
    script.write_text("import sys, torch; loaded = {*sys.modules}" + script.read_text())
    assert result(run(shell)) == 12


def test_the_template_loads_all_of_an_opening_import(shell):
    pytest.importorskip("torch")
    write(shell, after="assert not any(x is vars(torch._dynamo) for x in gc.get_objects())")
    script = shell.folder / "train.py"  # The collector lists nothing that the template has made.
    script.write_text("import gc, torch, samestep.torch" + script.read_text())
    assert result(run(shell)) == 12


@pytest.mark.parametrize("script", ["train.py", "outer.py"])
def test_plain_python_has_a_workers_hash_seed_and_threads_from_the_start(shell, script):
    before = """
        from threadpoolctl import threadpool_info
        print("BEGAN", hash("word"), [each["num_threads"] for each in threadpool_info()])
    """
    write(shell, before=textwrap.dedent(before))
    (shell.folder / "outer.py").write_text("import train")
    for name in "PYTHONHASHSEED", "OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS", "MKL_NUM_THREADS":
        shell.environment.pop(name, None)
    wanted = run(shell, workers=1).out.partition("BEGAN")[2].splitlines()[0]
    *earlier, last = shell.run(script, **PYTHON).out.split("BEGAN")[1:]
    assert (last.splitlines()[0], len(earlier)) == (wanted, script == "outer.py")


def test_a_replay_has_the_command_and_the_threads_that_the_job_began_with(shell):
    before = """
        from threadpoolctl import threadpool_info
        scale = int(sys.argv.pop()) * threadpool_info()[0]["num_threads"]
        os.environ["OMP_NUM_THREADS"] = "1"
        os.chdir("/")
    """
    write(shell, before=textwrap.dedent(before), loop="state['w'] += scale")
    env = {"SAMESTEP_DIR": str(shell.folder / "plain"), "OMP_NUM_THREADS": "2"}
    shell.run("train.py", 3, env=env, **PYTHON)
    run(shell, "--threads", 2, arguments=[3])
    for folder in "plain", "run":
        shell.run("replay", "--dir", folder, "--step", 5)


@pytest.mark.parametrize("kind", ["text", "module", "text after hundreds"])
def test_a_file_that_another_machine_writes_is_no_edit(shell, kind):
    (shell.folder / "notes.txt").write_text("none")
    loop = """
        if job.rank == 0 and n < 3: open("notes.txt" if TEXT else "made.py", "w").write(str(n))
        if (n, job.rank) == (6, 1) and TEXT: die_once()
        if n == 6 and not TEXT: __import__("importlib").invalidate_caches(); import made
    """
    put_many(shell.folder, "1")
    first = MANY if kind == "text after hundreds" else ""
    write(shell, before=f"{first}\nopen('notes.txt').read(); TEXT = {kind != 'module'}", loop=loop)
    for each in launch(shell, (2, 3), "--workers", 1).values():
        each.ends_with(0)


@pytest.mark.parametrize("tool", ["", "os.system('true')"])
def test_an_edit_while_a_replacement_starts_is_not_the_programs_own(shell, tool):
    put(shell.folder / "rates.py", 1)
    waits = "while os.path.exists('died') and os.path.exists('hold'): once('holding')"
    loop = "if n == 3: die_once()\nif n == 8: from rates import RATE; state['w'] *= RATE"
    write(shell, before=f"{tool}\n{waits}", loop=loop)
    command = hold(shell, lambda: shell.start(*RUN))
    put(shell.folder / "rates.py", 2)
    (shell.folder / "hold").unlink()
    assert result(command.ends_with(0)) == 12


@pytest.mark.parametrize("source", ["cat rate |", "<rate"])
@pytest.mark.parametrize("first", ["", "import samestep"])
def test_plain_python_never_starts_again_with_its_input_gone(shell, source, first):
    (shell.folder / "rate").write_text("2")
    write(shell, loop="if n == 11: state['w'] *= RATE")
    script = shell.folder / "train.py"
    script.write_text(
        f"{first}\nRATE = int(__import__('sys').stdin.read() or 1){script.read_text()}"
    )
    shell.environment.pop("PYTHONHASHSEED", None)
    assert result(shell.run(f"{source} {sys.executable} train.py", program=["sh", "-c"])) == 24


def test_plain_python_leaves_no_processes_of_a_first_start(shell):
    before = """
        import multiprocessing
        multiprocessing.Process(target=time.sleep, args=[999], daemon=True).start()
    """
    write(shell, before=before)
    (shell.folder / "outer.py").write_text("import train")
    shell.environment.pop("PYTHONHASHSEED", None)
    assert "cannot start again" in shell.run("outer.py", **PYTHON).err
    assert shell.processes() == []


def test_a_copy_does_not_hide_what_python_would_import(shell):
    put(shell.folder / "rates.py", 2)
    put(shell.folder / "rates/__init__.py", 1)  # A package comes first, as a compiled module does.
    write(shell, before=READS["by name"][0], after="state['w'] *= RATE")
    assert result(run(shell)) == 12


def test_a_tool_that_ran_steps_before_an_edit_is_not_suspected(shell):
    put(shell.folder / "rates.py", 1)
    late = "if n == 8: from rates import RATE; state['w'] *= RATE"
    write(shell, loop=f"if n == 0: os.system('true'){WAITS}{late}")
    command = hold(shell, lambda: shell.start(*RUN))
    put(shell.folder / "rates.py", 2)
    (shell.folder / "hold").unlink()
    assert result(command.ends_with(0)) == 12


def test_a_script_that_replaces_itself_is_still_the_worker(shell):
    before = """
        if "AGAIN" not in os.environ:
            os.execve(sys.executable, [sys.executable, *sys.argv], os.environ | {"AGAIN": "1"})
    """
    write(shell, before=before)
    assert result(run(shell)) == 12


@pytest.mark.parametrize("tool", ["os.system('true')", "__import__('subprocess').run('true')"])
def test_an_edit_after_a_tool_has_ended_is_not_suspected(shell, tool):
    put(shell.folder / "rates.py", 1)
    late = "if n == 8: from rates import RATE; state['w'] *= RATE"
    write(shell, loop=f"if n == 3: {tool}{WAITS}{late}")
    command = hold(shell, lambda: shell.start(*RUN_ALONE))
    put(shell.folder / "rates.py", 2)
    (shell.folder / "hold").unlink()
    assert result(command.ends_with(0)) == 12


@pytest.mark.parametrize(
    "start", ["os.system(f'({LINE}) &')", "tool = subprocess.Popen(LINE, shell=True)"]
)
def test_what_a_tool_writes_in_the_background_is_not_passed_over(shell, start):
    put(shell.folder / "rates.py", 1)
    before = """
        import subprocess
        LINE = "until [ -e go ]; do sleep 0.02; done; echo RATE = 2 >rates.py; touch made"
    """
    loop = f"""
        if n == 3:
            {start}
            subprocess.run(["touch", "go"])
            while not os.path.exists("made"): time.sleep(0.02)
        if n == 8: import rates
    """
    write(shell, before=before, loop=loop)
    assert "rates.py has changed" in run(shell, workers=1, code=2).err


@pytest.mark.parametrize("size", [2, 2 << 20, 1 << 30], ids=["binary", "large", "huge"])
def test_a_replacement_that_reads_an_edited_file_of_any_kind_stops_the_job(shell, size):
    def edit(text):
        with open(shell.folder / "rate", "r+b") as file:
            file.write(text)
            file.truncate(size)

    (shell.folder / "rate").touch()
    edit(b"1")
    loop = f"{WAITS}if n == 3: die_once()\nif n == 8: state['w'] *= RATE"
    write(shell, before="RATE = int(open('rate', 'rb').read(1))", loop=loop)
    command = hold(shell, lambda: shell.start(*RUN_ALONE))
    edit(b"2")
    (shell.folder / "hold").unlink()
    said = command.ends_with(2).err
    (shell.folder / "rate").unlink()
    assert "rate has changed" in said


MANY = "RATE = [int(open(f'rate{n}').read()) for n in range(250)][-1]"


def put_many(folder, last):
    folder.mkdir(exist_ok=True)
    for n in range(250):
        (folder / f"rate{n}").write_text(last if n == 249 else "1")


def test_a_replacement_that_reads_an_edited_file_among_hundreds_stops_the_job(shell):
    put_many(shell.folder, "1")
    write(shell, before=MANY, loop=f"{WAITS}if n == 3: die_once()\nif n == 8: state['w'] *= RATE")
    command = hold(shell, lambda: shell.start(*RUN_ALONE))
    (shell.folder / "rate249").write_text("2")
    (shell.folder / "hold").unlink()
    assert "rate249 has changed" in command.ends_with(2).err


def test_a_file_among_hundreds_may_be_touched_or_written_by_the_program(shell):
    put_many(shell.folder, "1")
    loop = "if n == 2: open('rate200', 'w').write('5'); os.utime('rate249')\nif n == 3: die_once()"
    write(shell, before=MANY, loop=loop)
    assert result(run(shell, workers=1)) == 12


def test_shards_among_hundreds_are_not_read_whole_but_an_edit_is_seen(shell):
    for n in range(500):
        with open(shell.folder / f"shard{n}", "wb") as file:
            file.truncate(1 << 20)
    before = """
        def read_mib(): return int(open("/proc/self/io").read().split()[1]) >> 20
        began = read_mib()
        for n in range(500): open(f"shard{n}", "rb", buffering=0).read(8)
        print("READ", read_mib() - began)
    """
    write(shell, before=before, loop=f"{WAITS}if n == 3: die_once()")
    command = hold(shell, lambda: shell.start(*RUN_ALONE))
    (shell.folder / "shard499").write_bytes(b"\1" + bytes((1 << 20) - 1))
    (shell.folder / "hold").unlink()
    done = command.ends_with(2)
    assert "shard499 has changed" in done.err
    assert int(re.findall(r"READ (\d+)", done.out)[0]) < 110


def test_a_resume_says_that_a_file_among_hundreds_has_been_edited(shell):
    put_many(shell.folder, "1")
    write(shell, before=MANY)
    run(shell, "--until", 6, workers=1, code=75)
    (shell.folder / "rate249").write_text("2")
    said = run(shell, workers=1).err
    assert re.search(r"one of 150 files such as rate100 \S+ has been edited", said)


@pytest.mark.parametrize("folder", ["", "-far"])
def test_machines_whose_prepare_imports_different_copies_are_refused(shell, folder):
    before = f"sys.path.append(os.getcwd() + {folder!r})\n"
    write(shell, before=before + "prepare = lambda part: __import__('ra' + 'tes').RATE")
    text = (shell.folder / "train.py").read_text()
    text = text.replace("(gradient)", "(lambda part: {'g': part.prepared}, prepare=prepare)")
    for host in 2, 3:
        put(shell.folder / f"home{host}{folder}/rates.py", host)
        (shell.folder / f"home{host}").mkdir(exist_ok=True)
        (shell.folder / f"home{host}/train.py").write_text(text)
    for each in launch(shell, (2, 3), cwd=lambda host: f"home{host}").values():
        assert "different versions of the program's file rates.py" in each.ends_with(2).err
