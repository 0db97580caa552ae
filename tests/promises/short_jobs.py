"""Many short jobs, each struck around the step that matters to it, and compared with its twin.

The twin is the same program with no fault and no self-test. A correct program must end as its twin
does. One with hidden state may be stopped, but must never exit 0 with another model, however often
it is run again.
"""

import argparse
import collections
import json
import math
import random
import re
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import samestep

from . import kept
from .check import DRIFT_STEPS
from .cluster import Broken
from .observer import SAMESTEP
from .records import fingerprint

WORKER = Path(__file__).with_name("short_worker.py")
BREAKS = ["break", "guarded break", "break on an evaluation", "break before the update", "exit 0"]
CORRECT = ["limit", *BREAKS]
HIDDEN = ["generator", "late generator", "residuals", "momentum", "lowered rate"]
# Hidden state that has no effect on some steps, or on some slots. The proofs can miss it, as
# docs/determinism.md says, so these kinds are drawn only on request.
LATENT = ["occasional generator", "one slot's generator", "accumulation"]
# The exit code, a word of the message, and how many steps may be committed after the turn.
STOPPED = {
    "drift": (4, "ballast", DRIFT_STEPS),
    "lonely break": (3, "loop", 0),
    "exit": (1, "the loss diverged", 0),
    "second loop": (2, "loop", math.inf),
}
ON_ONE_RANK = "drift", "lonely break"
KINDS = [*CORRECT, *HIDDEN, *STOPPED, "nan"]
POINTS = ["function", "before the update", "after the update", "at the break", "after the loop"]
VICTIMS = ["worker", "every worker", "exception", "agent", "leader", "everything", "stop"]
DELAYS = {"stall", "pause"}  # These are shorter than any time-out, so they end no process.
KEEP_EVERY = 7


def draw(seed, kinds):
    rng, kind = random.Random(seed), kinds[seed % len(kinds)]
    machines, workers = rng.choice(
        [(1, 1), (1, 2), (2, 1), (3, 1), (2, 2), (1, 5)][kind in ON_ONE_RANK :]
    )
    turn = rng.choice([0, 1, 2, 3, rng.randint(4, 20), rng.randint(4, 20), rng.randint(4, 20)])
    steps = turn + rng.choice([1, 2, 12, 12] + [DRIFT_STEPS + 20] * (4 if kind == "drift" else 0))
    steps += kind == "lonely break"  # In the last pass, a break on one rank would be harmless.
    last_pass = turn - (kind == "break before the update")
    named = {min(last_pass, step) for step in (rng.randint(0, turn), rng.choice([0, turn]))} - {-1}
    strikes = []
    for _ in range(rng.choice([0, 1, 1, 2, 2, 3, 4])):
        point = rng.choice([p for p in POINTS if p != "at the break" or kind in BREAKS])
        step = rng.choice([turn - 1, turn, turn, turn + 1, 2, rng.randrange(steps)])
        strikes.append(
            {
                "point": point,
                "step": {"at the break": turn, "after the loop": None}.get(point, step),
                "victim": rng.choice(VICTIMS),
                "rank": rng.randrange(machines * workers),
            }
        )
    return {
        "kind": kind,
        "turn": turn,
        "steps": steps,
        "ballast": rng.choice([8, 8, 3_000_000]),
        "named": sorted(named) if rng.random() < 0.6 else [],
        "odd rank": rng.randrange(machines * workers),
        "strikes": strikes,
        "options": [
            *("--machines", machines, "--workers", workers, "--machine-timeout", 3),
            *("--checkpoint-every", rng.choice([0.01, 300]), "--keep-every", KEEP_EVERY),
            *["--self-test"] * (random.Random(f"{seed} self-test").random() < 0.5),
        ],
        # With hidden state, even the twin's model would depend on who took which slot.
        "balance": rng.random() < 1 / 3 and kind not in HIDDEN + LATENT,
    }


def draw_with_followers(seed, kinds):
    """Under `balance`, a rank falls behind some steps before the turn, and follows through it."""
    rng, plan = random.Random(f"{seed} followers"), draw(seed, kinds)
    machines, workers = rng.choice([(2, 1), (2, 1), (3, 1), (4, 1), (2, 2)])
    shift = rng.randint(8, 12)
    turn, ranks = plan["turn"] + shift, range(machines * workers)
    strikes = [
        each | {"step": each["step"] and each["step"] + shift, "rank": rng.choice(ranks)}
        for each in plan["strikes"][: rng.randrange(3)]
    ]
    odd = rng.choice(ranks)
    for _ in range(rng.choice([1, 1, 2])):
        late = {"point": rng.choice(POINTS[:3]), "step": turn - rng.randrange(4)}
        late |= {"victim": rng.choice(["stall", "stall", "pause", "worker"])}
        strikes.append(late | {"rank": rng.choice([odd, *ranks]), "seconds": rng.choice([0.4, 1])})
    return plan | {
        "turn": turn,
        "steps": plan["steps"] + shift,
        "named": [step + shift for step in plan["named"][: rng.randrange(3)]],
        "odd rank": odd,
        "strikes": strikes,
        "options": ["--machines", machines, "--workers", workers, *plan["options"][4:]],
        "balance": True,
        "slot seconds": 0.005,
        "restart seconds": rng.choice([0, 0.5]),
    }


def draw_alone(seed, kinds):
    """The same on one machine, where a new worker follows while its neighbours go on."""
    rng, plan = random.Random(f"{seed} alone"), draw_with_followers(seed, kinds)
    workers = plan["options"][1] * plan["options"][3]
    kill = {"point": rng.choice(POINTS[:3]), "step": plan["turn"] - rng.randrange(1, 8)}
    kill |= {"victim": "worker", "rank": rng.randrange(workers)}
    return plan | {
        "strikes": [*plan["strikes"], kill],
        "options": ["--machines", 1, "--workers", workers, *plan["options"][4:]],
        "slot seconds": 0.02,
        "restart seconds": rng.choice([0, 0.1, 0.3]),
    }


class Job:
    def __init__(self, folder, plan, *options):
        self.folder, self.marks, self.output = folder, folder / "marks", ""
        self.marks.mkdir(parents=True)
        (folder / "plan.json").write_text(json.dumps(plan))
        self._line = [*plan["options"], *options, "--verbose", WORKER, "plan.json", "marks"]

    def run(self):
        """Its exit code, after running it again for as long as a strike ended the whole run."""
        with_pid = ["sh", "-c", 'export RUN_PID=$$; exec "$@"', "sh"]
        command = [*with_pid, *SAMESTEP, "run", "--dir", "run", *map(str, self._line)]
        for _ in range(6):
            try:
                done = subprocess.run(
                    command, cwd=self.folder, capture_output=True, text=True, timeout=120
                )
            except subprocess.TimeoutExpired as error:
                (self.folder / "log").write_bytes(self.output.encode() + (error.stderr or b""))
                raise Broken("it hung") from None
            self.output += f"{done.stdout}{done.stderr}--- exit {done.returncode}\n"
            (self.folder / "log").write_text(self.output)
            if done.returncode not in (-9, 75):
                break
        return done.returncode

    def status(self):
        command = [*SAMESTEP, "status", "--json", "--dir", self.folder / "run"]
        return json.loads(subprocess.check_output(command))

    def saved(self, which=None):
        try:
            return fingerprint(samestep.load_state(self.folder / "run", which))
        except samestep.DataError as error:
            raise Broken(f"load_state({which!r}) of {self.folder.name} said {error}") from None

    def marked(self, what):
        return {mark.name for mark in self.marks.glob(f"{what}-*")}

    def fired(self):
        return [tuple(map(int, mark.split("-")[1:])) for mark in self.marked("struck")]

    def outcome(self, plan):
        status = self.status()
        names = [None, *range(KEEP_EVERY, status["committed_steps"], KEEP_EVERY)]
        names += ["best"] * bool(plan["named"])
        return {
            "the steps": status["committed_steps"],
            "the digest": status["digest"],
            "the models after the loop": self.marked("ended"),
            "the metrics": [row.get("steps") for row in kept.table(self.folder / "run").values()],
            **{f"load_state({name!r})": self.saved(name) for name in names},
        }


def expect(holds, what):
    if not holds:
        raise Broken(what)


def judge(folder, plan):
    """Raises Broken, or returns the job's last exit code."""
    kind, job = plan["kind"], Job(folder / "struck", plan)
    code = job.run()
    # A fault may undo what one rank does alone, by replacing that rank before another notices.
    victims = {each["victim"] for each in plan["strikes"]}
    undone = kind in ON_ONE_RANK and victims - DELAYS
    if kind in STOPPED and not (undone and code == 0):
        check_stopped(job, plan, code)
        if not undone:
            check_stopped(job, plan, job.run())
        return code
    if kind in HIDDEN + LATENT:
        for _ in range(2):
            code = job.run() if code == 4 else code
        if code == 4:
            return code
    expect(code == 0, f"it exited {code}")
    if kind in ON_ONE_RANK:
        # If every other rank died in that pass, nothing can show that they would have gone on.
        broke = kind == "lonely break" and job.status()["committed_steps"] == plan["turn"] + 1
        drifted = kind == "drift" and samestep.load_state(job.folder / "run")["ballast"][-7] != 1
        expect(not drifted, "it kept one rank's drift")
        plan = plan | {"kind": "break" if broke else "limit"}
    calm = plan | {"strikes": [], "balance": False}
    calm["options"] = [each for each in plan["options"] if each != "--self-test"]
    twin = Job(folder / "twin", calm)
    expect(twin.run() == 0, "the twin failed")
    check_finished(job, twin, plan)
    if kind in CORRECT:
        check_passes(job, twin, plan)
        expect(job.run() == 0, "it failed when it was run again")
        check_finished(job, twin, plan)
    return code


def check_stopped(job, plan, code):
    wanted, named, later = STOPPED[plan["kind"]]
    expect(code == wanted and named in job.output, f"it exited {code}, not {wanted}")
    latest = plan["turn"] + 1 + later
    reached = job.status()["committed_steps"]
    if plan["kind"] in ON_ONE_RANK and plan["strikes"]:  # It may have come back in a replay.
        reached = int(re.findall(r"samestep: (?:before )?step (\d+)", job.output)[-1])
    expect(reached <= latest, f"it ran past step {latest}")


def check_finished(job, twin, plan):
    kind, turn = plan["kind"], plan["turn"]
    outcome, twins = job.outcome(plan), twin.outcome(plan)
    expect(outcome == twins, f"it differs in {[k for k in twins if outcome.get(k) != twins[k]]}")
    expect(outcome["the steps"] == (turn + 1 if kind in BREAKS else plan["steps"]), "other steps")
    if kind == "nan":
        expect("NaN" in job.output, "it did not report the NaN")
        job.saved(max(step for step in job.status()["checkpoints"] if step <= turn))


def check_passes(job, twin, plan):
    if missing := sorted(twin.marked("passed") - job.marked("passed")):
        victims = {each["victim"] for each in plan["strikes"]}
        expect(victims - {"exception", *DELAYS}, f"an exception or a delay cost {missing}")
        warnings = ["may not have finished"] + ["They run no pass"] * plan.get("balance", False)
        expect(any(words in job.output for words in warnings), f"it lost {missing} in silence")


def attempt(folder, seed, plan):
    try:
        verdict = f"exit {judge(folder / str(seed), plan)}"
        shutil.rmtree(folder / str(seed))
    except Broken as error:
        verdict = "BROKEN"
        print(f"BROKEN: seed {seed}: {error}\n  {json.dumps(plan)}", flush=True)
    return plan["kind"], verdict


def main():
    parser = argparse.ArgumentParser(
        prog="python -m tests.promises.short_jobs", description=__doc__
    )
    parser.add_argument("--first", type=int, default=0, help="the first seed")
    parser.add_argument("--seeds", type=int, default=len(KINDS))
    parser.add_argument(
        "--kinds", nargs="+", choices=KINDS + LATENT, default=KINDS, help="taken in turn"
    )
    parser.add_argument("--jobs", type=int, default=2, help="how many run at once")
    parser.add_argument("--followers", action="store_true", help="with a rank that falls behind")
    parser.add_argument("--alone", action="store_true", help="the same on one machine")
    args = parser.parse_args()
    drawn = draw_alone if args.alone else draw_with_followers if args.followers else draw
    kinds = [kind for kind in args.kinds if drawn is draw or kind not in HIDDEN + LATENT]
    folder = Path(tempfile.mkdtemp(prefix="short-jobs-"))
    print(f"in {folder}", flush=True)
    with ThreadPoolExecutor(args.jobs) as pool:
        seeds = range(args.first, args.first + args.seeds)
        verdicts = pool.map(lambda seed: attempt(folder, seed, drawn(seed, kinds)), seeds)
        counts = collections.Counter(verdicts)
    for (kind, verdict), count in sorted(counts.items()):
        print(f"{count:4} {kind}: {verdict}")
    if any(verdict == "BROKEN" for _, verdict in counts):
        sys.exit(f"Logs are in {folder}")
    shutil.rmtree(folder)


if __name__ == "__main__":
    main()
