"""Records what `load_state` gives for each checkpoint that a finished job must have kept."""

import samestep

from .records import Loaded, Recorder, fingerprint
from .workload import Spec


def record(records, run, steps, keep_every, name_every):
    spec, recorder = Spec(0, None, 0, name_every=name_every), Recorder(records, "kept")
    wanted = {None: steps} | {step: step for step in range(keep_every, steps, keep_every)}
    wanted |= {name: step + 1 for step in range(steps) if (name := spec.name_after(step))}
    for which, step in wanted.items():
        try:
            recorder(
                Loaded(f"load_state({which!r})", step, fingerprint(samestep.load_state(run, which)))
            )
        except samestep.DataError as error:
            recorder(Loaded(f"load_state({which!r}), which said {error}", step, None))
