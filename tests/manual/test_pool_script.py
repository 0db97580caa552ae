"""The page's script and commands, on a pool that is stopped, resumed, grown and robbed."""

import re
import shlex
import shutil
import signal
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest

import samestep
from tests.launcher.hosts import network_of_this_process
from tests.stores.test_stores import server, store  # noqa: F401

pytestmark = pytest.mark.slow
torch = pytest.importorskip("torch")
pytest.importorskip("transformers")
if not hasattr(torch.optim, "Muon"):
    pytest.skip("this torch has no Muon", allow_module_level=True)

PAGE = (Path(__file__).parents[2] / "docs" / "pool-script.md").read_text()
[SCRIPT] = re.findall(r"```python\n(.*?)```", PAGE, re.S)
COMMANDS = "".join(re.findall(r"```sh\n(.*?)```", PAGE, re.S)).splitlines()
SLOWLY = "        time.sleep(os.path.exists('slowly'))\n"  # So that it outlasts the faults.


def documents():
    """Each counts on from its first token, so a model can learn them."""
    starts, lengths = np.random.default_rng(0).integers([1, 5], [200, 90], (5000, 2)).T
    texts = ([*range(start, start + n), 0] for start, n in zip(starts, lengths, strict=True))
    return np.concatenate(list(texts)).astype(np.uint16)


def set_up():
    """The script's variables, as they are before `join`."""
    exec(SCRIPT.partition("with samestep.join")[0], scope := {})
    return SimpleNamespace(**scope)


def test_a_packed_document_has_the_loss_that_it_has_alone():
    script, first, second = set_up(), [5, 9, 7, 0], [8, 3, 4, 6, 2, 0]

    def total(*records):
        mean, count = script.mean_loss(SimpleNamespace(records=np.array(records)))
        return (mean * count).item()

    assert total(first + second) == pytest.approx(total(first) + total(second), rel=1e-6)


@pytest.mark.skipif(not shutil.which("weed"), reason="it needs SeaweedFS")
def test_the_pool_ends_as_one_worker_does_and_follows_plain_pytorch(shell, store):  # noqa: F811
    url, hosts = f"{store.url}/job", (f"{network_of_this_process()}.{n}" for n in range(1, 9))
    index, launch, status, stop, resume, *exports = (
        shlex.split(line.replace("s3://bucket/job", url), comments=True)[1:] for line in COMMANDS
    )

    def add_machine():
        host = next(hosts)
        options = (each.replace("/local/job", host) for each in launch[1:])
        return shell.start("launch", "--host", host, *options)

    def trained_past(step, machines):
        def met():
            asked = shell.start(*status, "--json")
            now = asked.json if asked.process.wait() == 0 else {}
            return now.get("machines") == machines and now["committed_steps"] > step

        shell.until(met)

    shell.environment["SAMESTEP_SECRET"] = shell.secret
    (shell.folder / "train.py").write_text(f"import os, time\n{SCRIPT}{SLOWLY}")
    (shell.folder / "slowly").touch()
    np.save(shell.folder / "train.npy", tokens := documents())
    shell.run(*index)
    machines = [add_machine() for _ in range(2)]
    trained_past(0, 2)
    stopped_at = shell.run(*stop, "--json").json["committed_steps"]
    for each in machines:
        each.ends_with(75)
    shell.run(*resume)
    machines = [add_machine() for _ in range(2)]
    trained_past(stopped_at, 2)
    machines.pop().signal(signal.SIGKILL)
    (shell.folder / "slowly").unlink()
    machines += [add_machine() for _ in range(2)]
    machines[0].ends_with(0)
    shell.run("run", "--dir", "alone", "train.py")
    assert "agree on their first 50 steps" in shell.run("diff", "alone", url).out
    for each in exports:
        shell.run(*each)

    from safetensors.torch import load_file

    script, windows = set_up(), tokens[: len(tokens) // 64 * 64].reshape(-1, 64)
    order = samestep.Order(
        samestep.Manifest.load(shell.folder / "train.json"), seed=7, global_batch=16
    )
    losses = []
    for number in range(20):
        script.model.zero_grad()
        loss, _ = script.mean_loss(SimpleNamespace(records=windows[order.ids(number, 0, 1)]))
        loss.backward()
        torch.nn.utils.clip_grad_norm_(script.model.parameters(), 1.0)
        for each in script.muon, script.adamw, *script.schedules:
            each.step()
        losses.append(loss.item())
    header, *rows = (x.split(",") for x in shell.run("steps", "--dir", url, "--csv").out.split())
    recorded = [float(row[header.index("loss")]) for row in rows]
    assert recorded[:20] == pytest.approx(losses, rel=1e-3) and recorded[-1] < losses[0] - 2
    script.model.load_state_dict(load_file(shell.folder / "model.safetensors"))
    assert script.mean_loss(SimpleNamespace(records=windows[:16]))[0] < losses[0] - 2
    assert len(load_file(shell.folder / "muon.safetensors")) == len(script.matrices)
    assert load_file(shell.folder / "adamw.safetensors")["state.0.step"] == 50
