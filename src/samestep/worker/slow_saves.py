"""Says once what to do if each checkpoint spends long on data that never changes."""

import sys

from samestep.state.outside.census import Bulk, Census

SLOW_S = 1.0


def name_remedy(census: Census, took_s: float) -> None:
    """Nothing shows that Python's objects are unchanged, short of reading them."""
    sizes = [
        (mark.size, ".".join(x for x in map(str, (*known.path[1:], key)) if x.isidentifier()))
        for known in (*census.roots.values(), *census.all())
        for key, mark in known.marks.items()
        if type(mark) is Bulk and mark.size and key not in known.carried
    ]
    size, name = max(sizes, default=(0, ""))
    longest = f" Its longest container is `{name}`, with {size:,} items." if name else ""
    print(
        f"samestep: each checkpoint takes {took_s:.0f} s to compare the program's data outside "
        f"`state`.{longest} Keep what training never changes on an object with the attribute "
        "samestep_scratch = True, or in a mapped file",
        file=sys.stderr,
        flush=True,
    )
