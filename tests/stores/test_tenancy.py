"""A folder in a store is held by one run at a time, for as long as the store lets it."""

from tests.stores.test_stores import pytestmark, server, store

__all__ = ["pytestmark", "server", "store"]


def test_a_job_that_failed_before_it_began_does_not_keep_the_store(shell, store):
    options = "--coordinators", 1, "--checkpoint-dir", f"{store.url}/job"
    (shell.folder / "broken.py").write_text("import nothing_of_that_name")
    shell.run("run", "--dir", "first", *options, "broken.py", code=1)
    shell.run("run", "--dir", "second", *options, shell.script)


def test_a_running_job_is_not_started_a_second_time_from_the_store(shell, store):
    shared, program = ("--checkpoint-dir", f"{store.url}/job"), (shell.script, "--gate", "open")
    first = shell.start("run", "--dir", "run", *shared, *program)
    shell.status_when(lambda now: now.committed_steps == 10)
    shell.until(lambda: store.client.find(f"{shared[1]}/history"))
    asked = "status", "--dir", shared[1], "--json"
    shell.until(lambda: shell.run(*asked).json["state"] == "running")
    second = shell.run("run", "--dir", "second", *shared, shell.script, code=2)
    assert "is in use by a running job" in second.err
    (shell.folder / "open").touch()
    first.ends_with(0)
    assert not store.client.exists(f"{store.url}/job/samestep.lease")
    shell.run("diff", "run", shared[1])


def test_a_credential_that_is_refused_in_a_running_job_stops_it(shell, store):
    job = shell.start("run", "--dir", "run", "--checkpoint-dir", f"{store.url}/job", *shell.endless)
    shell.status_when(lambda now: now.committed_steps > 10)
    store.relay.spoils_signatures = True
    try:
        assert f"{store.url}/job" in job.ends_with(1).err and "PermissionError" in job.err
    finally:
        store.relay.spoils_signatures = False


def test_a_replay_fetches_only_the_checkpoint_that_it_begins_from(shell, store):
    options = "--coordinators", 1, "--keep-every", 2, "--checkpoint-dir", f"{store.url}/job"
    shell.run("run", "--dir", "run", *options, shell.script)
    assert (
        "copying the job's checkpoints" not in shell.run("replay", "--dir", "run", "--step", 15).err
    )
