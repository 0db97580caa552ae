"""Scripts that keep data outside `state`: does a resume, a resize or a kill change their results?

python journal/experiments/carried_programs.py [NAME...]    (needs torch and tensorboard)
"""

import subprocess
import sys
import textwrap
from pathlib import Path
from tempfile import TemporaryDirectory

from tensorboard.backend.event_processing.event_accumulator import EventAccumulator

PROGRAM = """
import copy, json, os, signal
from pathlib import Path
import torch
import samestep

def net():
    return torch.nn.Sequential(torch.nn.Linear(8, 9), torch.nn.LayerNorm(9), torch.nn.Linear(9, 1))

def main():
    torch.manual_seed(0)
    x, model = torch.randn(320, 8), net()
    optimizer = torch.optim.AdamW(model.parameters(), 0.01)
    data, state = samestep.Manifest.from_counts([320]), {{"model": model, "optimizer": optimizer}}
    target, report = lambda x: x[:, :1], None
    with samestep.join(data, seed=1, global_batch=16, slots=4, state=state) as job:
{joined}
        loss_of = lambda part: (model(x[part.ids]) - target(x[part.ids])).square().mean()
        for step, loss in samestep.torch.train(job, model, optimizer, loss_of):
            if "KILL" in os.environ and (step.number, job.rank) == (8, 1):
                if not Path("died").exists():
                    Path("died").touch()
                    os.kill(os.getpid(), signal.SIGKILL)
{inside}
    if job.rank == 0:
        Path("result.json").write_text(json.dumps([model[0].weight.tolist(), report]))

main()
"""
PROGRAMS = {
    "tensorboard and losses": (
        """
        from torch.utils.tensorboard import SummaryWriter
        writer, running, report = SummaryWriter("board") if job.rank == 0 else None, 0.0, []
        """,
        """
        running = 0.9 * running + 0.1 * float(loss)
        report.append(float(loss))
        if writer:
            writer.add_scalar("loss", running, step.number)
            writer.flush()
        """,
    ),
    "patience": (
        "best, misses = 1e9, 0",
        """
        best, misses = min(best, float(loss)), misses + (float(loss) > best - 0.1)
        if misses == 12:
            optimizer.param_groups[0]["lr"] /= 10
            report = step.number
        """,
    ),
    "reference model and average": (
        """
        reference = net().requires_grad_(False)
        reference.load_state_dict(model.state_dict())
        target = lambda x: x[:, :1] + reference(x)
        average = {name: each.clone() for name, each in model.state_dict().items()}
        """,
        """
        for name, each in model.state_dict().items():
            average[name].lerp_(each, 0.1)
        report = average["0.weight"].tolist()
        """,
    ),
}
WAYS = {  # The options of each launch.
    "unbroken": ["--workers=1"],
    "resumed": ["--workers=2 --until=7", "--workers=2"],
    "resized": ["--workers=1 --until=7", "--workers=3 --until=11", "--workers=1"],
    "killed": ["--workers=3 --keep-every=5"],
}


def outcome(name, way):
    with TemporaryDirectory() as top:
        joined, inside = (textwrap.indent(textwrap.dedent(x), " " * 8) for x in PROGRAMS[name])
        text = PROGRAM.format(joined=joined, inside=textwrap.indent(inside, " " * 4))
        Path(top, "train.py").write_text(text)
        for options in WAYS[way]:
            line = ["env", *["KILL=1"] * (way == "killed"), sys.executable, "-m", "samestep", "run"]
            line += ["--dir=run", "--coordinators=1", *options.split(), "train.py"]
            done = subprocess.run(line, cwd=top, capture_output=True, text=True, check=False)
            assert "from its first step" not in done.stderr
            if done.returncode not in (0, 75):
                return f"exit {done.returncode}: {done.stderr.splitlines()[-1]}"
        curve = Path(top, "board").exists() and EventAccumulator(f"{top}/board").Reload()
        points = curve and {each.step: each.value for each in curve.Scalars("loss")}
        return Path(top, "result.json").read_text(), points


if __name__ == "__main__":
    for name in sys.argv[1:] or PROGRAMS:
        right = outcome(name, "unbroken")
        for way in list(WAYS)[1:]:
            got = outcome(name, way)
            verdict = got if isinstance(got, str) else "the same" if got == right else "DIFFERS"
            print(f"{name}, {way}: {verdict}", flush=True)
