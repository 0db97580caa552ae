"""What became of a program, and what may become of it."""

import hashlib
from collections import defaultdict
from pathlib import Path

from tests.ratchet.moves import BREAKS, GAINS

RECORD = Path(__file__).with_name("0.6.0.txt")

RIGHT = "right"  # Resumed, it saw what the unbroken run saw.
UNNAMED = "unnamed"  # It was never resumed, and nothing in it was named.
REFUSED = "refused"
DIFFERS = "differs"  # It saw something else, as a fork or a clock may.
RAISES = "raises"
WRONG, LET_THROUGH = "wrong", "let-through"  # Only the program of an expected failure is these.
_WORST_FIRST = DIFFERS, RAISES, REFUSED, RIGHT, UNNAMED
_IF_EXPECTED_TO_FAIL = {DIFFERS: WRONG, RIGHT: LET_THROUGH, UNNAMED: LET_THROUGH}
_MAY_BECOME = {
    UNNAMED: {RIGHT},
    DIFFERS: {RIGHT},
    WRONG: {RIGHT, REFUSED},
    LET_THROUGH: {RIGHT, UNNAMED, REFUSED},
}

runs = []  # Those of the test that is running.


def note(run, text, parent, is_given_data, error=None):
    """A program that is resumed as another rank, size, job or text counts as another program."""
    run.text, run.unbroken = text, parent.unbroken if parent else run.seen
    place = run.rank, run.size, run.job, run.unseeded, is_given_data and len(run.saved)
    if hasattr(run, "carried") and run.carried.lost:  # A job would have stopped there.
        verdict = REFUSED
    elif error is not None:
        verdict = REFUSED if type(error).__module__.startswith("samestep") else RAISES
    elif not hasattr(run, "carried"):
        return
    elif any(run.unsaved.values()):
        verdict = REFUSED
    elif not parent:
        verdict = UNNAMED
    else:
        wanted = {n: x for n, x in run.unbroken.items() if n >= run.first}
        verdict = RIGHT if run.seen == wanted else DIFFERS
    runs.append((repr((text, parent.text if parent else text, place)), verdict))


def take(folder, is_expected_to_fail):
    """The worst verdict on each program that was run. `folder` differs from one run to the next."""
    found = defaultdict(set)
    for program, verdict in runs:
        digest = hashlib.sha256(program.replace(folder, "").encode()).hexdigest()
        found[digest[:10]].add(verdict)
    runs.clear()
    names = _IF_EXPECTED_TO_FAIL if is_expected_to_fail else {}
    worst = {key: min(each, key=_WORST_FIRST.index) for key, each in found.items()}
    return {key: names.get(verdict, verdict) for key, verdict in worst.items()}


def read_record():
    """For each program, its verdicts, and a test that gave each. Few have more than one."""
    found = defaultdict(dict)
    for line in RECORD.read_text().splitlines():
        program, verdict, test = line.split()
        found[program][verdict] = test
    return dict(found)


def allowed(program, recorded):
    found = {recorded, *_MAY_BECOME.get(recorded, ())}
    if recorded in (RIGHT, UNNAMED, DIFFERS) and any(program in x.split() for x in BREAKS.values()):
        found.add(REFUSED)
    if recorded == REFUSED and any(program in x.split() for x in GAINS.values()):
        found.add(RIGHT)
    return found


def objections(record, verdicts):
    return [
        f"program {program} was {' or '.join(record[program])} in 0.6.0, and is now {now}"
        for program, now in verdicts.items()
        if program in record and not any(now in allowed(program, x) for x in record[program])
    ]


def dropped(record, seen):
    """The programs to which no test gave a verdict that stands for the recorded one."""
    return [
        f"no test runs program {program} any more, which was {verdict} in {test}"
        for program, verdicts in record.items()
        for verdict, test in verdicts.items()
        if not allowed(program, verdict) & seen.get(program, set())
    ]
